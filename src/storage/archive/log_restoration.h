#pragma once

#include "storage/archive/archive_manifest.h"

namespace slotlog::storage {

struct RestorationReport {
  // The replica's segments afterwards.
  ArchivedRange log;
  std::size_t written_segment_count = 0;
  // Entries between the archive's first and last one that the replica still lacks, newest first.
  std::vector<ArchivedRange> missing_ranges;
  // Which of the archive's entries after `log` are unusable, and why; empty if none are.
  std::string end_error;
};

// Gives a stopped replica the entries of the archive at `archive_path` that it has trimmed, lost or
// damaged. An entry before the end of its log is accepted only if its chain leads to that end. A
// segment that is written again stays as "*.replaced". An interrupted call can be repeated. Throws
// InputError, before any change, for files of another cluster or a later generation.
RestorationReport restore_log(Options options, const std::filesystem::path& archive_path);

}  // namespace slotlog::storage
