#pragma once

#include <fmt/format.h>

#include <deque>
#include <string>

#include "base/time.h"

namespace slotlog::cli {

// The output of `slotlog submit`: one JSON line per order, in input order.
class SubmitReport {
 public:
  // Orders are numbered from 0 in input order.
  [[nodiscard]] std::uint64_t get_next_number() const { return first_number_ + lines_.size(); }
  [[nodiscard]] std::size_t get_unprinted_count() const { return lines_.size(); }
  [[nodiscard]] std::uint64_t get_refused_count() const { return refused_count_; }
  [[nodiscard]] std::uint64_t get_unknown_count() const { return unknown_count_; }
  // The reason of the first order that did not commit.
  [[nodiscard]] const std::string& get_first_reason() const { return first_reason_; }

  void add_sent_order(MonotonicTime deadline);
  void add_refused_order(std::string reason);
  // Both ignore an order that is already printed.
  void mark_committed(std::uint64_t number, std::uint64_t index);
  void mark_unknown(std::uint64_t number, std::string reason);
  // Marks the sent orders whose deadline has passed as unknown.
  void expire_orders(MonotonicTime now);

  // Prints up to the first unresolved order. Returns how long stdout took. Throws if it is closed.
  Duration print_resolved_orders();

 private:
  enum class Status : std::uint8_t { kSent, kCommitted, kRefused, kUnknown };
  struct Line {
    Status status = Status::kSent;
    std::uint64_t index = 0;
    MonotonicTime deadline{};
    std::string reason;
  };

  void append_line(const Line& line);

  std::deque<Line> lines_;
  std::uint64_t first_number_ = 0;
  std::uint64_t refused_count_ = 0;
  std::uint64_t unknown_count_ = 0;
  std::string first_reason_;
  fmt::memory_buffer text_;
};

}  // namespace slotlog::cli
