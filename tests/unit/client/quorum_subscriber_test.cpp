#include <gmock/gmock.h>

#include "client/quorum_follower.h"
#include "config/config_file.h"
#include "protocol/service_messages.h"
#include "slotlog/subscriber.h"
#include "unit/client/mock_cluster.h"

namespace slotlog::client {
namespace {

using namespace protocol;
using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr std::uint64_t kEntryCount = 100;

enum class Falsified { kNothing, kPayload, kTimestamp, kSession, kSequence };

// What one replica serves. Entry N of the true log has timestamp N and the payload byte N.
struct ServedLog {
  std::uint64_t first_index = 1;
  std::uint64_t last_index = kEntryCount;
  Falsified falsified = Falsified::kNothing;
  bool is_silent = false;
  // The replica reports this many committed entries beyond `last_index`.
  std::uint64_t unsent_count = 0;
  Freshness freshness = Freshness::kCurrent;
};

ByteVector make_record(std::uint64_t index, Falsified falsified) {
  const auto get_error = [&](Falsified field) { return falsified == field ? 1U : 0U; };
  const std::array payload{static_cast<std::byte>(index + get_error(Falsified::kPayload))};
  const Order order{SessionId{1 + get_error(Falsified::kSession)},
                    index + get_error(Falsified::kSequence), EntryType::kOrder, payload};
  return make_batch_record({.next_index = LogIndex{index}},
                           index + get_error(Falsified::kTimestamp), std::array{order});
}

class QuorumSubscriberTest : public testing::Test {
 protected:
  QuorumSubscriberTest() {
    cluster_.on_subscriber_request = std::bind_front(&QuorumSubscriberTest::handle_request, this);
  }

  void handle_request(link::Link& link, ByteSpan bytes) {
    const SubscriberRequest request = decode_message<SubscriberRequest>(bytes).value();
    for (const ReplicaId replica : kReplicaIds) {
      const ServedLog& log = logs_[get_value(replica)];
      if (std::ranges::count(cluster_.list_links(replica), &link) == 0 || log.is_silent) continue;
      send_log(link, std::get<Subscribe>(request), log);
      ++answer_counts_[get_value(replica)];
    }
  }

  void send_log(link::Link& link, const Subscribe& request, const ServedLog& log) {
    if (get_value(request.from_index) < log.first_index) {
      return cluster_.send_message<SubscriberResponse>(
          link, LogError{request.stream_id, LogIndex{log.first_index}});
    }
    ByteVector records;
    for (auto index = get_value(request.from_index); index <= log.last_index; ++index) {
      std::ranges::copy(make_record(index, log.falsified), std::back_inserter(records));
    }
    cluster_.send_message<SubscriberResponse>(
        link, LogData{.stream_id = request.stream_id,
                      .committed_index = LogIndex{log.last_index + log.unsent_count},
                      .records = records,
                      .freshness = log.freshness});
  }

  template <class Condition>
  void read_until(const Condition& condition) {
    ASSERT_TRUE(run_until(condition, [&] {
      cluster_.poll_cluster();
      for (const Entry& entry : subscriber_.wait(100us)) {
        EXPECT_EQ(entry.index, ++last_index_);
        EXPECT_EQ(entry.timestamp_ns, entry.index);
        EXPECT_EQ(entry.sequence, entry.index);
        EXPECT_EQ(entry.session.generation, 1U);
        EXPECT_THAT(entry.payload, ElementsAre(static_cast<std::byte>(entry.index)));
      }
    }));
  }

  void read_whole_log() {
    read_until([&] { return last_index_ == kEntryCount; });
  }

  IndexNotRetainedError read_until_trimmed() {
    try {
      read_whole_log();
    } catch (const IndexNotRetainedError& error) {
      return error;
    }
    return {"the subscriber has read the log", 0};
  }

  MockCluster cluster_{config::Transport::kSharedMemory};
  Subscriber subscriber_{{.cluster_directory = cluster_.get_config().directory}};
  std::array<ServedLog, 3> logs_;
  std::array<int, 3> answer_counts_{};
  std::uint64_t last_index_ = 0;
};

class FalseEntryTest : public QuorumSubscriberTest,
                       public testing::WithParamInterface<Falsified> {};

TEST_P(FalseEntryTest, WaitsForTheThirdReplicaAndNamesTheLiar) {
  logs_[0].falsified = GetParam();
  logs_[2].is_silent = true;
  read_until([&] { return subscriber_.get_committed_index().has_value(); });
  EXPECT_EQ(last_index_, 0U);

  logs_[2].is_silent = false;
  cluster_.close_links(ReplicaId{2});
  read_whole_log();
  EXPECT_THAT(subscriber_.get_false_entry_counts(), ElementsAre(kEntryCount, 0, 0));
}

INSTANTIATE_TEST_SUITE_P(Fields, FalseEntryTest,
                         testing::Values(Falsified::kPayload, Falsified::kTimestamp,
                                         Falsified::kSession, Falsified::kSequence));

TEST_F(QuorumSubscriberTest, EntriesThatOneReplicaInventsAreNotDelivered) {
  logs_[1].last_index = 2 * kEntryCount;
  read_until([&] { return std::ranges::min(answer_counts_) > 0 && last_index_ >= kEntryCount; });
  EXPECT_TRUE(subscriber_.wait(10ms).empty());
  EXPECT_EQ(subscriber_.get_next_index(), kEntryCount + 1);
  EXPECT_EQ(subscriber_.get_committed_index(), kEntryCount);
}

TEST_F(QuorumSubscriberTest, LowerOfTwoReportsIsNotTheCommittedIndex) {
  logs_[1].last_index = kEntryCount / 2;
  logs_[2].is_silent = true;
  read_until([&] { return last_index_ == kEntryCount / 2; });
  EXPECT_TRUE(subscriber_.wait(1500ms).empty());
  EXPECT_EQ(subscriber_.get_committed_index(), std::nullopt);

  logs_[1].last_index = kEntryCount;
  cluster_.close_links(ReplicaId{1});
  read_whole_log();
  EXPECT_EQ(subscriber_.get_committed_index(), kEntryCount);
}

TEST_F(QuorumSubscriberTest, LiarAndLaggingReplicaDoNotLowerTheCommittedIndex) {
  logs_[1].last_index = logs_[2].last_index = kEntryCount / 2;
  logs_[1].freshness = Freshness::kVotesCommitted;
  read_until(
      [&] { return std::ranges::min(answer_counts_) > 0 && last_index_ == kEntryCount / 2; });
  EXPECT_TRUE(subscriber_.wait(10ms).empty());
  EXPECT_EQ(subscriber_.get_committed_index(), std::nullopt);

  logs_[1] = {};
  cluster_.close_links(ReplicaId{1});
  read_whole_log();
  EXPECT_EQ(subscriber_.get_committed_index(), kEntryCount);
}

TEST_F(QuorumSubscriberTest, ThreeEqualReportsNeedNoConfirmation) {
  logs_.fill({.freshness = Freshness::kVotesCommitted});
  read_until([&] { return subscriber_.get_committed_index().has_value(); });
  EXPECT_EQ(subscriber_.get_committed_index(), kEntryCount);
}

class IncompleteReportTest : public QuorumSubscriberTest,
                             public testing::WithParamInterface<Freshness> {};

TEST_P(IncompleteReportTest, DoesNotCompleteTwoUnconfirmedReports) {
  logs_.fill({.freshness = Freshness::kVotesCommitted});
  logs_[1].freshness = GetParam();
  read_until([&] { return std::ranges::min(answer_counts_) > 0 && last_index_ == kEntryCount; });
  EXPECT_TRUE(subscriber_.wait(10ms).empty());
  EXPECT_EQ(subscriber_.get_committed_index(), std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(Reports, IncompleteReportTest,
                         testing::Values(Freshness::kVotePending, Freshness::kRecovering));

// Replica 0 has sent false entries, and replica 1 will send the same.
class SuccessiveLiarsTest : public QuorumSubscriberTest {
 protected:
  SuccessiveLiarsTest() {
    logs_[0].falsified = Falsified::kPayload;
    logs_[1] = {.last_index = 0, .unsent_count = kEntryCount};
    logs_[2].is_silent = true;
    read_until([&] { return subscriber_.get_committed_index().has_value(); });
    logs_[0].is_silent = true;
  }

  void expect_no_quorum_with_second_liar() {
    logs_[1] = {.falsified = Falsified::kPayload};
    answer_counts_[1] = 0;
    cluster_.close_links(ReplicaId{1});
    read_until([&] { return answer_counts_[1] > 0; });
    EXPECT_EQ(last_index_, 0U);
  }
};

TEST_F(SuccessiveLiarsTest, EntriesDoNotOutlastTheirLink) {
  cluster_.close_links(ReplicaId{0});
  read_until([&] { return !cluster_.list_links(ReplicaId{0}).empty(); });
  expect_no_quorum_with_second_liar();
}

TEST_F(SuccessiveLiarsTest, EntriesDoNotOutlastTheirKey) {
  config::ClusterConfig config = cluster_.get_config();
  config.public_keys[0][0] = crypto::SecretKey::generate_key().get_public_key();
  config::save_cluster_config(config);
  read_until([&] { return subscriber_.get_connect_error().find("pinned") != std::string::npos; });
  expect_no_quorum_with_second_liar();
}

TEST_F(QuorumSubscriberTest, AReplicaWithATrimmedLogReplacesOneThatStops) {
  logs_[0].first_index = 40;
  logs_[1].last_index = 60;
  read_whole_log();
  EXPECT_GE(answer_counts_[0], 1);
}

// Replica 2 is down, and replica 1 has sent entries that replica 0 then trims unsent.
class OvertakenSubscriberTest : public QuorumSubscriberTest {
 protected:
  OvertakenSubscriberTest() {
    cluster_.stop_replica(ReplicaId{2});
    logs_[0].last_index = 30;
    read_until([&] { return last_index_ == 30; });
    logs_[0] = {.first_index = 60};
  }
};

TEST_F(OvertakenSubscriberTest, TrimmingByBothRunningReplicasIsAnError) {
  logs_[1].first_index = 60;
  EXPECT_THROW(read_whole_log(), IndexNotRetainedError);
  EXPECT_EQ(last_index_, 30U);
}

TEST_F(OvertakenSubscriberTest, TrimmingByOneRunningReplicaIsNoError) {
  answer_counts_ = {};
  read_until([&] { return answer_counts_[0] > 0 && answer_counts_[1] > 0; });
  logs_[0] = {};
  cluster_.close_links(ReplicaId{0});
  read_whole_log();
}

TEST_F(QuorumSubscriberTest, TwoTrimmedLogsAreAnError) {
  logs_[0].first_index = logs_[2].first_index = 40;
  EXPECT_THROW(read_whole_log(), IndexNotRetainedError);
  EXPECT_EQ(last_index_, 0U);
}

TEST_F(QuorumSubscriberTest, ReplicaThatGetsItsEntriesBackIsAskedAgain) {
  logs_[0].first_index = 40;
  logs_[1].last_index = 0;
  read_until([&] { return std::ranges::min(answer_counts_) > 0; });
  logs_[0] = {};
  read_whole_log();
}

TEST_F(QuorumSubscriberTest, OneFalseStartDoesNotLowerTheReportedOne) {
  logs_ = {{{.first_index = 2}, {.first_index = 40}, {.first_index = 40}}};
  EXPECT_EQ(read_until_trimmed().get_first_index(), 40U);
}

TEST_F(QuorumSubscriberTest, WithoutAThirdAnswerTheHigherStartIsReported) {
  logs_ = {{{.first_index = 2}, {.first_index = 40}, {.is_silent = true}}};
  EXPECT_EQ(read_until_trimmed().get_first_index(), 40U);
}

TEST(StartSelectorTest, PassesAStartThatKeepsRising) {
  StartSelector selector;
  for (std::uint64_t start = 2; start <= 8; ++start) {
    EXPECT_EQ(selector.select_start_index(QuorumTrimError("", start, 40)), start);
  }
  EXPECT_EQ(selector.select_start_index(QuorumTrimError("", 9, 40)), 40U);
}

TEST(StartSelectorTest, LiarThatEndsWithAHighStartSkipsNothing) {
  for (std::uint64_t last_start = 2; last_start <= 8; ++last_start) {
    StartSelector selector;
    for (std::uint64_t start = 2; start <= last_start; ++start) {
      EXPECT_EQ(selector.select_start_index(QuorumTrimError("", start, 40)), start);
    }
    EXPECT_EQ(selector.select_start_index(QuorumTrimError("", 40, 1'000'000)), 40U);
  }
}

}  // namespace
}  // namespace slotlog::client
