#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "audit/export.h"
#include "base/errors.h"
#include "cli/market_command.h"
#include "cli/market_report.h"
#include "cli/partition_monitor.h"
#include "cli/time_range.h"
#include "config/config_file.h"
#include "config/timestamp.h"

namespace slotlog::cli {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::string_view kDisjointRemedy =
    ". An extract ends at its log's last entry, so export again once an idle log has a later one";

std::string format_summary(const audit::ExtractProof& proof) {
  const protocol::ExtractQuery& query = proof.claim.query;
  Json signers = Json::array();
  for (const auto& [replica, signature] : proof.signatures) signers.push_back(get_value(replica));
  Json summary{{"verified", signers.size() >= audit::kRequiredSignatureCount},
               {"firm", get_value(query.firm)},
               {"since", config::format_timestamp(query.since_ns)},
               {"until", config::format_timestamp(query.until_ns)},
               {"order_count", proof.claim.order_count},
               {"last_index", get_value(query.last_index)},
               {"ends_with_log", query.until_ns == proof.claim.last_timestamp_ns},
               {"signers", signers}};
  if (proof.output) {
    summary["output_count"] = proof.output->claim.message_count;
    summary["output_generation"] = proof.output->claim.output_generation;
  }
  return summary.dump() + "\n";
}

// The market's result has the range that every extract covers, and the sums of their counts. An
// extract of another firm, or without a required common range, fails its partition.
ExitCode report_extracts(std::vector<PartitionOutcome> outcomes, bool requires_common_range) {
  Json totals;
  for (PartitionOutcome& outcome : outcomes) {
    if (outcome.exit_code != ExitCode::kSuccess) continue;
    const Json summary = Json::parse(outcome.output);
    if (totals.is_null()) {
      for (const char* key : {"firm", "since", "until", "order_count", "output_count"}) {
        if (summary.contains(key)) totals[key] = summary[key];
      }
      continue;
    }
    // The timestamps have a fixed width, so they compare as strings.
    const Json since = std::max(totals["since"], summary["since"]);
    const Json until = std::min(totals["until"], summary["until"]);
    if (summary["firm"] != totals["firm"] || (since > until && requires_common_range)) {
      const auto describe = [](const Json& extract) {
        return fmt::format("firm {} from {} to {}", extract["firm"].dump(), extract["since"].dump(),
                           extract["until"].dump());
      };
      outcome = {.partition = outcome.partition,
                 .error = fmt::format("its extract is of {}, and those before it are of {}{}",
                                      describe(summary), describe(totals),
                                      since > until ? kDisjointRemedy : "")};
      continue;
    }
    if (since > until) {
      spdlog::warn("no time is within all extracts, so `verify-export` needs --partition{}",
                   kDisjointRemedy);
    }
    totals.update({{"since", since}, {"until", until}});
    if (!summary.contains("output_count")) totals.erase("output_count");
    for (const char* key : {"order_count", "output_count"}) {
      if (!totals.contains(key)) continue;
      totals[key] = totals[key].get<std::uint64_t>() + summary[key].get<std::uint64_t>();
    }
  }
  return report_outcomes(outcomes, &totals);
}

class ExportCommand final : public MarketCommand {
 public:
  void add_options(OptionParser& parser) override {
    add_market_directory(parser, directory_);
    parser.add_option("--firm", options_.firm, "The firm whose orders to export")
        .set_required()
        .set_range(0, protocol::kMaxFirmCount - 1);
    range_.add_options(parser);
    parser.add_option("--output", options_.output_path, "The extract to write")
        .set_required()
        .set_value_name("FILE");
    parser
        .add_option("--archive", archive_path_,
                    "Read these segments, and sign with the replica keys in DIR. With one key, "
                    "repeat it with the same FILE on a second replica's host")
        .set_value_name("PATH");
    parser.add_flag("--orders-only", options_.omits_output,
                    "Omit the engines' output, as --archive always does");
    parser.add_option("--subscriber", options_.subscriber_id, "Use the key subscriber-N");
    parser.add_option("--timeout", options_.timeout, "Fail after this long without progress")
        .set_range(0.001, 1e6);
    parser.set_footer(
        "Two replicas sign that FILE has exactly the firm's orders in the range, and two engines "
        "its output. It says nothing "
        "about other firms' entries. Check it with `slotlog verify-export`.");
  }

  ExitCode run_market(const Market& market) override {
    range_.parse_times();
    // Without --since, an idle log may end before the start of a trimmed one.
    return report_extracts(run_partitions(list_partitions(market)),
                           /*requires_common_range=*/range_.since_ns.has_value());
  }

  ExitCode run_partition() override {
    options_.output_path = get_partition_file(options_.output_path);
    range_.parse_times();
    options_.since_ns = range_.since_ns;
    options_.until_ns = range_.until_ns;
    const config::ClusterConfig config = config::load_cluster_config(directory_);
    if (options_.firm >= config.get_firm_capacity()) {
      throw InputError(fmt::format("--firm is {}, but this cluster's firms are below {}",
                                   options_.firm, config.get_firm_capacity()));
    }
    // The finished file is renamed to this path, which would replace a device or a pipe.
    if (exists(options_.output_path) && !is_regular_file(symlink_status(options_.output_path))) {
      throw InputError(options_.output_path.string() + " is not a regular file");
    }
    options_.count_partitions = [&] { return count_logged_partitions(config); };
    const audit::ExtractProof proof =
        archive_path_
            ? audit::export_from_archive(config, options_, get_partition_path(*archive_path_))
            : audit::export_from_replicas(config, options_);
    report_limits(proof);
    return report_result(config, format_summary(proof), proof.claim.query.partition_count);
  }

 private:
  [[nodiscard]] std::uint32_t count_logged_partitions(const config::ClusterConfig& config) const {
    if (!archive_path_)
      return query_partition_count(config, options_.subscriber_id, options_.timeout);
    // It takes a scan of the archive, and every market's extract has a file of partition 0.
    if (config.settings.partition != 0) return 1;
    return std::max(1U, read_partition_count(config, get_partition_path(*archive_path_)));
  }

  void report_limits(const audit::ExtractProof& proof) const {
    const protocol::ExtractQuery& query = proof.claim.query;
    if (!options_.since_ns && query.since_ns > 0) {
      spdlog::warn("the log is trimmed, so the extract starts at {}",
                   config::format_timestamp(query.since_ns));
    }
    if (options_.until_ns > query.until_ns) {
      spdlog::warn("the log's last entry precedes --until, so the extract ends at {}",
                   config::format_timestamp(query.until_ns));
    }
    if (proof.signatures.size() < audit::kRequiredSignatureCount) {
      spdlog::warn("{} needs a second signature: repeat this with it on another replica's host",
                   options_.output_path.string());
    }
  }

  std::filesystem::path directory_;
  audit::ExportOptions options_;
  TimeRange range_;
  std::optional<std::filesystem::path> archive_path_;
};

class VerifyExportCommand final : public MarketCommand {
 public:
  void add_options(OptionParser& parser) override {
    add_market_directory(parser, directory_);
    parser.add_option("FILE", path_, "A result of `slotlog export`").set_required();
    parser.set_footer(
        "Needs only DIR/cluster.toml and any DIR/membership. Prints the firm and the range for "
        "which FILE is proved unaltered and complete, or exits with 1.");
  }

  ExitCode run_market(const Market& market) override {
    return report_extracts(run_partitions(list_partitions(market)), /*requires_common_range=*/true);
  }

  ExitCode run_partition() override {
    const config::ClusterConfig config = config::load_cluster_config(directory_);
    const std::uint32_t file_count = count_files();
    path_ = get_partition_file(path_);
    if (!exists(path_) || is_directory(path_)) throw InputError(path_.string() + ": no such file");
    const audit::ExtractProof proof = audit::read_extract_file(path_);
    audit::check_extract_proof(config, proof);
    return report_result(config, format_summary(proof),
                         std::max(file_count, proof.claim.query.partition_count));
  }

 private:
  // An extract of 0.4.0 states no partition count, so only its other files show an addition.
  [[nodiscard]] std::uint32_t count_files() const {
    std::uint32_t count = config::kMaxPartitionCount;
    while (count > 1 && !exists(get_market_file(path_, count - 1))) --count;
    return count;
  }

  std::filesystem::path directory_;
  std::filesystem::path path_;
};

const bool kIsRegistered =
    register_command("export",
                     "Write one firm's orders and output in a time range, with signatures",
                     std::make_unique<ExportCommand>()) &&
    register_command("verify-export", "Check an extract with the cluster's public keys",
                     std::make_unique<VerifyExportCommand>());

}  // namespace
}  // namespace slotlog::cli
