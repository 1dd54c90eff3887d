#include "engine_store/replica_reserve.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <cerrno>
#include <system_error>

#include "storage/segments/segment_format.h"

namespace slotlog::engine {
namespace {

namespace fs = std::filesystem;

// The units of deploy/ hide the replica's files from its engine, which then assumes the worse case.
bool may_share_volume(const fs::path& left, const fs::path& right) {
  struct stat left_status {};
  struct stat right_status {};
  if (::stat(right.c_str(), &right_status) != 0) return errno == EACCES;
  return ::stat(left.c_str(), &left_status) == 0 && left_status.st_dev == right_status.st_dev;
}

void check_available_bytes(const fs::path& engine_directory, std::uint64_t min_available_bytes) {
  const fs::space_info space = fs::space(engine_directory);
  // A file system without a size, such as an unlimited tmpfs, reports a capacity of 0.
  if (space.capacity == 0 || space.available >= min_available_bytes) return;
  const fs::path data_directory = engine_directory.parent_path() / "data";
  if (!may_share_volume(engine_directory, data_directory) &&
      !may_share_volume(engine_directory, storage::get_segment_directory(data_directory))) {
    return;
  }
  throw std::system_error(
      std::make_error_code(std::errc::no_space_on_device),
      fmt::format("{} has {} MiB available, and needs {} MiB with the replica's disk_reserve_bytes",
                  engine_directory.string(), space.available >> 20,
                  (min_available_bytes >> 20) + 1));
}

}  // namespace

// A full replica stores the engines' records only while over half of the reserve is available.
void check_replica_reserve(const fs::path& engine_directory, std::uint64_t reserve_bytes) {
  check_available_bytes(engine_directory, reserve_bytes / 8 * 5);
}

void check_reserve_for_snapshot(const fs::path& engine_directory, std::uint64_t reserve_bytes,
                                std::uint64_t snapshot_size) {
  check_available_bytes(engine_directory, reserve_bytes / 2 + snapshot_size);
}

}  // namespace slotlog::engine
