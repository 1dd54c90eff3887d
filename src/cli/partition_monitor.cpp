#include "cli/partition_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <condition_variable>

#include "base/core_count.h"
#include "base/parallel.h"
#include "client/route_fetcher.h"
#include "config/layout.h"
#include "config/market.h"
#include "config/storage_options.h"
#include "protocol/command.h"
#include "storage/archive/archive.h"
#include "storage/checkpoints/checkpoint_files.h"
#include "storage/segments/segment_scanner.h"

namespace slotlog::cli {
namespace {

constexpr Duration kQueryInterval = std::chrono::seconds(30);
// It also delays the destructor.
constexpr Duration kQueryTimeout = std::chrono::seconds(1);

std::uint32_t fetch_partition_count(const config::ClusterConfig& config,
                                    const link::PeerIdentity& identity, Duration timeout) {
  // The pending table is the shorter one.
  const protocol::RouteQuery query{.is_pending = true};
  return client::fetch_routes({&config, 1}, identity, query, timeout).partition_count;
}

// Unless `warns`, an unknown count is not logged.
std::optional<std::uint32_t> try_fetch_partition_count(const config::ClusterConfig& config,
                                                       const link::PeerIdentity& identity,
                                                       bool warns) try {
  return fetch_partition_count(config, identity, kQueryTimeout);
} catch (const std::exception& error) {
  spdlog::log(warns ? spdlog::level::warn : spdlog::level::debug,
              "it is unknown whether the market has a partition that the directory lacks: {}",
              error.what());
  return std::nullopt;
}

// It checks only the checksums, and so is several times faster than a verification.
std::uint32_t scan_additions(const storage::SegmentFile& segment,
                             const storage::FirstVoidIndexes& void_indexes) {
  if (!segment.last_batch_number) return 0;
  const protocol::LogIndex void_index =
      storage::find_first_void_index(void_indexes, segment.confirming_generation);
  std::uint32_t count = 0;
  storage::SegmentScanner scanner;
  scanner.open_segment(segment.path, segment.id);
  while (const std::optional<storage::Block> block = scanner.read_next_block()) {
    for (ByteSpan records = block->records;
         const auto batch = protocol::read_batch_record(records);) {
      if (batch->header.position.batch_number > *segment.last_batch_number ||
          batch->header.first_index >= void_index) {
        return count;
      }
      protocol::visit_list<protocol::Order>(batch->get_orders(), [&](const protocol::Order& order) {
        if (order.type != protocol::EntryType::kAdministration) return;
        const auto signed_command = protocol::decode_value<protocol::SignedCommand>(
            order.payload.first(protocol::kSignedCommandSize));
        if (signed_command && signed_command->command.action == AdminAction::kAddPartition) {
          count = std::max(count, signed_command->command.subject + 1);
        }
      });
    }
  }
  return count;
}

}  // namespace

std::uint32_t query_partition_count(const config::ClusterConfig& config,
                                    std::uint32_t subscriber_id, Duration timeout) {
  return fetch_partition_count(config, {link::Role::kSubscriber, subscriber_id}, timeout);
}

link::PeerIdentity select_query_identity(const config::ClusterConfig& config,
                                         std::optional<link::PeerIdentity> preferred) {
  if (preferred) return *preferred;
  for (const link::Role role : {link::Role::kSubscriber, link::Role::kReader}) {
    for (const link::PeerIdentity& identity : config::list_identities(config)) {
      if (identity.role == role && exists(config::get_key_path(config, identity))) return identity;
    }
  }
  return {link::Role::kSubscriber, 0};
}

std::uint32_t try_query_partition_count(const config::ClusterConfig& config,
                                        const link::PeerIdentity& identity) {
  return try_fetch_partition_count(config, identity, /*warns=*/true).value_or(0);
}

std::uint32_t read_partition_count(const config::ClusterConfig& config,
                                   const std::filesystem::path& path) {
  storage::Options options = config::make_storage_options(config, protocol::ReplicaId{0});
  options.firm_count = protocol::kMaxFirmCount;
  options.report_event = [](std::string_view) {};
  std::uint32_t count = 0;
  bool has_start = true;
  try {
    const storage::Archive archive(path, options.first_void_indexes);
    protocol::LogIndex first_index{1};
    if (archive.may_grow()) {
      options.data_directory = archive.get_directory().parent_path();
      const protocol::SessionTable table = storage::load_newest_table(options);
      first_index = table.get_tip().next_index;
      count = table.get_registry().count_partitions();
    }
    has_start = archive.get_start().next_index <= first_index;
    const std::vector<storage::SegmentFile>& segments = archive.get_segments();
    std::vector<std::uint32_t> counts(segments.size());
    run_in_parallel(segments.size(), count_available_cores(), [&](std::size_t index) {
      if (!segments[index].tip || segments[index].tip->next_index <= first_index) return;
      counts[index] = scan_additions(segments[index], options.first_void_indexes);
    });
    count = std::max(count, std::ranges::max(counts));
  } catch (const std::exception& error) {
    // The command reports what is wrong with these files.
    spdlog::debug("cannot read the partition count: {}", error.what());
  }
  if (has_start) return count;
  return std::max(count,
                  try_query_partition_count(config, select_query_identity(config, std::nullopt)));
}

PartitionMonitor::PartitionMonitor(const config::ClusterConfig& config,
                                   const link::PeerIdentity& identity)
    : thread_([config, identity, known_count = config::count_partitions(config.directory)](
                  const std::stop_token& token) {
        std::mutex mutex;
        std::unique_lock lock(mutex);
        std::condition_variable_any condition;
        std::optional<std::uint32_t> count;
        do {
          count = std::max(count, try_fetch_partition_count(config, identity, /*warns=*/!count));
          if (count <= known_count) continue;
          spdlog::error(
              "this process does not cover partition {0}, which its directory lacked at its "
              "start. Copy partition-{0} into it, and restart the process",
              known_count);
        } while (!condition.wait_for(lock, token, kQueryInterval,
                                     [&] { return token.stop_requested(); }));
      }) {}

}  // namespace slotlog::cli
