#include "audit/export.h"

#include <fmt/format.h>

#include "audit/extract_signatures.h"
#include "audit/log_history.h"
#include "audit/output_export.h"
#include "base/errors.h"
#include "config/key_file.h"
#include "config/layout.h"
#include "config/membership_follower.h"
#include "config/storage_options.h"
#include "protocol/service_messages.h"

namespace slotlog::audit {
namespace {

using namespace protocol;

// Without --since, each attempt starts at the oldest entry that is retained then.
constexpr int kMaxAttempts = 4;

// The last entry with a timestamp below `since_ns`, which is close to the start. Output is selected
// by index. A binary search would give retention the time to overtake it.
std::uint64_t find_last_excluded_index(LogHistory& history, std::uint64_t since_ns) {
  std::uint64_t index = history.get_start().index;
  history.visit_entries(index + 1, [&](std::span<const Entry> entries) {
    for (const Entry& entry : entries) {
      if (entry.timestamp_ns >= since_ns) return false;
      index = entry.index;
    }
    return true;
  });
  return index;
}

// Returns a claim without its orders. The indexes include one entry on each side of the time range,
// whose timestamps prove that the range is covered. The start is found last, because it may be
// trimmed at any time.
ExtractClaim find_range(LogHistory& history, const ExportOptions& options) {
  if (history.get_last_index() == 0) throw std::runtime_error("the log is empty");
  const std::uint32_t partition_count = options.count_partitions();
  const std::uint64_t until_ns = options.until_ns.value_or(UINT64_MAX);
  std::uint64_t last_index = history.get_last_index();
  if (until_ns != UINT64_MAX) last_index = std::min(history.find_index(until_ns + 1), last_index);
  std::uint64_t last_timestamp_ns = history.read_timestamp(last_index);

  if (!options.since_ns) history.update_start();
  const LogHistory::Start start = history.get_start();
  const std::uint64_t since_ns =
      options.since_ns.value_or(start.index == 0 ? 0 : start.timestamp_ns + 1);
  history.check_retention(std::min(since_ns, until_ns));
  const std::uint64_t after_index = options.since_ns ? history.find_first_index(since_ns) - 1
                                                     : find_last_excluded_index(history, since_ns);
  const std::uint64_t after_timestamp_ns = history.read_timestamp(after_index);
  if (last_index < after_index) {
    last_index = after_index;
    last_timestamp_ns = after_timestamp_ns;
  }
  return {{FirmId{options.firm}, since_ns, std::min(until_ns, last_timestamp_ns),
           LogIndex{after_index}, LogIndex{last_index}, partition_count},
          after_timestamp_ns,
          last_timestamp_ns};
}

// Completes `claim`.
void write_orders(LogHistory& history, ExtractClaim& claim, ExtractWriter& writer) {
  ExtractHasher hasher;
  history.visit_entries(
      get_value(claim.query.after_index) + 1, [&](std::span<const Entry> entries) {
        for (const Entry& entry : entries) {
          const SessionSlot slot =
              make_session_slot(FirmId{entry.session.firm}, entry.session.number);
          const ExtractedOrder order{LogIndex{entry.index},
                                     entry.timestamp_ns,
                                     make_session_id(slot, entry.session.generation),
                                     entry.sequence,
                                     entry.payload,
                                     entry.kind == EntryKind::kHaltedOrder};
          if (entry.payload.empty() || !is_selected(order, claim.query)) continue;
          hasher.add_order(order);
          writer.write_order(order);
        }
        return LogIndex{entries.back().index} < claim.query.last_index;
      });
  hasher.finish_claim(claim);
}

std::map<ReplicaId, crypto::SecretKey> load_replica_keys(const config::ClusterConfig& config) {
  std::map<ReplicaId, crypto::SecretKey> keys;
  for (const ReplicaId id : kReplicaIds) {
    const link::PeerIdentity identity{link::Role::kReplica, get_value(id)};
    if (keys.size() < kRequiredSignatureCount &&
        std::filesystem::exists(config::get_secret_key_path(config, identity))) {
      keys.emplace(id, config::load_secret_key(config, identity));
    }
  }
  if (keys.empty()) {
    throw InputError(fmt::format("{} has no replica's secret key, which --archive needs to sign",
                                 config.directory.string()));
  }
  return keys;
}

// Whether `history` first adds `partition` after `index`.
bool is_partition_added_after(LogHistory& history, std::uint32_t partition, LogIndex index) {
  LogIndex addition_index{};
  history.visit_entries(history.get_start().index + 1, [&](std::span<const Entry> entries) {
    for (const Entry& entry : entries) {
      const std::optional<AdminCommand> command = decode_command(entry);
      if (command && command->action == AdminAction::kAddPartition &&
          command->subject == partition) {
        addition_index = LogIndex{entry.index};
        return false;
      }
    }
    return true;
  });
  return addition_index > index;
}

// Replacing an extract that awaits its second signature would hide that two archives differ. They
// may end at different indexes, so `proof` adopts the earlier partition count, unless that omits a
// partition that existed within the range.
ExtractProof read_earlier_proof(LogHistory& history, const std::filesystem::path& path,
                                ExtractProof& proof) {
  ExtractProof earlier = read_extract_file(path);
  ExtractQuery& query = proof.claim.query;
  const std::uint32_t own_count =
      std::exchange(query.partition_count, earlier.claim.query.partition_count);
  if (earlier.cluster != proof.cluster || earlier.claim != proof.claim) {
    throw std::runtime_error(fmt::format(
        "{} has {} orders of indexes {} to {}, and is not the extract of this archive, which has "
        "{} "
        "of {} to {}; give both runs the same --firm, --since and --until, or remove the file",
        path.string(), earlier.claim.order_count, get_value(earlier.claim.query.after_index) + 1,
        get_value(earlier.claim.query.last_index), proof.claim.order_count,
        get_value(proof.claim.query.after_index) + 1, get_value(proof.claim.query.last_index)));
  }
  if (query.partition_count < own_count &&
      !is_partition_added_after(history, query.partition_count, query.last_index)) {
    throw std::runtime_error(
        fmt::format("{} has partition_count {}, and this archive has {}; remove the file, and sign "
                    "with this archive first",
                    path.string(), query.partition_count, own_count));
  }
  return earlier;
}

void keep_earlier_signature(const config::ClusterConfig& config, const ExtractProof& earlier,
                            ExtractProof& proof) {
  for (const auto& entry : earlier.signatures) {
    if (proof.signatures.size() < kRequiredSignatureCount &&
        verify_extract_signature(config, earlier, entry.first)) {
      proof.signatures.insert(entry);
    }
  }
}

ExtractProof attempt_export(const config::ClusterConfig& config, const ExportOptions& options) {
  ExtractWriter writer(options.output_path);
  SignatureCollector collector(config, options.subscriber_id);
  const auto history = open_replica_history({.cluster_directory = config.directory,
                                             .subscriber_id = options.subscriber_id,
                                             .requires_two_replicas = true},
                                            options.timeout);
  ExtractClaim claim = find_range(*history, options);
  const auto pending_proof = collector.start_collection(claim.query, options.timeout);
  write_orders(*history, claim, writer);
  ExtractProof proof = pending_proof.get();
  if (claim != proof.claim) {
    throw std::runtime_error(
        "the entries that two replicas sent differ from those that two signed");
  }
  if (!options.omits_output) proof.output = export_output(config, options, claim, writer);
  writer.finish_file(proof);
  return proof;
}

}  // namespace

ExtractProof export_from_replicas(const config::ClusterConfig& config,
                                  const ExportOptions& options) {
  // The links follow the membership by themselves, but the signatures need the current keys too.
  config::ClusterConfig current_config = config;
  const link::PeerIdentity subscriber{link::Role::kSubscriber, options.subscriber_id};
  config::fetch_changes(current_config, subscriber, config::load_secret_key(config, subscriber));
  for (int attempt = 1;; ++attempt) {
    try {
      return attempt_export(current_config, options);
    } catch (const IndexNotRetainedError& error) {
      if (options.since_ns || attempt == kMaxAttempts) {
        throw IndexNotRetainedError(
            fmt::format("the log was trimmed during the export; pass a later start with --since, "
                        "or read an archive with --archive: {}",
                        error.what()),
            error.get_first_index());
      }
    }
    std::this_thread::sleep_for(kExtractQueryTimeout);
  }
}

ExtractProof export_from_archive(const config::ClusterConfig& config, const ExportOptions& options,
                                 const std::filesystem::path& archive_path) {
  const auto keys = load_replica_keys(config);
  storage::Archive archive(archive_path, config::list_first_void_indexes(config));
  config::check_archive(config, archive.get_cluster(), {}, archive_path);
  ExtractWriter writer(options.output_path);
  const auto history = open_archive_history(archive);
  ExtractProof proof{config.get_cluster_id(), find_range(*history, options)};
  // The archive may end in void entries that the range does not reach.
  if (get_value(proof.claim.query.last_index) >=
      config::find_first_reassigned_index(config, archive.get_cluster().generation)
          .value_or(UINT64_MAX)) {
    config::check_archive(config, archive.get_cluster(), archive.get_tip(), archive_path);
  }
  write_orders(*history, proof.claim, writer);
  if (proof.claim.query.until_ns == proof.claim.last_timestamp_ns) archive.check_end();
  std::optional<ExtractProof> earlier;
  if (keys.size() < kRequiredSignatureCount && std::filesystem::exists(options.output_path))
    earlier = read_earlier_proof(*history, options.output_path, proof);
  for (const auto& [id, key] : keys) {
    proof.signatures[id] = key.sign_message(encode_extract_statement(proof.cluster, proof.claim));
  }
  if (earlier) keep_earlier_signature(config, *earlier, proof);
  writer.finish_file(proof);
  return proof;
}

}  // namespace slotlog::audit
