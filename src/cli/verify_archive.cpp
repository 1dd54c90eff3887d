#include "cli/verify_archive.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/hex.h"
#include "config/storage_options.h"
#include "storage/archive/archive_verification.h"
#include "storage/maintenance/archive_record.h"

namespace slotlog::cli {
namespace {

using Json = nlohmann::ordered_json;

Json compare_with_replicas(storage::Archive& archive, const config::ClusterConfig& config,
                           std::vector<storage::Damage>& damage) {
  Json comparisons = Json::array();
  for (const storage::Options& options : config::make_storage_options(config).values) {
    const auto comparison = storage::compare_with_replica(archive, options.data_directory);
    if (!comparison) continue;
    if (comparison->damage) damage.push_back(*comparison->damage);
    comparisons.push_back({{"replica", get_value(options.owner.replica)},
                           {"last_index", get_value(comparison->last_index)},
                           {"equal", comparison->is_equal}});
  }
  return comparisons;
}

// The highest index for which the archive_command of a replica in `config` has succeeded.
std::uint64_t read_archived_index(const config::ClusterConfig& config) {
  protocol::LogIndex index{};
  for (const storage::Options& options : config::make_storage_options(config).values) {
    const storage::ArchiveRecord record(options, protocol::LogIndex{1});
    index = std::max(index, record.find_last_range(protocol::LogIndex{UINT64_MAX}).last);
  }
  return get_value(index);
}

void print_text(const Json& report) {
  const auto get_text = [](const Json& value) {
    return value.is_string() ? value.get<std::string>() : value.dump();
  };
  fmt::print("{}: {}, first index {}, last index {}, segments {}, chain digest {}\n",
             get_text(report["path"]), report["damage"].empty() ? "ok" : "DAMAGED",
             get_text(report["first_index"]), get_text(report["last_index"]),
             get_text(report["segment_count"]), get_text(report["chain_digest"]));
  for (const Json& damage : report["damage"]) {
    fmt::print("  {}: offset {}: {}\n", get_text(damage["path"]), get_text(damage["offset"]),
               get_text(damage["reason"]));
  }
  for (const Json& comparison : report["comparisons"]) {
    fmt::print("{} replica-{} through index {}\n",
               comparison["equal"].get<bool>() ? "equals" : "DIFFERS from",
               get_text(comparison["replica"]), get_text(comparison["last_index"]));
  }
  if (!report["verified"].get<bool>()) return fmt::print("verification failed\n");
  const std::string omission = report["archived_index"] > report["last_index"]
                                   ? fmt::format(", but lacks the archived indexes {} to {}",
                                                 report["last_index"].get<std::uint64_t>() + 1,
                                                 get_text(report["archived_index"]))
                                   : "";
  fmt::print("verified: the chain is valid{}{}\n", omission,
             report["comparisons"].empty() ? "; no replica's log was available to compare" : "");
}

}  // namespace

ExitCode run_archive_verification(const std::filesystem::path& path,
                                  const std::optional<config::ClusterConfig>& config,
                                  std::size_t thread_count, bool prints_json) {
  // It is read first, because a running replica may archive further segments.
  const std::uint64_t archived_index = config ? read_archived_index(*config) : 0;
  storage::Archive archive(path);
  if (config) {
    archive.check_cluster_name(config->cluster_id);
    archive.set_first_void_indexes(config::list_first_void_indexes(*config));
  }
  storage::ReplicaVerification result = storage::verify_archive(archive, thread_count);
  const Json comparisons =
      config ? compare_with_replicas(archive, *config, result.damage) : Json::array();
  const bool has_passed = result.damage.empty() &&
                          std::all_of(comparisons.begin(), comparisons.end(),
                                      [](const Json& entry) { return entry["equal"] == true; });
  Json report{{"verified", has_passed},
              {"path", archive.get_directory().string()},
              {"first_index", get_value(result.start.next_index)},
              {"last_index", get_value(get_last_index(result.tip))},
              {"archived_index", archived_index},
              {"chain_digest", encode_hex(result.tip.position.digest)},
              {"segment_count", result.segment_count},
              {"damage", Json::array()},
              {"comparisons", comparisons}};
  for (const storage::Damage& damage : result.damage) {
    report["damage"].push_back(
        {{"path", damage.path.string()}, {"offset", damage.offset}, {"reason", damage.reason}});
  }
  if (prints_json) {
    fmt::print("{}\n", report.dump(-1, ' ', false, Json::error_handler_t::replace));
  } else {
    print_text(report);
  }
  return has_passed ? ExitCode::kSuccess : ExitCode::kFailure;
}

}  // namespace slotlog::cli
