#pragma once

#include "base/backoff.h"
#include "consensus/peers/failure_detector.h"

namespace slotlog::consensus {

// The requests to one peer that batches are fetched from, with their timeout and that peer's rate.
class FetchSource {
 public:
  FetchSource(Context& context, const FailureDetector& detector, ReplicaId peer);

  [[nodiscard]] ReplicaId get_peer() const { return peer_; }
  [[nodiscard]] ReplicaId get_other_peer() const {
    return get_third_replica(context_.get_id(), peer_);
  }
  // On a slow link the pongs wait behind the responses, so those count too.
  [[nodiscard]] bool is_silent() const {
    return detector_.is_silent(peer_) && context_.get_time() >= silence_time_;
  }
  // How long the peer takes to send `byte_count` bytes; 0 without a recent measurement.
  [[nodiscard]] Duration estimate_duration(std::size_t byte_count) const;

  [[nodiscard]] bool has_request() const { return request_.has_value(); }
  // The peer has more than one request's worth to send.
  [[nodiscard]] bool is_streaming() const { return request_ && has_filled_budget_; }
  [[nodiscard]] bool can_send_request() const {
    return !request_ || (is_streaming() && !next_ && !is_abandoned_);
  }
  // While a request is outstanding, this asks for what follows it, so that the peer never waits.
  void send_request(std::uint64_t first_batch_number, const Position& target);
  // Whether the oldest request is overdue. Sets a timer otherwise.
  bool has_timed_out();

  // Whether `response` answers the oldest request.
  [[nodiscard]] bool is_expected(const FetchResponse& response) const;
  // Takes any other response. A continuation that has ended early is not awaited.
  void skip_response(const FetchResponse& response);
  // Counts an expected response. False if the peer has sent more than any request allows.
  [[nodiscard]] bool add_response(const FetchResponse& response);
  // Ends the oldest request. Returns true if it asked for a specific batch and got nothing.
  bool finish_request(bool is_answered);
  void cancel_requests();
  // The outstanding requests were lost with the previous link, whose timeouts say nothing about the
  // peer's disk.
  void handle_new_link();
  // The responses to the outstanding requests are not needed. They still complete the measurement.
  void abandon_requests() { is_abandoned_ = true; }
  [[nodiscard]] bool is_abandoned() const { return is_abandoned_; }

 private:
  struct Request {
    std::uint64_t id = 0;
    std::size_t budget = 0;
    bool is_continuation = false;
    MonotonicTime start_time;
    std::size_t byte_count = 0;
    // Only a response from the peer's committed log can be continued.
    bool is_committed = false;
  };

  struct Measurement {
    std::size_t byte_count = 0;
    Duration duration{};
    MonotonicTime end_time;
  };

  [[nodiscard]] Duration get_request_timeout() const {
    return 2 * context_.timeout + read_timeout_.get_delay();
  }
  void measure_request(const Request& request);

  Context& context_;
  const FailureDetector& detector_;
  ReplicaId peer_;

  std::uint64_t last_request_id_ = 0;
  std::optional<Request> request_;
  std::optional<Request> next_;
  // One request timeout after the last response with batches.
  MonotonicTime silence_time_;
  // Of the last finished request.
  bool has_filled_budget_ = false;
  bool was_unanswered_ = false;
  bool is_abandoned_ = false;
  std::size_t request_budget_ = kMaxBatchRecordSize;

  // The part of the request timeout that covers the source's disk. A late response is discarded,
  // so a timeout that stayed below the disk's latency would never let a fetch finish.
  Backoff read_timeout_{std::chrono::milliseconds(20), std::chrono::seconds(20)};

  Measurement current_;
  Measurement last_complete_;
};

}  // namespace slotlog::consensus
