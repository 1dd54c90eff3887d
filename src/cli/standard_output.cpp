#include "cli/standard_output.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cerrno>
#include <mutex>

#include "base/errors.h"

namespace slotlog::cli {

bool write_standard_output(std::string_view text) {
  for (std::size_t offset = 0; offset < text.size();) {
    const ssize_t size = ::write(STDOUT_FILENO, text.data() + offset, text.size() - offset);
    if (size >= 0) {
      offset += static_cast<std::size_t>(size);
    } else if (errno == EPIPE) {
      return false;
    } else if (errno == EAGAIN) {
      pollfd request{.fd = STDOUT_FILENO, .events = POLLOUT};
      ::poll(&request, 1, -1);
    } else if (errno != EINTR) {
      throw_system_error("write to stdout");
    }
  }
  return true;
}

bool write_standard_output(fmt::memory_buffer& text) {
  const bool is_open = write_standard_output(std::string_view(text.data(), text.size()));
  text.clear();
  return is_open;
}

void write_service_output(std::string_view text) {
  try {
    static_cast<void>(write_standard_output(text));
  } catch (const std::system_error& error) {
    static std::once_flag warning_flag;
    std::call_once(warning_flag, [&] { spdlog::warn("continuing despite: {}", error.what()); });
  }
}

bool is_standard_output_closed() {
  pollfd request{.fd = STDOUT_FILENO};
  return ::poll(&request, 1, 0) > 0;
}

void flush_standard_output() {
  if (std::fflush(stdout) != 0 && errno != EPIPE) throw_system_error("write to stdout");
}

}  // namespace slotlog::cli
