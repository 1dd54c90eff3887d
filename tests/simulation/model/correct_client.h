#pragma once

#include "client/availability.h"
#include "client/congestion_window.h"
#include "client/granted_credit.h"
#include "client/queue_progress.h"
#include "client/session_multiplexer.h"
#include "simulation/model/process.h"

namespace slotlog::simulation {

// One firm that submits random orders through the real session logic. When its process restarts or
// its session ends, it opens the next generation.
class CorrectClient final : public Process,
                            private client::SessionEnvironment,
                            private client::MultiplexerEnvironment {
 public:
  CorrectClient(World& world, protocol::FirmId firm) : Process(world, make_address(firm)) {}

  // The client submits this many more orders, at random intervals, and then stops.
  void set_remaining_orders(std::uint64_t order_count);
  void close_session();
  // Its later sessions name the current trading day.
  void enable_day_sessions() { names_day_ = true; }
  void handle_replica_start(protocol::ReplicaId replica);

  // Whether it has submitted all orders, and knows the outcome of those of its current session.
  [[nodiscard]] bool is_finished() const;
  [[nodiscard]] bool is_available() const;
  [[nodiscard]] std::uint64_t get_committed_count() const { return committed_count_; }
  // The latencies of the orders that have committed since the previous call, in ascending order.
  // An order that is still outstanding counts with its age.
  [[nodiscard]] std::vector<Duration> take_latencies();
  // These two require that the client is running.
  [[nodiscard]] std::uint64_t get_signature_count() const {
    return memory_->policy.get_signature_count();
  }
  [[nodiscard]] const client::Session& get_session() const { return *memory_->session; }
  [[nodiscard]] std::string describe_state() const;

 private:
  struct Memory {
    client::ResendPolicy policy;
    client::Availability availability;
    client::SessionMultiplexer multiplexer;
    client::GrantedCredit credit;
    client::CongestionWindow congestion_window;
    client::QueueProgress queue_progress;
    std::unique_ptr<client::Session> session;
    // The payloads of the session's unresolved orders, oldest first.
    std::deque<ByteVector> payloads;
    std::deque<MonotonicTime> submit_times;
    std::vector<protocol::ReplicaId> new_links;
    bool is_close_requested = false;
    MonotonicTime next_order_time;
  };

  void create_state() override;
  void destroy_state() override { memory_.reset(); }
  void run_pass(std::deque<Envelope>& inbox) override;
  [[nodiscard]] MonotonicTime get_next_deadline() const override;

  void open_session();
  void handle_response(protocol::ReplicaId replica, const protocol::Liveness& liveness);
  template <class Response>
  void handle_response(protocol::ReplicaId replica, const Response& response);
  void update_congestion_window();
  [[nodiscard]] bool can_submit() const;
  void submit_orders();

  void send_request(protocol::ReplicaId replica, ByteSpan request) override;
  void send_order(client::ReplicaSet recipients, ByteSpan order) override;
  void send_record(client::ReplicaSet recipients, ByteSpan request,
                   std::size_t order_count) override;
  [[nodiscard]] link::SendProgress get_send_progress(protocol::ReplicaId replica) const override;
  void report_commit(MonotonicTime now, MonotonicTime send_time) override {
    memory_->queue_progress.record_commit(now, send_time);
  }
  [[nodiscard]] bool is_order_queued(MonotonicTime send_time, MonotonicTime now) const override {
    return world_.parameters.has_flow_control &&
           memory_->queue_progress.is_queued(send_time, memory_->policy.get_timeout(), now);
  }
  void send_attach(protocol::ReplicaId replica) override;
  void report_result(const client::OrderResult& result) override;
  void count_false_acknowledgment(protocol::ReplicaId /*replica*/) override {}

  const protocol::SessionSlot slot_ = make_session_slot(protocol::FirmId{address_.index}, 0);
  bool names_day_ = false;
  std::uint64_t remaining_order_count_ = 0;
  std::uint64_t committed_count_ = 0;
  std::vector<Duration> latencies_;
  std::unique_ptr<Memory> memory_;
};

}  // namespace slotlog::simulation
