// A test-only firm that breaks the client protocol on a local test cluster.

#include <fmt/format.h>

#include <algorithm>
#include <list>
#include <numeric>

#include "base/errors.h"
#include "base/shutdown_signal.h"
#include "behaviors.h"
#include "cli/command.h"
#include "config/config_file.h"

namespace slotlog::faulty_client {
namespace {

class FaultyClientCommand final : public cli::Command {
 public:
  void add_options(cli::OptionParser& parser) override {
    std::vector<std::string> names;
    for (const Behavior& behavior : list_behaviors()) names.emplace_back(behavior.name);
    parser.add_cluster_directory(directory_);
    parser.add_option("--firm", firm_, "The firm whose key to use").set_required();
    parser.add_option("--firms", firm_count_, "How many firms to run, with consecutive ids")
        .set_range(1, protocol::kMaxFirmCount);
    parser.add_option("--first-session", first_number_, "The lowest session number to use")
        .set_range(0, protocol::kSessionsPerFirm - 1);
    parser
        .add_option("--sessions", session_count_, "How many sessions to run, each on its own links")
        .set_range(1, protocol::kSessionsPerFirm);
    parser.add_option("--behavior", behavior_name_, "What to do once the session is open")
        .set_choices(names)
        .set_required();
    parser.add_option("--omit", omitted_replica_, "The replica that some behaviors send nothing to")
        .set_range(0, protocol::kReplicaCount - 1);
    parser.add_option("--duration", duration_, "Exit after this long").set_range(0, 3600);
    parser.set_footer(
        "Prints `injected` on stderr when it starts to misbehave, `committed` at its first commit, "
        "and the number of its acknowledged orders on stdout when it exits.");
  }

  cli::ExitCode run() override {
    install_shutdown_handler();
    const Behavior& behavior =
        *std::ranges::find(list_behaviors(), behavior_name_, &Behavior::name);
    const config::ClusterConfig config = config::load_cluster_config(directory_);
    for (std::uint32_t index = 0; index < firm_count_ * session_count_; ++index) {
      const std::uint32_t number =
          (first_number_ + index % session_count_) % protocol::kSessionsPerFirm;
      sessions_.emplace_back(
          config, make_session_slot(protocol::FirmId{firm_ + index / session_count_}, number),
          static_cast<protocol::ReplicaId>(omitted_replica_));
    }
    wait_for_sessions();
    for (std::uint64_t step = 1; is_running(); ++step) {
      const bool had_no_commit = count_commits() == 0;
      // One of several sessions must not wait while another may have work.
      for (FaultyFirm& firm : sessions_) {
        firm.poll_links(!behavior.run_step(firm, step) && sessions_.size() == 1);
      }
      if (step == 1) fmt::print(stderr, "injected\n");
      if (had_no_commit && count_commits() > 0) fmt::print(stderr, "committed\n");
    }
    fmt::print("{}\n", count_commits());
    return cli::ExitCode::kSuccess;
  }

 private:
  void wait_for_sessions() {
    for (FaultyFirm& firm : sessions_) {
      const client::Session& session = firm.get_session();
      while (is_running() && session.get_status() == SessionStatus::kOpening) {
        for (FaultyFirm& other : sessions_) other.poll_links(sessions_.size() == 1);
      }
      if (session.get_status() != SessionStatus::kOpen) {
        throw std::runtime_error(fmt::format("a session of firm {} did not open",
                                             get_value(get_firm(session.get_id()))));
      }
    }
  }

  [[nodiscard]] std::uint64_t count_commits() const {
    return std::transform_reduce(sessions_.begin(), sessions_.end(), std::uint64_t{0}, std::plus(),
                                 std::mem_fn(&FaultyFirm::get_committed_count));
  }

  [[nodiscard]] bool is_running() const {
    return !is_shutdown_requested() && std::chrono::steady_clock::now() - start_time_ < duration_;
  }

  std::filesystem::path directory_;
  std::uint32_t firm_ = 0;
  std::uint32_t firm_count_ = 1;
  std::uint32_t first_number_ = 0;
  std::uint32_t session_count_ = 1;
  std::string behavior_name_;
  std::uint32_t omitted_replica_ = 0;
  Duration duration_ = std::chrono::seconds(10);
  std::list<FaultyFirm> sessions_;
  MonotonicTime start_time_ = std::chrono::steady_clock::now();
};

}  // namespace
}  // namespace slotlog::faulty_client

int main(int argument_count, char** arguments) {
  slotlog::faulty_client::FaultyClientCommand command;
  return slotlog::cli::run_program("A test-only firm that breaks the client protocol", command,
                                   argument_count, arguments);
}
