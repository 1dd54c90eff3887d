#include "client/output_stream.h"

#include <algorithm>

#include "client/availability.h"
#include "client/resumption.h"
#include "client/second_highest.h"
#include "protocol/codec.h"

namespace slotlog::client {
namespace {

using namespace protocol;

constexpr std::size_t kMaxExpectedBytes = kOutputWindowBytes / 4;

template <class Message>
bool are_equal(const std::optional<Message>& left, const std::optional<Message>& right) {
  return left && right && left->record.index == right->record.index && left->day == right->day &&
         are_equal_bytes(left->record.payload, right->record.payload);
}

}  // namespace

OutputStream::OutputStream(OutputStreamHandle handle, const OutputStreamOptions& options)
    : handle_(handle),
      firm_(options.firm),
      next_sequence_(options.from_sequence),
      previous_index_{find_previous_index(options).value_or(get_value(kUnknownMessageIndex))},
      output_generation_(options.from_output_generation),
      source_(select_output_source(options)) {}

[[gnu::always_inline]] inline std::optional<OutputStream::Message>
OutputStream::MessageQueue::peek_message() const {
  ByteSpan input = ByteSpan(bytes).subspan(offset);
  Message message;
  return read_value(input, message) ? std::optional(message) : std::nullopt;
}

void OutputStream::MessageQueue::compact_buffer() {
  if (2 * offset < bytes.size()) return;
  bytes.erase(bytes.begin(), bytes.begin() + static_cast<std::ptrdiff_t>(offset));
  offset = 0;
}

void OutputStream::Copy::compare_late_message(const Message& message) {
  while (const std::optional<Message> expected = expected_messages.peek_message()) {
    if (expected->sequence > message.sequence) return;
    expected_messages.offset += get_encoded_size(*expected);
    if (expected->sequence < message.sequence) continue;
    if (!are_equal(expected, std::optional(message))) ++false_count;
    return;
  }
}

void OutputStream::reset_copy(ReplicaId engine) {
  // The buffer is kept, because accepted messages may point into it.
  MessageQueue messages = std::move(copies_[engine].messages);
  messages.offset = messages.bytes.size();
  copies_[engine] = {.messages = std::move(messages)};
}

bool OutputStream::handle_chunk(ReplicaId engine, const OutputChunk& chunk) {
  Copy& copy = copies_[engine];
  if (chunk.first_sequence < copy.end_sequence || chunk.first_sequence > kMaxOutputSequence ||
      chunk.records.size() > (copy.has_credit() ? kMaxOutputChunkBytes : 0)) {
    return false;
  }
  if (chunk.first_sequence >= next_sequence_) {
    copy.expected_messages.offset = copy.expected_messages.bytes.size();
  }
  copy.refusal.reset();
  copy.output_generation = chunk.output_generation;
  copy.last_sequence = chunk.last_sequence;
  copy.current_day = {chunk.current_day, chunk.day_start_index};
  copy.end_sequence = chunk.first_sequence;
  copy.received_bytes += chunk.records.size();
  return visit_list<OutputRecord>(chunk.records, [&](const OutputRecord& record) {
    add_message(copy, {copy.end_sequence++, record, chunk.day});
  });
}

void OutputStream::add_message(Copy& copy, const Message& message) const {
  if (message.sequence >= next_sequence_) {
    copy.messages.compact_buffer();
    append_value(copy.messages.bytes, message);
    copy.buffered_end_sequence = message.sequence + 1;
  } else {
    copy.compare_late_message(message);
    copy.consumed_bytes += get_encoded_size(message.record);
  }
}

bool OutputStream::count_record(ReplicaId engine, const MergedRecord& record) {
  Copy& copy = copies_[engine];
  if (!copy.last_sequence || record.sequence != copy.end_sequence || !copy.has_credit()) {
    return false;
  }
  copy.last_sequence = copy.end_sequence++;
  copy.received_bytes += get_encoded_size(record.record);
  if (last_sequence_ && std::ranges::count_if(copies_.values, [&](const Copy& other) {
                          return other.last_sequence >= record.sequence;
                        }) >= 2) {
    last_sequence_ = std::max(*last_sequence_, record.sequence);
  }
  return true;
}

void OutputStream::add_record(ReplicaId engine, const MergedRecord& record) {
  add_message(copies_[engine], {record.sequence, record.record, record.day});
}

void OutputStream::consume_merged_record(ReplicaId engine, const MergedRecord& record) {
  --copies_[engine].merged_count;
  consume_late_record(engine, record);
}

void OutputStream::consume_late_record(ReplicaId engine, const MergedRecord& record) {
  copies_[engine].consumed_bytes += get_encoded_size(record.record);
}

void OutputStream::separate_record(ReplicaId engine, const MergedRecord& record) {
  --copies_[engine].merged_count;
  add_record(engine, record);
}

bool OutputStream::has_merged_records() const {
  return std::ranges::any_of(copies_.values,
                             [](const Copy& copy) { return copy.merged_count != 0; });
}

bool OutputStream::has_buffered(std::uint64_t sequence) const {
  return std::ranges::any_of(copies_.values, [sequence](const Copy& copy) {
    return sequence < copy.buffered_end_sequence;
  });
}

OutputMessage OutputStream::deliver_message(const OutputRecord& record, std::uint32_t day) {
  previous_index_ = record.index;
  return {handle_, firm_, next_sequence_++, get_value(record.index), record.payload, day};
}

void OutputStream::handle_refusal(ReplicaId engine, LogIndex first_void_index) {
  reset_copy(engine);
  copies_[engine].refusal = first_void_index;
}

void OutputStream::accept_messages(std::vector<OutputMessage>& messages, FalseCounts& false_counts,
                                   LogIndex max_index) {
  for (const ReplicaId engine : kReplicaIds) {
    false_counts[engine] += std::exchange(copies_[engine].false_count, 0);
  }
  is_held_back_ = false;
  if (has_ended()) return;
  if (!is_paused_) accept_run(messages, max_index);
  while (!is_paused_ && accept_message(messages, false_counts, max_index)) {
  }
  update_status(max_index);
}

// The common case of accept_message(), for many messages at once: two or three copies start with
// the same bytes, and any other is empty.
void OutputStream::accept_run(std::vector<OutputMessage>& messages, LogIndex max_index) {
  for (bool has_advanced = true; has_advanced;) {
    ByteSpan run;
    int holder_count = 0;
    for (const Copy& copy : copies_.values) {
      const ByteSpan held = ByteSpan(copy.messages.bytes).subspan(copy.messages.offset);
      if (held.empty()) continue;
      run = holder_count++ == 0 ? held : run.first(std::min(run.size(), held.size()));
      if (holder_count > 1 && !are_equal_bytes(run, held.first(run.size()))) return;
    }
    if (holder_count < 2) return;
    std::size_t run_size = 0;
    std::uint64_t record_bytes = 0;
    ByteSpan rest = run;
    for (Message message; read_value(rest, message) && message.sequence == next_sequence_ &&
                          message.record.index <= max_index;) {
      messages.push_back(deliver_message(message.record, message.day));
      record_bytes += get_encoded_size(message.record);
      run_size = run.size() - rest.size();
      status_ = OutputStreamStatus::kOpen;
    }
    for (Copy& copy : copies_.values) {
      if (copy.messages.offset != copy.messages.bytes.size()) {
        copy.messages.offset += run_size;
        copy.consumed_bytes += record_bytes;
      } else if (auto& [bytes, offset] = copy.expected_messages;
                 copy.last_sequence && bytes.size() - offset < kMaxExpectedBytes) {
        copy.expected_messages.compact_buffer();
        bytes.insert(bytes.end(), run.begin(), run.begin() + static_cast<std::ptrdiff_t>(run_size));
      }
    }
    has_advanced = run_size != 0;
  }
}

bool OutputStream::accept_message(std::vector<OutputMessage>& messages, FalseCounts& false_counts,
                                  LogIndex max_index) {
  PerReplica<std::optional<Message>> candidates;
  for (const ReplicaId engine : kReplicaIds) {
    const std::optional<Message> message = copies_[engine].messages.peek_message();
    if (message && message->sequence == next_sequence_) candidates[engine] = message;
  }
  const auto& [first, second, third] = candidates.values;
  const bool is_first_agreed = are_equal(first, second) || are_equal(first, third);
  if (!is_first_agreed && !are_equal(second, third)) return false;

  const std::optional<Message>& agreed = is_first_agreed ? first : second;
  is_held_back_ = agreed->record.index > max_index;
  if (is_held_back_) return false;
  const bool has_three_copies = first && second && third;
  messages.push_back(deliver_message(agreed->record, agreed->day));
  for (const ReplicaId engine : kReplicaIds) {
    const std::optional<Message>& message = candidates[engine];
    Copy& copy = copies_[engine];
    if (message) {
      if (has_three_copies && !are_equal(message, agreed)) ++false_counts[engine];
      copy.messages.offset += get_encoded_size(*message);
      copy.consumed_bytes += get_encoded_size(message->record);
    } else if (auto& [bytes, offset] = copy.expected_messages;
               copy.last_sequence && bytes.size() - offset < kMaxExpectedBytes) {
      copy.expected_messages.compact_buffer();
      append_value(bytes, *agreed);
    }
  }
  status_ = OutputStreamStatus::kOpen;
  return true;
}

void OutputStream::update_status(LogIndex max_index) {
  const auto& [first, second, third] = copies_.values;
  last_sequence_ = std::max(last_sequence_,
                            get_second_highest(std::array{first.last_sequence, second.last_sequence,
                                                          third.last_sequence}));
  const auto lacks_next_message = [this](const Copy& copy) {
    const std::optional<Message> message = copy.messages.peek_message();
    return (message ? message->sequence : copy.end_sequence - copy.merged_count) > next_sequence_;
  };
  // An engine answers before it has read the message from its disk, which may fail.
  const auto serves_next_message = [&](const Copy& copy) {
    return copy.last_sequence && !lacks_next_message(copy) &&
           (*copy.last_sequence < next_sequence_ || copy.end_sequence > next_sequence_);
  };
  if (const std::uint32_t generation = get_second_highest(
          std::array{first.output_generation, second.output_generation, third.output_generation});
      generation > output_generation_) {
    output_generation_ = generation;
    day_.reset();
  }
  if (const auto refusal = find_agreed_value(
          PerReplica<std::optional<LogIndex>>{{first.refusal, second.refusal, third.refusal}})) {
    status_ = OutputStreamStatus::kRejected;
    first_void_index_ = *refusal;
  } else if (std::ranges::count_if(copies_.values, lacks_next_message) >= 2) {
    status_ = OutputStreamStatus::kNotRetained;
  } else if (status_ == OutputStreamStatus::kOpening &&
             std::ranges::count_if(copies_.values, serves_next_message) >= 2) {
    status_ = OutputStreamStatus::kOpen;
  }
  // A new day ends OutputReader::wait(), whose caller expects a stream that has opened.
  if (status_ == OutputStreamStatus::kOpening) return;
  const auto agreed = find_agreed_value(PerReplica<decltype(Copy::current_day)>{
      {first.current_day, second.current_day, third.current_day}});
  if (!agreed) return;
  const auto& [day, start_index] = *agreed;
  if (start_index > max_index) {
    is_held_back_ = true;
  } else if (!day_ || day.number > day_->number) {
    day_ = day;
  }
}

std::optional<OutputCredit> OutputStream::take_credit(ReplicaId engine) {
  if (!needs_credit(engine)) return std::nullopt;
  Copy& copy = copies_[engine];
  copy.credited_bytes = copy.consumed_bytes;
  return OutputCredit{get_id(), next_sequence_, copy.consumed_bytes};
}

}  // namespace slotlog::client
