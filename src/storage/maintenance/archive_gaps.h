#pragma once

#include <map>
#include <vector>

#include "protocol/position.h"
#include "storage/maintenance/archive_record.h"

namespace slotlog::storage {

// A section of the manifest: the trusted tips at which ranges end that the archive lacks. A
// backfill verifies a peer's batches against them once the log no longer starts there.
class ArchiveGaps {
 public:
  // The references must outlive this object.
  ArchiveGaps(const Options& options, const ArchiveRecord& record);

  // Whether `end` is recorded, and its last entry is not archived.
  [[nodiscard]] bool is_unfilled_end(const protocol::LogTip& end) const;
  // Such ends up to `log_start`, highest first.
  [[nodiscard]] std::vector<protocol::LogTip> list_unfilled_ends(
      const protocol::LogTip& log_start) const;
  // These are durable, and need no free disk space. If they throw, nothing has changed.
  // An end stays until its last entry is archived. Only set_end() replaces one of the same batch.
  void add_end(const protocol::LogTip& end);
  void set_end(const protocol::LogTip& end);

 private:
  [[nodiscard]] bool is_filled(const protocol::LogTip& end) const;

  const Options* options_;
  const ArchiveRecord* record_;
  // By batch number.
  std::map<std::uint64_t, protocol::LogTip, std::greater<>> ends_;
};

}  // namespace slotlog::storage
