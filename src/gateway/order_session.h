#pragma once

#include "gateway/login.h"
#include "gateway/options.h"
#include "gateway/session_name.h"
#include "gateway/session_pool.h"

namespace slotlog::gateway {

// What the sessions of an order stage share.
struct OrderContext {
  OrderContext(const GatewayOptions& gateway_options, const SessionNames& names,
               SessionUsers& users)
      : options(&gateway_options),
        session_names(&names),
        client({.cluster_directory = gateway_options.cluster_directory}),
        sessions(client, users) {}

  const GatewayOptions* options;
  const SessionNames* session_names;
  Client client;
  SessionPool sessions;
  // A session has closed that the replicas had rejected.
  bool has_rejected_session = false;
  // The end of a pause of the process, until the monitor has asked for the disconnections since.
  // Orders wait meanwhile, because `gateway-user` does not wait for a silent gateway.
  std::optional<MonotonicTime> pause_end_time;
};

// The order stage's part of a connection: its session in the log, and the orders that wait for it.
class OrderSession {
 public:
  OrderSession(OrderContext& context, Login login) : context_(&context), login_(std::move(login)) {}

  [[nodiscard]] const Login& get_login() const { return login_; }
  [[nodiscard]] bool is_closed() const { return state_ == State::kClosed; }
  // Whether it needs run_step() after each poll of the client.
  [[nodiscard]] bool is_waiting() const {
    return state_ != State::kActive || backlog_offset_ < backlog_.size();
  }

  // Rejects the login if its session name or sequence is of another cluster generation.
  void check_session_name();
  void confirm_login();
  // `packets` are whole Unsequenced Data packets.
  void submit_orders(ByteSpan packets);
  // Returns whether it has submitted an order.
  bool run_step();
  void handle_timer(MonotonicTime now);

  // Closes after the waiting orders.
  void end_input(const Disconnection& disconnection);
  // Drops the waiting orders, and closes the session after its outstanding ones. `unread_bytes` is
  // the input that the worker has dropped.
  void close_connection(const Disconnection& disconnection, std::size_t unread_bytes = 0);

 private:
  enum class State : std::uint8_t {
    kAwaitingSlot,
    // The worker checks that the client has not abandoned the login.
    kConfirmingLogin,
    kOpeningSession,
    // Without a session if the user cannot trade.
    kActive,
    // A halt has refused an order. The client is told once the session has ended, so that none of
    // its orders commits after that.
    kAbortingSession,
    kClosed,
  };

  // Requires a session.
  [[nodiscard]] bool has_day_closed() const;
  [[nodiscard]] std::string explain_refusal() const;

  void check_session_open();
  void start_output();
  // Returns the size of the packets before the first one that must wait.
  std::size_t submit_packets(ByteSpan packets);
  // Returns false if the order must wait.
  bool submit_order(ByteSpan payload);
  bool submit_backlog();
  void abort_halted_session();
  // Requires a session. The connection stays open.
  void close_session();

  OrderContext* context_;
  State state_ = State::kAwaitingSlot;
  bool is_back_pressured_ = false;
  // At the latest timer, trading was halted and the session had outstanding orders.
  bool has_blocked_orders_ = false;
  bool has_discarded_order_ = false;
  std::optional<SessionHandle> session_;
  // The packets from `backlog_offset_` on wait for the log.
  ByteVector backlog_;
  std::size_t backlog_offset_ = 0;
  std::size_t uncredited_bytes_ = 0;
  // Since the next order's first attempt, or the start of kAbortingSession.
  Duration waiting_time_{};
  // For how long the session has had outstanding orders while the cluster was unavailable.
  Duration outage_time_{};
  std::optional<Disconnection> input_end_;
  // `account.day_number` is the day that the session's open entry names.
  Login login_;
};

}  // namespace slotlog::gateway
