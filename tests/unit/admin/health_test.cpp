#include "admin/health.h"

#include <gmock/gmock.h>

#include "protocol/slot_bitmap.h"

namespace slotlog::admin {
namespace {

using namespace protocol;

class HealthTest : public testing::Test {
 protected:
  HealthTest() {
    for (std::uint32_t id = 0; id < 3; ++id) {
      memnodes_.push_back(parse_node_status(id, R"({"ready": true, "settings": {"key": "1"}})"));
      replicas_.push_back(parse_node_status(id, R"({"path": "fast", "view": 9,
          "memnodes_up": [true, true, true], "settings": {"key": "1"}, "session_bitmaps": []})"));
    }
  }

  void set_sessions(std::size_t replica, std::uint32_t firm_count, std::uint32_t number) {
    SlotBitmap bitmap;
    for (std::uint32_t firm = 0; firm < firm_count; ++firm) {
      bitmap.add_slot(make_session_slot(FirmId{firm}, number));
    }
    replicas_[replica]["session_bitmaps"] = bitmap.encode_texts();
  }

  [[nodiscard]] std::string find_problem() const {
    return find_health_problem(make_cluster_status(memnodes_, replicas_));
  }

  Json memnodes_ = Json::array();
  Json replicas_ = Json::array();
};

TEST_F(HealthTest, NamesTheFirmsWhoseSessionsOnlyTwoReplicasHave) {
  set_sessions(0, 2000, 7);
  EXPECT_EQ(find_problem(), "");
  set_sessions(1, 2000, 7);
  set_sessions(2, 1998, 7);
  EXPECT_EQ(find_problem(), "[firms] replica-2 lacks a session of firm 1998, 1999");
  set_sessions(2, 2000, 0);
  EXPECT_THAT(find_problem(), testing::EndsWith("8, 9 and 1990 more"));
}

TEST_F(HealthTest, NamesDamagedSegmentsAndAnUnconfirmedMemoryNode) {
  memnodes_[1]["awaited_memnodes"] = {2};
  replicas_[0]["damaged_segment_count"] = 3U;
  EXPECT_EQ(find_problem(),
            "[memnodes] memnode-1 has not had its state confirmed by memnode-2\n"
            "[history] replica-0 has 3 segments that await repair");
}

TEST_F(HealthTest, OneReplicaCannotHideWhatItsPeersObserve) {
  for (Json& replica : replicas_) replica["engine"] = {{"state", "running"}, {"peer_count", 2U}};
  EXPECT_EQ(find_problem(), "");
  for (const std::size_t peer : {0, 1}) {
    replicas_[peer]["path"] = "fast_pair";
    replicas_[peer]["engine"]["peer_count"] = 1U;
  }
  EXPECT_THAT(find_problem(),
              testing::AllOf(testing::HasSubstr("[replicas]"), testing::HasSubstr("[engines]")));
}

TEST_F(HealthTest, AClockWarningCountsOnlyIfTwoClocksDisagree) {
  replicas_[2]["clock_warning"] = "text";
  EXPECT_EQ(find_problem(), "");
  replicas_[2]["clock_skewed"] = true;
  EXPECT_EQ(find_problem(), "[clocks] replica-2: text");
}

TEST_F(HealthTest, AnyValueOfAnyFieldGivesPrintableText) {
  const Json values =
      Json::parse(R"([null, -1, "\u001b", ["\u001b", {}], {"\u001b": ["\u001b"]}])");
  for (const Json& value : values) {
    for (const char* key : {"awaited_memnodes", "memnodes_up", "missing_links", "settings",
                            "disk_error", "lost_paths", "session_bitmaps"}) {
      replicas_[0][key] = memnodes_[0][key] = value;
    }
    EXPECT_THAT(find_problem(), testing::MatchesRegex("[ -~\n]+"));
  }
}

}  // namespace
}  // namespace slotlog::admin
