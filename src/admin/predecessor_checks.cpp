#include "admin/predecessor_checks.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "base/core_count.h"
#include "base/errors.h"
#include "config/layout.h"
#include "config/link_setup.h"
#include "config/market.h"
#include "config/storage_options.h"
#include "engine_store/copied_files.h"
#include "link/handshake/connector.h"
#include "migrate/migration.h"
#include "storage/archive/archive_verification.h"
#include "storage/format/state_files.h"
#include "storage/offline/stopped_replica.h"

namespace slotlog::admin {
namespace {

namespace fs = std::filesystem;
using namespace protocol;
using config::ClusterConfig;
using link::FailureReason;

// A lost site that sends no reset delays the failover by this much.
constexpr Duration kProbeTimeout = std::chrono::seconds(3);
constexpr Duration kProbePollInterval = std::chrono::milliseconds(10);

// Dials with a key that no replica has, since a refusal shows a running replica as well as a link.
class ReplicaProbe {
 public:
  ReplicaProbe(const ClusterConfig& config, const link::PeerIdentity& replica)
      : connector_(config::make_credentials(config, {link::Role::kSubscriber, 0},
                                            crypto::SecretKey::generate_key()),
                   {.endpoint = get_endpoint(config, replica), .peer = replica}) {}

  // Returns whether an attempt has finished.
  bool poll_result() {
    const std::optional<link::ConnectFailure> failure = connector_.get_last_failure();
    if (!failure) return false;
    has_answered_ |= failure->reason != FailureReason::kUnreachable &&
                     failure->reason != FailureReason::kTimeout &&
                     failure->reason != FailureReason::kMalformedHandshake &&
                     failure->reason != FailureReason::kOtherCluster;
    return true;
  }

  [[nodiscard]] bool has_answered() const { return has_answered_; }

 private:
  // The handshake of every network transport uses TCP.
  static link::Endpoint get_endpoint(const ClusterConfig& config, const link::PeerIdentity& node) {
    if (const auto& address = config.get_address(node)) return *address;
    return link::UnixEndpoint{config::get_socket_path(config, node)};
  }

  link::Connector connector_;
  bool has_answered_ = false;
};

// Ticks and the entries of sessions were confirmed to nobody who relies on them after a failover.
std::optional<std::string> describe_later_entry(storage::StoppedReplica& replica, LogIndex begin,
                                                LogIndex end) {
  if (!replica.has_log()) return "cannot be read: " + replica.get_damage();
  const LogTip tip = replica.get_claimed_tip();
  LogIndex batch_end = tip.next_index;
  for (std::uint64_t number = tip.position.batch_number; batch_end > begin; --number) {
    const std::optional<BatchRecord> batch = replica.read_batch(number);
    if (!batch) return fmt::format("has entries through index {}", get_value(batch_end) - 1);
    batch_end = batch->header.first_index;
    std::uint64_t index = get_value(batch_end);
    std::optional<std::uint64_t> last_index;
    visit_list<Order>(batch->get_orders(), [&](const Order& order) {
      if ((order.type == EntryType::kOrder || order.type == EntryType::kAdministration) &&
          index >= get_value(begin) && index < get_value(end)) {
        last_index = index;
      }
      ++index;
    });
    if (last_index) return fmt::format("has an order or a command at index {}", *last_index);
  }
  return std::nullopt;
}

std::optional<std::string> inspect_replica(const ClusterConfig& config, storage::Options options,
                                           LogIndex next_index) try {
  const auto state = storage::read_disk_state(options.data_directory);
  const std::uint64_t generation = state ? state->owner.cluster.generation : config.generation;
  if (generation > config.generation) {
    return fmt::format("is of generation {}, and cluster.toml has generation {}", generation,
                       config.generation);
  }
  const LogIndex end_index{
      config::find_first_reassigned_index(config, generation).value_or(UINT64_MAX)};
  if (end_index <= next_index ||
      (!state && !storage::find_segment_directory(options.data_directory))) {
    return std::nullopt;
  }
  if (migrate::has_old_nodes(config)) return "cannot be read: it is of an earlier release";
  options.owner.cluster.generation = generation;
  options.firm_count = kMaxFirmCount;
  storage::StoppedReplica replica(std::move(options));
  return describe_later_entry(replica, next_index, end_index);
} catch (const std::exception& error) {
  return fmt::format("cannot be read: {}", error.what());
}

}  // namespace

std::vector<bool> find_running_predecessors(std::span<const SuccessorPlan> plans) {
  std::vector<std::vector<ReplicaProbe>> partitions(plans.size());
  for (std::size_t number = 0; number < plans.size(); ++number) {
    if (!plans[number].archive_path) continue;
    for (const ReplicaId id : kReplicaIds) {
      partitions[number].emplace_back(plans[number].plan.predecessor.value(),
                                      link::PeerIdentity{link::Role::kReplica, get_value(id)});
    }
  }
  const MonotonicTime deadline = MonotonicTime::clock::now() + kProbeTimeout;
  for (bool is_finished = false; !is_finished && MonotonicTime::clock::now() < deadline;) {
    std::this_thread::sleep_for(kProbePollInterval);
    is_finished = true;
    for (std::vector<ReplicaProbe>& probes : partitions) {
      for (ReplicaProbe& probe : probes) is_finished &= probe.poll_result();
    }
  }
  std::vector<bool> results;
  results.reserve(partitions.size());
  for (const std::vector<ReplicaProbe>& probes : partitions) {
    results.push_back(std::ranges::any_of(probes, &ReplicaProbe::has_answered));
  }
  return results;
}

std::optional<std::string> find_later_entries(const ClusterConfig& config, LogIndex next_index) {
  std::vector directories{config.directory};
  if (const fs::path bundles = config::get_market_directory(config) / "bundles"; exists(bundles)) {
    for (const fs::path& bundle : fs::directory_iterator(bundles)) {
      directories.push_back(config::get_partition_directory(bundle, config.settings.partition));
    }
  }
  ClusterConfig local_config = config;
  for (const fs::path& directory : directories) {
    local_config.directory = directory;
    for (const storage::Options& options : config::make_storage_options(local_config).values) {
      if (!fs::is_directory(options.data_directory)) continue;
      if (const auto text = inspect_replica(local_config, options, next_index)) {
        return fmt::format("{} {}", options.data_directory.string(), *text);
      }
    }
  }
  return std::nullopt;
}

void verify_copy(const fs::path& path) {
  const std::vector<storage::Damage> damage =
      storage::verify_archive(storage::Archive(path), count_available_cores()).damage;
  if (!damage.empty()) {
    throw InputError(fmt::format(
        "the copy is damaged: {}: offset {}: {}. Replace that file by archived segments. Or move "
        "it and all later segments out of the copy, and run the standby while the old site has "
        "them. --skip-verification gives the damage to all three replicas",
        damage.front().path.string(), damage.front().offset, damage.front().reason));
  }
  std::vector<fs::path> damaged_paths = engine::CopiedFiles(path).list_damaged_files();
  // The successor computes a missing file again, or reports its range.
  std::erase_if(damaged_paths, [](const fs::path& file_path) { return !exists(file_path); });
  if (damaged_paths.empty()) return;
  throw InputError(fmt::format(
      "the copy is damaged: {} lacks the digest under which it is stored. Delete that file; a "
      "standby fetches it again while an engine has it",
      damaged_paths.front().string()));
}

}  // namespace slotlog::admin
