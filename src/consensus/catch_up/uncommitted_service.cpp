#include "consensus/catch_up/uncommitted_service.h"

namespace slotlog::consensus {
namespace {

// Bounds the share of the ordering thread that one peer's requests can take.
constexpr Duration kServeInterval = std::chrono::microseconds(100);

}  // namespace

void UncommittedService::serve_due_requests() {
  for (const ReplicaId peer : context_.peers) {
    std::optional<FetchRequest>& request = requests_[peer];
    if (!request || !context_.clock.is_due(next_serve_times_[peer])) continue;
    next_serve_times_[peer] = context_.get_time() + kServeInterval;
    send_response(peer, *request);
    request.reset();
  }
}

void UncommittedService::send_response(ReplicaId requester, const FetchRequest& request) {
  ByteVector records;
  std::vector<const BatchTree::Node*> path;
  ledger_.get_tree().collect_path(request.target, path);
  for (const BatchTree::Node* node : path) {
    if (node->tip.position.batch_number < request.first_batch_number) continue;
    const ByteSpan record = context_.store.get_batch(node->handle).record.bytes;
    if (records.size() + record.size() > kMaxBatchRecordSize) break;
    records.insert(records.end(), record.begin(), record.end());
  }
  context_.send_message(requester, FetchResponse{request.request_id, false, true, records});
}

}  // namespace slotlog::consensus
