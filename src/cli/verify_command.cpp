#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "admin/operator_client.h"
#include "base/core_count.h"
#include "base/errors.h"
#include "base/hex.h"
#include "cli/market_command.h"
#include "cli/market_report.h"
#include "cli/partition_monitor.h"
#include "cli/verify_archive.h"
#include "config/config_file.h"
#include "config/layout.h"
#include "config/market.h"
#include "config/node_keyring.h"
#include "config/storage_options.h"
#include "storage/archive/archive.h"
#include "storage/offline/firm_capacity.h"
#include "storage/offline/verification.h"

namespace slotlog::cli {
namespace {

using Json = nlohmann::ordered_json;
using protocol::ReplicaId;

void print_replica(ReplicaId id, const storage::ReplicaVerification& replica) {
  if (!replica.skip_reason.empty()) {
    return fmt::print("replica-{}: skipped: {}\n", get_value(id), replica.skip_reason);
  }
  fmt::print(
      "replica-{}: {}, first index {}, last index {}, batches {}, segments {}, {:.1f} MB, chain "
      "digest {}, {}\n",
      get_value(id), replica.damage.empty() ? "ok" : "DAMAGED", get_value(replica.start.next_index),
      get_value(get_last_index(replica.tip)), replica.tip.position.batch_number,
      replica.segment_count, static_cast<double>(replica.byte_count) / 1e6,
      encode_hex(ByteSpan(replica.tip.position.digest).first(8)),
      replica.signed_index == protocol::LogIndex{}
          ? "no signed checkpoint"
          : fmt::format("signed through index {}", get_value(replica.signed_index)));
  for (const storage::Damage& damage : replica.damage) {
    fmt::print("  {}: offset {}: {}\n", damage.path.string(), damage.offset, damage.reason);
  }
}

std::vector<std::uint32_t> list_replicas(const storage::Verification& verification, bool is_seen) {
  std::vector<std::uint32_t> ids;
  for (const ReplicaId id : protocol::kReplicaIds) {
    if (verification.replicas[id].skip_reason.empty() == is_seen) ids.push_back(get_value(id));
  }
  return ids;
}

std::string format_verdict(const storage::Verification& verification, bool is_verified) {
  const std::vector<std::uint32_t> seen = list_replicas(verification, true);
  const std::vector<std::uint32_t> unseen = list_replicas(verification, false);
  std::string verdict = "verification failed";
  if (is_verified) {
    verdict = unseen.empty()
                  ? "verified: every chain is valid"
                  : fmt::format("verified only replica-{}", fmt::join(seen, " and replica-"));
    if (seen.size() > 1 && verification.disjoint_pairs.empty())
      verdict += ", and the replicas agree";
  }
  if (unseen.empty()) return verdict;
  return fmt::format("{}; not seen: replica-{}", verdict, fmt::join(unseen, ", replica-"));
}

void print_text(const storage::Verification& verification, bool is_verified) {
  for (const ReplicaId id : protocol::kReplicaIds) print_replica(id, verification.replicas[id]);
  for (const auto& [replicas, batch_number] : verification.divergences) {
    fmt::print("replica-{} and replica-{} DIVERGE at batch {}\n", get_value(replicas[0]),
               get_value(replicas[1]), batch_number);
  }
  for (const auto& [first, second] : verification.disjoint_pairs) {
    fmt::print("replica-{} and replica-{} were not compared: they retain no common batch\n",
               get_value(first), get_value(second));
  }
  if (verification.has_unknown_end) {
    fmt::print(
        "it is unknown whether later entries are missing: too few replicas have a record of the "
        "log's end, as after a power loss or in a backup. --partial accepts that\n");
  }
  fmt::print("{}\n", format_verdict(verification, is_verified));
}

Json make_replica_json(ReplicaId id, const storage::ReplicaVerification& replica) {
  Json damage = Json::array();
  for (const auto& [path, offset, reason] : replica.damage) {
    damage.push_back({{"path", path.string()}, {"offset", offset}, {"reason", reason}});
  }
  return {{"id", get_value(id)},
          {"skip_reason", replica.skip_reason},
          {"first_index", get_value(replica.start.next_index)},
          {"last_index", get_value(get_last_index(replica.tip))},
          {"signed_index", get_value(replica.signed_index)},
          {"batch_count", replica.tip.position.batch_number},
          {"chain_digest", encode_hex(replica.tip.position.digest)},
          {"segment_count", replica.segment_count},
          {"byte_count", replica.byte_count},
          {"damage", damage}};
}

void print_json(const storage::Verification& verification, bool is_verified) {
  Json json{{"verified", is_verified},      {"has_unknown_end", verification.has_unknown_end},
            {"replicas", Json::array()},    {"unseen_replicas", list_replicas(verification, false)},
            {"divergences", Json::array()}, {"uncompared_pairs", Json::array()}};
  for (const ReplicaId id : protocol::kReplicaIds) {
    json["replicas"].push_back(make_replica_json(id, verification.replicas[id]));
  }
  for (const auto& [replicas, batch_number] : verification.divergences) {
    json["divergences"].push_back({{"replicas", {get_value(replicas[0]), get_value(replicas[1])}},
                                   {"batch_number", batch_number}});
  }
  for (const auto& [first, second] : verification.disjoint_pairs) {
    json["uncompared_pairs"].push_back({get_value(first), get_value(second)});
  }
  fmt::print("{}\n", json.dump(-1, ' ', false, Json::error_handler_t::replace));
}

class VerifyCommand final : public MarketCommand {
 public:
  void add_options(OptionParser& parser) override {
    add_market_directory(parser, directory_);
    parser.add_option("--threads", thread_count_, "The number of segments to check at once")
        .set_range(1, 1024);
    parser
        .add_option("--archive", archive_path_,
                    "Check these segments instead, and compare them with the replicas in DIR. "
                    "Without a cluster directory, give PATH as DIR")
        .set_value_name("PATH");
    parser.add_flag("--partial", allows_partial_days_,
                    "Accept an archive that starts or ends within a trading day, or replicas "
                    "without a record of the log's end");
    parser.add_flag("--json", prints_json_, "Print one JSON object");
    parser.set_footer(
        "Reads the data directories under DIR; the cluster may be running. Exits with 1 if a file "
        "is damaged, a chain contradicts a signed checkpoint or two replicas diverge. A replica "
        "that is merely behind passes.");
  }

  std::filesystem::path* find_standalone_path() override {
    return archive_path_ || exists(config::get_config_path(directory_)) ? nullptr : &directory_;
  }

  // A host has the replicas of only some partitions.
  ExitCode run_market(const Market& market) override {
    if (find_standalone_path() != nullptr) return MarketCommand::run_market(market);
    const auto has_files = [this](const config::ClusterConfig& config) {
      return archive_path_ || std::ranges::any_of(protocol::kReplicaIds, [&](ReplicaId id) {
               return exists(
                   config::get_data_directory(config, {link::Role::kReplica, get_value(id)}));
             });
    };
    const std::vector<std::uint32_t> partitions =
        select_partitions(market, has_files, "has a replica's data directory");
    if (partitions.size() < market.size()) {
      spdlog::warn("verifying only partition {}: the others have no replica in this directory",
                   fmt::join(partitions, ", "));
    }
    return report_outcomes(run_partitions(partitions));
  }

  ExitCode run_partition() override {
    const ArchiveVerificationOptions archive_options{thread_count_, prints_json_,
                                                     allows_partial_days_};
    if (exists(config::get_config_path(directory_))) check_market_directory();
    if (archive_path_) {
      return run_archive_verification(get_partition_path(*archive_path_),
                                      config::load_cluster_config(directory_), archive_options);
    }
    if (!exists(config::get_config_path(directory_)) &&
        storage::find_segment_directory(directory_)) {
      return run_archive_verification(directory_, std::nullopt, archive_options);
    }
    const config::ClusterConfig config = config::load_cluster_config(directory_);
    // It signs nothing, so any key serves as its own.
    const config::NodeKeyring keyring(crypto::SecretKey::generate_key(),
                                      std::make_shared<config::LiveConfig>(config));
    const protocol::Authenticator authenticator(config.get_cluster_id(), keyring);
    const auto replicas = config::make_storage_options(config);
    storage::Verification verification =
        storage::call_with_firm_capacity(replicas, [&](const auto& options) {
          storage::Verification result =
              storage::verify_replicas(options, thread_count_, &authenticator);
          storage::check_log_end(options, result);
          return result;
        });
    storage::check_checkpoints_exist(replicas, config.settings.checkpoint_interval_bytes,
                                     verification);
    const bool is_verified =
        verification.has_passed() && (allows_partial_days_ || !verification.has_unknown_end);
    (prints_json_ ? print_json : print_text)(verification, is_verified);
    return is_verified ? ExitCode::kSuccess : ExitCode::kFailure;
  }

 private:
  // Throws InputError if the command is for the whole market, and a log names a partition that DIR
  // lacks.
  void check_market_directory() const {
    const config::ClusterConfig config = config::load_cluster_config(directory_);
    if (!is_market_member() && !is_only_partition(config)) return;
    std::vector<std::filesystem::path> paths;
    paths.reserve(protocol::kReplicaCount + 1);
    for (const ReplicaId id : protocol::kReplicaIds) {
      paths.push_back(config::get_data_directory(config, {link::Role::kReplica, get_value(id)}));
    }
    if (archive_path_) paths.push_back(get_partition_path(*archive_path_));
    const std::size_t known_count = config::count_partitions(config::get_market_directory(config));
    for (const std::filesystem::path& path : paths) {
      if (read_partition_count(config, path) <= known_count) continue;
      throw InputError(admin::describe_missing_partition(known_count) +
                       ". --partition verifies one partition");
    }
  }

  std::filesystem::path directory_;
  std::optional<std::filesystem::path> archive_path_;
  std::uint32_t thread_count_ = static_cast<std::uint32_t>(count_available_cores());
  bool prints_json_ = false;
  bool allows_partial_days_ = false;
};

const bool kIsRegistered =
    register_command("verify", "Recompute each replica's chain from disk and compare the replicas",
                     std::make_unique<VerifyCommand>());

}  // namespace
}  // namespace slotlog::cli
