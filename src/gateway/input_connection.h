#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/rate_limiter.h"
#include "gateway/login_verifier.h"
#include "gateway/output_stage.h"
#include "gateway/packet_reader.h"
#include "gateway/session_pool.h"

namespace slotlog::gateway {

class InputConnection;

// What the connections of the input thread share.
struct InputContext {
  explicit InputContext(GatewayOptions gateway_options);

  GatewayOptions options;
  SessionNames session_names;
  SocketDrainer drainer{options};
  Client client;
  SessionPool sessions{client};
  LoginVerifier verifier;
  OutputStage output;
  // The open connections that have authenticated for a slot or as a user.
  std::function<std::vector<InputConnection*>(const SessionSlot&, const std::string& username)>
      find_connections;
  // A connection has closed whose session the replicas had rejected.
  bool has_rejected_session = false;
};

// The client-to-server half of a connection: the login, then orders into one session of the log.
// Under back pressure it stops reading, so TCP slows the client.
class InputConnection {
 public:
  // What a connection needs after run_step().
  enum class Need : std::uint8_t {
    kSocketEvent,
    // Another step after the next Client::wait().
    kClientEvent,
    kImmediateStep,
  };

  InputConnection(InputContext& context, FileDescriptor socket, std::string source,
                  MonotonicTime now);

  void handle_events(std::uint32_t epoll_events);
  // Handles at most one read's worth of input.
  Need run_step(MonotonicTime now);
  void handle_timer(MonotonicTime now);
  // Tells `reason` to the client, and closes the session after its outstanding orders. A Login
  // Request without an answer gets `reject_code`.
  void close_connection(const std::string& reason,
                        RejectCode reject_code = RejectCode::kSessionNotAvailable);

  [[nodiscard]] int get_socket() const { return peer_->get_socket(); }
  [[nodiscard]] const std::string& get_source() const { return source_; }
  // Nothing until the password has been verified.
  [[nodiscard]] const std::optional<SessionSlot>& get_slot() const { return slot_; }
  // In upper case. Empty until the password has been verified.
  [[nodiscard]] const std::string& get_username() const { return username_; }
  [[nodiscard]] std::uint64_t get_consumed_bytes() const { return reader_.get_consumed_bytes(); }
  [[nodiscard]] bool is_closed() const { return state_ == State::kClosed; }

 private:
  enum class State : std::uint8_t {
    kAwaitingRequest,
    kVerifyingPassword,
    kAwaitingSlot,
    kOpeningSession,
    // From here on, only the output thread writes to the socket.
    kOpeningOutput,
    kActive,
    // A halt has refused an order. The client is told once the session has ended, so that none of
    // its orders commits after that.
    kAbortingSession,
    kClosed,
  };

  [[nodiscard]] bool is_reading() const { return state_ <= State::kActive; }
  // Whether the login was accepted, and a Logout Request or another final packet has arrived.
  [[nodiscard]] bool is_logging_out();
  // Requires a session.
  [[nodiscard]] bool has_day_closed() const;

  void handle_hang_up();
  void advance_state();
  void handle_verified_password();
  void open_session();
  void start_output();
  void abort_halted_session();
  // Requires a session. The connection stays open.
  void close_session();

  // Both return false if the next packet must wait.
  bool handle_packets();
  bool handle_packet(const Packet& packet);
  void handle_login_request(ByteSpan payload);
  bool submit_order(ByteSpan payload);
  [[nodiscard]] std::string explain_refusal() const;

  InputContext* context_;
  std::shared_ptr<Peer> peer_;
  std::string source_;
  PacketReader reader_;
  State state_ = State::kAwaitingRequest;
  bool is_hung_up_ = false;
  bool is_back_pressured_ = false;
  // At the latest timer, trading was halted and the session had outstanding orders.
  bool has_blocked_orders_ = false;
  bool reads_previous_day_ = false;
  bool has_discarded_order_ = false;
  // Restarts the idle timeout or the order timeout at the end of the step.
  bool has_progressed_ = false;
  // For packets that carry no order.
  RateLimiter packet_limiter_;
  MonotonicTime step_time_;
  MonotonicTime login_deadline_;
  MonotonicTime last_progress_time_;
  // The time since then, counted in timer intervals, so that it omits the gateway's own pauses.
  Duration polling_time_{};
  std::shared_ptr<const LoginCheck> login_check_;
  std::uint64_t requested_sequence_ = 0;
  std::string requested_session_name_;
  std::optional<SessionSlot> slot_;
  std::string username_;
  // The trading day that the session's open entry names.
  std::uint32_t day_number_ = 0;
  std::optional<SessionHandle> session_;
};

}  // namespace slotlog::gateway
