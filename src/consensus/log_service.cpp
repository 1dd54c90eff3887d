#include "consensus/log_service.h"

#include <algorithm>

#include "protocol/peer_messages.h"

namespace slotlog::consensus {
namespace {

using namespace protocol;

void serve_fetch(const FetchRequest& request, CommittedLog& log,
                 const std::function<void(ByteSpan)>& send) {
  ByteVector buffer;
  std::uint64_t batch_number = request.first_batch_number;
  std::size_t budget = std::min<std::size_t>(request.max_bytes, kMaxFetchBytes);
  for (bool is_last = false; !is_last;) {
    ByteSpan records;
    if (batch_number > 0 && batch_number <= request.target.batch_number) {
      records = log.read_batches(batch_number, request.target.batch_number,
                                 std::min(budget, kMaxBatchRecordSize));
    }
    for (ByteSpan remaining = records; read_batch_record(remaining);) ++batch_number;
    budget -= std::min(budget, records.size());
    is_last = records.empty() || budget == 0 || batch_number > request.target.batch_number;
    send(encode_message<PeerMessage>(FetchResponse{request.request_id, true, is_last, records},
                                     buffer));
  }
}

void serve_position(const PositionQuery& query, CommittedLog& log,
                    const std::function<void(ByteSpan)>& send) {
  if (query.batch_number == 0) return;
  ByteSpan records = log.read_batches(query.batch_number, query.batch_number, 0);
  if (const auto record = read_batch_record(records)) {
    ByteVector buffer;
    send(encode_message<PeerMessage>(PositionAnswer{record->header.position}, buffer));
  }
}

}  // namespace

bool serve_log_request(ByteSpan message, CommittedLog& log,
                       const std::function<void(ByteSpan)>& send) {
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

}  // namespace slotlog::consensus
