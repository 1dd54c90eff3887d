#pragma once

#include <gmock/gmock.h>

#include <map>

#include "protocol/service_messages.h"
#include "slotlog/engine.h"
#include "slotlog/output_reader.h"
#include "unit/client/mock_cluster.h"

namespace slotlog::engine {

inline constexpr std::uint64_t kSnapshotInterval = 100;
// Entry N belongs to firm N % kActiveFirmCount.
inline constexpr std::uint32_t kActiveFirmCount = 2;

// Sums the indexes. It answers each entry with that sum, padded to `message_size` bytes.
class SumMachine final : public StateMachine {
 public:
  void apply_entry(const Entry& entry, OutputWriter& output) override;
  void save_state(ByteVector& bytes) const override;
  void restore_state(ByteSpan bytes) override;
  [[nodiscard]] std::uint32_t get_state_version() const override { return state_version; }
  [[nodiscard]] std::optional<std::uint64_t> get_timer_ns() const override { return timer_ns; }
  [[nodiscard]] std::vector<std::string> list_public_streams() const override {
    return {"indexes", "idle", "feed4141"};
  }
  bool upgrade_state(std::uint32_t /*version*/, ByteSpan bytes) override {
    restore_state(bytes);
    return true;
  }

  std::uint32_t state_version = 0;
  std::uint64_t sum = 0;
  std::optional<std::uint64_t> timer_ns;
  std::size_t message_size = 1000;
  // The value of the second half of each message.
  std::byte fill_byte{};
  // At this index it sends a false message, with no effect on the state.
  std::uint64_t false_output_index = 0;
  // Entry N then is answered to session number N % 4, and N is published to "indexes".
  bool publishes = false;
  // Called at the start of restore_state().
  std::function<void()> on_restore;
};

// Three engines on mock replicas, and one reader, all driven by the test's thread. The log starts
// with two declarations. Later records change `ledger_` and take no index, except the first import.
class EngineTest : public testing::Test {
 protected:
  struct Host {
    SumMachine machine;
    std::optional<Engine> engine;
    // The replica has trimmed the entries below this.
    std::uint64_t first_index = 1;
    // Without this, the other replicas refuse its engine those entries too.
    bool reads_other_replicas = false;
    bool is_replica_silent = false;
    bool answers_progress_queries = true;
    // The replica's disk has no entry above this.
    std::uint64_t max_durable_index = UINT64_MAX;
    // The replica reports the entries above this as committed, but does not send them yet.
    std::uint64_t max_sent_index = UINT64_MAX;
    // The latest one, without its error.
    protocol::EngineReport report;
    // That error.
    std::string reason;
    std::uint64_t report_count = 0;
    std::uint64_t tick_request_count = 0;
  };

  EngineTest();

  void start_engine(std::uint32_t replica);
  void start_engines();
  [[nodiscard]] std::filesystem::path get_engine_directory(std::uint32_t replica) const;
  [[nodiscard]] EngineStatus get_status(std::uint32_t replica) const {
    return hosts_.at(replica).engine.value().get_status();
  }

  [[nodiscard]] std::vector<std::uint64_t> list_output_indexes(std::uint32_t replica) const;
  [[nodiscard]] std::filesystem::path get_output_path(std::uint32_t replica,
                                                      std::uint64_t first_index,
                                                      std::string_view extension = ".output") const;
  [[nodiscard]] std::filesystem::path get_snapshot_path(std::uint32_t replica,
                                                        std::uint64_t index) const;
  [[nodiscard]] std::vector<std::uint64_t> list_snapshots(std::uint32_t replica) const;
  [[nodiscard]] std::uint64_t read_retain_from_index(std::uint32_t replica) const;
  // Stops all engines. No replica then has the entries up to `snapshot_index`.
  void stop_and_trim(std::uint64_t snapshot_index);
  // The replica then has the log only after `snapshot_index`.
  void wipe_host(std::uint32_t replica, std::uint64_t snapshot_index);

  // One turn of every part. Checks each message that the reader accepts.
  void run_step();
  template <class Condition>
  void run_until(const Condition& condition) {
    ASSERT_TRUE(client::run_until(condition, [this] { run_step(); }));
  }
  void wait_for_reports(std::uint32_t replica, std::uint64_t report_count);
  // Waits for a new report that `wait-healthy` would accept.
  void wait_until_healthy(std::uint32_t replica);
  // Extends the log, and waits until every running engine has applied it and accepted its snapshot.
  void commit_up_to(std::uint64_t index);
  // Waits until the stream has delivered its firm's messages up to the end of the log.
  void read_to_end(OutputStreamHandle stream);
  // The same for all messages of both firms, with the engine of `replica` stopped.
  void read_output_without(std::uint32_t replica);
  void expect_equal_states();

  client::MockCluster cluster_{config::Transport::kSharedMemory};
  config::ClusterConfig config_;
  EngineOptions options_;
  std::array<Host, 3> hosts_;
  std::uint64_t last_index_ = 0;
  protocol::EngineLedger ledger_;
  // While false, the replicas log no digest.
  bool logs_digests_ = true;
  bool logs_imports_ = true;
  std::optional<OutputReader> reader_;
  std::map<OutputStreamHandle, std::uint64_t> message_counts_;

 private:
  struct LogCursor {
    protocol::Subscribe request;
    std::uint64_t sent_bytes = 0;
    std::optional<protocol::ProgressQuery> pending_query;
    std::optional<std::uint64_t> reported_durable_index;
  };

  void handle_request(link::Link& link, ByteSpan bytes);
  void log_record(const protocol::AttributedRecord& record);
  void serve_log(link::Link& link, const Host& host);
  void check_message(const OutputMessage& message);

  std::map<link::ChannelBinding, LogCursor> cursors_;
  // The payloads of the entries that are records, by index.
  std::map<std::uint64_t, ByteVector> records_;
};

void flip_bit(const std::filesystem::path& path, std::uint64_t offset);

}  // namespace slotlog::engine
