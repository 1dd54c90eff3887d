#pragma once

#include <atomic>
#include <boost/asio/thread_pool.hpp>

#include "replica/runtime/channels.h"

namespace slotlog::replica {

// Hashes one peer's fetch responses on several threads, and returns them in their order of arrival.
// One thread uses the public functions.
class ResponseHasher {
 public:
  // Wakes `poller` for each finished response. The owner joins `pool` before it destroys this.
  ResponseHasher(boost::asio::thread_pool& pool, link::Poller& poller)
      : pool_(&pool), poller_(&poller) {}

  [[nodiscard]] bool has_room() const { return added_count_ - passed_count_ < jobs_.size(); }
  // Requires has_room(). Copies the records.
  void add_response(const protocol::FetchResponse& response);

  [[nodiscard]] bool has_result() const;
  // Requires has_result(), and room in `queue` for a ReceivedMessage.
  void pass_result(MessageQueue& queue);

 private:
  struct Job {
    protocol::FetchResponse response;
    ByteVector records;
    // Empty if the records do not form a chain.
    std::vector<protocol::Digest> digests;
    std::atomic<bool> is_finished = false;
  };

  boost::asio::thread_pool* pool_;
  link::Poller* poller_;
  std::array<Job, 8> jobs_;
  std::uint64_t added_count_ = 0;
  std::uint64_t passed_count_ = 0;
};

}  // namespace slotlog::replica
