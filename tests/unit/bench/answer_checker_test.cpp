#include "bench/answer_checker.h"

#include <gmock/gmock.h>

namespace slotlog::bench {
namespace {

using testing::HasSubstr;

class AnswerCheckerTest : public testing::Test {
 protected:
  struct Answer {
    std::uint64_t index = 0;
    ByteVector payload;
  };

  AnswerCheckerTest() {
    const std::unique_ptr<ArrivalSource> source = workload_.firms[0].source->clone_source();
    while (const std::optional<Arrival> arrival = source->take_arrival()) {
      const ByteSpan payload =
          payloads_.make_payload(history_.identity, ++history_.sent_count, arrival->payload_size);
      answers_.push_back({2 * history_.sent_count, {payload.begin(), payload.end()}});
      history_.acknowledged.add_order(answers_.back().index, payload.size());
    }
  }

  std::string find_mismatch() {
    AnswerChecker checker;
    for (const Answer& answer : answers_) checker.add_answer(answer.index, answer.payload);
    return checker.find_mismatch(history_, *workload_.firms[0].source, payloads_);
  }

  Workload workload_ = make_poisson_workload({.rate = 10, .firm_count = 1});
  PayloadFactory payloads_{1};
  SessionHistory history_{.identity = {.firm = 0, .generation = 1}};
  std::vector<Answer> answers_;
};

TEST_F(AnswerCheckerTest, AcceptsTheEchoes) { EXPECT_EQ(find_mismatch(), ""); }

TEST_F(AnswerCheckerTest, FindsAMissingAnswer) {
  answers_.pop_back();
  EXPECT_THAT(find_mismatch(), HasSubstr("answers for"));
}

TEST_F(AnswerCheckerTest, FindsAnotherIndex) {
  ++answers_.at(3).index;
  EXPECT_THAT(find_mismatch(), HasSubstr("index or size"));
}

TEST_F(AnswerCheckerTest, FindsAChangedByte) {
  answers_.at(3).payload.back() ^= std::byte{1};
  EXPECT_THAT(find_mismatch(), HasSubstr("payload"));
}

}  // namespace
}  // namespace slotlog::bench
