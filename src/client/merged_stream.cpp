#include "client/merged_stream.h"

#include <algorithm>

#include "base/quorum_value.h"
#include "base/units.h"

namespace slotlog::client {
namespace {

using namespace protocol;

// The records of an engine that is further behind are not compared.
constexpr std::size_t kMaxLateBytes = 256 * kKibibyte;
// A record that no second engine sends would keep all later entries, also the separated ones.
constexpr std::size_t kMaxUndeliveredBytes = 16 * kMebibyte;
constexpr std::uint64_t kSeparatedStreamId = UINT64_MAX;

}  // namespace

[[gnu::always_inline]] inline MergedStream::Entry MergedStream::read_entry(Offset offset) const {
  ByteSpan input = get_bytes(offset);
  Entry entry;
  static_cast<void>(read_value(input, entry));
  return entry;
}

void MergedStream::start_pass() {
  while (delivered_end_ < end_ &&
         (std::exchange(needs_separation_, false) || end_ - delivered_end_ > kMaxUndeliveredBytes ||
          read_entry(delivered_end_).record.stream_id == kSeparatedStreamId)) {
    delivered_end_ = separate_entry(delivered_end_);
  }
  Offset first_offset = delivered_end_;
  for (Offset& position : positions_.values) {
    if (position + kMaxLateBytes < delivered_end_) position = delivered_end_;
    first_offset = std::min(first_offset, position);
  }
  if (first_offset - buffer_offset_ < end_ - first_offset) return;
  copy_bytes(get_bytes(first_offset), buffer_.data());
  buffer_offset_ = first_offset;
}

bool MergedStream::handle_records(ReplicaId engine, ByteSpan records) {
  for (MergedRecord record; !records.empty();) {
    const ByteSpan input = records;
    if (!read_value(records, record)) return false;
    const ByteSpan encoded = input.first(input.size() - records.size());
    // Only a record's first copy accesses its stream.
    if (pass_equal_record(engine, encoded)) continue;
    Slot* slot = streams_->find_slot(record.stream_id);
    if (slot != nullptr && !handle_record(engine, *slot, record, encoded)) return false;
  }
  return true;
}

// A stream's undelivered records here follow all messages in its own buffers.
bool MergedStream::handle_record(ReplicaId engine, Slot& slot, const MergedRecord& record,
                                 ByteSpan encoded) {
  OutputStream& stream = slot.stream;
  if (record.sequence < stream.get_next_sequence()) {
    if (compare_late_record(engine, record, encoded)) return true;
  } else {
    if (!stream.has_buffered(record.sequence) &&
        seek_record(engine, record.record.index, encoded)) {
      return true;
    }
    if (positions_[engine] == end_ && stream.is_delivering() &&
        !stream.has_buffered(record.sequence)) {
      if (!stream.can_hold_record()) return false;
      append_entry(stream.hold_record(record.record, end_), encoded);
      positions_[engine] = end_;
      return true;
    }
    separate_stream(slot);
  }
  streams_->mark_changed(slot);
  return stream.add_record(engine, record, encoded);
}

inline bool MergedStream::pass_equal_record(ReplicaId engine, ByteSpan encoded) {
  if (positions_[engine] == end_) return false;
  const ByteSpan rest = get_bytes(positions_[engine] + sizeof(Offset));
  if (rest.size() < encoded.size() || !are_equal_bytes(rest.first(encoded.size()), encoded)) {
    return false;
  }
  positions_[engine] += sizeof(Offset) + encoded.size();
  return true;
}

bool MergedStream::seek_record(ReplicaId engine, LogIndex index, ByteSpan encoded) {
  Offset& position = positions_[engine];
  for (position = std::max(position, delivered_end_); position < end_;
       position = separate_entry(position)) {
    if (pass_equal_record(engine, encoded)) return true;
    const MergedRecord record = read_entry(position).record;
    if (record.record.index > index && record.stream_id != kSeparatedStreamId) break;
  }
  return false;
}

// It skips the delivered records that the engine has sent as chunks, or not at all.
bool MergedStream::compare_late_record(ReplicaId engine, const MergedRecord& record,
                                       ByteSpan encoded) {
  for (Offset& position = positions_[engine]; position < delivered_end_;) {
    if (pass_equal_record(engine, encoded)) return true;
    const Entry entry = read_entry(position);
    const MergedRecord& delivered = entry.record;
    const bool is_false =
        delivered.stream_id == record.stream_id && delivered.sequence == record.sequence;
    if (!is_false && delivered.record.index > record.record.index) break;
    position += get_encoded_size(entry);
    if (is_false) {
      ++false_counts_[engine];
      return true;
    }
  }
  return false;
}

void MergedStream::append_entry(Offset previous_offset, ByteSpan encoded) {
  const std::size_t size = get_buffer_size();
  end_ += sizeof(previous_offset) + encoded.size();
  if (buffer_.size() < get_buffer_size()) buffer_.resize(2 * get_buffer_size());
  copy_bytes(encoded, write_value(buffer_.data() + size, previous_offset));
}

MergedStream::Offset MergedStream::separate_entry(Offset offset) {
  const Entry entry = read_entry(offset);
  if (Slot* slot = streams_->find_slot(entry.record.stream_id)) separate_stream(*slot);
  return offset + get_encoded_size(entry);
}

void MergedStream::separate_stream(Slot& slot) {
  OutputStream& stream = slot.stream;
  for (Offset offset = stream.get_last_held_offset(); stream.has_merged_records();) {
    const Entry entry = read_entry(offset);
    stream.release_record(entry.record.record);
    separated_offsets_.push_back(std::exchange(offset, entry.previous_offset));
  }
  for (; !separated_offsets_.empty(); separated_offsets_.pop_back()) {
    const Offset offset = separated_offsets_.back();
    const MergedRecord record = read_entry(offset).record;
    const ByteSpan encoded = get_bytes(offset).subspan(sizeof(Offset), get_encoded_size(record));
    for (const ReplicaId engine : kReplicaIds) {
      // It refuses only the records of a faulty engine, which need no vote.
      if (positions_[engine] > offset)
        static_cast<void>(stream.add_record(engine, record, encoded));
    }
    write_value(buffer_.data() + (offset - buffer_offset_) + sizeof(Offset), kSeparatedStreamId);
    streams_->mark_changed(slot);
  }
}

void MergedStream::reset_copy(ReplicaId engine) {
  positions_[engine] = delivered_end_;
  const Offset end = std::ranges::max(positions_.values);
  for (Offset offset = end; offset < end_;) {
    const Entry entry = read_entry(offset);
    offset += get_encoded_size(entry);
    Slot* slot = streams_->find_slot(entry.record.stream_id);
    if (slot == nullptr) continue;
    slot->stream.release_record(entry.record.record);
    if (entry.previous_offset < end) slot->stream.set_last_held_offset(entry.previous_offset);
  }
  end_ = end;
  held_back_end_ = 0;
  needs_separation_ &= delivered_end_ < end_;
}

void MergedStream::accept_messages(std::vector<OutputMessage>& messages,
                                   OutputStream::FalseCounts& false_counts, LogIndex max_index) {
  for (const ReplicaId engine : kReplicaIds) {
    false_counts[engine] += std::exchange(false_counts_[engine], 0);
  }
  is_held_back_ = false;
  const Offset agreed_end = get_second_highest(positions_.values);
  while (delivered_end_ < agreed_end) {
    const Entry entry = read_entry(delivered_end_);
    const MergedRecord& record = entry.record;
    if (Slot* slot = streams_->find_slot(record.stream_id)) {
      OutputStream& stream = slot->stream;
      needs_separation_ = !stream.is_delivering() || record.sequence != stream.get_next_sequence();
      if (needs_separation_) return;
      is_held_back_ = record.record.index > max_index;
      if (is_held_back_) return report_held_back_messages(agreed_end);
      const std::uint32_t credit_number = stream.get_credit_number();
      stream.release_record(record.record);
      stream.deliver_message(record.record, record.day, messages);
      if (stream.get_credit_number() != credit_number) streams_->mark_changed(*slot);
    }
    delivered_end_ += get_encoded_size(entry);
  }
}

void MergedStream::report_held_back_messages(Offset agreed_end) {
  for (held_back_end_ = std::max(held_back_end_, delivered_end_); held_back_end_ < agreed_end;) {
    const Entry entry = read_entry(held_back_end_);
    if (Slot* slot = streams_->find_slot(entry.record.stream_id)) {
      slot->stream.raise_last_sequence(entry.record.sequence);
    }
    held_back_end_ += get_encoded_size(entry);
  }
}

}  // namespace slotlog::client
