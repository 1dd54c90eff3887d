// An engine that publishes a number of FeedMessages for each order, which is the order's first
// byte.

#include "base/shutdown_signal.h"
#include "cli/command.h"
#include "feed_message.h"
#include "protocol/codec.h"
#include "slotlog/engine.h"

namespace slotlog {
namespace {

class FeedEngine final : public cli::Command, private StateMachine {
 public:
  void add_options(cli::OptionParser& parser) override {
    parser.add_cluster_directory(options_.cluster_directory);
    parser.add_option("--replica", options_.replica, "The replica on this host");
    parser.add_flag("--lie", lies_, "Publish a false message in place of every tenth");
  }

  cli::ExitCode run() override {
    install_shutdown_handler();
    Engine engine(options_, *this);
    while (!is_shutdown_requested()) engine.run_for(std::chrono::milliseconds(50));
    return cli::ExitCode::kSuccess;
  }

 private:
  void apply_entry(const Entry& entry, OutputWriter& output) override {
    if (entry.kind != EntryKind::kOrder) return;
    for (int count = std::to_integer<int>(entry.payload[0]); count > 0; --count) {
      ++sequence_;
      output.publish_message(FeedMessage::kStreamName,
                             FeedMessage(lies_ && sequence_ % 10 == 0 ? 0 : sequence_).get_bytes());
    }
  }
  void save_state(ByteVector& bytes) const override { protocol::append_value(bytes, sequence_); }
  void restore_state(ByteSpan bytes) override {
    sequence_ = protocol::decode_value<std::uint64_t>(bytes).value();
  }
  [[nodiscard]] std::vector<std::string> list_public_streams() const override {
    return {FeedMessage::kStreamName};
  }

  EngineOptions options_;
  bool lies_ = false;
  std::uint64_t sequence_ = 0;
};

}  // namespace
}  // namespace slotlog

int main(int argument_count, char** arguments) {
  slotlog::FeedEngine command;
  return slotlog::cli::run_program("Publishes a checkable stream", command, argument_count,
                                   arguments);
}
