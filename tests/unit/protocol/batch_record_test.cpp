#include "protocol/batch_record.h"

#include <gtest/gtest.h>

#include <set>
#include "unit/protocol/test_orders.h"

namespace slotlog::protocol {
namespace {

bool is_verified(ByteSpan bytes, const LogTip& parent) {
  std::vector<Digest> digests;
  const auto record = read_batch_record(bytes);
  return record && bytes.empty() && verify_batch_record(*record, parent, digests);
}

using Partition = std::vector<BlockOrderCount>;
using BatchRecordTest = testing::TestWithParam<std::tuple<Partition, BatchForm>>;

TEST_P(BatchRecordTest, VerificationCoversEveryBitAndTheParent) {
  const SessionId session = make_session_id(SessionSlot{1}, 1);
  const std::array orders{make_open(session), make_order(session, 1), make_close(session, 2)};
  const LogTip parent{{4}, LogIndex{10}, 100};
  ByteVector bytes =
      make_batch_record(parent, 200, orders, std::get<0>(GetParam()), std::get<1>(GetParam()));
  ASSERT_TRUE(is_verified(bytes, parent));
  for (std::size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
    bytes[bit / 8] ^= std::byte{1} << (bit % 8);
    EXPECT_FALSE(is_verified(bytes, parent)) << bit;
    bytes[bit / 8] ^= std::byte{1} << (bit % 8);
  }
  EXPECT_FALSE(is_verified(bytes, {{4, {std::byte{1}}}, LogIndex{10}, 100}));
  EXPECT_FALSE(is_verified(bytes, {{4}, LogIndex{10}, 201}));
}

INSTANTIATE_TEST_SUITE_P(
    Blocks, BatchRecordTest,
    testing::Combine(testing::ValuesIn(std::vector<Partition>{{}, {3}, {1, 2}, {1, 1, 1}}),
                     testing::Values(BatchForm::kOrderDigests, BatchForm::kBlockDigests,
                                     BatchForm::kHalted)));

TEST(BlockDigestTest, IsOneHashOfTheStoredBytes) {
  const SessionId session = make_session_id(SessionSlot{1}, 1);
  const std::array orders{make_open(session), make_order(session, 1)};
  const ByteVector record = make_batch_record({}, 200, orders, Partition{2});
  std::vector<Digest> digests;
  ASSERT_TRUE(compute_batch_digests(record, digests));
  const Digest expected_digest = crypto::compute_digest(
      {std::array{std::byte{11}}, ByteSpan(record).subspan(get_orders_offset(1))});
  EXPECT_EQ(digests, std::vector{expected_digest});
}

TEST(BlockBoundaryTest, PositionCoversTheBoundaries) {
  const SessionId session = make_session_id(SessionSlot{1}, 1);
  const std::array orders{make_open(session), make_order(session, 1), make_close(session, 2)};
  std::set<Digest> digests;
  const std::vector<std::vector<BlockOrderCount>> partitions{{}, {3}, {1, 2}, {2, 1}, {1, 1, 1}};
  for (const auto& partition : partitions) {
    const ByteVector record = make_batch_record({}, 200, orders, partition);
    ByteSpan input = record;
    digests.insert(read_batch_record(input).value().header.position.digest);
  }
  EXPECT_EQ(digests.size(), partitions.size());
}

}  // namespace
}  // namespace slotlog::protocol
