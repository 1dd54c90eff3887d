#pragma once

#include "storage/buffer/buffer_file.h"
#include "storage/format/state_files.h"
#include "storage/offline/detached_log.h"

namespace slotlog::storage {

// What a stopped replica's files hold.
struct Inspection {
  // Why the files are not a complete record of what the replica sent; empty if they are.
  std::string damage;
  // The log before the first retained batch.
  protocol::LogTip log_start;
  // The newest stored table, and that of the longest valid committed prefix.
  protocol::SessionTable checkpoint_table;
  protocol::SessionTable table;
  // Nothing if the file is missing, damaged or of an earlier generation.
  std::optional<DiskState> disk_state;

  // The part of the prefix that needs no buffer, and the block that ends there, if one does.
  protocol::LogTip durable_tip;
  std::optional<SegmentEnd> segment_end;
  // The valid blocks after the prefix, and the first segment that a continuation would cut.
  LogSuffix suffix;
  SegmentId first_cut_segment;
  // The buffer's committed batches that continue the suffix instead of the prefix.
  ByteVector buffered_suffix;

  // At most one is set.
  std::unique_ptr<BufferFile> buffer;
  std::optional<ShutdownRecord> shutdown_record;
  // The buffer's committed entries in this range are the rest of the prefix.
  std::uint64_t pending_begin = 0;
  std::uint64_t pending_end = 0;
};

// Both functions ignore the tables above `last_table_batch_number`.

// False if the log is trimmed and every table that could replace the trimmed part is damaged.
// Throws std::system_error instead if a table is unreadable.
[[nodiscard]] bool can_replay_log(const Options& options,
                                  std::uint64_t last_table_batch_number = UINT64_MAX);

// Requires can_replay_log(). Changes no file. The work is bounded by the log after the newest
// table. Throws InputError for undamaged data that is foreign, newer or not understood, and
// std::system_error if the tables have become unreadable.
Inspection inspect_replica(const Options& options, const SegmentCatalog& catalog,
                           std::uint64_t last_table_batch_number = UINT64_MAX);

// Durably saves the committed batches after the prefix, which a continuation of the log would
// destroy.
void detach_suffix(const Options& options, const Inspection& inspection);

}  // namespace slotlog::storage
