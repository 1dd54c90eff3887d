#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "replica/status/status_report.h"

namespace slotlog::replica {
namespace {

using link::Role;
using namespace std::chrono_literals;

TEST(StatusTest, OmitsTheLeastSuspectFirmsToFit) {
  StatusReport report;
  for (std::uint32_t id = 0; id < 2000; ++id) {
    report.refused_slots[{Role::kFirm, id}] = {{"torn", 9}};
  }
  report.refused_slots[{Role::kFirm, 1999}] = {{"malformed", 1}};
  report.refused_slots[{Role::kReplica, 2}] = {{"torn", 1}};

  const std::string text = format_status_json(report, 4096);
  const auto json = nlohmann::json::parse(text);
  EXPECT_LE(text.size(), 4096U);
  EXPECT_EQ(json["refused_slots"]["replica-2"]["torn"], 1);
  EXPECT_EQ(json["refused_slots"]["firm-1999"]["malformed"], 1);
  EXPECT_EQ(json["omitted_source_count"], 2001 - json["refused_slots"].size());
}

TEST(StatusTest, ListsNoMoreSourcesThanTheStatusCommandAccepts) {
  StatusReport report;
  for (std::uint32_t id = 0; id < 2000; ++id)
    report.refused_slots[{Role::kFirm, id}] = {{"torn", 9}};
  const auto json = nlohmann::json::parse(format_status_json(report, SIZE_MAX));
  EXPECT_EQ(json["refused_slots"].size(), 1024U);
  EXPECT_EQ(json["omitted_source_count"], 2000 - 1024);
}

TEST(StatusTest, LabelsRefusalsWithSourceAndReason) {
  StatusReport report;
  report.refused_slots[{Role::kReplica, 2}] = {{"torn", 3}};
  EXPECT_THAT(
      format_metrics(report),
      testing::HasSubstr("slotlog_refused_slots_total{source=\"replica-2\",reason=\"torn\"} 3\n"));
}

TEST(StatusTest, TimesEachSampledOrderOnceFromItsFirstArrival) {
  constexpr MonotonicTime kStart{1h};
  constexpr protocol::SessionId kSession{7};
  SharedStatus shared_status(1);
  LatencySampler& sampler = shared_status.add_latency_sampler();
  for (const Duration offset : {0us, 10us}) {
    for (std::uint64_t sequence = 1; sequence <= protocol::kSessionWindow; ++sequence) {
      sampler.record_order({kSession, sequence}, kStart + offset);
    }
  }
  for (const Duration offset : {20us, 90us}) {
    for (std::uint64_t sequence = 1; sequence <= 2 * protocol::kSessionWindow; ++sequence) {
      sampler.record_acknowledgment({kSession, sequence}, kStart + offset);
    }
  }
  const std::string text = format_metrics({.commit_latency = shared_status.get_latency_counts()});
  for (const char* line :
       {"_bucket{le=\"1.5e-05\"} 0\n", "_bucket{le=\"2e-05\"} 4\n", "_sum 8e-05\n", "_count 4\n"}) {
    EXPECT_THAT(text, testing::HasSubstr(std::string("slotlog_commit_latency_seconds") + line));
  }
}

TEST(StatusTest, ReportsAStalledOrderingStageAsNotLive) {
  constexpr MonotonicTime kStart{1h};
  SharedStatus shared_status(1);
  EXPECT_TRUE(
      shared_status.publish_core_status({.path = consensus::Path::kFast, .is_live = true}, kStart));
  EXPECT_TRUE(shared_status.get_core_status(kStart + SharedStatus::kMaxPublishInterval).is_live);
  EXPECT_FALSE(shared_status.get_core_status(kStart + 1s).is_live);
  EXPECT_EQ(shared_status.get_core_status(kStart + 1s).path, consensus::Path::kNone);
}

}  // namespace
}  // namespace slotlog::replica
