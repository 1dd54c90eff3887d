#include "slotlog/subscriber.h"

#include <gmock/gmock.h>

#include "protocol/service_messages.h"
#include "unit/client/mock_cluster.h"

namespace slotlog::client {
namespace {

using namespace protocol;
using namespace std::chrono_literals;

// Several credit windows.
constexpr std::uint64_t kEntryCount = 2000;

// Serves a log whose entry N is a batch with timestamp N and one maximum-size order.
class SubscriberTest : public testing::Test {
 protected:
  SubscriberTest() {
    cluster_.on_subscriber_request = std::bind_front(&SubscriberTest::handle_request, this);
  }

  void handle_request(link::Link& link, ByteSpan bytes) {
    const SubscriberRequest request = decode_message<SubscriberRequest>(bytes).value();
    if (const auto* subscribe = std::get_if<Subscribe>(&request)) {
      ++subscription_count_;
      stream_ = {subscribe->stream_id, 0, LogIndex{kEntryCount}, {}};
      next_index_ = get_value(subscribe->from_index);
    }
    const auto* credit = std::get_if<Credit>(&request);
    const std::uint64_t limit =
        credit != nullptr ? credit->byte_limit : std::get<Subscribe>(request).byte_limit;
    while (next_index_ <= kEntryCount && stream_.stream_offset < limit) send_batch(link);
  }

  void send_batch(link::Link& link) {
    const ByteVector payload(kMaxPayloadSize, static_cast<std::byte>(next_index_));
    const ByteVector record =
        make_batch_record({.next_index = LogIndex{next_index_}}, next_index_,
                          std::array{Order{SessionId{1}, 1, EntryType::kOrder, payload}});
    stream_.records = record;
    if (next_index_ == failing_index_) {
      cluster_.send_message<SubscriberResponse>(link, LogError{stream_.stream_id, LogIndex{9}});
    } else if (lost_indexes_.erase(next_index_) == 0) {
      cluster_.send_message<SubscriberResponse>(link, stream_);
    }
    stream_.stream_offset += record.size();
    ++next_index_;
  }

  void read_entries() {
    cluster_.poll_cluster();
    for (const Entry& entry : subscriber_.wait(100us)) {
      EXPECT_EQ(entry.index, ++last_index_);
      EXPECT_EQ(entry.timestamp_ns, entry.index);
      EXPECT_EQ(entry.payload.back(), static_cast<std::byte>(entry.index));
    }
  }

  void read_up_to(std::uint64_t index) {
    ASSERT_TRUE(run_until([&] { return last_index_ >= index; }, [&] { read_entries(); }));
  }

  MockCluster cluster_{config::Transport::kSharedMemory};
  Subscriber subscriber_{{.cluster_directory = cluster_.get_config().directory, .replica = 0}};
  LogData stream_;
  std::uint64_t next_index_ = 0;
  std::set<std::uint64_t> lost_indexes_;
  std::uint64_t failing_index_ = 0;
  int subscription_count_ = 0;
  std::uint64_t last_index_ = 0;
};

TEST_F(SubscriberTest, CreditKeepsTheRingFromOverrunning) {
  read_up_to(kEntryCount);
  EXPECT_EQ(subscriber_.get_committed_index(), kEntryCount);
  EXPECT_EQ(subscriber_.get_refused_records().overrun, 0U);
}

TEST_F(SubscriberTest, LostMessagesAndLinksLeaveNoGap) {
  lost_indexes_ = {1, 700, kEntryCount};
  read_up_to(1000);
  cluster_.close_links(ReplicaId{0});
  read_up_to(kEntryCount);
  EXPECT_GE(subscription_count_, 4);
}

TEST_F(SubscriberTest, AnErrorFollowsTheEntriesBeforeIt) {
  failing_index_ = 5;
  EXPECT_THAT([&] { read_up_to(kEntryCount); },
              testing::ThrowsMessage<SubscriptionError>(
                  testing::EndsWith("index 5; its log starts at index 9")));
  EXPECT_EQ(last_index_, 4U);
}

TEST_F(SubscriberTest, AChangedClusterGenerationIsAnError) {
  read_up_to(1);
  cluster_.set_generation(2);
  EXPECT_THROW(read_up_to(kEntryCount), SubscriptionError);
}

TEST_F(SubscriberTest, RefusesInvalidOptions) {
  const std::filesystem::path& directory = cluster_.get_config().directory;
  EXPECT_THROW(Subscriber({.cluster_directory = directory, .replica = 3}), InputError);
  EXPECT_THROW(Subscriber({.cluster_directory = directory, .from_index = 0}), InputError);
  EXPECT_THROW(Subscriber({.cluster_directory = directory, .subscriber_id = 1}), InputError);
}

}  // namespace
}  // namespace slotlog::client
