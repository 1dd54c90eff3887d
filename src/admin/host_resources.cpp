#include "admin/host_resources.h"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <fstream>
#include <limits>

#include "base/cgroup.h"
#include "base/errors.h"
#include "base/file_io.h"
#include "base/time.h"
#include "storage/format/aligned_buffer.h"

namespace slotlog::admin {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kProbeWriteBytes = std::size_t{4} << 20;
constexpr std::uint64_t kMaxProbeBytes = std::uint64_t{64} << 20;
constexpr Duration kMaxProbeDuration = std::chrono::seconds(1);

fs::path find_existing_ancestor(const fs::path& path) {
  fs::path ancestor = fs::absolute(path);
  while (!fs::exists(ancestor)) ancestor = ancestor.parent_path();
  return ancestor;
}

dev_t get_device_id(const fs::path& path) {
  struct stat status {};
  if (::stat(find_existing_ancestor(path).c_str(), &status) != 0) {
    throw_system_error("stat of " + path.string());
  }
  return status.st_dev;
}

}  // namespace

// A limit of "max" fails to parse, as does a missing file.
std::uint64_t get_available_memory_bytes() {
  std::ifstream meminfo("/proc/meminfo");
  std::uint64_t kibibytes = 0;
  for (std::string key; meminfo >> key >> kibibytes && key != "MemAvailable:";) {
    meminfo.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  }
  std::uint64_t available = kibibytes * 1024;
  for (const fs::path& directory : list_cgroup_directories("memory")) {
    for (const char* name : {"memory.max", "memory.limit_in_bytes"}) {
      std::uint64_t limit = 0;
      if (std::ifstream(directory / name) >> limit) available = std::min(available, limit);
    }
  }
  return available;
}

std::uint64_t get_available_bytes(const fs::path& path) {
  return fs::space(find_existing_ancestor(path)).available;
}

bool is_tmpfs(const fs::path& path) {
  struct statfs status {};
  if (::statfs(find_existing_ancestor(path).c_str(), &status) != 0) {
    throw_system_error("statfs of " + path.string());
  }
  return status.f_type == TMPFS_MAGIC;
}

bool is_same_volume(const fs::path& path, const fs::path& other_path) {
  return get_device_id(path) == get_device_id(other_path);
}

// A running replica may remove a file at any time.
std::uint64_t sum_file_sizes(const fs::path& path) {
  std::uint64_t byte_count = 0;
  std::error_code error;
  for (const auto& entry : fs::recursive_directory_iterator(
           path, fs::directory_options::skip_permission_denied, error)) {
    const std::uint64_t size = entry.file_size(error);
    if (!error) byte_count += size;
  }
  return byte_count;
}

double measure_write_rate(const fs::path& directory) {
  using Clock = std::chrono::steady_clock;
  const fs::path path =
      find_existing_ancestor(directory) / ("preflight-" + std::to_string(::getpid()) + ".tmp");
  const File file(path, O_WRONLY | O_CREAT | O_DIRECT);
  fs::remove(path);
  const storage::AlignedBuffer bytes(kProbeWriteBytes, std::byte{0x5A});
  const MonotonicTime start_time = Clock::now();
  std::uint64_t size = 0;
  for (; size < kMaxProbeBytes && Clock::now() - start_time < kMaxProbeDuration;
       size += bytes.size()) {
    file.write_at(size, bytes);
    file.sync_data();
  }
  return static_cast<double>(size) / Seconds(Clock::now() - start_time).count();
}

}  // namespace slotlog::admin
