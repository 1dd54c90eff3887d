#pragma once

#include <deque>

#include "fetch/server.h"
#include "unit/storage/test_replica.h"

namespace slotlog::storage {

// Carries the messages of src/fetch between TestReplicas, which may restart between its calls.
class TestNetwork {
 public:
  explicit TestNetwork(std::deque<TestReplica>& replicas) : replicas_(&replicas) {}

  // Runs the maintenance and the writer of replica `id`, and delivers its requests and their
  // responses. That repeats while it reads from a source.
  void poll_replica(std::size_t id, MonotonicTime now);

  // For each request and response.
  std::function<bool(std::size_t source, std::size_t target)> is_lost = [](auto...) {
    return false;
  };
  // May change the response's `bytes`, and returns whether it arrives. Not called for a ping.
  std::function<bool(std::size_t source, const fetch::ReadRequest& request, ByteVector& bytes,
                     bool& is_last)>
      filter_response = [](auto&&...) { return true; };

 private:
  using Stores = protocol::PerReplica<std::unique_ptr<fetch::ObjectStore>>;

  void answer_request(std::size_t id, protocol::ReplicaId peer, const fetch::ReadRequest& request,
                      Stores& stores, MonotonicTime now);

  std::deque<TestReplica>* replicas_;
  std::deque<std::pair<protocol::ReplicaId, fetch::ReadRequest>> requests_;
};

// The checkpoint that `storage` offers. Nothing unless it serves that checkpoint's table.
std::optional<protocol::Checkpoint> find_served_base(ReplicaStorage& storage);

}  // namespace slotlog::storage
