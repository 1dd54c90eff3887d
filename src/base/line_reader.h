#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/time.h"

namespace slotlog {

// Splits a descriptor's input into lines, in bounded memory and without blocking.
class LineReader {
 public:
  // Does not own `descriptor`.
  LineReader(int descriptor, std::size_t max_line_length);

  // Returns the next buffered line without its LF or CRLF, or nothing if no whole line is buffered.
  // The input's last line needs no terminator. A longer line than `max_line_length` is truncated,
  // but stays longer than that. The result is valid until the next read_input().
  std::optional<std::string_view> take_line();

  // Waits at most `timeout` for input and buffers it. Returns false if there was none. Call it only
  // after take_line() returned nothing. Throws std::system_error.
  bool read_input(Duration timeout);

  // Whether take_line() has returned every line of the input.
  [[nodiscard]] bool is_finished() const { return is_at_end_ && begin_ == end_; }

 private:
  int descriptor_;
  std::size_t max_line_length_;
  std::vector<char> buffer_;
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
  bool is_at_end_ = false;
};

}  // namespace slotlog
