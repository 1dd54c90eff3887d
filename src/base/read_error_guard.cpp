#include "base/read_error_guard.h"

#include <atomic>
#include <system_error>

namespace slotlog {
namespace {

std::atomic<std::uint64_t> error_count = 0;

}  // namespace

ReadErrorGuard::ReadErrorGuard() : initial_error_count_(error_count) {}

bool ReadErrorGuard::has_read_error() const { return error_count != initial_error_count_; }

void ReadErrorGuard::check_reads(const std::filesystem::path& path) const {
  if (!has_read_error()) return;
  throw std::system_error(std::make_error_code(std::errc::io_error),
                          "reading " + path.string() + ", whose data may be valid and is kept");
}

void ReadErrorGuard::record_error() { ++error_count; }

}  // namespace slotlog
