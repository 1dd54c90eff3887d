#pragma once

#include "storage/offline/stopped_replica.h"

// An excerpt is a data directory whose log is trimmed to little more than a restart would read.
// Operator recovery can run on three excerpts, so its cost does not grow with the log.
namespace slotlog::storage {

// An empty file that marks an excerpt in which zeros stand for pages that the export could not
// read. Whether the replica has lost those pages is unknown.
std::filesystem::path get_unread_pages_path(const std::filesystem::path& excerpt_directory);

// Whether the replica has state only in shared memory, as after a crash, and a start would discard
// none of it. That is false while one of its volumes is missing.
[[nodiscard]] bool can_save_buffer(const Options& options);

// Creates `target_directory`. Throws if the replica is running, or has state only in shared memory.
void export_excerpt(const Options& options, const std::filesystem::path& target_directory);

// Replaces the end of the replica's log, and its state, by an excerpt that recovery has converted
// to the next generation. `options` are of the old one. If it is interrupted, it can be repeated.
class ExcerptImport {
 public:
  // Locks the replica and changes nothing. Throws InputError if the excerpt is incomplete, or if
  // the replica holds batches that the recovery neither saw in it nor kept.
  ExcerptImport(Options options, std::filesystem::path excerpt_directory);

  // Whether an earlier import has given the replica this excerpt's log.
  [[nodiscard]] bool is_complete() const { return is_complete_; }

  // Blocks that the excerpt lacks are moved aside. Segments that end before it stay, unless
  // `is_disputed`: the recovery chose among logs that may diverge.
  void replace_files(bool is_disputed) const;

 private:
  Options options_;
  std::filesystem::path excerpt_directory_;
  StoppedReplica replica_;
  bool is_complete_ = false;
  // The excerpt has an undamaged copy of every block that it replaces.
  bool is_log_redundant_ = false;
};

}  // namespace slotlog::storage
