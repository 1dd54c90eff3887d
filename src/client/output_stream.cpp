#include "client/output_stream.h"

#include <algorithm>

#include "base/quorum_value.h"
#include "client/availability.h"
#include "client/resumption.h"

namespace slotlog::client {
namespace {

using namespace protocol;

constexpr std::size_t kMaxExpectedBytes = kOutputWindowBytes / 4;

}  // namespace

OutputStream::OutputStream(OutputStreamHandle handle, const OutputStreamOptions& options)
    : handle_(handle),
      firm_(options.firm),
      next_sequence_(options.from_sequence),
      previous_index_{find_previous_index(options).value_or(get_value(kUnknownMessageIndex))},
      output_generation_(options.from_output_generation),
      source_(select_output_source(options)) {}

void OutputStream::Copy::compare_late_messages(std::uint64_t next_sequence) {
  while (!messages.is_empty() && messages.get_first_run().first_sequence < next_sequence) {
    const RecordRun run = messages.get_first_run();
    expected_messages.pop_messages_below(run.first_sequence);
    const RecordRun expected = expected_messages.get_first_run();
    if (expected.first_sequence != run.first_sequence) {
      messages.pop_messages_below(expected.count == 0 ? next_sequence : expected.first_sequence);
    } else if (const RecordRun common = run.find_common_prefix(expected); common.count != 0) {
      messages.pop_run(common);
      expected_messages.pop_run(common);
    } else {
      messages.pop_messages_below(run.first_sequence + 1);
      ++false_count;
    }
  }
}

void OutputStream::reset_copy(ReplicaId engine) {
  // The buffer is kept, because accepted messages may point into it.
  RecordQueue messages = std::move(copies_[engine].messages);
  messages.pop_all_messages();
  copies_[engine] = {.credit_number = get_credit_number(), .messages = std::move(messages)};
  buffered_end_sequence_ =
      std::ranges::max_element(copies_.values, {}, &Copy::buffered_end_sequence)
          ->buffered_end_sequence;
}

bool OutputStream::handle_chunk(ReplicaId engine, const OutputChunk& chunk) {
  Copy& copy = copies_[engine];
  RecordRun run{chunk.first_sequence, 0, chunk.day, chunk.records};
  if (chunk.records.size() > kMaxOutputChunkBytes ||
      !visit_list<OutputRecord>(chunk.records, [&](const OutputRecord&) { ++run.count; }) ||
      !add_run(copy, run)) {
    return false;
  }
  copy.refusal.reset();
  copy.has_deferred_refusal = false;
  copy.output_generation = chunk.output_generation;
  copy.last_sequence = chunk.last_sequence;
  if (!copy.initial_last_sequence) copy.initial_last_sequence = chunk.last_sequence;
  copy.current_day = {chunk.current_day, chunk.day_start_index};
  return true;
}

bool OutputStream::add_record(ReplicaId engine, const MergedRecord& record, ByteSpan encoded) {
  Copy& copy = copies_[engine];
  const RecordRun run{record.sequence, 1, record.day,
                      encoded.last(get_encoded_size(record.record))};
  if (!copy.last_sequence || !add_run(copy, run)) return false;
  copy.last_sequence = record.sequence;
  return true;
}

bool OutputStream::add_run(Copy& copy, const RecordRun& run) {
  if (run.first_sequence < copy.end_sequence || run.first_sequence > kMaxOutputSequence ||
      (run.count != 0 && copy.messages.get_byte_count() >= kOutputWindowBytes)) {
    return false;
  }
  copy.end_sequence = run.get_end_sequence();
  if (run.count == 0 ||
      (copy.end_sequence <= next_sequence_ && copy.expected_messages.is_empty())) {
    return true;
  }
  copy.buffered_end_sequence = copy.end_sequence;
  buffered_end_sequence_ = std::max(buffered_end_sequence_, copy.end_sequence);
  copy.messages.append_run(run);
  if (run.first_sequence < next_sequence_) copy.compare_late_messages(next_sequence_);
  return true;
}

void OutputStream::handle_refusal(ReplicaId engine, LogIndex first_void_index) {
  reset_copy(engine);
  copies_[engine].refusal = first_void_index;
}

bool OutputStream::try_defer_refusal(ReplicaId engine) {
  Copy& copy = copies_[engine];
  if (status_ != OutputStreamStatus::kOpen || copy.last_sequence || copy.refusal) return false;
  copy.has_deferred_refusal = true;
  return true;
}

void OutputStream::accept_messages(std::vector<OutputMessage>& messages, FalseCounts& false_counts,
                                   LogIndex max_index) {
  is_held_back_ = false;
  auto& [first, second, third] = copies_.values;
  while (!has_ended() && !is_paused_ &&
         (accept_run(first, second, third, messages, max_index) ||
          accept_run(first, third, second, messages, max_index) ||
          accept_run(second, third, first, messages, max_index))) {
    status_ = OutputStreamStatus::kOpen;
  }
  for (const ReplicaId engine : kReplicaIds) {
    false_counts[engine] += std::exchange(copies_[engine].false_count, 0);
  }
  if (!has_ended()) update_status(max_index);
}

void OutputStream::release_buffers() {
  for (Copy& copy : copies_.values) {
    copy.messages.release_buffer();
    copy.expected_messages.release_buffer();
  }
}

bool OutputStream::accept_run(Copy& first, Copy& second, Copy& third,
                              std::vector<OutputMessage>& messages, LogIndex max_index) {
  RecordRun run = first.messages.get_first_run();
  if (is_held_back_ || run.first_sequence != next_sequence_) return false;
  run = run.find_common_prefix(second.messages.get_first_run());
  ByteSpan input = run.records;
  std::size_t size = 0;
  for (OutputRecord record; read_value(input, record);) {
    is_held_back_ = record.index > max_index;
    if (is_held_back_) break;
    deliver_message(record, run.day, messages);
    size += get_encoded_size(record);
  }
  if (size == 0) return false;
  run.count = next_sequence_ - run.first_sequence;
  run.records = run.records.first(size);
  first.messages.pop_run(run);
  second.messages.pop_run(run);
  if (third.last_sequence) {
    third.expected_messages.pop_messages_below(std::min(third.end_sequence, run.first_sequence));
    if (third.expected_messages.get_byte_count() < kMaxExpectedBytes) {
      third.expected_messages.append_run(run);
    }
    third.compare_late_messages(next_sequence_);
  }
  return true;
}

bool OutputStream::is_end_known() const {
  const auto& [first, second, third] = copies_.values;
  return decide_value(
             Answers<std::uint64_t>{first.initial_last_sequence, second.initial_last_sequence,
                                    third.initial_last_sequence},
             {first.last_sequence, second.last_sequence, third.last_sequence}) &&
         decide_value(Answers<std::uint32_t>{first.output_generation, second.output_generation,
                                             third.output_generation});
}

void OutputStream::update_status(LogIndex max_index) {
  const auto& [first, second, third] = copies_.values;
  if (const std::optional<std::uint64_t> sequence = get_second_highest(
          std::array{first.last_sequence, second.last_sequence, third.last_sequence})) {
    has_two_answers_ = true;
    raise_last_sequence(*sequence);
  }
  const auto lacks_next_message = [this](const Copy& copy) {
    return (copy.messages.is_empty()
                ? copy.end_sequence
                : copy.messages.get_first_run().first_sequence) > next_sequence_;
  };
  // An engine answers before it has read the message from its disk, which may fail. A stream at the
  // end of the output opens only once that end is known, because callers then ask for it.
  const auto serves_next_message = [&](const Copy& copy) {
    return copy.last_sequence && !lacks_next_message(copy) &&
           (copy.end_sequence > next_sequence_ ||
            (*copy.last_sequence < next_sequence_ && is_end_known()));
  };
  if (const std::uint32_t generation =
          get_second_highest(std::array{first.output_generation, second.output_generation,
                                        third.output_generation})
              .value_or(0);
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
  const std::uint32_t number = get_credit_number();
  if (std::exchange(copies_[engine].credit_number, number) == number) return std::nullopt;
  return OutputCredit{get_id(), next_sequence_};
}

}  // namespace slotlog::client
