#include "engine_store/replica_reserve.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <system_error>

#include "storage/segments/segment_format.h"

namespace slotlog::engine {
namespace {

namespace fs = std::filesystem;

bool is_same_volume(const fs::path& left, const fs::path& right) {
  struct stat left_status {};
  struct stat right_status {};
  return ::stat(left.c_str(), &left_status) == 0 && ::stat(right.c_str(), &right_status) == 0 &&
         left_status.st_dev == right_status.st_dev;
}

}  // namespace

void check_replica_reserve(const fs::path& engine_directory, std::uint64_t reserve_bytes) {
  // A full replica stores the engines' records only while over half of the reserve is available.
  const std::uint64_t min_available_bytes = reserve_bytes / 8 * 5;
  const fs::space_info space = fs::space(engine_directory);
  // A file system without a size, such as an unlimited tmpfs, reports a capacity of 0.
  if (space.capacity == 0 || space.available >= min_available_bytes) return;
  const fs::path data_directory = engine_directory.parent_path() / "data";
  if (!is_same_volume(engine_directory, data_directory) &&
      !is_same_volume(engine_directory, storage::get_segment_directory(data_directory))) {
    return;
  }
  throw std::system_error(
      std::make_error_code(std::errc::no_space_on_device),
      fmt::format("{} has {} MiB available, which are within the replica's disk_reserve_bytes",
                  engine_directory.string(), space.available >> 20));
}

}  // namespace slotlog::engine
