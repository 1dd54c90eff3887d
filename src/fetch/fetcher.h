#pragma once

#include <list>
#include <memory>

#include "base/backoff.h"
#include "fetch/object_store.h"
#include "fetch/request_window.h"
#include "fetch/source_sets.h"

namespace slotlog::fetch {

// A peer's Server, or a store that the Fetcher reads itself and that must outlive it.
using Source = std::variant<SendMessage, ObjectStore*>;

// Fetches objects that the caller can verify from sources that it does not trust. One correct
// source suffices, and sources that each lack a part complete each other.
//
// A download reads from one source at a time, and keeps its bytes when it moves to another: because
// the source lacks the next byte, has lost a request, or is less than half as fast. After wrong
// bytes it starts again with fewer sources.
class Fetcher {
 public:
  // At most 8 sources; among equally fast ones, a local one or else the first is preferred. `now`
  // seeds the sequence numbers, so that responses to an earlier Fetcher are ignored.
  Fetcher(std::vector<Source> sources, MonotonicTime now, const Settings& settings = {});

  // The caller polls the download's outcome, and cancels it by destroying it. After a failure, it
  // may add a new Download for the same object. The next poll_downloads() sends the first request.
  void add_download(const std::shared_ptr<Download>& download, SourceSet sources = kAllSources);
  // By default, all are. A download asks those of its sources that have been reachable at any time
  // since add_download(), and fails without waiting for the others.
  void set_reachable_sources(SourceSet sources);
  // Returns false unless `message` is a well-formed response.
  bool handle_message(std::size_t source, ByteSpan message, MonotonicTime now);
  // Call at least every 100 ms, and at once if it returns true, which means that a local source is
  // in use.
  bool poll_downloads(MonotonicTime now);

  [[nodiscard]] bool is_idle() const { return active_.empty() && waiting_.empty(); }

 private:
  struct SourceState {
    Source endpoint;
    RequestWindow window;
    ReadRequest latest_request{};
    // Of a local source.
    std::deque<ReadRequest> unanswered_requests;

    [[nodiscard]] bool is_local() const { return std::holds_alternative<ObjectStore*>(endpoint); }
  };

  // Consecutive requests of one download at one source.
  struct Stream {
    std::uint64_t id = 0;
    std::size_t source = 0;
    // What has not been requested yet.
    Download::Remainder remainder;
    std::size_t outstanding_count = 0;
    bool has_delivered = false;
    // While set, the stream only awaits its outstanding responses, to end without a duplicate.
    std::optional<MonotonicTime> drain_deadline;
  };

  struct Transfer {
    std::weak_ptr<Download> download;
    SourceSet permitted_sources = 0;
    SourceSets sets;
    // Doubles while streams end without a byte, so that a long round trip succeeds.
    Backoff drain_timeout;
    // Ends an attempt only if another set of sources awaits one.
    Backoff attempt_timeout;
    MonotonicTime attempt_time;
    MonotonicTime progress_time;
    // Peers that have answered "not here" since `declined_time`. A higher rate does not select
    // them.
    SourceSet declined_sources = 0;
    MonotonicTime declined_time;
    std::optional<Stream> stream;
    // Orders the transfers by their latest request.
    std::uint64_t request_number = 0;
    bool has_single_source = false;
  };

  void advance_clock(MonotonicTime now);
  // Calls `action` with the transfer's Download, unless that has ended.
  template <class Action>
  void update_transfer(Transfer& transfer, const Action& action);
  Transfer* find_transfer(std::uint64_t stream);
  // Returns false if it had no request.
  bool read_local_source(std::size_t source);
  bool handle_response(std::size_t source, ByteSpan message);
  void accept_response(Transfer& transfer, Download& download, const ReadResponse& response,
                       std::size_t requested_size);
  void deliver_bytes(Transfer& transfer, Download& download, ByteSpan bytes, bool is_last);
  void check_timeouts(Transfer& transfer, Download& download);
  void drain_slow_streams(std::size_t source);
  // The fastest of `sources`, which is not empty.
  [[nodiscard]] std::size_t select_source(SourceSet sources) const;
  // Avoids `avoided_sources` unless the others lack the next byte or are silent.
  void start_stream(Transfer& transfer, Download& download, SourceSet avoided_sources = 0);
  void start_attempt(Transfer& transfer, Download& download);
  void activate_downloads();
  void send_requests(std::size_t source);
  void send_request(SourceState& source, const ReadRequest& request);

  Settings settings_;
  std::vector<SourceState> sources_;
  SourceSet reachable_sources_ = kAllSources;
  std::list<Transfer> active_;
  std::list<Transfer> waiting_;
  // Omits the caller's own pauses, which prove nothing about a source.
  MonotonicTime now_{};
  MonotonicTime caller_time_;
  std::uint64_t stream_count_ = 0;
  std::uint64_t request_count_ = 0;
  ByteVector request_buffer_;
  ByteVector response_buffer_;
};

}  // namespace slotlog::fetch
