#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "cli/market_command.h"
#include "config/config_file.h"
#include "config/storage_options.h"
#include "migrate/migration.h"
#include "storage/archive/log_restoration.h"

namespace slotlog::cli {
namespace {

class RestoreCommand final : public MarketCommand {
 public:
  void add_options(OptionParser& parser) override {
    add_market_directory(parser, directory_);
    parser.add_option("--replica", replica_, "The stopped replica").set_required().set_range(0, 2);
    parser.add_option("--archive", archive_path_, "An archive, or a standby's copy")
        .set_required()
        .set_value_name("PATH");
    parser.set_footer(
        "Adds the entries that the replica has trimmed, lost or damaged, and overwrites nothing. "
        "Exits with 1 if the archive has a gap that the replica cannot fill. Raise the retention "
        "limits before the next start, or the replica trims those entries again.");
  }

  ExitCode run_market(const Market& market) override { require_partition(market); }

  ExitCode run_partition() override {
    archive_path_ = get_partition_path(archive_path_);
    const config::ClusterConfig config = config::load_cluster_config(directory_);
    const protocol::ReplicaId id = protocol::kReplicaIds.at(replica_);
    migrate::migrate_replica(config, id);
    storage::Options options = config::make_storage_options(config, id);
    options.report_event = [](std::string_view text) { spdlog::info("{}", text); };
    const storage::RestorationReport report = storage::restore_log(options, archive_path_);
    fmt::print("{}\n", nlohmann::ordered_json{{"first_index", get_value(report.log.first)},
                                              {"last_index", get_value(report.log.last)},
                                              {"segment_count", report.written_segment_count}}
                           .dump());
    if (!report.end_error.empty()) spdlog::error("{}", report.end_error);
    for (const storage::ArchivedRange& range : report.missing_ranges) {
      spdlog::error(
          "indexes {} to {} were not restored: {} has no undamaged chain that leads to index {} of "
          "the replica's log",
          get_value(range.first), get_value(range.last), archive_path_.string(),
          get_value(range.last) + 1);
    }
    return report.missing_ranges.empty() && report.end_error.empty() ? ExitCode::kSuccess
                                                                     : ExitCode::kFailure;
  }

 private:
  std::filesystem::path directory_;
  std::uint32_t replica_ = 0;
  std::filesystem::path archive_path_;
};

const bool kIsRegistered = register_command(
    "restore", "Return archived segments to a stopped replica", std::make_unique<RestoreCommand>());

}  // namespace
}  // namespace slotlog::cli
