#include "cli/verify_archive.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "audit/standby.h"
#include "base/hex.h"
#include "base/whole_file.h"
#include "config/storage_options.h"
#include "engine_store/archive_coverage.h"
#include "engine_store/archive_source.h"
#include "engine_store/copied_files.h"
#include "storage/archive/archive_verification.h"
#include "storage/checkpoints/checkpoint_files.h"
#include "storage/maintenance/archive_record.h"

namespace slotlog::cli {
namespace {

using Json = nlohmann::ordered_json;

Json compare_with_replicas(storage::Archive& archive, const config::ClusterConfig& config,
                           std::vector<storage::Damage>& damage) {
  Json comparisons = Json::array();
  for (const storage::Options& options : config::make_storage_options(config).values) {
    const auto comparison = storage::compare_with_replica(archive, options);
    if (!comparison) continue;
    if (comparison->damage) damage.push_back(*comparison->damage);
    comparisons.push_back({{"replica", get_value(options.owner.replica)},
                           {"last_index", get_value(comparison->last_index)},
                           {"equal", comparison->is_equal}});
  }
  return comparisons;
}

// Checks what a promotion needs of the standby's copy at `path`, besides its log and its output.
void check_copy_start(const std::filesystem::path& path, const storage::Archive& archive,
                      const engine::CopiedFiles& files, std::vector<storage::Damage>& damage) {
  const storage::Options options{.owner = {archive.get_cluster()},
                                 .firm_count = protocol::kMaxFirmCount,
                                 .data_directory = path};
  for (const std::filesystem::path& table_path : storage::list_table_files(path)) {
    // A running standby deletes old tables.
    const std::optional<ByteVector> bytes = read_checksummed_file(table_path);
    if (bytes && !storage::get_encoded_table(*bytes, options)) {
      damage.push_back({table_path, 0, "checksum mismatch; delete it, and restart the standby"});
    }
  }
  const protocol::LogIndex first_index = archive.get_start().next_index;
  if (first_index == protocol::LogIndex{1}) return;
  const protocol::SessionTable table = storage::load_newest_table(options);
  if (table.get_tip().next_index < first_index) {
    damage.push_back({storage::get_checkpoint_directory(path), 0,
                      "no session table reaches the log's start, so no replica can continue it"});
  } else if (!files.has_snapshot() &&
             engine::find_build_index(table.get_registry().get_engine_ledger()) !=
                 protocol::LogIndex{}) {
    damage.push_back({engine::get_copied_engine_directory(path), 0,
                      "the log has engines and starts after index 1, but there is no snapshot"});
  }
}

// By replica, the highest index for which its archive_command has succeeded.
protocol::PerReplica<protocol::LogIndex> read_archived_indexes(
    const std::optional<config::ClusterConfig>& config) {
  protocol::PerReplica<protocol::LogIndex> indexes{};
  if (!config) return indexes;
  for (const storage::Options& options : config::make_storage_options(*config).values) {
    const storage::ArchiveRecord record(options, protocol::LogIndex{1});
    indexes[options.owner.replica] = record.find_last_range(protocol::LogIndex{UINT64_MAX}).last;
  }
  return indexes;
}

// Null if the archive has no manifest.
Json describe_manifest(const storage::Archive& archive) {
  const std::vector<storage::ManifestPart>& parts = archive.get_manifest().parts;
  if (parts.empty()) return nullptr;
  std::size_t file_count = 0;
  for (const storage::ManifestPart& part : parts) file_count += part.files.size();
  Json void_indexes = Json::array();
  for (const auto& [generation, index] : parts.back().first_void_indexes) {
    if (generation == parts.back().writer.cluster.generation) continue;
    void_indexes.push_back({{"generation", generation}, {"first_void_index", get_value(index)}});
  }
  return {{"cluster", encode_hex(parts.back().writer.cluster.name)},
          {"generation", parts.back().writer.cluster.generation},
          {"void_ranges", void_indexes},
          {"file_count", file_count}};
}

Json describe_ranges(const std::vector<storage::ArchivedRange>& ranges) {
  Json list = Json::array();
  for (const storage::ArchivedRange& range : ranges) {
    list.push_back(
        {{"first_index", get_value(range.first)}, {"last_index", get_value(range.last)}});
  }
  return list;
}

// A question that the files at hand cannot answer.
struct Unknown {
  std::string_view key;
  std::string_view text;
};

constexpr Unknown kFirstFiles{"first_files", "its first files are missing"};
constexpr Unknown kLastFiles{"last_files", "its last files are missing"};
constexpr Unknown kLaterDays{"later_days", "later trading days are missing"};
constexpr Unknown kVoidEntries{"void_entries", "a recovery has replaced any of its entries"};
constexpr Unknown kEngineFiles{"engine_files", "the engines' files of its last close are missing"};

// An archive cannot show that nothing followed its last file. Only its replica's record does.
std::vector<Unknown> list_unknowns(const storage::Archive& archive, bool has_config,
                                   bool has_record) {
  std::vector<Unknown> unknowns;
  if (archive.get_manifest().parts.empty()) {
    unknowns = {kFirstFiles, kLastFiles};
  } else if (archive.may_grow() ? !has_config : !has_record) {
    unknowns = {storage::ends_with_trading_day(archive) ? kLaterDays : kLastFiles};
  }
  if (!has_config) unknowns.push_back(kVoidEntries);
  return unknowns;
}

void print_text(const Json& report, const std::vector<Unknown>& unknowns) {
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
  for (const Json& range : report["missing_ranges"]) {
    fmt::print("lacks the archived indexes {} to {}\n", get_text(range["first_index"]),
               get_text(range["last_index"]));
  }
  for (const Json& range : report["missing_output"]) {
    fmt::print("lacks output of the indexes {} to {}\n", get_text(range["first_index"]),
               get_text(range["last_index"]));
  }
  for (const Json& index : report["missing_snapshots"]) {
    fmt::print("lacks the snapshot of the close at index {}\n", get_text(index));
  }
  for (const Unknown& unknown : unknowns) fmt::print("it is unknown whether {}\n", unknown.text);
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
                                  const ArchiveVerificationOptions& options) {
  // They are read first, because a running replica may archive further segments.
  const auto archived_indexes = read_archived_indexes(config);
  storage::Archive archive(
      path, config ? config::list_first_void_indexes(*config) : storage::FirstVoidIndexes{});
  if (config) archive.check_cluster_name(config->cluster_id);
  const std::vector<storage::ManifestPart>& parts = archive.get_manifest().parts;
  const protocol::LogIndex archived_index = parts.empty() || archive.may_grow()
                                                ? std::ranges::max(archived_indexes.values)
                                                : archived_indexes[parts.back().writer.replica];
  const auto missing_ranges = storage::find_missing_day_ranges(archive, archived_index);
  storage::ReplicaVerification result = storage::verify_archive(archive, options.thread_count);
  std::ranges::copy(storage::check_listed_files(archive), std::back_inserter(result.damage));
  const engine::CopiedFiles files(path);
  for (const std::filesystem::path& damaged_path : files.list_damaged_files()) {
    result.damage.push_back(
        {damaged_path, 0,
         exists(damaged_path) ? "it lacks the digest under which it is stored" : "it is missing"});
  }
  if (audit::is_standby_copy(path) && !parts.empty()) {
    check_copy_start(path, archive, files, result.damage);
  }
  const Json comparisons =
      config ? compare_with_replicas(archive, *config, result.damage) : Json::array();
  const bool has_record = archived_index != protocol::LogIndex{};
  std::vector<Unknown> unknowns = list_unknowns(archive, config.has_value(), has_record);
  // A replica's directory and a standby's copy keep only their newest snapshots.
  const engine::ArchiveCoverage coverage =
      archive.may_grow() || parts.empty()
          ? engine::ArchiveCoverage{}
          : engine::derive_archive_coverage(archive, options.thread_count);
  if (coverage.has_uncertified_close) unknowns.push_back(kEngineFiles);
  const bool may_lack_end_of_day = !parts.empty() && !archive.may_grow() && !has_record &&
                                   !storage::ends_with_trading_day(archive);
  const bool has_whole_days = missing_ranges.empty() && !may_lack_end_of_day &&
                              coverage.missing_output.empty() &&
                              coverage.closes_without_snapshot.empty();
  const bool has_passed = result.damage.empty() &&
                          (has_whole_days || options.allows_partial_days) &&
                          std::all_of(comparisons.begin(), comparisons.end(),
                                      [](const Json& entry) { return entry["equal"] == true; });
  Json report{{"verified", has_passed},
              {"path", archive.get_directory().string()},
              {"first_index", get_value(result.start.next_index)},
              {"last_index", get_value(get_last_index(result.tip))},
              {"archived_index", get_value(archived_index)},
              {"chain_digest", encode_hex(result.tip.position.digest)},
              {"segment_count", result.segment_count},
              {"manifest", describe_manifest(archive)},
              {"missing_ranges", describe_ranges(missing_ranges)},
              {"missing_output", describe_ranges(coverage.missing_output)},
              {"missing_snapshots", Json::array()},
              {"unknown", Json::array()},
              {"damage", Json::array()},
              {"comparisons", comparisons}};
  for (const storage::Damage& damage : result.damage) {
    report["damage"].push_back(
        {{"path", damage.path.string()}, {"offset", damage.offset}, {"reason", damage.reason}});
  }
  for (const protocol::LogIndex index : coverage.closes_without_snapshot) {
    report["missing_snapshots"].push_back(get_value(index));
  }
  for (const Unknown& unknown : unknowns) report["unknown"].push_back(unknown.key);
  if (options.prints_json) {
    fmt::print("{}\n", report.dump(-1, ' ', false, Json::error_handler_t::replace));
  } else {
    print_text(report, unknowns);
  }
  if (may_lack_end_of_day && !options.allows_partial_days) {
    spdlog::error(
        "{} ends within a trading day; verify it with the DIR of the replica that wrote it, or add "
        "--partial to accept that",
        path.string());
  }
  return has_passed ? ExitCode::kSuccess : ExitCode::kFailure;
}

}  // namespace slotlog::cli
