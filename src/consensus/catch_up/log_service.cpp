#include "consensus/catch_up/log_service.h"

#include <algorithm>

namespace slotlog::consensus {

using namespace protocol;

bool LogService::is_log_request(ByteSpan message) {
  return message.front() == kMessageType<PeerMessage, FetchRequest> ||
         message.front() == kMessageType<PeerMessage, PositionQuery>;
}

bool LogService::serve_request(ByteSpan message, CommittedLog& log, const Send& send) {
  const auto decoded = decode_message<PeerMessage>(message);
  if (!decoded) return false;
  if (const auto* request = std::get_if<FetchRequest>(&*decoded)) {
    serve_fetch(*request, log, send);
  } else if (const auto* query = std::get_if<PositionQuery>(&*decoded)) {
    serve_position(*query, log, send);
  } else {
    return false;
  }
  return true;
}

void LogService::serve_fetch(const FetchRequest& request, CommittedLog& log, const Send& send) {
  if (request.first_batch_number != kContinueFetch || request.request_id != request_id_ + 1) {
    next_batch_number_ = request.first_batch_number;
  }
  request_id_ = request.request_id;
  const std::uint64_t last_batch_number = request.target.batch_number;
  std::size_t budget = std::min<std::size_t>(request.max_bytes, kMaxFetchBytes);
  for (bool is_last = false; !is_last;) {
    ByteSpan records;
    if (next_batch_number_ > 0 && next_batch_number_ <= last_batch_number) {
      records = log.read_batches(next_batch_number_, last_batch_number,
                                 std::min(budget, kMaxBatchRecordSize));
    }
    for (ByteSpan remaining = records; read_batch_record(remaining);) ++next_batch_number_;
    budget -= std::min(budget, records.size());
    is_last = records.empty() || budget == 0 || next_batch_number_ > last_batch_number;
    send(encode_message<PeerMessage>(FetchResponse{request_id_, true, is_last, records}, buffer_));
  }
}

void LogService::serve_position(const PositionQuery& query, CommittedLog& log, const Send& send) {
  if (query.batch_number == 0) return;
  ByteSpan records = log.read_batches(query.batch_number, query.batch_number, 0);
  if (const auto record = read_batch_record(records)) {
    send(encode_message<PeerMessage>(PositionAnswer{record->header.position}, buffer_));
  }
}

}  // namespace slotlog::consensus
