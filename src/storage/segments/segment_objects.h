#pragma once

#include <list>

#include "fetch/replica_objects.h"
#include "storage/segments/segment_cursor.h"

namespace slotlog::storage {

// Bounds a range that a source names. It holds a segment of the default size.
inline constexpr std::uint64_t kMaxRangeBytes = 320 * kFrameSize;

// Serves kLogRange and kRangeBegin from the segments of a catalog. The requester verifies the
// chain, so it also gets the blocks that follow damage.
class SegmentObjects final : public fetch::ObjectStore {
 public:
  // `catalog` must outlive this object, which reports damage to it.
  explicit SegmentObjects(SegmentCatalog& catalog) : catalog_(&catalog) {}

  fetch::ReadResult read_object(const fetch::ObjectName& name, std::uint64_t offset,
                                MutableByteSpan output) override;
  void close_objects() override { ranges_.clear(); }

 private:
  struct OpenRange {
    fetch::ObjectName name;
    SegmentCursor cursor;
    std::uint64_t next_batch_number = 0;
    // The object's bytes from `offset` to that batch. They belong to `cursor`.
    std::uint64_t offset = 0;
    ByteSpan records;
  };

  fetch::ReadResult read_range_begin(std::uint64_t last_batch_number, std::uint64_t offset,
                                     MutableByteSpan output) const;
  fetch::ReadResult read_range(OpenRange& range, MutableByteSpan output);
  void load_records(OpenRange& range);

  SegmentCatalog* catalog_;
  // The most recently read one is first.
  std::list<OpenRange> ranges_;
};

// The segment files of a running replica as its own source. They include those that an installation
// or an import left before the log's start.
class OwnSegmentObjects final : public fetch::ObjectStore {
 public:
  OwnSegmentObjects(const std::filesystem::path& data_directory, SegmentCatalog& catalog);

  fetch::ReadResult read_object(const fetch::ObjectName& name, std::uint64_t offset,
                                MutableByteSpan output) override;
  void close_objects() override;

 private:
  const SegmentCatalog* catalog_;
  // All files that existed at the start.
  SegmentCatalog initial_catalog_;
  SegmentObjects retained_objects_;
  SegmentObjects older_objects_{initial_catalog_};
};

}  // namespace slotlog::storage
