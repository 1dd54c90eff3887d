#pragma once

#include <deque>
#include <functional>

#include "bench/generator.h"
#include "bench/soupbintcp_client.h"

namespace slotlog::bench {

struct GatewayLoadOptions {
  std::function<GatewayLogin(std::uint32_t firm)> get_login;
  // Called once all users have logged in. It returns each firm's session, on which the payloads
  // depend. Without it they depend on the firm alone.
  std::function<std::map<std::uint32_t, SessionIdentity>()> find_sessions;
  // The engines answer an order with that many of its first bytes.
  std::size_t max_answer_size = kMaxOrderSize;
};

struct OrderSample {
  std::uint32_t firm = 0;
  std::uint64_t sequence = 0;
  // The scheduled time.
  Duration offset{};
};

// One thread's share of an open-loop run through a gateway: one SoupBinTCP connection for each of
// its firms. It checks each answer against its order.
class GatewayGenerator {
 public:
  // Keeps an OrderSample of every `sample_interval`th answer.
  GatewayGenerator(const GeneratorOptions& options, const GatewayLoadOptions& gateway,
                   std::vector<FirmLoad> firms, SharedRunState& shared, std::size_t thread_index,
                   std::uint64_t sample_interval);

  // Logs the users in and waits for SharedRunState::start_time, then sends each order at its
  // scheduled time. Returns when all are answered, after the timeout, or on a shutdown request.
  // Throws std::runtime_error for a wrong answer, and if a connection ends.
  void run_load();
  // Call between the logins and the start time.
  void set_sessions(const std::map<std::uint32_t, SessionIdentity>& sessions);

  // For progress reports from another thread. Up to one window old.
  [[nodiscard]] std::uint64_t get_committed_count() const { return published_answer_count_; }
  [[nodiscard]] static std::uint64_t get_refused_count() { return 0; }

  // Call these after run_load() has returned. A history's digest has no indexes.
  void add_results(Report& report, std::vector<SessionHistory>& histories) const;
  [[nodiscard]] std::span<const OrderSample> get_samples() const { return samples_; }
  // From an order's scheduled time until its answer is in the socket, and from then until it is
  // read.
  [[nodiscard]] const LatencyHistogram& get_socket_latency() const { return socket_latency_; }
  [[nodiscard]] const LatencyHistogram& get_read_lag() const { return read_lag_; }

 private:
  struct Firm {
    std::optional<SoupBinTcpClient> client;
    std::unique_ptr<ArrivalSource> source;
    std::optional<Arrival> next_arrival;
    std::deque<Arrival> unanswered;
    MonotonicTime send_time;
    SessionHistory history;
    BackPressureMeter back_pressure;
    LatencyHistogram latency;
  };

  void log_in_users();
  void send_due_orders();
  void queue_due_orders(Firm& firm, Duration now);
  // The firm's connection leaves `arrivals_` for `blocked_` if its socket is full.
  void send_output(std::size_t index, Duration now);
  void retry_blocked_connections(Duration now);
  void send_heartbeats();
  void receive_answers(MonotonicTime deadline);
  void record_answer(Firm& firm, ByteSpan answer, Duration now);
  void publish_progress(Duration now);
  [[nodiscard]] bool is_finished(Duration now) const;
  [[nodiscard]] MonotonicTime choose_poll_deadline(Duration now) const;
  [[nodiscard]] Duration get_offset() const { return MonotonicTime::clock::now() - start_time_; }

  GeneratorOptions options_;
  const GatewayLoadOptions* gateway_;
  SharedRunState* shared_;
  std::size_t thread_index_;
  PayloadFactory payloads_;
  link::Epoll epoll_;
  MonotonicTime start_time_;
  WallTime wall_start_time_;

  std::vector<Firm> firms_;
  ArrivalQueue arrivals_;
  std::vector<std::size_t> blocked_;
  Duration next_retry_{};

  std::uint64_t unanswered_count_ = 0;
  std::uint64_t answer_count_ = 0;
  std::uint64_t unsent_count_ = 0;
  Duration unanswered_since_{};  // When `unanswered_count_` last rose from 0.
  Duration last_answer_time_{};
  Duration next_publication_{};
  WindowRecorder windows_;
  LatencyHistogram submit_delay_;
  LatencyHistogram back_pressure_;
  LatencyHistogram generator_lag_;
  LatencyHistogram socket_latency_;
  LatencyHistogram read_lag_;
  CommitTimeline timeline_{options_.timeline_duration};
  std::uint64_t sample_interval_;
  std::vector<OrderSample> samples_;
  std::atomic<std::uint64_t> published_answer_count_ = 0;
};

}  // namespace slotlog::bench
