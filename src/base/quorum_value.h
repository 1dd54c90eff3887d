#pragma once

#include <algorithm>
#include <array>
#include <optional>

// Decides a value from the answers of three parties, of which any one may be stale or false. An
// empty answer has not arrived, or was malformed. An empty result means "unknown": the caller must
// wait for more answers, ask again, or report that it does not know.
namespace slotlog {

template <class Value>
using Answers = std::array<std::optional<Value>, 3>;

// The highest value that two of three reports reach. One liar cannot raise it, but can lower it
// while a report is missing, so it is only a lower bound. An empty std::optional ranks lowest.
template <class Value>
constexpr Value get_second_highest(const std::array<Value, 3>& reports) {
  const auto [low, high] = std::minmax(reports[0], reports[1]);
  return std::clamp(reports[2], low, high);
}

// For a value that grows while the parties answer, so that no two answers need to be equal. The
// result is at least a correct party's first answer, and at most a correct party's latest one.
template <class Value>
constexpr std::optional<Value> decide_value(const Answers<Value>& first_answers,
                                            const Answers<Value>& latest_answers) {
  const std::optional<Value> value = get_second_highest(latest_answers);
  const auto is_reached = [&](const std::optional<Value>& answer) {
    return answer && answer <= value;
  };
  return std::ranges::count_if(first_answers, is_reached) >= 2 ? value : std::nullopt;
}

// The median of three answers, or the value of two equal ones. It lies between the answers of the
// correct parties.
template <class Value>
constexpr std::optional<Value> decide_value(const Answers<Value>& answers) {
  return decide_value(answers, answers);
}

// For values without an order: the one that two parties have answered.
template <class Value>
constexpr std::optional<Value> decide_equal_value(const Answers<Value>& answers) {
  const auto& [first, second, third] = answers;
  if (first && (first == second || first == third)) return first;
  return second == third ? second : std::nullopt;
}

}  // namespace slotlog
