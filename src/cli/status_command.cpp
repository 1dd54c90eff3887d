#include <fmt/chrono.h>
#include <unistd.h>

#include <future>

#include "admin/market_status.h"
#include "admin/status_query.h"
#include "admin/status_table.h"
#include "base/shutdown_signal.h"
#include "cli/market_command.h"
#include "cli/standard_output.h"
#include "config/config_file.h"
#include "config/market.h"

namespace slotlog::cli {
namespace {

using Clock = std::chrono::steady_clock;

// Leaves time for process start-up and exit within the promised 2 s.
constexpr Duration kAnswerTimeout = std::chrono::milliseconds(1200);
// An ordinary view change ends within this time, and clients refuse no order because of it.
constexpr Duration kViewChangeTimeout = std::chrono::milliseconds(250);
constexpr std::string_view kClearScreen = "\x1b[H\x1b[2J";

admin::Json query_partition(const config::ClusterConfig& config) {
  return admin::query_cluster_status(config, kAnswerTimeout, /*operator_id=*/0, kViewChangeTimeout);
}

admin::Json query_market(const std::vector<config::ClusterConfig>& market) {
  std::vector<std::future<admin::Json>> queries;
  queries.reserve(market.size());
  for (const config::ClusterConfig& config : market) {
    queries.push_back(std::async(std::launch::async, query_partition, std::cref(config)));
  }
  admin::Json partitions = admin::Json::array();
  for (auto& query : queries) partitions.push_back(query.get());
  return admin::make_market_status(std::move(partitions));
}

// Of a market, the sum over its partitions.
std::optional<std::uint64_t> count_committed_entries(const admin::Json& status) {
  if (!status.contains("partitions")) return admin::find_committed_index(status);
  std::uint64_t count = 0;
  for (const admin::Json& partition : status["partitions"]) {
    const std::optional<std::uint64_t> index = admin::find_committed_index(partition);
    if (!index) return std::nullopt;
    count += *index;
  }
  return count;
}

class StatusCommand final : public MarketCommand {
 public:
  void add_options(OptionParser& parser) override {
    add_market_directory(parser, directory_);
    parser.add_flag("--json", is_json_, "Print one JSON object instead of a table");
    const Option check =
        parser.add_flag("--check", is_check_,
                        "Exit with status 1 if the cluster, or any partition, is unavailable");
    parser.add_flag("--watch", is_watch_, "Repeat until interrupted").exclude_option(check);
    parser.add_option("--interval", interval_, "The period of --watch").set_range(0.1, 86'400);
    parser.set_footer("Needs the operator's key. Answers within 2 s even if nodes hang.");
  }

 private:
  ExitCode run_market(const Market& /*market*/) override {
    covers_market_ = true;
    return run_partition();
  }

  ExitCode run_partition() override {
    if (is_watch_) {
      watch_status();
      return ExitCode::kSuccess;
    }
    const admin::Json status = query_status();
    fmt::print("{}", format_status(status));
    return is_check_ && status["available"] != true ? ExitCode::kFailure : ExitCode::kSuccess;
  }

  [[nodiscard]] admin::Json query_status() const {
    if (covers_market_) return query_market(config::load_market(directory_));
    const config::ClusterConfig config = config::load_cluster_config(directory_);
    admin::Json status = query_partition(config);
    const bool has_become_market = covers_whole_market() && config.settings.partition == 0 &&
                                   admin::count_logged_partitions(status) > 1;
    return has_become_market ? query_market(config::load_market(directory_)) : status;
  }

  [[nodiscard]] std::string format_status(const admin::Json& status) const {
    if (is_json_) return status.dump(-1, ' ', false, admin::Json::error_handler_t::replace) + "\n";
    return status.contains("partitions") ? admin::format_market_table(status)
                                         : admin::format_status_table(status);
  }

  void watch_status() {
    install_shutdown_handler();
    for (bool is_finished = false; !is_finished;) {
      const MonotonicTime start_time = Clock::now();
      const admin::Json status = query_status();
      const std::string heading = is_json_ ? "" : format_heading(status, start_time);
      is_finished = !write_standard_output(heading + format_status(status)) ||
                    wait_for_shutdown(start_time + interval_ - Clock::now());
    }
  }

  // The time, and the commit rate since the previous call.
  std::string format_heading(const admin::Json& status, MonotonicTime now) {
    const std::optional<std::uint64_t> index = count_committed_entries(status);
    std::string text = fmt::format("{}{:%F %T}", ::isatty(STDOUT_FILENO) != 0 ? kClearScreen : "\n",
                                   fmt::localtime(std::time(nullptr)));
    if (index && previous_index_ && *index >= *previous_index_) {
      text += fmt::format(", {:.0f} entries/s", static_cast<double>(*index - *previous_index_) /
                                                    Seconds(now - previous_time_).count());
    }
    previous_index_ = index;
    previous_time_ = now;
    return text + "\n";
  }

  std::filesystem::path directory_;
  bool covers_market_ = false;
  bool is_json_ = false;
  bool is_check_ = false;
  bool is_watch_ = false;
  Duration interval_ = std::chrono::seconds(1);
  std::optional<std::uint64_t> previous_index_;
  MonotonicTime previous_time_;
};

const bool kIsRegistered =
    register_command("status", "Show the state of every node", std::make_unique<StatusCommand>());

}  // namespace
}  // namespace slotlog::cli
