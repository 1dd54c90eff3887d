#include "client/write_order.h"

#include <gmock/gmock.h>

namespace slotlog::client {
namespace {

using protocol::ReplicaId;

TEST(WriteOrder, EndsWithTheLeaderThatTwoReplicasReport) {
  WriteOrder order;
  order.record_leader(ReplicaId{0}, ReplicaId{1});
  EXPECT_EQ(order.get_replicas().back(), ReplicaId{0});
  order.record_leader(ReplicaId{2}, ReplicaId{1});
  order.record_leader(ReplicaId{1}, ReplicaId{2});
  EXPECT_EQ(order.get_replicas().back(), ReplicaId{1});
  EXPECT_THAT(order.get_replicas(), testing::UnorderedElementsAreArray(protocol::kReplicaIds));
}

}  // namespace
}  // namespace slotlog::client
