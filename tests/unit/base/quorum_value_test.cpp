#include "base/quorum_value.h"

#include <gtest/gtest.h>

namespace slotlog {
namespace {

constexpr std::nullopt_t kMissing = std::nullopt;

TEST(QuorumValueTest, TwoDifferentAnswersDecideNothing) {
  EXPECT_EQ(decide_value(Answers<int>{}), std::nullopt);
  EXPECT_EQ(decide_value(Answers<int>{7, kMissing, kMissing}), std::nullopt);
  EXPECT_EQ(decide_value(Answers<int>{7, kMissing, 0}), std::nullopt);
  EXPECT_EQ(decide_value(Answers<int>{7, kMissing, 7}), 7);
}

TEST(QuorumValueTest, NoFalseAnswerMovesTheValueOutsideTheCorrectOnes) {
  for (int false_answer = 0; false_answer < 10; ++false_answer) {
    Answers<int> answers{3, 6, false_answer};
    std::ranges::sort(answers);
    do {
      EXPECT_EQ(decide_value(answers), std::clamp(false_answer, 3, 6));
    } while (std::ranges::next_permutation(answers).found);
  }
}

TEST(QuorumValueTest, GrowingValueIsDecidedOnceItReachesTwoFirstAnswers) {
  const Answers<int> first_answers{10, 12, kMissing};
  EXPECT_EQ(decide_value(first_answers, Answers<int>{11, 15, kMissing}), std::nullopt);
  EXPECT_EQ(decide_value(first_answers, Answers<int>{13, 15, kMissing}), 13);
  EXPECT_EQ(decide_value(first_answers, Answers<int>{kMissing, 15, kMissing}), std::nullopt);
}

TEST(QuorumValueTest, UnorderedValueNeedsTwoEqualAnswers) {
  EXPECT_EQ(decide_equal_value(Answers<int>{1, 2, 3}), std::nullopt);
  EXPECT_EQ(decide_equal_value(Answers<int>{kMissing, kMissing, 3}), std::nullopt);
  EXPECT_EQ(decide_equal_value(Answers<int>{1, kMissing, 1}), 1);
  EXPECT_EQ(decide_equal_value(Answers<int>{1, 2, 2}), 2);
}

}  // namespace
}  // namespace slotlog
