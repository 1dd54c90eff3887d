#include "audit/standby.h"

#include <gtest/gtest.h>

#include <future>

#include "audit/source_deadline.h"
#include "protocol/service_messages.h"
#include "storage/archive/archive.h"
#include "unit/client/mock_cluster.h"

namespace slotlog::audit {
namespace {

using namespace protocol;
using namespace std::chrono_literals;

// One entry per batch. The whole log fits in the first window of a stream.
constexpr std::uint64_t kEntryCount = 100;

enum class Lie { kFirstPayload, kMiddlePayload, kLastPayload, kBlockCount, kOtherChain, kSilence };

std::vector<ByteVector> make_log(std::uint64_t first_timestamp_ns) {
  std::vector<ByteVector> records;
  LogTip tip;
  for (std::uint64_t index = 1; index <= kEntryCount; ++index) {
    const std::array payload{static_cast<std::byte>(index)};
    records.push_back(
        make_batch_record(tip, first_timestamp_ns + index,
                          std::array{Order{SessionId{1}, index, EntryType::kOrder, payload}},
                          std::array<BlockOrderCount, 1>{1}));
    ByteSpan bytes = records.back();
    tip = get_tip(read_batch_record(bytes).value().header);
  }
  return records;
}

ByteVector read_records(std::span<const ByteVector> log, const Subscribe& request) {
  ByteVector records;
  for (std::size_t index = get_value(request.from_index);
       index <= log.size() && records.size() < request.byte_limit; ++index) {
    records.insert(records.end(), log[index - 1].begin(), log[index - 1].end());
  }
  return records;
}

// Runs a standby until its copy has `last_index`, or for 50 s. Returns the copy's last index.
std::uint64_t copy_log(client::MockCluster& cluster, std::uint64_t last_index) {
  const MonotonicTime deadline = MonotonicTime::clock::now() + 50s;
  std::uint64_t durable_index = 0;
  const StandbyOptions options{
      .output_directory = cluster.get_config().directory / "copy",
      .report_status = [&](const StandbyStatus& status) { durable_index = status.durable_index; },
      .should_stop =
          [&] { return durable_index == last_index || MonotonicTime::clock::now() > deadline; }};
  auto standby = std::async(std::launch::async, run_standby, cluster.get_config(), options);
  while (standby.wait_for(1ms) != std::future_status::ready) cluster.poll_cluster();
  standby.get();
  return durable_index;
}

// The liar is the first replica that the standby asks for more than one batch.
class LyingSourceTest : public testing::TestWithParam<Lie> {
 protected:
  LyingSourceTest() {
    cluster_.on_subscriber_request = std::bind_front(&LyingSourceTest::handle_request, this);
    switch (GetParam()) {
      case Lie::kFirstPayload:
        false_log_.front().back() ^= std::byte{1};
        break;
      case Lie::kMiddlePayload:
        false_log_[kEntryCount / 2].back() ^= std::byte{1};
        break;
      case Lie::kLastPayload:
        false_log_.back().back() ^= std::byte{1};
        break;
      case Lie::kBlockCount:
        false_log_[kEntryCount / 2][kBatchHeaderSize] = std::byte{2};
        break;
      case Lie::kOtherChain:
        false_log_ = make_log(1);
        break;
      case Lie::kSilence:
        false_log_.clear();
        break;
    }
  }

  void handle_request(link::Link& link, ByteSpan bytes) {
    const SubscriberRequest message = decode_message<SubscriberRequest>(bytes).value();
    const auto* request = std::get_if<Subscribe>(&message);
    if (request == nullptr) return;
    if (liar_ == nullptr && request->byte_limit > 1) liar_ = &link;
    const std::vector<ByteVector>& log = liar_ == &link ? false_log_ : true_log_;
    const ByteVector records = read_records(log, *request);
    cluster_.send_message<SubscriberResponse>(
        link,
        LogData{request->stream_id, 0, LogIndex{kEntryCount}, records, LogIndex{kEntryCount}});
  }

  client::MockCluster cluster_{config::Transport::kSharedMemory};
  const std::vector<ByteVector> true_log_ = make_log(0);
  std::vector<ByteVector> false_log_ = true_log_;
  const link::Link* liar_ = nullptr;
};

TEST_P(LyingSourceTest, NeitherChangesNorStopsTheCopy) {
  const std::filesystem::path directory = cluster_.get_config().directory / "copy";
  copy_log(cluster_, kEntryCount);

  std::vector<ByteVector> copied_log;
  storage::Archive(directory).visit_batches(LogIndex{1}, [&](const DigestedBatch& batch) {
    copied_log.emplace_back(batch.record.bytes.begin(), batch.record.bytes.end());
    return true;
  });
  EXPECT_EQ(copied_log, true_log_);
}

INSTANTIATE_TEST_SUITE_P(Lies, LyingSourceTest,
                         testing::Values(Lie::kFirstPayload, Lie::kMiddlePayload, Lie::kLastPayload,
                                         Lie::kBlockCount, Lie::kOtherChain, Lie::kSilence));

// Replica 2 is down, and the witness lacks the first entries at its first request.
TEST(StandbyTest, ContinuesOnceItsOnlyWitnessHasBackfilled) {
  client::MockCluster cluster(config::Transport::kSharedMemory);
  cluster.stop_replica(ReplicaId{2});
  const std::vector<ByteVector> log = make_log(0);
  std::uint64_t last_index = kEntryCount / 2;
  bool is_backfilling = false;
  cluster.on_subscriber_request = [&](link::Link& link, ByteSpan bytes) {
    const SubscriberRequest message = decode_message<SubscriberRequest>(bytes).value();
    const auto* request = std::get_if<Subscribe>(&message);
    if (request == nullptr) return;
    if (request->byte_limit == 1 && std::exchange(is_backfilling, false)) {
      return cluster.send_message<SubscriberResponse>(
          link, LogError{request->stream_id, LogIndex{kEntryCount}});
    }
    cluster.send_message<SubscriberResponse>(
        link,
        LogData{request->stream_id, 0, LogIndex{last_index},
                read_records(std::span(log).first(last_index), *request), LogIndex{last_index}});
  };
  ASSERT_EQ(copy_log(cluster, last_index), last_index);
  last_index = kEntryCount;
  is_backfilling = true;
  EXPECT_EQ(copy_log(cluster, last_index), last_index);
  EXPECT_FALSE(is_backfilling);
}

// The log has one entry per millisecond. Returns when the source first misses its deadline, within
// 10 s, if it starts `lag_ms` behind and delivers `percent` of the log's rate.
std::optional<Duration> find_first_miss(SourceDeadline& deadline, std::uint64_t lag_ms,
                                        std::uint64_t percent) {
  for (std::uint64_t time_ms = 0; time_ms < 10'000; ++time_ms) {
    const std::uint64_t index = std::min(lag_ms + time_ms, time_ms * percent / 100);
    const std::chrono::milliseconds time(time_ms);
    if (deadline.detect_miss(index, index * 1'000'000, lag_ms + time_ms, MonotonicTime(time))) {
      return time;
    }
  }
  return std::nullopt;
}

TEST(SourceDeadlineTest, KeepsASourceThatHasLittleLagOrReducesIt) {
  for (const auto& [lag_ms, percent] : {std::pair(100U, 100U), std::pair(60'000U, 130U)}) {
    SourceDeadline deadline;
    EXPECT_EQ(find_first_miss(deadline, lag_ms, percent), std::nullopt);
  }
}

TEST(SourceDeadlineTest, ReplacesASourceThatMaintainsALagAndAdaptsTheTimeout) {
  SourceDeadline deadline;
  EXPECT_EQ(find_first_miss(deadline, 1000, 100), 300ms);
  EXPECT_EQ(find_first_miss(deadline, 1000, 100), 600ms);
  EXPECT_EQ(find_first_miss(deadline, 10, 100), std::nullopt);
  deadline.cancel_timeout();
  EXPECT_EQ(find_first_miss(deadline, 1000, 0), 300ms);
}

}  // namespace
}  // namespace slotlog::audit
