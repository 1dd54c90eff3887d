#include "fetch/server.h"

namespace slotlog::fetch {
namespace {

constexpr Duration kBurst = std::chrono::milliseconds(100);
constexpr Duration kIdleTimeout = std::chrono::seconds(3);
// Includes the pings of a requester whose window is full.
constexpr std::size_t kMaxQueuedRequests = 2 * kMaxOutstandingRequests;
// What a request counts towards `bytes_per_call`, at least.
constexpr std::size_t kMinRequestBytes = 16 * kKibibyte;

Duration divide_by_rate(std::uint64_t count, std::uint64_t count_per_second) {
  return Duration(std::chrono::seconds(count)) / count_per_second;
}

}  // namespace

bool Server::handle_message(ByteSpan message) {
  const auto decoded = protocol::decode_message<Message>(message);
  const auto* request = decoded ? std::get_if<ReadRequest>(&*decoded) : nullptr;
  if (request == nullptr) return false;
  if (requests_.size() == kMaxQueuedRequests) requests_.pop_front();
  requests_.push_back(*request);
  return true;
}

std::size_t Server::serve_requests(MonotonicTime now) {
  std::size_t request_count = 0;
  for (std::size_t byte_count = 0;
       has_requests() && byte_count < limits_.bytes_per_call && !limiter_.is_overdrawn(now);
       ++request_count) {
    const ReadRequest request = requests_.front();
    requests_.pop_front();
    const Answer answer = answer_request(*store_, request, buffer_);
    send_(answer.message);
    const std::size_t cost_bytes = answer.message.size() + answer.overhead_bytes;
    limiter_.force_charge(now,
                          std::max(divide_by_rate(cost_bytes, limits_.bytes_per_second),
                                   divide_by_rate(1, limits_.requests_per_second)),
                          kBurst);
    byte_count += std::max(cost_bytes, kMinRequestBytes);
    close_time_ = now + kIdleTimeout;
  }
  if (now >= close_time_) {
    close_time_ = MonotonicTime::max();
    store_->close_objects();
  }
  return request_count;
}

}  // namespace slotlog::fetch
