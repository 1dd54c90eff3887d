#pragma once

#include "storage/buffer/write_ahead_buffer.h"
#include "storage/segments/segment_catalog.h"

namespace slotlog::storage {

// Reads committed entries that the ordering thread or a lane may overwrite at any time: it copies
// them, then checks that the write limit had not reached them, and uses only the copy.
class BufferCursor {
 public:
  BufferCursor(BufferMemory memory, const BufferCursors& cursors);

  void move_to(const DurablePoint& point);
  // The log before the cursor's next batch.
  [[nodiscard]] const protocol::LogTip& get_parent() const { return parent_; }
  // True until move_to() is first called, and after the cursor's next entry was overwritten.
  [[nodiscard]] bool is_overrun() const { return is_overrun_; }

  // The header of the next committed batch, valid until the cursor moves. Null if there is none yet
  // or the cursor is overrun.
  const protocol::BatchHeader* peek_header();
  // Both require a result of peek_header(). `output` has the record's size. Returns false, and the
  // cursor is overrun, if one of the batch's blocks was overwritten.
  [[nodiscard]] bool copy_record(MutableByteSpan output);
  void skip_batch();

 private:
  // Returns false if there is nothing to copy or the copy is invalid.
  bool copy_entries();
  void advance_offset();
  void check_overrun();

  BufferMemory memory_;
  const BufferCursors* cursors_;
  AlignedBuffer copy_;
  EntryReader reader_;
  // Of the batch at `offset_`, once it has been read.
  std::optional<protocol::BatchHeader> header_;
  // The copy of the buffer from `offset_` on. It may end within an entry.
  MutableByteSpan remaining_;
  std::uint64_t offset_ = 0;
  protocol::LogTip parent_;
  bool is_overrun_ = true;
};

}  // namespace slotlog::storage
