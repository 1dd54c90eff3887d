#pragma once

#include <map>

#include "protocol/position.h"
#include "storage/maintenance/archive_record.h"

namespace slotlog::storage {

// The file `archive-gaps`: the trusted tips at which ranges end that the archive lacks. A backfill
// verifies a peer's batches against them once the log no longer starts there.
class ArchiveGaps {
 public:
  // The references must outlive this object.
  ArchiveGaps(const Options& options, const ArchiveRecord& record);

  // The highest end, up to `log_start`, whose last entry is not archived.
  [[nodiscard]] std::optional<protocol::LogTip> find_last_end(
      const protocol::LogTip& log_start) const;
  // These are durable. If they throw, as on a full disk, this object has the change nevertheless.
  void add_end(const protocol::LogTip& end);
  void replace_end(const protocol::LogTip& old_end, const protocol::LogTip& new_end);

 private:
  [[nodiscard]] bool is_filled(const protocol::LogTip& end) const;
  void write_ends();

  const Options* options_;
  const ArchiveRecord* record_;
  // By batch number.
  std::map<std::uint64_t, protocol::LogTip, std::greater<>> ends_;
};

}  // namespace slotlog::storage
