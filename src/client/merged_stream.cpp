#include "client/merged_stream.h"

#include <algorithm>

#include "base/units.h"
#include "client/second_highest.h"
#include "protocol/codec.h"

namespace slotlog::client {
namespace {

using namespace protocol;

// The records of an engine that is further behind are not compared.
constexpr std::size_t kMaxLateBytes = 256 * kKibibyte;

}  // namespace

void MergedStream::start_pass() {
  if (std::exchange(needs_separation_, false)) separate_records();
  std::size_t first_offset = delivered_end_;
  for (std::size_t& position : positions_.values) {
    if (position + kMaxLateBytes < delivered_end_) position = delivered_end_;
    first_offset = std::min(first_offset, position);
  }
  if (first_offset == 0 || 2 * first_offset < records_.size()) return;
  records_.erase(records_.begin(), records_.begin() + static_cast<std::ptrdiff_t>(first_offset));
  delivered_end_ -= first_offset;
  for (std::size_t& position : positions_.values) position -= first_offset;
}

bool MergedStream::handle_records(ReplicaId engine, ByteSpan records) {
  // Most streams' counters have left the cache since their previous message.
  visit_list<MergedRecord>(records, [this](const MergedRecord& record) {
    if (const Slot* slot = streams_->find_slot(record.stream_id)) slot->stream.prefetch_counters();
  });
  for (MergedRecord record; !records.empty();) {
    const ByteSpan input = records;
    if (!read_value(records, record)) return false;
    Slot* slot = streams_->find_slot(record.stream_id);
    if (slot == nullptr) continue;
    if (!slot->stream.count_record(engine, record)) return false;
    handle_record(engine, *slot, record, input.first(input.size() - records.size()));
  }
  return true;
}

// A stream's undelivered records here follow all messages in its own buffers.
void MergedStream::handle_record(ReplicaId engine, Slot& slot, const MergedRecord& record,
                                 ByteSpan encoded) {
  OutputStream& stream = slot.stream;
  if (record.sequence < stream.get_next_sequence()) {
    if (compare_late_record(engine, record, encoded)) {
      stream.consume_late_record(engine, record);
      if (stream.needs_credit(engine)) streams_->mark_changed(slot);
      return;
    }
  } else if (!stream.has_buffered(record.sequence)) {
    std::size_t& position = positions_[engine];
    position = std::max(position, delivered_end_);
    if (pass_equal_record(engine, encoded)) return stream.count_merged_record(engine);
    if (position != records_.size()) separate_records();
    if (stream.is_delivering() && !stream.has_buffered(record.sequence)) {
      records_.insert(records_.end(), encoded.begin(), encoded.end());
      position = records_.size();
      return stream.count_merged_record(engine);
    }
    separate_stream(stream);
  }
  stream.add_record(engine, record);
  streams_->mark_changed(slot);
}

bool MergedStream::pass_equal_record(ReplicaId engine, ByteSpan encoded) {
  const ByteSpan rest = ByteSpan(records_).subspan(positions_[engine]);
  if (rest.size() < encoded.size() || !are_equal_bytes(rest.first(encoded.size()), encoded)) {
    return false;
  }
  positions_[engine] += encoded.size();
  return true;
}

// It skips the delivered records that the engine has sent as chunks, or not at all.
bool MergedStream::compare_late_record(ReplicaId engine, const MergedRecord& record,
                                       ByteSpan encoded) {
  for (std::size_t& position = positions_[engine]; position < delivered_end_;) {
    if (pass_equal_record(engine, encoded)) return true;
    const MergedRecord delivered = read_record(position);
    const bool is_false =
        delivered.stream_id == record.stream_id && delivered.sequence == record.sequence;
    if (!is_false && delivered.record.index > record.record.index) break;
    position += get_encoded_size(delivered);
    if (is_false) {
      ++false_counts_[engine];
      return true;
    }
  }
  return false;
}

void MergedStream::separate_stream(const OutputStream& stream) {
  if (stream.has_merged_records()) separate_records();
}

void MergedStream::separate_records() {
  for (std::size_t offset = delivered_end_; offset < records_.size();) {
    const MergedRecord record = read_record(offset);
    offset += get_encoded_size(record);
    Slot* slot = streams_->find_slot(record.stream_id);
    if (slot == nullptr) continue;
    for (const ReplicaId engine : kReplicaIds) {
      if (positions_[engine] >= offset) slot->stream.separate_record(engine, record);
    }
    streams_->mark_changed(*slot);
  }
  records_.resize(delivered_end_);
  for (std::size_t& position : positions_.values) position = std::min(position, delivered_end_);
}

void MergedStream::reset_copy(ReplicaId engine) {
  positions_[engine] = delivered_end_;
  records_.resize(std::ranges::max(positions_.values));
}

void MergedStream::accept_messages(std::vector<OutputMessage>& messages,
                                   OutputStream::FalseCounts& false_counts, LogIndex max_index) {
  for (const ReplicaId engine : kReplicaIds) {
    false_counts[engine] += std::exchange(false_counts_[engine], 0);
  }
  is_held_back_ = false;
  const std::size_t agreed_end = get_second_highest(positions_.values);
  while (delivered_end_ < agreed_end) {
    const MergedRecord record = read_record(delivered_end_);
    const std::size_t end = delivered_end_ + get_encoded_size(record);
    if (Slot* slot = streams_->find_slot(record.stream_id)) {
      OutputStream& stream = slot->stream;
      needs_separation_ = !stream.is_delivering() || record.sequence != stream.get_next_sequence();
      is_held_back_ = !needs_separation_ && record.record.index > max_index;
      if (needs_separation_ || is_held_back_) return;
      messages.push_back(stream.deliver_message(record.record, record.day));
      for (const ReplicaId engine : kReplicaIds) {
        if (positions_[engine] < end) continue;
        stream.consume_merged_record(engine, record);
        if (stream.needs_credit(engine)) streams_->mark_changed(*slot);
      }
    }
    delivered_end_ = end;
  }
}

MergedRecord MergedStream::read_record(std::size_t offset) const {
  ByteSpan input = ByteSpan(records_).subspan(offset);
  MergedRecord record;
  static_cast<void>(read_value(input, record));
  return record;
}

}  // namespace slotlog::client
