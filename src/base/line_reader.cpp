#include "base/line_reader.h"

#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "base/errors.h"

namespace slotlog {
namespace {

constexpr std::size_t kReadSize = 256 * 1024;
// Kept of a truncated line beyond the maximum, so that it stays too long after a CR is removed.
constexpr std::size_t kExcessLength = 2;

}  // namespace

LineReader::LineReader(int descriptor, std::size_t max_line_length)
    : descriptor_(descriptor),
      max_line_length_(max_line_length),
      buffer_(max_line_length + kExcessLength + kReadSize) {}

std::optional<std::string_view> LineReader::take_line() {
  const std::string_view buffered(buffer_.data() + begin_, end_ - begin_);
  const std::size_t length = buffered.find('\n');
  const bool is_terminated = length != std::string_view::npos;
  if (!is_terminated && (!is_at_end_ || buffered.empty())) return std::nullopt;
  std::string_view line = buffered.substr(0, length);
  begin_ += line.size() + (is_terminated ? 1 : 0);
  if (is_terminated && line.ends_with('\r')) line.remove_suffix(1);
  return line;
}

bool LineReader::read_input(Duration timeout) {
  pollfd request{.fd = descriptor_, .events = POLLIN};
  const auto timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
  if (is_at_end_ || ::poll(&request, 1, static_cast<int>(timeout_ms)) <= 0) return false;

  end_ = std::min(end_ - begin_, max_line_length_ + kExcessLength);
  std::memmove(buffer_.data(), buffer_.data() + begin_, end_);
  begin_ = 0;
  const ssize_t size = ::read(descriptor_, buffer_.data() + end_, kReadSize);
  if (size < 0) {
    if (errno == EINTR || errno == EAGAIN) return false;
    throw_system_error("read from descriptor " + std::to_string(descriptor_));
  }
  end_ += static_cast<std::size_t>(size);
  is_at_end_ = size == 0;
  return true;
}

}  // namespace slotlog
