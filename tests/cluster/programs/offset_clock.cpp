// An LD_PRELOAD library that shifts CLOCK_REALTIME. The file that SLOTLOG_CLOCK_OFFSET_FILE names
// holds the offset in seconds, as a native 64-bit integer, and may change at any time. If
// SLOTLOG_SHIFTS_BOOT_TIME is set, it also shifts CLOCK_BOOTTIME, as a suspend of the host does.

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

using Offset = std::atomic<std::int64_t>;

const Offset* map_offset() noexcept {
  const char* path = secure_getenv("SLOTLOG_CLOCK_OFFSET_FILE");
  const int descriptor = path == nullptr ? -1 : open(path, O_RDONLY | O_CLOEXEC);
  const void* address = mmap(nullptr, sizeof(Offset), PROT_READ, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) std::abort();
  return static_cast<const Offset*>(address);
}

// Null until this library is initialized.
const Offset* const kOffsetSeconds = map_offset();
const bool kShiftsBootTime = secure_getenv("SLOTLOG_SHIFTS_BOOT_TIME") != nullptr;

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc's names are reserved.
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const auto result = static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  const bool is_shifted = clock == CLOCK_REALTIME || (clock == CLOCK_BOOTTIME && kShiftsBootTime);
  if (is_shifted && kOffsetSeconds != nullptr) time->tv_sec += kOffsetSeconds->load();
  return result;
}
