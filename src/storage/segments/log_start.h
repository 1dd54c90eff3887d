#pragma once

#include <filesystem>

#include "protocol/position.h"

// The file that records where a trimmed log starts, which tells trimmed segments from lost ones.
namespace slotlog::storage {

// Ignores the timestamps: the chain after a backfilled segment's parent does not prove that field.
inline bool is_same_prefix(const protocol::LogTip& first, const protocol::LogTip& second) {
  return first.position == second.position && first.next_index == second.next_index;
}

std::filesystem::path get_log_start_path(const std::filesystem::path& data_directory);

// The log before the first retained batch. That is the empty log if the file is missing, and what
// the oldest valid segment header states if it is damaged. Throws std::system_error if it is
// unreadable.
protocol::LogTip read_log_start(const std::filesystem::path& data_directory);
[[nodiscard]] bool is_log_start_damaged(const std::filesystem::path& data_directory);

// Durable. It overwrites one sector, so while the file is valid it needs no free space.
void write_log_start(const std::filesystem::path& data_directory, const protocol::LogTip& start);

}  // namespace slotlog::storage
