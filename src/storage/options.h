#pragma once

#include <filesystem>
#include <functional>
#include <string_view>

#include "protocol/ids.h"

namespace slotlog::storage {

inline constexpr std::uint64_t kMinBufferBytes = std::uint64_t{1} << 20;

// Whose files these are. Storage refuses the files of another cluster or replica.
struct Owner {
  protocol::ClusterId cluster;
  protocol::ReplicaId replica{};

  bool operator==(const Owner&) const = default;
};

struct Options {
  Owner owner;
  std::uint32_t firm_count = 0;

  std::filesystem::path data_directory;
  // The write-ahead buffer: in shared memory, or on a disk if `is_buffer_on_disk`.
  std::filesystem::path buffer_path;
  // Storage locks this file to exclude a second copy of the replica. The caller must not.
  std::filesystem::path lock_path;

  bool is_buffer_on_disk = false;
  // At least kMinBufferBytes. A buffer that outlived its process keeps its size.
  std::uint64_t buffer_bytes = std::uint64_t{512} << 20;
  std::uint64_t segment_bytes = std::uint64_t{256} << 20;

  // Receives text for the operator's log, on any thread.
  std::function<void(std::string_view)> report_event = [](std::string_view) {};
};

}  // namespace slotlog::storage
