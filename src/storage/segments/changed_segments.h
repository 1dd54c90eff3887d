#pragma once

#include "storage/segments/archived_segments.h"

// Tells segment files that may have been copied into a data directory from those that its replica
// wrote, by the change times of their inodes, which no copying program can set.
namespace slotlog::storage {

// Records that a start has checked the present segment files. A failure is ignored.
void mark_segments_checked(const std::filesystem::path& data_directory);

// How many leading `segments` have their change times of that mark, or were written in order
// between it and the newest table. 0 without a mark, in a copy of the directory, and after a
// backward clock step.
std::size_t count_unchanged_segments(const std::filesystem::path& data_directory,
                                     std::span<const ArchivedSegment> segments);

}  // namespace slotlog::storage
