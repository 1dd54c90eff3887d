#include "cli/submit_report.h"

#include <fmt/compile.h>

#include <nlohmann/json.hpp>

#include "cli/standard_output.h"

namespace slotlog::cli {

void SubmitReport::add_sent_order(MonotonicTime deadline) {
  lines_.emplace_back().deadline = deadline;
}

void SubmitReport::add_refused_order(std::string reason) {
  lines_.push_back({.status = Status::kRefused, .reason = std::move(reason)});
}

void SubmitReport::mark_committed(std::uint64_t number, std::uint64_t index) {
  if (number < first_number_) return;
  Line& line = lines_[number - first_number_];
  line.status = Status::kCommitted;
  line.index = index;
}

void SubmitReport::mark_unknown(std::uint64_t number, std::string reason) {
  if (number < first_number_) return;
  lines_[number - first_number_] = {.status = Status::kUnknown, .reason = std::move(reason)};
}

void SubmitReport::expire_orders(MonotonicTime now) {
  for (Line& line : lines_) {
    if (line.status != Status::kSent) continue;
    if (now < line.deadline) return;
    line = {.status = Status::kUnknown,
            .reason = "too few matching acknowledgments within the timeout; it may still commit"};
  }
}

Duration SubmitReport::print_resolved_orders() {
  for (; !lines_.empty() && lines_.front().status != Status::kSent; ++first_number_) {
    append_line(lines_.front());
    lines_.pop_front();
  }
  if (text_.size() == 0) return {};
  const MonotonicTime start = std::chrono::steady_clock::now();
  if (!write_standard_output(text_)) {
    throw std::runtime_error(fmt::format(
        "stdout was closed after {} orders were read; those that were sent may still commit",
        get_next_number()));
  }
  return std::chrono::steady_clock::now() - start;
}

void SubmitReport::append_line(const Line& line) {
  if (line.status == Status::kCommitted) {
    fmt::format_to(fmt::appender(text_),
                   FMT_COMPILE("{{\"status\": \"committed\", \"index\": {}}}\n"), line.index);
    return;
  }
  const bool is_refused = line.status == Status::kRefused;
  ++(is_refused ? refused_count_ : unknown_count_);
  if (first_reason_.empty()) {
    first_reason_ = fmt::format("line {}: {}", first_number_ + 1, line.reason);
  }
  // A reason may quote a path that is not UTF-8.
  const std::string reason =
      nlohmann::json(line.reason).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  fmt::format_to(fmt::appender(text_), "{{\"status\": \"{}\", \"reason\": {}}}\n",
                 is_refused ? "refused" : "unknown", reason);
}

}  // namespace slotlog::cli
