#pragma once

#include <optional>
#include <vector>

#include "protocol/service_messages.h"
#include "slotlog/subscriber.h"

namespace slotlog::client {

// Appends the entries of `record` from `first_index` on, which point into it. Appends none and
// returns false if the record is malformed.
[[nodiscard]] bool decode_entries(const protocol::BatchRecord& record, std::uint64_t first_index,
                                  std::vector<Entry>& entries);

// The subscriber's side of the log stream, with no I/O or clock: turns LogData into entries with
// consecutive indexes, and detects lost or invalid messages.
class LogStream {
 public:
  // The replica may be `window_bytes` of records, plus one message, ahead of the subscriber.
  LogStream(std::uint64_t from_index, std::uint64_t window_bytes, bool is_durable = false)
      : next_index_(from_index),
        initial_window_bytes_(window_bytes),
        max_window_bytes_(window_bytes),
        is_durable_(is_durable) {}

  // For later streams. The window grows by each consumed byte, up to `max_bytes`. If that is 0,
  // a stream gets no credit after its first `initial_bytes`.
  void set_window(std::uint64_t initial_bytes, std::uint64_t max_bytes) {
    initial_window_bytes_ = initial_bytes;
    max_window_bytes_ = max_bytes;
  }

  enum class Result {
    kAccepted,
    kIgnored,    // The message belongs to an earlier stream.
    kLost,       // An earlier message was lost. Restart the stream.
    kMalformed,  // Restart the stream.
  };

  // Abandons the current stream. Returns the request for a new one that starts at the next index.
  protocol::Subscribe restart_stream();
  // The request for the current stream. Repeating it discards nothing that is in transit.
  [[nodiscard]] protocol::Subscribe get_subscription() const {
    return {stream_id_, protocol::LogIndex{next_index_}, byte_limit_, is_durable_};
  }
  // Appends the message's new entries, which point into it. A malformed message may still yield
  // the valid entries before its defect.
  Result handle_data(const protocol::LogData& data, std::vector<Entry>& entries);
  // Ignores the rest of the current stream, so that the next one starts at `index`.
  void skip_to_index(std::uint64_t index) {
    next_index_ = index;
    restart_stream();
  }
  void clear_committed_index() {
    committed_index_ = first_report_ = recovering_report_ = confirmed_index_ = std::nullopt;
  }
  // Returns a request once a quarter of the window, or 512 KiB, has been consumed.
  std::optional<protocol::Credit> take_credit();

  // The batches of the entries that handle_data() has appended since clear_batches().
  [[nodiscard]] std::span<const protocol::BatchRecord> get_batches() const { return batches_; }
  void clear_batches() { batches_.clear(); }

  [[nodiscard]] std::uint64_t get_stream_id() const { return stream_id_; }
  [[nodiscard]] std::uint64_t get_next_index() const { return next_index_; }
  [[nodiscard]] std::optional<std::uint64_t> get_committed_index() const {
    return committed_index_;
  }
  // The replica's latest report of its own disk.
  [[nodiscard]] std::optional<protocol::LogIndex> get_durable_index() const {
    return durable_index_;
  }
  // The first index since clear_committed_index() that covered the votes of an intact replica.
  [[nodiscard]] std::optional<std::uint64_t> get_first_report() const { return first_report_; }
  // The first of those that was Freshness::kCurrent.
  [[nodiscard]] std::optional<std::uint64_t> get_confirmed_index() const {
    return confirmed_index_;
  }
  // The first index that was Freshness::kRecovering.
  [[nodiscard]] std::optional<std::uint64_t> get_recovering_report() const {
    return recovering_report_;
  }

 private:
  bool read_batch(ByteSpan& records, std::vector<Entry>& entries);

  std::uint64_t next_index_;
  std::uint64_t initial_window_bytes_;
  std::uint64_t max_window_bytes_;
  bool is_durable_;
  std::uint64_t stream_id_ = 0;
  std::uint64_t stream_offset_ = 0;
  std::uint64_t byte_limit_ = 0;
  std::optional<std::uint64_t> committed_index_;
  std::optional<protocol::LogIndex> durable_index_;
  std::optional<std::uint64_t> first_report_;
  std::optional<std::uint64_t> recovering_report_;
  std::optional<std::uint64_t> confirmed_index_;
  std::vector<protocol::BatchRecord> batches_;
};

}  // namespace slotlog::client
