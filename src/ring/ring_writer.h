#pragma once

#include "ring/line_codec.h"

namespace slotlog::ring {

enum class StoreMode : std::uint8_t {
  // For a ring that the writer's own thread reads back, and for one of a few that are always busy.
  kCached,
  // For one of many rings that other cores poll. Non-temporal stores never wait for that core to
  // give up a
  // line, and keep the ring out of the writer's cache.
  kStreaming,
};

// The single writer of a ring. It never waits for the reader and overwrites the oldest slots.
// Not thread-safe.
class RingWriter {
 public:
  // `memory` must outlive the writer. Throws InputError if it does not fit `geometry`.
  RingWriter(MutableByteSpan memory, const Geometry& geometry, StoreMode mode = StoreMode::kCached);

  // Writes `record`, which may be empty. Returns false, and writes nothing, only if it is longer
  // than get_max_record_size().
  bool write_record(ByteSpan record);

  // Returns the incarnation of the next record.
  [[nodiscard]] Position get_position() const { return position_; }
  [[nodiscard]] std::size_t get_max_record_size() const { return max_record_size_; }

  // Returns true if a record of `record_size` bytes would overwrite no slot at or after
  // `consumed_position`. For callers that learn the reader's position and must avoid an overrun.
  [[nodiscard]] bool has_capacity(std::size_t record_size, Position consumed_position) const {
    const std::uint64_t free_slots = layout_.get_slot_count() - (position_ - consumed_position);
    return free_slots <= layout_.get_slot_count() &&
           layout_.to_slots(get_line_count(record_size)) <= free_slots;
  }

  // Returns the tagged slots from `from` up to get_position() or the end of the ring's memory,
  // whichever comes first, for transfer to a RingMirror. Empty if they have been overwritten.
  [[nodiscard]] ByteSpan get_written_slots(Position from) const;

 private:
  void pack_body_lines(const std::byte* payload, std::size_t first_line, std::size_t line_count);
  void prefetch_next_lines(std::size_t line_count) const;
  void pad_last_slot(std::size_t used_line_count);

  Word* words_;
  Position position_;
  LineCodec::PackFunction pack_lines_;
  SlotLayout layout_;
  std::uint32_t max_record_size_;
  StoreMode mode_;
};

}  // namespace slotlog::ring
