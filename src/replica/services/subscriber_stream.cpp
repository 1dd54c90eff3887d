#include "replica/services/subscriber_stream.h"

#include "protocol/codec.h"

namespace slotlog::replica {

using namespace protocol;

namespace {

constexpr std::size_t kRequestsPerPass = 16;
constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(100);
constexpr Duration kDiskPollInterval = std::chrono::microseconds(100);
// Polling the committed index takes its cache line from the ordering thread. So a stream at the end
// of the log waits this long for each entry but one that it has just sent. The delay grows to its
// maximum only above 500,000 entries per second. An engine's stream does not wait: each answer
// would.
constexpr Duration kDelayPerEntry = std::chrono::microseconds(2);
constexpr Duration kMaxDelay = std::chrono::microseconds(25);

// The leading batches of `records` that end at or below `last_index`, and start below `byte_limit`.
ByteSpan take_records_through(ByteSpan records, LogIndex last_index, std::uint64_t byte_limit) {
  std::size_t size = 0;
  for (ByteSpan remaining = records; const auto record = read_batch_record(remaining);) {
    if (get_last_index(get_tip(record->header)) > last_index || size >= byte_limit) break;
    size += record->bytes.size();
  }
  return records.first(size);
}

}  // namespace

std::size_t SubscriberStream::run_pass(MonotonicTime now, ring::ReadBuffer& read_buffer) {
  is_read_after_close_ = link_->is_closed();
  std::size_t work_count = read_requests(read_buffer);
  if (is_read_after_close_) return 1;
  if (!cursor_) return work_count;

  // A stream's first message has no records.
  const bool is_new = cursor_->heartbeat_time == MonotonicTime{};
  const ByteSpan records = is_new ? ByteSpan() : read_records(*cursor_, now);
  if (records.empty()) {
    const bool is_due = now >= cursor_->heartbeat_time || is_durable_report_due(*cursor_);
    if (!is_due || end_trimmed_stream(*cursor_)) return work_count;
  }
  // It follows the read, so a replaced key gets no batch after the one that replaced it.
  if (close_void_link()) return 1;
  send_records(*cursor_, records, now);
  return work_count + (records.empty() ? 0 : 1);
}

MonotonicTime SubscriberStream::get_next_deadline() const {
  if (!cursor_) return MonotonicTime::max();
  return std::min(cursor_->heartbeat_time, cursor_->resume_time.value_or(MonotonicTime::max()));
}

std::size_t SubscriberStream::read_requests(ring::ReadBuffer& read_buffer) {
  std::size_t request_count = 0;
  for (; request_count < kRequestsPerPass && link_->has_input(); ++request_count) {
    const std::optional<ByteSpan> record = link_->receive(read_buffer);
    if (!record) break;
    const bool is_decoded = dispatch_message<SubscriberRequest>(
        *record, [this](const auto& request) { this->handle_request(request); });
    if (!is_decoded) link_->count_malformed_message();
  }
  return request_count;
}

void SubscriberStream::handle_request(const Subscribe& request) {
  // A subscriber repeats its request while the stream's messages are still in transit.
  if (cursor_ && cursor_->stream_id == request.stream_id) {
    return handle_request(Credit{request.stream_id, request.byte_limit});
  }
  cursor_ = Cursor{.stream_id = request.stream_id,
                   .is_durable = request.is_durable,
                   .next_index = std::max(request.from_index, LogIndex{1}),
                   .byte_limit = request.byte_limit};
}

void SubscriberStream::handle_request(const Credit& credit) {
  if (cursor_ && cursor_->stream_id == credit.stream_id) {
    cursor_->byte_limit = std::max(cursor_->byte_limit, credit.byte_limit);
  }
}

void SubscriberStream::handle_request(const ExtractQuery& query) {
  const ExtractAnswer answer =
      extract_signer_->answer_query(get_peer(), query, MonotonicTime::clock::now());
  if (close_void_link() || query.partition_count < checked_registry_->count_partitions()) return;
  link_->send(encode_message<SubscriberResponse>(answer, buffer_));
  link_->flush();
}

void SubscriberStream::handle_request(const ProgressQuery& query) {
  link_->send(encode_message<SubscriberResponse>(engine_->answer_query(query), buffer_));
  link_->flush();
}

void SubscriberStream::release_standby() const {
  standby_->remove_link(&*link_, is_link_void(*registry_->get_registry(), *link_));
}

bool SubscriberStream::close_void_link() {
  if (checked_registry_ && !registry_->has_replaced(*checked_registry_)) return false;
  checked_registry_ = registry_->get_registry();
  if (!is_link_void(*checked_registry_, *link_)) return false;
  checked_registry_ = nullptr;
  link_->close_link();
  return true;
}

ByteSpan SubscriberStream::read_records(Cursor& cursor, MonotonicTime now) {
  if (now < cursor.resume_time.value_or(now)) return {};
  cursor.resume_time.reset();
  if (cursor.sent_bytes >= cursor.byte_limit) return {};
  const LogIndex last_index =
      cursor.is_durable ? status_->get_durable_index() : reader_.get_committed_index();
  if (last_index < cursor.next_index) return {};
  const auto records = reader_.read_records(cursor.next_index, cursor.next_batch_number);
  if (!records) {
    cursor.resume_time = now + kDiskPollInterval;
  } else if (records->empty()) {
    cursor.resume_time = cursor.heartbeat_time;
  } else if (cursor.is_durable) {
    // A standby's witness asks for one batch. Within a stream, a cut would repeat a disk read.
    return take_records_through(*records, last_index,
                                cursor.sent_bytes == 0 ? cursor.byte_limit : UINT64_MAX);
  }
  return records.value_or(ByteSpan());
}

// A subscriber waits for an entry that a backfill may fetch. An engine does not, because it can
// read the peers' logs or snapshots meanwhile.
bool SubscriberStream::end_trimmed_stream(const Cursor& cursor) {
  if (get_peer().role != link::Role::kEngine && !reader_.is_trimmed(cursor.next_index))
    return false;
  const LogError error{cursor.stream_id, reader_.get_first_index()};
  if (cursor.next_index >= error.first_index) return false;
  engine_->handle_trimmed_index(get_peer(), cursor.next_index);
  link_->send(encode_message<SubscriberResponse>(error, buffer_));
  link_->flush();
  cursor_.reset();
  return true;
}

// An engine's durable output waits for this report. Only entries that were sent cause one, so the
// reports cannot overrun an engine that does not poll.
bool SubscriberStream::is_durable_report_due(const Cursor& cursor) const {
  return get_peer().role == link::Role::kEngine &&
         get_value(cursor.durable_index) + 1 < get_value(cursor.next_index) &&
         cursor.durable_index < status_->get_durable_index();
}

void SubscriberStream::send_records(Cursor& cursor, ByteSpan records, MonotonicTime now) {
  cursor.durable_index = status_->get_durable_index();
  const LogIndex committed_index = reader_.get_committed_index();
  const LogData data{cursor.stream_id,     cursor.sent_bytes,
                     committed_index,      records,
                     cursor.durable_index, freshness_.get_freshness(committed_index)};
  link_->send(encode_message<SubscriberResponse>(data, buffer_));
  link_->flush();
  cursor.sent_bytes += records.size();
  cursor.heartbeat_time = now + kHeartbeatInterval;
  const bool is_at_end = records.size() < kMaxBatchRecordSize / 4;
  Duration delay = -kDelayPerEntry;
  while (const auto record = read_batch_record(records)) {
    delay += record->header.order_count * kDelayPerEntry;
    cursor.next_index = get_tip(record->header).next_index;
    cursor.next_batch_number = record->header.position.batch_number + 1;
  }
  if (is_at_end && delay > Duration::zero() && get_peer().role != link::Role::kEngine) {
    cursor.resume_time = now + std::min(delay, kMaxDelay);
  }
}

}  // namespace slotlog::replica
