#include <iostream>

#include "admin/cluster_status.h"
#include "admin/status_table.h"
#include "cli/command.h"
#include "config/config_file.h"

namespace slotlog::cli {
namespace {

// Leaves time for process start-up and exit within the promised 2 s.
constexpr Duration kAnswerTimeout = std::chrono::milliseconds(1200);

class StatusCommand final : public Command {
 public:
  void add_options(OptionParser& parser) override {
    parser.add_cluster_directory(directory_);
    parser.add_flag("--json", is_json_, "Print one JSON object instead of a table");
    parser.add_flag("--check", is_check_, "Exit with status 1 if the cluster is unavailable");
    parser.set_footer("Needs the operator's key. Answers within 2 s even if nodes hang.");
  }

  ExitCode run() override {
    const admin::Json status =
        admin::query_cluster_status(config::load_cluster_config(directory_), kAnswerTimeout);
    if (is_json_) {
      std::cout << status.dump(-1, ' ', false, admin::Json::error_handler_t::replace) << '\n';
    } else {
      std::cout << admin::format_status_table(status);
    }
    if (!std::cout.flush()) throw std::runtime_error("writing to stdout failed");
    return is_check_ && status["available"] != true ? ExitCode::kFailure : ExitCode::kSuccess;
  }

 private:
  std::filesystem::path directory_;
  bool is_json_ = false;
  bool is_check_ = false;
};

const bool kIsRegistered =
    register_command("status", "Show the state of every node", std::make_unique<StatusCommand>());

}  // namespace
}  // namespace slotlog::cli
