#pragma once

#include <deque>
#include <optional>

#include "fetch/settings.h"

namespace slotlog::fetch {

// The outstanding requests at one source, with their limit and the source's measured rate.
//
// No timeout declares a request lost. Only the response to a later request or ping does, because
// the channel keeps the order. So nothing is repeated that is still in transit.
//
// A channel can lose every request and pass only pings. After two such windows in a row, one
// request at a time is outstanding and is sent in place of the pings, until a repetition proves
// needless.
class RequestWindow {
 public:
  struct Request {
    std::uint64_t sequence = 0;
    // Identifies the caller's run of consecutive requests.
    std::uint64_t stream = 0;
    std::uint32_t size = 0;
    MonotonicTime send_time;
  };

  RequestWindow(const Settings& settings, std::uint64_t first_sequence);

  // The size for the next request, or 0 if the window is full.
  [[nodiscard]] std::uint32_t get_chunk_size() const;
  // Returns the request's sequence number.
  std::uint64_t add_request(std::uint64_t stream, std::uint32_t size, MonotonicTime now);
  // Returns the sequence number of a ping, or of the latest request to repeat, if one is due.
  std::optional<std::uint64_t> take_ping(MonotonicTime now);

  // For the response with `sequence`, call the first until it returns nothing, and then the second.
  std::optional<Request> take_lost_request(std::uint64_t sequence);
  std::optional<Request> take_answered_request(std::uint64_t sequence, MonotonicTime now);

  void count_accepted_bytes(std::size_t size) { interval_byte_count_ += size; }
  // Call with the time since the previous call. Returns true if a measurement has ended.
  bool advance_measurement(Duration elapsed, MonotonicTime now);
  // Gives the source the lowest rate until its next probe.
  void demote_source(MonotonicTime now) { rate_ = {0, now}; }
  // Bytes per second. Negative if the source is silent, and infinite if it is due for a probe.
  [[nodiscard]] double get_rate(MonotonicTime now) const;

  [[nodiscard]] bool is_empty() const { return requests_.empty(); }

 private:
  struct Rate {
    double bytes_per_second = 0;
    MonotonicTime measurement_time;
  };

  Request pop_request();
  void adapt_window(std::size_t size, Duration round_trip, MonotonicTime now);
  void shrink_window(std::size_t size);
  [[nodiscard]] std::size_t get_min_window() const;
  [[nodiscard]] bool is_lossy() const { return lost_window_count_ >= 2; }

  Settings settings_;
  std::uint64_t next_sequence_;
  // Responses below it are stale.
  std::uint64_t first_unanswered_sequence_;
  std::deque<Request> requests_;
  std::size_t requested_bytes_ = 0;
  std::size_t window_bytes_;
  Duration base_round_trip_{};
  // Of the latest response within the target delay.
  MonotonicTime short_queue_time_{};
  // Of the latest response, or of the request that ended an idle period.
  MonotonicTime activity_time_{};
  MonotonicTime ping_time_{};
  std::size_t lost_window_count_ = 0;
  // Of the latest request.
  std::size_t repetition_count_ = 0;

  Duration interval_duration_{};
  std::uint64_t interval_byte_count_ = 0;
  std::optional<Rate> rate_;
};

}  // namespace slotlog::fetch
