// An engine that does what the text of an order or of an operator's message says, and otherwise
// returns the text to firm 0.

#include <fmt/format.h>

#include <csignal>
#include <thread>

#include "base/shutdown_signal.h"
#include "cli/command.h"
#include "protocol/codec.h"
#include "slotlog/replay.h"

namespace slotlog {
namespace {

class ScriptedEngineCommand final : public cli::Command, private StateMachine {
 public:
  void add_options(cli::OptionParser& parser) override {
    parser.add_option("DIR", options_.cluster_directory, "The cluster directory");
    parser.add_option("--replica", options_.replica, "The replica beside which it runs");
    parser.add_option("--state-version", version_, "It also reads the version before");
    parser.add_option("--snapshot-interval", options_.snapshot_interval, "In entries");
    parser.add_option("--configuration", options_.rules_configuration, "Changes the build hash");
    parser.add_option("--lowest-rules", lowest_rules_, "It lacks the versions below");
    parser.add_option("--highest-rules", highest_rules_, "Version N appends N exclamation marks");
    parser.add_option("--change", changed_text_, "The text that it answers with \"changed\"");
    parser.add_option("--ignore", ignored_text_, "The text that it does not answer");
    parser.add_flag("--halted-orders", answers_halted_orders_, "Otherwise it ignores them");
    parser.add_option("--replay", archive_, "Compare a replay of this log with its stored output");
    parser.add_option("--from", from_index_, "The replay starts at the newest snapshot below it");
  }

  cli::ExitCode run() override {
    if (archive_) return print_replay();
    install_shutdown_handler();
    options_.report_event = [](std::string_view text) { fmt::print(stderr, "{}\n", text); };
    Engine engine(options_, *this);
    while (!is_shutdown_requested()) engine.run_for(std::chrono::milliseconds(20));
    return cli::ExitCode::kSuccess;
  }

 private:
  struct State {
    // 0 for none.
    std::uint64_t timer_ns = 0;
    std::uint32_t private_value = 0;
    bool answers_ticks = false;
  };

  cli::ExitCode print_replay() {
    const ReplayResult result =
        replay_archive({.archive = *archive_, .from_index = from_index_}, *this);
    fmt::print("{} equal, {} unchecked\n", result.equal_message_count,
               result.unchecked_message_count);
    if (result.difference) throw std::runtime_error(describe_difference(*result.difference));
    return cli::ExitCode::kSuccess;
  }

  void apply_entry(const Entry& entry, OutputWriter& output) override {
    const auto send_text = [&](const std::string& text) {
      output.send_message(0, std::as_bytes(std::span(text)));
    };
    if (state_.timer_ns != 0 && entry.timestamp_ns >= state_.timer_ns) {
      send_text(fmt::format("fired {} ns late", entry.timestamp_ns - state_.timer_ns));
      state_.timer_ns = 0;
    }
    const ByteSpan bytes = entry.payload.empty() ? get_operator_message(entry) : entry.payload;
    const std::string text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    if (text == "answer-ticks") state_.answers_ticks = true;
    if (state_.answers_ticks && entry.kind == EntryKind::kTick) send_text("tick");
    if (text == ignored_text_) return;
    if (entry.kind == EntryKind::kHaltedOrder && !answers_halted_orders_) return;
    if (text == changed_text_) return send_text("changed");
    if (text == "crash") std::raise(SIGKILL);
    if (text == "throw") throw std::runtime_error("cannot apply \"throw\"");
    while (text == "hang" && !is_shutdown_requested()) {
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
    if (text.starts_with("timer ")) {
      state_.timer_ns = entry.timestamp_ns + std::stoull(text.substr(text.find(' '))) * 1'000'000;
    } else if (text == "diverge-output") {
      send_text(fmt::to_string(options_.replica));
    } else if (text == "diverge-state") {
      state_.private_value = options_.replica;
    } else if (!text.empty()) {
      send_text(text + std::string(rules_version_, '!'));
    }
  }

  void save_state(ByteVector& bytes) const override { protocol::append_value(bytes, state_); }
  void restore_state(ByteSpan bytes) override {
    state_ = protocol::decode_value<State>(bytes).value();
  }
  [[nodiscard]] std::optional<std::uint64_t> get_timer_ns() const override {
    return state_.timer_ns == 0 ? std::nullopt : std::optional(state_.timer_ns);
  }
  [[nodiscard]] std::uint32_t get_state_version() const override { return version_; }
  bool upgrade_state(std::uint32_t version, ByteSpan bytes) override {
    restore_state(bytes);
    return version + 1 == version_;
  }

  [[nodiscard]] RulesVersions get_rules_versions() const override {
    return {lowest_rules_, highest_rules_};
  }
  void set_rules_version(std::uint32_t version) override { rules_version_ = version; }
  [[nodiscard]] bool answers_halted_orders() const override { return answers_halted_orders_; }

  EngineOptions options_;
  std::optional<std::filesystem::path> archive_;
  std::uint64_t from_index_ = 1;
  std::optional<std::string> changed_text_;
  std::optional<std::string> ignored_text_;
  std::uint32_t lowest_rules_ = 0;
  std::uint32_t highest_rules_ = 0;
  std::uint32_t rules_version_ = 0;
  std::uint32_t version_ = 0;
  bool answers_halted_orders_ = false;
  State state_;
};

}  // namespace
}  // namespace slotlog

int main(int argument_count, char** arguments) {
  slotlog::ScriptedEngineCommand command;
  return slotlog::cli::run_program("An engine that misbehaves on request, for tests", command,
                                   argument_count, arguments);
}
