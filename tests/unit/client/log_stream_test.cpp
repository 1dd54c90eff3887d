#include "client/log_stream.h"

#include <gtest/gtest.h>

#include "protocol/batch_record.h"

namespace slotlog::client {
namespace {

using namespace protocol;
using Result = LogStream::Result;

// A batch of three orders of firm 5.
ByteVector make_batch(std::uint64_t first_index) {
  const ByteVector payload(100, std::byte{1});
  const Order order{make_session_id(make_session_slot(FirmId{5}, 2), 9), 1, EntryType::kOrder,
                    payload};
  return make_batch_record({.next_index = LogIndex{first_index}}, 77,
                           std::array{order, order, order});
}

class LogStreamTest : public testing::Test {
 protected:
  Result deliver_data(std::uint64_t offset, ByteSpan records) {
    return stream_.handle_data({request_.stream_id, offset, LogIndex{50}, records}, entries_);
  }

  LogStream stream_{11, 2000};
  Subscribe request_ = stream_.restart_stream();
  std::vector<Entry> entries_;
  ByteVector batch_ = make_batch(10);
};

TEST_F(LogStreamTest, StartsInsideABatch) {
  EXPECT_EQ(deliver_data(0, batch_), Result::kAccepted);
  ASSERT_EQ(entries_.size(), 2U);
  EXPECT_EQ(entries_[0].index, 11U);
  EXPECT_EQ(entries_[0].timestamp_ns, 77U);
  EXPECT_EQ(entries_[0].session, (SessionIdentity{5, 2, 9}));
  EXPECT_EQ(entries_[0].payload.size(), 100U);
  EXPECT_EQ(stream_.get_committed_index(), 50U);
}

TEST_F(LogStreamTest, ALostMessageRestartsAtTheNextIndex) {
  deliver_data(0, batch_);
  EXPECT_EQ(deliver_data(2 * batch_.size(), {}), Result::kLost);
  EXPECT_EQ(stream_.restart_stream().from_index, LogIndex{13});
  EXPECT_EQ(deliver_data(0, make_batch(13)), Result::kIgnored);
}

TEST_F(LogStreamTest, ASkippedIndexOrDamagedBatchYieldsNoEntry) {
  EXPECT_EQ(deliver_data(0, make_batch(12)), Result::kMalformed);
  for (std::size_t size = 1; size < batch_.size(); ++size) {
    request_ = stream_.restart_stream();
    EXPECT_EQ(deliver_data(0, ByteSpan(batch_).first(size)), Result::kMalformed);
  }
  request_ = stream_.restart_stream();
  batch_[sizeof(std::uint32_t)] = std::byte{2};  // order_count
  EXPECT_EQ(deliver_data(0, batch_), Result::kMalformed);
  EXPECT_TRUE(entries_.empty());
  EXPECT_EQ(stream_.get_next_index(), 11U);
}

TEST_F(LogStreamTest, GrantsCreditAfterAQuarterOfTheWindow) {
  deliver_data(0, batch_);
  EXPECT_FALSE(stream_.take_credit());
  deliver_data(batch_.size(), make_batch(13));
  EXPECT_EQ(stream_.take_credit().value_or(Credit{}).byte_limit, 2 * batch_.size() + 2000);
  EXPECT_FALSE(stream_.take_credit());
}

}  // namespace
}  // namespace slotlog::client
