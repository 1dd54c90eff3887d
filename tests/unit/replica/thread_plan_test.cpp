#include "replica/runtime/thread_plan.h"

#include <gtest/gtest.h>

#include "base/errors.h"

namespace slotlog::replica {
namespace {

constexpr protocol::ReplicaId kId{0};

TEST(ThreadPlanTest, DividesTheCoresAmongTheReplicasOfAHost) {
  config::ClusterConfig config;
  EXPECT_EQ(plan_threads(config, kId, 2).lane_thread_count, 0U);
  EXPECT_EQ(plan_threads(config, kId, 32).lane_thread_count, 4U);
  config.replica_addresses = {link::NetworkEndpoint{"a", 1}, link::NetworkEndpoint{"b", 1},
                              link::NetworkEndpoint{"c", 1}};
  EXPECT_EQ(plan_threads(config, kId, 6).lane_thread_count, 2U);
}

TEST(ThreadPlanTest, SmallHostHasNoDedicatedCoresAtAnyThreadCount) {
  config::ClusterConfig config;
  for (const std::uint64_t thread_count : {0, 1, 4}) {
    config.settings.ingress_thread_count = thread_count;
    EXPECT_FALSE(plan_threads(config, kId, 2).has_dedicated_cores);
    EXPECT_FALSE(plan_threads(config, kId, 8).has_dedicated_cores);
    EXPECT_TRUE(plan_threads(config, kId, 32).has_dedicated_cores);
  }
  EXPECT_FALSE(plan_threads(config, kId, 18).has_dedicated_cores);
}

TEST(ThreadPlanTest, OrderingThreadServesTheEngineOnTheNetworkAndOnASmallHost) {
  config::ClusterConfig config;
  config.settings.node_transport = config::Transport::kSharedMemory;
  EXPECT_TRUE(plan_threads(config, kId, 32).has_delivery_thread);
  EXPECT_FALSE(plan_threads(config, kId, 2).has_delivery_thread);
  config.settings.node_transport = config::Transport::kNetwork;
  EXPECT_FALSE(plan_threads(config, kId, 32).has_delivery_thread);
}

TEST(ThreadPlanTest, SecondSenderThreadNeedsCoresBesideTheLanes) {
  config::ClusterConfig config;
  config.settings.lane_count = 2;
  EXPECT_TRUE(plan_threads(config, kId, 30).has_sender_per_peer);
  EXPECT_FALSE(plan_threads(config, kId, 29).has_sender_per_peer);
  config.settings.lane_count = 4;
  EXPECT_FALSE(plan_threads(config, kId, 32).has_sender_per_peer);
}

TEST(ThreadPlanTest, PinnedCoresDecideTheLaneThreadCount) {
  config::ClusterConfig config;
  const ThreadPlan plan = plan_threads(config, kId, 1, std::array{5, 2, 3});
  EXPECT_EQ(plan.lane_thread_count, 2U);
  EXPECT_TRUE(plan.has_dedicated_cores);
  EXPECT_THROW(std::ignore = plan_threads(config, kId, 1, std::array{1, 2, 3, 4, 5, 6}),
               InputError);
  config.settings.ingress_thread_count = 3;
  EXPECT_THROW(std::ignore = plan_threads(config, kId, 1, std::array{5, 2, 3}), InputError);
}

}  // namespace
}  // namespace slotlog::replica
