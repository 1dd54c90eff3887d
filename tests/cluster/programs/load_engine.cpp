// An engine that keeps up with the standard workload while it records every entry that it receives.

#include <fmt/format.h>

#include <iostream>

#include "base/shutdown_signal.h"
#include "cli/command.h"
#include "load_record.h"
#include "slotlog/engine.h"

namespace slotlog {
namespace {

class LoadEngineCommand final : public cli::Command, private StateMachine {
 public:
  void add_options(cli::OptionParser& parser) override {
    parser.add_cluster_directory(options_.cluster_directory);
    parser.add_option("--replica", options_.replica, "The replica beside which it runs");
    parser.add_option("--snapshot-interval", options_.snapshot_interval,
                      "Entries between snapshots");
    parser.add_option("--output", output_path_, "The record file to create").set_required();
  }

  cli::ExitCode run() override {
    install_shutdown_handler();
    options_.report_event = [](std::string_view text) { fmt::print(stderr, "{}\n", text); };
    RecordFile<EntryRecord> file(output_path_);
    file_ = &file;
    Engine engine(options_, *this);
    std::cerr << "ready\n";
    while (!is_shutdown_requested()) engine.run_for(std::chrono::milliseconds(20));
    return cli::ExitCode::kSuccess;
  }

 private:
  void apply_entry(const Entry& entry, OutputWriter& output) override {
    const std::uint64_t fingerprint = compute_fingerprint(entry.payload);
    state_ += fingerprint;
    const std::optional<AdminCommand> command = decode_command(entry);
    file_->append_record({fingerprint, entry.index, entry.timestamp_ns, state_,
                          command ? command->subject : entry.session.firm,
                          static_cast<std::uint16_t>(entry.kind),
                          static_cast<std::uint16_t>(command.value_or(AdminCommand{}).action)});
    if (entry.kind != EntryKind::kOrder || fingerprint % kAnswerInterval != 0) return;
    const Answer answer{fingerprint, entry.index};
    output.send_message(entry.session.firm, std::as_bytes(std::span(&answer, 1)));
  }
  void save_state(ByteVector& bytes) const override {
    const ByteSpan state = std::as_bytes(std::span(&state_, 1));
    bytes.insert(bytes.end(), state.begin(), state.end());
  }
  void restore_state(ByteSpan bytes) override {
    std::memcpy(&state_, bytes.data(), std::min(bytes.size(), sizeof(state_)));
  }

  EngineOptions options_;
  std::filesystem::path output_path_;
  RecordFile<EntryRecord>* file_ = nullptr;
  std::uint64_t state_ = 0;
};

}  // namespace
}  // namespace slotlog

int main(int argument_count, char** arguments) {
  slotlog::LoadEngineCommand command;
  return slotlog::cli::run_program("An engine that records what it receives, for tests", command,
                                   argument_count, arguments);
}
