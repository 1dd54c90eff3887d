#pragma once

#include <atomic>

#include "bench/arrival_queue.h"
#include "bench/back_pressure_meter.h"
#include "bench/client_set.h"
#include "bench/commit_gap.h"
#include "bench/latency_windows.h"
#include "bench/payload_factory.h"
#include "bench/report.h"
#include "bench/workload.h"
#include "slotlog/client.h"

namespace slotlog::bench {

struct GeneratorOptions {
  ClientOptions client;
  // By default the firms of a thread share one Client.
  bool has_client_per_firm = false;
  std::uint64_t seed = 1;
  // How long to wait without progress for sessions to open, and for commits after the last order.
  Duration timeout = std::chrono::seconds(10);
  // Polls without sleeping while orders are due or outstanding. Needs a core per thread.
  bool is_spinning = false;
  // Whether the firms' links are network links, which make each pass cost several system calls.
  bool uses_network = false;
  // How much of the run's start the report's timeline covers.
  Duration timeline_duration{};
};

// The state that a run's generators share.
struct SharedRunState {
  SharedRunState(Duration workload_duration, std::size_t generator_count)
      : duration(workload_duration),
        thread_count(generator_count),
        windows(count_windows(duration), thread_count),
        commit_gaps(thread_count),
        opening_count(thread_count) {}

  const Duration duration;
  const std::size_t thread_count;
  WindowTable windows;
  CommitGapTracker commit_gaps;
  std::atomic<std::size_t> opening_count;  // Generators that are still opening their sessions.
  std::atomic<MonotonicTime> start_time{MonotonicTime::max()};  // Set once all have finished.
};

// One thread's share of an open-loop run: one session for each of its loads.
class Generator {
 public:
  Generator(const GeneratorOptions& options, std::vector<FirmLoad> firms, SharedRunState& shared,
            std::size_t thread_index);

  // Opens the sessions and waits for SharedRunState::start_time, then submits each order at its
  // scheduled time. Returns when all are resolved, after the timeout, or on a shutdown request.
  // Throws as Client::open_session does.
  void run_load();

  // For progress reports from another thread. Up to one window old.
  [[nodiscard]] std::uint64_t get_committed_count() const { return published_committed_count_; }
  [[nodiscard]] std::uint64_t get_refused_count() const { return published_refused_count_; }

  // Call after run_load() has returned.
  void add_results(Report& report, std::vector<SessionHistory>& histories) const;
  // The same. The added elements point into this object.
  void add_firm_rates(std::vector<FirmRates>& rates) const;

 private:
  struct alignas(64) Session {
    std::unique_ptr<ArrivalSource> source;
    std::optional<Arrival> next_arrival;
    std::uint64_t outstanding_count = 0;
    bool is_blocked = false;  // Under back pressure.
    std::uint64_t scheduled_count = 0;
    // The commits within the workload's duration.
    std::uint64_t timely_count = 0;
    // While orders are outstanding, none of them was scheduled before this.
    Duration unresolved_since{};
    BackPressureMeter back_pressure;
    SessionHistory history;
    LatencyHistogram latency;
  };

  void wait_for_sessions();
  void wait_for_links();
  void submit_due_orders(Duration now);
  static void prefetch_session(const Session& session);
  // Returns the work done, in small orders. A backlog's next turn is at `next_turn_offset`.
  std::size_t take_turn(std::size_t index, Duration now, Duration next_turn_offset);
  [[nodiscard]] bool submit_order(std::size_t index, Duration now);
  static void take_next_arrival(Session& session);
  void set_blocked(Session& session, bool is_blocked);
  [[nodiscard]] Duration get_retry_interval() const;
  void poll_clients(Duration now);
  void record_outcomes(Duration now);
  void record_outcome(std::size_t index, const Outcome& outcome, Duration now);
  void publish_progress(Duration now);
  [[nodiscard]] bool is_finished(Duration now) const;
  void resolve_remaining_orders(Duration now);

  [[nodiscard]] bool has_unresolved_orders() const {
    return outstanding_count_ > 0 || blocked_count_ > 0;
  }
  [[nodiscard]] Duration get_offset() const {
    return std::chrono::steady_clock::now() - start_time_;
  }

  GeneratorOptions options_;
  SharedRunState* shared_;
  std::size_t thread_index_;
  ClientSet clients_;
  PayloadFactory payloads_;
  MonotonicTime start_time_;

  std::vector<Session> sessions_;  // Indexed as in `clients_`.
  // The next turn of each session that has a next arrival.
  ArrivalQueue queue_;
  std::size_t blocked_count_ = 0;

  std::uint64_t outstanding_count_ = 0;
  Duration unresolved_since_{};  // When has_unresolved_orders() last became true.
  Duration last_commit_{};
  Duration next_publication_{};
  OrderCounts counts_;
  WindowRecorder windows_;
  DeferredRecorder firm_latencies_;
  LatencyHistogram submit_delay_;
  LatencyHistogram back_pressure_;
  LatencyHistogram generator_lag_;
  CommitTimeline timeline_{options_.timeline_duration};
  std::atomic<std::uint64_t> published_committed_count_ = 0;
  std::atomic<std::uint64_t> published_refused_count_ = 0;
};

}  // namespace slotlog::bench
