#include "admin/cluster_status.h"

#include <gmock/gmock.h>

namespace slotlog::admin {
namespace {

Json make_member(int view, const char* path) {
  return {{"state", "member"}, {"view", view}, {"path", path}};
}

bool is_available(const std::vector<Json>& replicas, std::size_t ready_memnode_count) {
  const std::vector<Json> memnodes(ready_memnode_count, Json{{"ready", true}});
  return make_cluster_status(memnodes, replicas)["available"];
}

TEST(ClusterStatus, NeedsTwoMembersOfOneWorkingView) {
  EXPECT_TRUE(is_available({make_member(9, "fast"), make_member(9, "fast")}, 0));
  EXPECT_FALSE(is_available({make_member(9, "fast"), make_member(18, "fast")}, 3));
  EXPECT_FALSE(is_available({make_member(9, "fast"), make_member(9, "view_change")}, 3));
}

TEST(ClusterStatus, NeedsTwoMemoryNodesForAPairView) {
  for (const char* path : {"signed", "fast_pair"}) {
    EXPECT_TRUE(is_available({make_member(3, path), make_member(3, path)}, 2));
    EXPECT_FALSE(is_available({make_member(3, path), make_member(3, path)}, 1));
  }
}

TEST(ClusterStatus, SuspectsAViewChangeOnlyBetweenTwoIntactReplicas) {
  const Json working = parse_node_status(0, make_member(9, "fast").dump());
  const auto is_changing_with = [&](const Json& peer) {
    return may_be_changing_view(make_cluster_status(Json::array(), Json::array({working, peer})));
  };
  EXPECT_TRUE(is_changing_with(parse_node_status(1, make_member(15, "view_change").dump())));
  EXPECT_FALSE(is_changing_with(working));
  EXPECT_FALSE(is_changing_with(parse_node_status(1, R"({"state": "recovering"})")));
  EXPECT_FALSE(is_changing_with(make_unreachable_status(1, "stopped")));
}

TEST(ClusterStatus, AdvisesRecoveryIfAVacantSeatNeedsARecoveringReplica) {
  const Json replicas{make_unreachable_status(0, "retired"),
                      parse_node_status(1, R"({"state": "recovering"})"),
                      parse_node_status(2, make_member(9, "view_change").dump())};
  EXPECT_TRUE(make_cluster_status(Json::array(), replicas, 0).contains("advice"));
  EXPECT_FALSE(make_cluster_status(Json::array(), replicas, 1).contains("advice"));
  EXPECT_FALSE(make_cluster_status(Json::array(), replicas).contains("advice"));
}

TEST(ClusterStatus, AdvisesRecoveryIfTwoReplicasLackCertifiedBatches) {
  const Json lacking{{"lacks_certified_batches", true}};
  const Json other{{"lacks_certified_batches", false}};
  EXPECT_TRUE(make_cluster_status(Json::array(), {lacking, other, lacking}).contains("advice"));
  EXPECT_FALSE(make_cluster_status(Json::array(), {lacking, other, other}).contains("advice"));
}

TEST(ClusterStatus, IgnoresTheIdThatANodeClaims) {
  EXPECT_EQ(parse_node_status(2, R"({"id": 0, "view": 5})").dump(),
            R"({"id":2,"reachable":true,"view":5})");
}

TEST(ClusterStatus, TreatsAMalformedAnswerAsUnreachable) {
  for (const char* text : {"", "[1]", "{", "null"}) {
    EXPECT_EQ(parse_node_status(0, text)["reachable"], false);
  }
}

TEST(ClusterStatus, RefusesAnObjectWithTooManyKeys) {
  Json answer;
  for (int key = 0; key < 1024; ++key) answer["refused_slots"][std::to_string(key)] = 0;
  EXPECT_EQ(parse_node_status(0, answer.dump())["reachable"], true);
  answer["refused_slots"]["surplus"] = 0;
  EXPECT_EQ(parse_node_status(0, answer.dump())["reachable"], false);
}

TEST(ClusterStatus, LongListsOfALiarGiveFewProblems) {
  const Json list = std::vector<Json>(20'000, Json::object());
  const Json replica =
      parse_node_status(0, Json{{"missing_links", list}, {"lost_paths", list}}.dump());
  EXPECT_LT(make_cluster_status(Json::array(), Json::array({replica}))["problems"].size(), 30U);
}

TEST(ClusterStatus, NamesTheOnlySourceOfABackfill) {
  const Json replica =
      parse_node_status(0, R"({"backfilling":true,"first_index":7,"backfill_source":"replica-1"})");
  EXPECT_THAT(make_cluster_status(Json::array(), Json::array({replica}))["problems"].dump(),
              testing::HasSubstr("before index 7, which only replica-1 offers"));
}

TEST(ClusterStatus, DropsDeeplyNestedValues) {
  constexpr std::size_t kDepth = 60'000;
  const std::string text = "{\"view\":" + std::string(kDepth, '[') + std::string(kDepth, ']') + "}";
  EXPECT_LT(parse_node_status(0, text).dump().size(), 100U);
}

}  // namespace
}  // namespace slotlog::admin
