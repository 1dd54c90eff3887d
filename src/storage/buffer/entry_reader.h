#pragma once

#include "storage/buffer/buffer_format.h"

namespace slotlog::storage {

// Returns the batch of any entry. That of a cut is merged into this object's memory, and is valid
// until the next call.
class EntryReader {
 public:
  explicit EntryReader(const BufferMemory& memory) : regions_(memory.get_lane_regions()) {}

  // The rest requires this. The batch header is unspecified unless the entry holds a valid record.
  [[nodiscard]] bool is_readable(Entry entry) const;
  protocol::DigestedBatch read_batch(Entry entry);
  // `output` has the record's size.
  void copy_record(Entry entry, MutableByteSpan output) const;

 private:
  LaneRegions regions_;
  ByteVector record_;
  std::vector<protocol::Digest> digests_;
};

}  // namespace slotlog::storage
