#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "protocol/ids.h"

namespace slotlog::storage {

class EngineFileSource;

inline constexpr std::uint64_t kMinBufferBytes = std::uint64_t{1} << 20;

// Whose files these are. Storage refuses the files of another cluster or replica.
struct Owner {
  protocol::ClusterId cluster;
  protocol::ReplicaId replica{};

  bool operator==(const Owner&) const = default;
};

// A closed segment expires when it exceeds either limit. A limit of 0 is none.
struct RetentionOptions {
  // Newer closed segments hold at least this much.
  std::uint64_t bytes = 0;
  // See SegmentAges.
  std::chrono::seconds max_age{};
  // Unless empty, a segment is removed only after this shell command has succeeded for it.
  std::string archive_command;
  // See read_retention_limit().
  std::filesystem::path limit_path;
  // Unless null, archive_command also gets its files after each close.
  std::shared_ptr<EngineFileSource> engine_files;
};

// By generation, the first of its indexes that a recovery has replaced. An element also applies to
// the generations between its key and the next one.
using FirstVoidIndexes = std::map<std::uint64_t, protocol::LogIndex, std::greater<>>;

// The highest possible index if no entry of `generation` is known to be void.
inline protocol::LogIndex find_first_void_index(const FirstVoidIndexes& indexes,
                                                std::uint64_t generation) {
  const auto element = indexes.lower_bound(generation);
  return element == indexes.end() ? protocol::LogIndex{UINT64_MAX} : element->second;
}

struct Options {
  Owner owner;
  std::uint32_t firm_count = 0;
  std::uint32_t lane_count = 0;

  std::filesystem::path data_directory;
  // The write-ahead buffer: in shared memory, or on a disk if `is_buffer_on_disk`.
  std::filesystem::path buffer_path;
  // Storage locks this file to exclude a second copy of the replica. The caller must not.
  std::filesystem::path lock_path;

  bool is_buffer_on_disk = false;
  // Whether a new buffer on disk gets one. Tests turn it off for the layout of earlier releases,
  // whose syncs take twice as long (journal/redo-log.md).
  bool has_redo_log = true;
  // At least kMinBufferBytes. A buffer that outlived its process keeps its size.
  std::uint64_t buffer_bytes = std::uint64_t{512} << 20;
  std::uint64_t segment_bytes = std::uint64_t{256} << 20;
  RetentionOptions retention;
  // The replica stores no new batch once the disk would have no more than this left.
  std::uint64_t disk_reserve_bytes = 0;
  // Of the disk's capacity, above the reserve.
  std::uint64_t disk_warning_percent = 0;

  // Omits disputed recoveries, which keep entries beyond their index.
  FirstVoidIndexes first_void_indexes;
  // Includes them.
  FirstVoidIndexes first_disputed_indexes;
  // The index after the log that the last recovery kept. Nothing if that recovery was disputed.
  std::optional<protocol::LogIndex> generation_first_index;

  // Receives text for the operator's log, on any thread.
  std::function<void(std::string_view)> report_event = [](std::string_view) {};
  // Runs each change of a file that begins an epoch, and may repeat it after a std::system_error.
  std::function<void(const std::function<void()>&)> run_epoch_write = [](const auto& write) {
    write();
  };
};

}  // namespace slotlog::storage
