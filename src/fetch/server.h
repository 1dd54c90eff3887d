#pragma once

#include <deque>

#include "base/rate_limiter.h"
#include "fetch/object_store.h"

namespace slotlog::fetch {

// These bound the work that one requester can cause.
struct ServerLimits {
  std::uint64_t bytes_per_second = 4'000'000'000;
  std::uint64_t requests_per_second = 100'000;
  // Bounds the duration of one call of serve_requests().
  std::size_t bytes_per_call = kMebibyte;
};

// Answers one requester in the order of its requests. Each requester has a Server of its own.
class Server {
 public:
  // `store` must outlive this object.
  Server(ObjectStore& store, SendMessage send, const ServerLimits& limits = {})
      : store_(&store), send_(std::move(send)), limits_(limits) {}

  // Queues a request. Returns false for any other or malformed message.
  bool handle_message(ByteSpan message);
  // Returns the number of answered requests. Call it again soon while has_requests(), and
  // otherwise about once per second.
  std::size_t serve_requests(MonotonicTime now);
  [[nodiscard]] bool has_requests() const { return !requests_.empty(); }

 private:
  ObjectStore* store_;
  SendMessage send_;
  ServerLimits limits_;
  std::deque<ReadRequest> requests_;
  // When the store gets close_objects(), unless another request comes.
  MonotonicTime close_time_ = MonotonicTime::max();
  RateLimiter limiter_;
  ByteVector buffer_;
};

}  // namespace slotlog::fetch
