#include "engine/firm_link.h"

#include <algorithm>

#include "protocol/codec.h"

namespace slotlog::engine {
namespace {

using namespace protocol;

constexpr std::size_t kRequestsPerPass = 16;
// Each costs a signature check, for which all answers wait.
constexpr std::size_t kOpensPerPass = 1;
// Twice the streams that a firm may have. A link with this many is not read.
constexpr std::size_t kMaxQueuedOpens = 512;
constexpr Duration kHeartbeatInterval = Duration(kEngineStallTimeout) / 8;
// A record takes responses until it has this size, so the last one may add a whole chunk.
constexpr std::size_t kFullRecordBytes = 32 * 1024;
// A record is sent only while this much of the ring is free.
constexpr std::size_t kReservedRingBytes = 200 * 1024;
static_assert(ring::get_record_footprint(2 * (kFullRecordBytes + kMaxOutputChunkBytes)) <
              kReservedRingBytes);
// A reader that is behind needs the time for its messages, not for many small chunks. And streams
// that catch up need the rest of the ring for their merged records.
constexpr std::size_t kMaxChunkBacklogBytes = 512 * 1024;

// The same bytes as a MergedRecord, with the encoded OutputRecord behind them.
struct MergedRecordHeader {
  std::uint64_t stream_id = 0;
  std::uint64_t sequence = 0;
  std::uint32_t day = 1;
};

}  // namespace

std::size_t FirmLink::run_pass(MonotonicTime now, MonotonicTime key_time,
                               const OutputHeartbeat& heartbeat, ring::ReadBuffer& read_buffer) {
  // During the replay after a start, keys are valid that later entries make void.
  std::size_t request_count = 0;
  if (key_time != MonotonicTime{}) {
    request_count = read_requests(now, read_buffer);
    request_count += open_queued_streams(now);
  }
  return request_count + send_responses(now, key_time, heartbeat);
}

void FirmLink::forward_record(Stream& stream, ByteSpan record) {
  if (!stream.is_merged || !stream.window.has_credit() || (merged_size_ == 0 && !has_ring_room())) {
    return make_pending(stream);
  }
  const MergedRecordHeader header{stream.id, stream.sent_sequence++, stream.sent_day_number};
  const std::size_t end = merged_size_ + get_encoded_size(header) + record.size();
  if (end > merged_records_.size()) merged_records_.resize(end);
  copy_bytes(record,
             write_value(merged_records_.data() + std::exchange(merged_size_, end), header));
  stream.window.add_records(record.size(), stream.sent_sequence);
  stream.cursor.offset += record.size();
  if (OutputRecord decoded; is_durable_ && read_value(record, decoded)) {
    awaited_index_ = std::max(awaited_index_, decoded.index);
  }
  if (merged_size_ >= kFullRecordBytes) send_merged_output();
}

void FirmLink::send_merged_output() {
  record_.clear();
  append_response(MergedOutput{ByteSpan(merged_records_).first(std::exchange(merged_size_, 0))});
  send_record(record_);
}

void FirmLink::flush_merged_output() {
  if (merged_size_ != 0) send_merged_output();
  link_->flush();
}

void FirmLink::make_pending(Stream& stream) {
  if (std::exchange(stream.is_merged, false)) {
    stream.cursor.next_sequence = stream.sent_sequence;
    stream.sent_last_sequence = stream.sent_sequence - 1;
  }
  if (!stream.pending_hook.is_linked()) pending_streams_.push_back(stream);
}

void FirmLink::report_day() {
  for (auto& [id, stream] : streams_) make_pending(stream);
}

void FirmLink::check_keys() {
  for (auto& [id, stream] : streams_) {
    if (stream.deferred_request) {
      admit_deferred_request(stream, MonotonicTime::clock::now());
    } else if (stream.permit && !(gate_->is_key_valid(stream.reader, *stream.permit) &&
                                  gate_->may_read_output(stream.reader, stream.cursor.output_id))) {
      stream.permit = nullptr;
      make_pending(stream);
    }
  }
  if (gate_->is_key_valid(owner_, owner_key_)) return;
  // A stream's signature over the channel binding proves its key on this link, as a handshake does.
  const auto successor = std::ranges::find_if(
      streams_, [](const auto& entry) { return entry.second.permit != nullptr; });
  if (successor == streams_.end()) {
    is_broken_ = true;
    return;
  }
  owner_ = successor->second.reader;
  owner_key_ = *successor->second.permit;
}

bool FirmLink::has_skipped_gap() const {
  return std::ranges::any_of(streams_,
                             [](const auto& entry) { return entry.second.cursor.may_skip_gap(); });
}

std::size_t FirmLink::read_requests(MonotonicTime now, ring::ReadBuffer& read_buffer) {
  std::size_t request_count = 0;
  const std::size_t stream_count = streams_.size();
  for (; request_count < kRequestsPerPass && link_->has_input(); ++request_count) {
    if (queued_open_count_ >= kMaxQueuedOpens || streams_.size() >= stream_count + kOpensPerPass) {
      break;
    }
    if (!gate_->may_send_requests(owner_, usage_, now)) break;
    const std::optional<ByteSpan> record = link_->receive(read_buffer);
    check_lost_requests();
    if (!record || is_broken_) break;
    if (!dispatch_message<OutputRequest>(
            *record, [&](const auto& request) { this->handle_request(request, now); })) {
      refuse_message();
    }
  }
  return request_count;
}

std::size_t FirmLink::open_queued_streams(MonotonicTime now) {
  std::size_t open_count = 0;
  for (auto& [reader, queue] : open_queues_) {
    while (open_count < kOpensPerPass && !queue.requests.empty() &&
           (now >= queue.deadline || gate_->has_budget(reader, now)) &&
           gate_->may_send_requests(owner_, usage_, now)) {
      open_stream(queue.requests.front(), now);
      queue.requests.pop_front();
      queue.deadline = now + StreamGate::kGuaranteedOpenInterval;
      ++open_count;
    }
  }
  queued_open_count_ -= open_count;
  std::erase_if(open_queues_, [](const auto& entry) { return entry.second.requests.empty(); });
  return open_count;
}

void FirmLink::check_lost_requests() {
  const ring::RefusalCounts counts = link_->get_refusal_counters().get_counts();
  if (counts.malformed != 0) refusals_->count_refusal(ring::Refusal::kMalformed);
  if (counts.stale != 0) refusals_->count_refusal(ring::Refusal::kStale);
  is_broken_ |= counts.lost_slots != 0 || counts.malformed != 0 || counts.stale != 0;
}

void FirmLink::refuse_message() {
  refusals_->count_refusal(ring::Refusal::kMalformedMessage);
  is_broken_ = true;
}

void FirmLink::handle_request(const OpenOutput& received, MonotonicTime now) {
  const OpenOutput request = gate_->copy_request(received);
  if (request.from_sequence == 0) return refuse_message();
  is_durable_ |= request.is_durable;
  const KeyOwner reader = request.reader;
  if (!open_queues_.contains(reader)) {
    if (gate_->has_budget(reader, now)) return open_stream(request, now);
    open_queues_[reader].deadline = now + StreamGate::kGuaranteedOpenInterval;
  }
  auto& requests = open_queues_[reader].requests;
  if (std::ranges::count(requests, request.stream_id, &OpenOutput::stream_id) != 0) return;
  requests.push_back(request);
  ++queued_open_count_;
}

void FirmLink::open_stream(const OpenOutput& request, MonotonicTime now) {
  // A reader repeats the request for a refused stream.
  if (streams_.contains(request.stream_id)) return;
  if (streams_.size() >= kMaxOutputStreamsPerLink) {
    is_broken_ = true;
    return;
  }
  Stream& stream =
      streams_[request.stream_id] = {.link = this,
                                     .id = request.stream_id,
                                     .cursor = {request.output_id, request.from_sequence},
                                     .reader = request.reader,
                                     .deferred_request = std::make_unique<OpenOutput>(request),
                                     .refusal_time = MonotonicTime::clock::now()};
  make_pending(stream);
  admit_deferred_request(stream, now);
}

void FirmLink::admit_deferred_request(Stream& stream, MonotonicTime now) {
  stream.permit = gate_->admit_stream(*stream.deferred_request, owner_, usage_,
                                      link_->get_channel_binding(), now);
  if (!stream.permit) return;
  stream.output_generation = gate_->get_output_generation();
  stream.first_void_index = gate_->find_first_void_index(*stream.deferred_request);
  if (stream.first_void_index != LogIndex{}) stream.permit = nullptr;
  stream.deferred_request = nullptr;
  (*streams_by_output_)[stream.cursor.output_id].push_back(stream);
}

void FirmLink::handle_request(const OutputCredit& credit, MonotonicTime /*now*/) {
  const auto found = streams_.find(credit.stream_id);
  if (found == streams_.end()) return advance_queued_open(credit);
  Stream& stream = found->second;
  stream.window.add_credit(credit.next_sequence);
  // An engine that is slightly behind the others stays merged, so that its records equal theirs.
  if (stream.is_merged) return;
  make_pending(stream);
  // The other two engines have delivered the messages in between.
  if (OutputCursor& cursor = stream.cursor; credit.next_sequence > cursor.next_sequence) {
    cursor = {.output_id = cursor.output_id,
              .next_sequence = credit.next_sequence,
              .table_cache = std::move(cursor.table_cache)};
  }
}

// The reader does not repeat a credit.
void FirmLink::advance_queued_open(const OutputCredit& credit) {
  for (auto& [reader, queue] : open_queues_) {
    for (OpenOutput& request : queue.requests) {
      if (request.stream_id != credit.stream_id) continue;
      request.from_sequence = std::max(request.from_sequence, credit.next_sequence);
    }
  }
}

void FirmLink::handle_request(const CloseOutput& request, MonotonicTime /*now*/) {
  streams_.erase(request.stream_id);
  for (auto& [reader, queue] : open_queues_) {
    queued_open_count_ -= std::erase_if(queue.requests, [&](const OpenOutput& queued) {
      return queued.stream_id == request.stream_id;
    });
  }
}

void FirmLink::handle_request(const RingCredit& credit, MonotonicTime /*now*/) {
  consumed_bytes_ = credit.consumed_bytes;
  has_new_ring_credit_ = true;
}

bool FirmLink::has_ring_room() const {
  return sent_bytes_ + kReservedRingBytes <= consumed_bytes_ + link_->get_send_ring_bytes();
}

void FirmLink::send_record(ByteSpan record) {
  link_->send(record);
  sent_bytes_ += link_->get_record_footprint(record.size());
}

template <class Response>
void FirmLink::append_response(const Response& response) {
  append_value(record_, static_cast<std::uint32_t>(1 + get_encoded_size(response)));
  record_.push_back(kMessageType<OutputResponse, Response>);
  append_value(record_, response);
}

// A heartbeat is not work: it must not keep an idle thread spinning.
std::size_t FirmLink::send_responses(MonotonicTime now, MonotonicTime key_time,
                                     const OutputHeartbeat& heartbeat) {
  if (!has_ring_room()) return 0;
  record_.clear();
  decltype(pending_streams_) turns;
  // One record per credit keeps the merged streams from starving the others.
  if (std::exchange(has_new_ring_credit_, false) ||
      sent_bytes_ < consumed_bytes_ + kMaxChunkBacklogBytes) {
    turns.swap(pending_streams_);
  }
  while (!turns.empty() && record_.size() < kFullRecordBytes) {
    Stream& stream = turns.front();
    turns.pop_front();
    serve_stream(stream, key_time);
  }
  pending_streams_.splice(pending_streams_.begin(), turns);
  const std::size_t work_count = record_.empty() ? 0 : 1;
  const bool releases_output =
      sent_heartbeat_.durable_index < std::min(awaited_index_, heartbeat.durable_index);
  if (releases_output || sent_heartbeat_.state != heartbeat.state || now >= heartbeat_time_) {
    heartbeat_time_ = now + kHeartbeatInterval;
    sent_heartbeat_ = heartbeat;
    append_response(heartbeat);
  }
  if (record_.empty()) return 0;
  send_record(record_);
  link_->flush();
  return work_count;
}

void FirmLink::serve_stream(Stream& stream, MonotonicTime key_time) {
  if (!stream.permit) {
    if (stream.deferred_request && key_time < stream.refusal_time) return make_pending(stream);
    append_response(OutputRefusal{stream.id, stream.first_void_index});
    streams_.erase(std::uint64_t{stream.id});
    return;
  }
  append_chunk(stream);
  if (!stream.window.has_credit()) return;
  const OutputCursor& cursor = stream.cursor;
  const std::uint64_t end_sequence = history_->get_last_sequence(cursor.output_id) + 1;
  if (cursor.next_sequence < end_sequence) return make_pending(stream);
  // With less room the stream would soon leave again, at another message on each engine.
  stream.is_merged = cursor.next_sequence == end_sequence && stream.sent_sequence == end_sequence &&
                     sent_bytes_ <= consumed_bytes_ + link_->get_send_ring_bytes() / 2;
}

void FirmLink::append_chunk(Stream& stream) {
  OutputCursor& cursor = stream.cursor;
  const bool knows_day = stream.sent_day_number == history_->get_days().get_day_number();
  const std::uint64_t last_sequence = history_->get_last_sequence(cursor.output_id);
  const bool is_at_end = cursor.next_sequence > last_sequence;
  const bool has_credit = stream.window.has_credit();
  // A chunk without records needs no credit, and reports the day and the last sequence.
  const bool needs_report = !knows_day || (is_at_end && stream.sent_last_sequence != last_sequence);
  if (!needs_report && (is_at_end || !has_credit)) return;
  OutputChunk chunk =
      has_credit
          ? history_->read_chunk(cursor)
          : OutputChunk{.last_sequence = last_sequence,
                        .current_day = history_->get_days().get_current_day(cursor.output_id)};
  if (!has_credit) chunk.first_sequence = cursor.next_sequence;
  if (cursor.next_sequence == stream.sent_sequence && !needs_report) return;
  stream.sent_last_sequence = last_sequence;
  chunk.stream_id = stream.id;
  chunk.output_generation = stream.output_generation;
  const std::vector<std::uint64_t>& close_indexes = history_->get_days().close_indexes;
  if (!close_indexes.empty()) chunk.day_start_index = LogIndex{close_indexes.back()};
  if (is_durable_) {
    awaited_index_ = std::max(awaited_index_, chunk.day_start_index);
    visit_list<OutputRecord>(chunk.records, [this](const OutputRecord& record) {
      awaited_index_ = std::max(awaited_index_, record.index);
    });
  }
  append_response(chunk);
  stream.window.add_records(chunk.records.size(), cursor.next_sequence);
  stream.sent_sequence = cursor.next_sequence;
  stream.sent_day_number = chunk.current_day.number;
}

}  // namespace slotlog::engine
