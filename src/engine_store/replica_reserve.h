#pragma once

#include <cstdint>
#include <filesystem>

namespace slotlog::engine {

// Call it before a write of output to `engine_directory`. Throws std::system_error if the replica
// shares that volume and needs the remaining space. `reserve_bytes` is disk_reserve_bytes.
void check_replica_reserve(const std::filesystem::path& engine_directory,
                           std::uint64_t reserve_bytes);
// The same before the write of a snapshot, which may use more, because it lets the replica trim.
void check_reserve_for_snapshot(const std::filesystem::path& engine_directory,
                                std::uint64_t reserve_bytes, std::uint64_t snapshot_size);

}  // namespace slotlog::engine
