#pragma once

#include <cstdint>
#include <string_view>

namespace slotlog::storage {

// The version of everything that replicas, memory nodes and engines store. A release that stores
// anything differently raises it: a structure, an entry kind or a command. Each process durably
// writes this version to a file that earlier releases read first, before it stores anything else.
inline constexpr std::uint32_t kFormatVersion = 4;
// Since this version, only the log's commands and the registry have changed, so every file is read
// in place.
inline constexpr std::uint32_t kFileLayoutVersion = 3;
// Immutable files, such as segments, are read in place. src/migrate converts the others.
inline constexpr std::uint32_t kOldestFormatVersion = 1;

// Throws InputError unless this program reads `version`. `subject` names the data.
void check_format_version(std::uint32_t version, std::string_view subject,
                          std::uint32_t oldest_version = kOldestFormatVersion);

}  // namespace slotlog::storage
