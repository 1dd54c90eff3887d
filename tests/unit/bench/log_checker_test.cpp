#include "bench/log_checker.h"

#include <gmock/gmock.h>

#include <deque>

namespace slotlog::bench {
namespace {

using testing::HasSubstr;

// A log with five orders of one session at indexes 10, 12, ... 18. The first four are acknowledged.
class LogCheckerTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kSeed = 7;
  static constexpr std::size_t kSize = 100;

  LogCheckerTest() {
    for (std::uint64_t sequence = 1; sequence <= history.sent_count; ++sequence) {
      const ByteSpan payload = factory.make_payload(history.identity, sequence, kSize);
      log.push_back({.index = 8 + 2 * sequence,
                     .session = history.identity,
                     .sequence = sequence,
                     .payload = payloads.emplace_back(payload.begin(), payload.end())});
      if (sequence <= 4) history.acknowledged.add_order(log.back().index, kSize);
    }
  }

  std::string find_mismatch() {
    LogChecker checker(kSeed);
    for (const Entry& entry : log) checker.add_entry(entry);
    return checker.find_mismatch({&history, 1}).value_or("");
  }

  SessionHistory history{.identity = {.firm = 2, .generation = 3}, .sent_count = 5};
  PayloadFactory factory{kSeed};
  std::deque<ByteVector> payloads;
  std::vector<Entry> log;
};

TEST_F(LogCheckerTest, AcceptsTheLogWithOrWithoutTheUnknownOrder) {
  EXPECT_EQ(find_mismatch(), "");
  log.back().session.generation = 4;
  EXPECT_EQ(find_mismatch(), "");
}

TEST_F(LogCheckerTest, CountsAHaltedOrder) {
  log[1].kind = EntryKind::kHaltedOrder;
  EXPECT_EQ(find_mismatch(), "");
}

TEST_F(LogCheckerTest, DetectsALostPrefix) {
  log.erase(log.begin());
  EXPECT_THAT(find_mismatch(), HasSubstr("3 of the 4"));
}

TEST_F(LogCheckerTest, DetectsALostSuffix) {
  log.resize(3);
  EXPECT_THAT(find_mismatch(), HasSubstr("3 of the 4"));
}

TEST_F(LogCheckerTest, DetectsADuplicate) {
  log.insert(log.begin() + 1, Entry(log[0]));
  EXPECT_THAT(find_mismatch(), HasSubstr("should have sequence 2"));
}

TEST_F(LogCheckerTest, DetectsSwappedPayloads) {
  std::swap(log[1].payload, log[2].payload);
  EXPECT_THAT(find_mismatch(), HasSubstr("index 12 (firm 2, sequence 2) differs"));
}

TEST_F(LogCheckerTest, DetectsOneFlippedBit) {
  payloads[3].back() ^= std::byte{1};
  EXPECT_THAT(find_mismatch(), HasSubstr("differs"));
}

TEST_F(LogCheckerTest, DetectsATruncatedPayload) {
  log[1].payload = log[1].payload.first(kSize - 1);
  EXPECT_THAT(find_mismatch(), HasSubstr("another index or size"));
}

TEST_F(LogCheckerTest, DetectsAnotherIndex) {
  ++log[1].index;
  EXPECT_THAT(find_mismatch(), HasSubstr("another index or size"));
}

TEST_F(LogCheckerTest, DetectsAForgedOrder) {
  log.push_back(log.back());
  ++log.back().sequence;
  EXPECT_THAT(find_mismatch(), HasSubstr("never sent"));
}

}  // namespace
}  // namespace slotlog::bench
