#include "gateway/answer_sampler.h"

#include <gtest/gtest.h>

#include <numeric>

namespace slotlog::gateway {
namespace {

using namespace std::chrono_literals;

class AnswerSamplerTest : public testing::Test {
 protected:
  AnswerSamplerTest() {
    sampler.set_histogram(histogram);
    sampler.record_order(MonotonicTime(10us));
  }

  void send_message(std::uint64_t index, Duration time) {
    sampler.record_message(index);
    sampler.time_candidates(MonotonicTime(time));
  }

  // The number of samples, and their sum.
  [[nodiscard]] std::pair<int, Duration> get_samples() const {
    LatencyCounts counts;
    histogram.add_counts(counts);
    return {std::reduce(counts.buckets.begin(), counts.buckets.end()), counts.sum};
  }

  LatencyHistogram histogram;
  AnswerSampler sampler;
};

TEST_F(AnswerSamplerTest, TimesTheFirstMessageOfTheOrdersIndex) {
  sampler.record_commit(1, 7);
  send_message(6, 20us);
  send_message(7, 50us);
  send_message(7, 90us);
  EXPECT_EQ(get_samples(), std::pair(1, Duration(40us)));
}

TEST_F(AnswerSamplerTest, AnswerMayPrecedeTheReportOfTheCommit) {
  send_message(6, 20us);
  send_message(7, 50us);
  send_message(8, 90us);
  sampler.record_commit(1, 7);
  EXPECT_EQ(get_samples(), std::pair(1, Duration(40us)));
}

TEST_F(AnswerSamplerTest, UnansweredOrderYieldsNoSampleAndBlocksNoLaterOne) {
  sampler.record_commit(1, 7);
  send_message(8, 50us);
  for (int count = 0; count < 64; ++count) sampler.record_order(MonotonicTime(100us));
  sampler.record_commit(65, 80);
  send_message(80, 103us);
  EXPECT_EQ(get_samples(), std::pair(1, Duration(3us)));
}

}  // namespace
}  // namespace slotlog::gateway
