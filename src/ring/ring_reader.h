#pragma once

#include <optional>

#include "ring/refusal_counters.h"
#include "ring/watch.h"

namespace slotlog::ring {

// Private memory that a record is copied to and validated in. One buffer serves all the readers of
// a thread, so that it stays in the L1 cache.
class ReadBuffer {
 public:
  // Readers refuse records longer than `max_record_size` as malformed.
  explicit ReadBuffer(std::size_t max_record_size);

  [[nodiscard]] std::size_t get_max_record_size() const { return max_record_size_; }
  [[nodiscard]] std::byte* get_payload() { return payload_.data(); }

 private:
  std::size_t max_record_size_;
  ByteVector payload_;
};

enum class ReadStatus : std::uint8_t {
  kEmpty,   // No valid record is available now. Move on to the next ring.
  kRecord,  // `record` is the next record.
  kGap,     // Records were lost or refused, and the reader has moved past them.
};

struct ReadResult {
  ReadStatus status = ReadStatus::kEmpty;
  ByteSpan record;  // Points into the ReadBuffer, without alignment, until its next use.
};

// The positions [begin, end) whose slots a transport has copied from the writer's ring. A transport
// skips slots when it falls a lap behind, so the slot of any other position may hold any old lap.
struct DeliveredRange {
  Position begin = 0;
  Position end = 0;
};

// The single reader of a ring. It trusts nothing in the ring's memory and never writes to it.
// Only get_position() is thread-safe.
class RingReader {
 public:
  // `memory`, `counters` and `delivered` must outlive the reader. `delivered` is null if the writer
  // stores to `memory` itself. Throws InputError if `memory` does not fit `geometry`.
  RingReader(ByteSpan memory, const Geometry& geometry, RefusalCounters& counters,
             const DeliveredRange* delivered = nullptr);

  // Returns true if read_record() has work to do, at the cost of one load from the ring. It stays
  // true while the reader resynchronizes, although read_record() may return kEmpty.
  //
  // After an overrun of kTagPeriod - 1 laps the slot looks idle until the writer reaches it again.
  // read_record() detects that too, so call it regardless now and then, such as before sleeping.
  [[nodiscard]] bool has_data() const { return watch_.has_data(); }
  [[nodiscard]] const Watch& get_watch() const { return watch_; }

  // Returns true while the reader searches for a later record, which may not have been written yet.
  [[nodiscard]] bool is_resynchronizing() const { return watch_.idle_mask == 0; }

  // Starts loading the line that has_data() tests, to overlap the cache misses of many rings.
  void prefetch_head() const { watch_.prefetch_lines(0, 1); }

  // Starts loading the two lines after the head, which complete a record of up to 126 bytes. Call
  // it on each ring that has data before reading any of them.
  void prefetch_body() const { watch_.prefetch_lines(1, 2); }

  // Starts loading the eight lines after those, for a ring that usually holds several records.
  void prefetch_following() const { watch_.prefetch_lines(3, 8); }

  // Copies at most one record, or examines at most kScanSlotsPerRead slots. Never waits.
  ReadResult read_record(ReadBuffer& buffer);

  // Returns the expected incarnation. The reader has finished with every slot before it.
  [[nodiscard]] Position get_position() const { return load_word(&position_); }

  static constexpr std::uint32_t kScanSlotsPerRead = 64;

 private:
  // What the reader knows about the slot at position_.
  enum class State : std::uint8_t {
    kInSequence,  // Nothing is wrong so far.
    kTorn,        // The record is incomplete. It is copied again when the watched word changes.
    kForeign,     // The slot belongs to another lap. A scan looks for a later record.
    kMalformed,   // The record is refused permanently. A scan looks for a later record.
  };

  ReadResult copy_record(const Word* head, ReadBuffer& buffer);
  [[nodiscard]] bool unpack_body(std::size_t line_count, std::byte* payload) const;
  ReadResult handle_tag_mismatch(std::size_t line_count);
  ReadResult refuse_torn(const Word* word, Word value);
  ReadResult refuse_malformed();

  [[nodiscard]] bool is_idle(Word head_word) const;
  ReadResult scan_for_record(Word head_word);
  [[nodiscard]] std::optional<Position> find_later_incarnation(Position slot) const;
  [[nodiscard]] Refusal classify_foreign_word(Word head_word) const;
  [[nodiscard]] Refusal attribute_foreign_word(Word head_word) const;
  void count_once(Refusal refusal);

  void move_to(Position position);
  void watch_word(const Word* word, Word idle_mask, Word idle_bits) {
    watch_ = {word, idle_mask, idle_bits};
  }
  [[nodiscard]] const Word* get_slot(Position position) const {
    return words_ + layout_.get_word_index(position);
  }

  Watch watch_;
  const Word* words_;
  Position position_ = 0;
  SlotLayout layout_;
  std::uint32_t max_record_size_;
  std::uint32_t previous_slot_count_ = 1;  // Slots of the record before position_.
  std::uint32_t scanned_slot_count_ = 0;
  State state_ = State::kInSequence;
  bool is_refusal_counted_ = false;

  RefusalCounters* counters_;  // Last: the members above, used on every read, fill one cache line.
  const DeliveredRange* delivered_;
};

static_assert(sizeof(RingReader) == kLineSize + 2 * sizeof(void*));

}  // namespace slotlog::ring
