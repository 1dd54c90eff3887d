#pragma once

#include "consensus/log/ledger.h"

namespace slotlog::consensus {

// Answers the peers' requests for batches above the committed position. It defers a request that
// exceeds the peer's rate limit, because an empty response means that the batch is missing.
class UncommittedService {
 public:
  UncommittedService(Context& context, const Ledger& ledger) : context_(context), ledger_(ledger) {}

  // Replaces the deferred request of `requester`, if it has one.
  void handle_request(ReplicaId requester, const FetchRequest& request) {
    requests_[requester] = request;
    serve_due_requests();
  }
  void serve_due_requests();

 private:
  void send_response(ReplicaId requester, const FetchRequest& request);

  Context& context_;
  const Ledger& ledger_;
  PerReplica<std::optional<FetchRequest>> requests_;
  PerReplica<MonotonicTime> next_serve_times_;
};

}  // namespace slotlog::consensus
