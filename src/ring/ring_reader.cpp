#include "ring/ring_reader.h"

#include <algorithm>

#include "ring/checksum.h"
#include "ring/line_codec.h"

namespace slotlog::ring {
namespace {

// Compares modulo 2^64, so it also orders the lap bits of two tags across their wrap.
bool is_after(std::uint64_t left, std::uint64_t right) {
  return static_cast<std::int64_t>(left - right) > 0;
}

}  // namespace

ReadBuffer::ReadBuffer(std::size_t max_record_size)
    : max_record_size_(max_record_size),
      payload_(get_line_count(max_record_size) * kLinePayloadSize + kCodecSlack) {}

RingReader::RingReader(ByteSpan memory, const Geometry& geometry, RefusalCounters& counters,
                       const DeliveredRange* delivered)
    : words_(reinterpret_cast<const Word*>(memory.data())),
      layout_(geometry),
      max_record_size_(static_cast<std::uint32_t>(get_max_record_size(geometry))),
      counters_(&counters),
      delivered_(delivered) {
  check_ring_memory(memory, geometry);
  move_to(geometry.start_incarnation);
}

ReadResult RingReader::read_record(ReadBuffer& buffer) {
  const Word* head = get_slot(position_);
  const Word head_word = load_word(head);
  if (head_word == layout_.make_head_word(position_) && state_ != State::kMalformed) {
    if (state_ == State::kTorn && !has_data()) return {};
    return copy_record(head, buffer);
  }
  if (state_ == State::kInSequence && is_idle(head_word)) {
    // Unwritten memory has the previous lap's tag only if start_incarnation is in the first lap.
    if (head_word == 0) watch_word(head, ~Word{0}, 0);
    return {};
  }
  return scan_for_record(head_word);
}

ReadResult RingReader::copy_record(const Word* head, ReadBuffer& buffer) {
  const Word head_word = layout_.make_head_word(position_);
  std::byte* payload = buffer.get_payload();
  if (!get_line_codec().unpack_lines(head, 1, head_word & kTagMask, payload)) {
    return handle_tag_mismatch(1);
  }
  const Header header = decode_header(payload);
  if (header.incarnation != position_) return scan_for_record(head_word);
  if (header.length > std::min<std::size_t>(max_record_size_, buffer.get_max_record_size())) {
    return refuse_malformed();
  }
  const std::size_t line_count = get_line_count(header.length);
  if (!unpack_body(line_count, payload)) return handle_tag_mismatch(line_count);
  // After a pause of a whole tag period the tags match, but the head word's incarnation does not.
  if (load_word(head) != head_word) return refuse_torn(head, head_word);
  const ByteSpan record(payload + kHeaderSize, header.length);
  if (compute_checksum(position_, record) != header.checksum) return refuse_malformed();

  previous_slot_count_ = static_cast<std::uint32_t>(layout_.to_slots(line_count));
  move_to(position_ + previous_slot_count_);
  return {ReadStatus::kRecord, record};
}

bool RingReader::unpack_body(std::size_t line_count, std::byte* payload) const {
  bool has_valid_tags = true;
  payload += kLinePayloadSize;
  layout_.visit_body_lines(
      position_, 1, line_count - 1, [&](std::size_t word_index, std::size_t count, Word tag) {
        has_valid_tags &= get_line_codec().unpack_lines(words_ + word_index, count, tag, payload);
        payload += count * kLinePayloadSize;
      });
  return has_valid_tags;
}

// Finds the first of the record's words that has a wrong tag, and tells why.
ReadResult RingReader::handle_tag_mismatch(std::size_t line_count) {
  const Word* head = get_slot(position_);
  const Word head_word = layout_.make_head_word(position_);
  const Word* mismatch = nullptr;
  Word value = 0;
  Word expected_lap = 0;
  const auto find_mismatch = [&](std::size_t word_index, std::size_t count, Word tag) {
    const Word* end = words_ + word_index + count * kWordsPerLine;
    for (const Word* word = words_ + word_index; word != end && mismatch == nullptr; ++word) {
      value = load_word(word);
      expected_lap = tag & kLapMask;
      if ((value & kTagMask) != tag) mismatch = word;
    }
  };
  find_mismatch(layout_.get_word_index(position_), 1, head_word & kTagMask);
  layout_.visit_body_lines(position_, 1, line_count - 1, find_mismatch);

  if (load_word(head) != head_word) return refuse_torn(head, head_word);
  // The missing words have landed since the copy: retry on the next call.
  if (mismatch == nullptr) return refuse_torn(head, ~head_word);
  const Word lap = value & kLapMask;
  if (value == 0) return refuse_torn(mismatch, value);
  // A later lap is overwriting the record, and its head line lands last.
  if (is_after(lap, expected_lap)) return refuse_torn(head, head_word);
  // A word of the right lap and the wrong kind: the length reaches into the next record.
  if (lap == expected_lap) return refuse_malformed();
  return refuse_torn(mismatch, value);
}

// Waits for `word` to differ from `value`.
ReadResult RingReader::refuse_torn(const Word* word, Word value) {
  count_once(Refusal::kTorn);
  state_ = State::kTorn;
  watch_word(word, ~Word{0}, value);
  return {};
}

ReadResult RingReader::refuse_malformed() {
  counters_->count_refusal(Refusal::kMalformed);
  is_refusal_counted_ = true;
  state_ = State::kMalformed;
  scanned_slot_count_ = 0;
  return scan_for_record(layout_.make_head_word(position_));
}

bool RingReader::is_idle(Word head_word) const {
  if (head_word != 0 && (head_word & kLapMask) != layout_.get_lap_bits(position_) - kOneLap) {
    return false;
  }
  // The previous lap's tag also appears kTagPeriod - 1 laps ahead. In an idle ring, though, the
  // previous record's head word is intact, or the record in flight has just overwritten it.
  const Position previous = position_ - previous_slot_count_;
  const Word previous_word = load_word(get_slot(previous));
  return previous_word == layout_.make_head_word(previous) || previous_word == 0 ||
         (previous_word & kLapMask) == layout_.get_lap_bits(previous) + kOneLap;
}

// Searches from position_ onwards, a few slots per call, for the head of any later record. After
// an overrun the nearest one is at most one record away.
ReadResult RingReader::scan_for_record(Word head_word) {
  if (state_ != State::kForeign && state_ != State::kMalformed) {
    state_ = State::kForeign;
    scanned_slot_count_ = 0;
    is_refusal_counted_ = false;
  }
  watch_word(get_slot(position_), 0, 1);  // Never idle: the next head may land anywhere.
  for (std::uint32_t step = 0; step < kScanSlotsPerRead; ++step) {
    if (const auto incarnation = find_later_incarnation(position_ + scanned_slot_count_)) {
      const std::uint64_t lost_slots = *incarnation - position_;
      count_once(lost_slots >= layout_.get_slot_count() ? Refusal::kOverrun
                                                        : attribute_foreign_word(head_word));
      counters_->count_lost_slots(lost_slots);
      move_to(*incarnation);
      return {.status = ReadStatus::kGap};
    }
    if (++scanned_slot_count_ == layout_.get_slot_count()) {
      scanned_slot_count_ = 0;
      count_once(attribute_foreign_word(head_word));
      break;
    }
  }
  return {};
}

// Returns the incarnation in `slot` if the slot holds the head of a record after position_.
std::optional<Position> RingReader::find_later_incarnation(Position slot) const {
  const Word* head = get_slot(slot);
  const Word first = load_word(head);
  if ((first & kKindMask) != kHeadKind) return std::nullopt;
  const Word second = load_word(head + 1);
  const Position incarnation = (first & kPayloadMask) | (second << kKindShift);
  const bool is_consistent = first == layout_.make_head_word(incarnation) &&
                             (second & kTagMask) == (first & kTagMask) &&
                             get_slot(incarnation) == head && load_word(head) == first;
  if (!is_consistent || !is_after(incarnation, position_)) return std::nullopt;
  return incarnation;
}

Refusal RingReader::classify_foreign_word(Word head_word) const {
  const Word kind = head_word & kKindMask;
  if (kind != kHeadKind && kind != kBodyKind) return Refusal::kMalformed;
  const Word lap = head_word & kLapMask;
  const Word expected_lap = layout_.get_lap_bits(position_);
  if (lap == expected_lap - kOneLap) return Refusal::kOverrun;  // See is_idle().
  if (lap != expected_lap) return is_after(lap, expected_lap) ? Refusal::kOverrun : Refusal::kStale;
  // The expected tag with another incarnation: a replay from a whole tag period ago, or a forgery.
  const bool is_older = is_after(position_ << (64 - kKindShift), head_word << (64 - kKindShift));
  return kind == kHeadKind && is_older ? Refusal::kStale : Refusal::kMalformed;
}

// An old or unwritten word proves nothing against the writer if its slot was never delivered.
Refusal RingReader::attribute_foreign_word(Word head_word) const {
  const Refusal refusal = classify_foreign_word(head_word);
  const bool is_delivered =
      delivered_ == nullptr || (position_ >= delivered_->begin && position_ < delivered_->end);
  return !is_delivered && (refusal == Refusal::kStale || head_word == 0) ? Refusal::kTorn : refusal;
}

void RingReader::count_once(Refusal refusal) {
  if (!is_refusal_counted_) counters_->count_refusal(refusal);
  is_refusal_counted_ = true;
}

void RingReader::move_to(Position position) {
  store_word(&position_, position);
  state_ = State::kInSequence;
  is_refusal_counted_ = false;
  watch_word(get_slot(position), kLapMask, layout_.get_lap_bits(position) - kOneLap);
}

}  // namespace slotlog::ring
