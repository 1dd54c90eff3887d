#pragma once

#include <memory>

#include "base/rate_limiter.h"
#include "gateway/answer_sampler.h"
#include "gateway/client_socket.h"
#include "gateway/login.h"
#include "gateway/login_verifier.h"
#include "gateway/socket_drainer.h"

namespace slotlog::gateway {

// What the connections of all threads share.
struct ConnectionContext {
  ConnectionContext(const GatewayOptions& gateway_options, Statistics& gateway_statistics)
      : options(&gateway_options), statistics(&gateway_statistics), drainer(gateway_options) {}

  const GatewayOptions* options;
  Statistics* statistics;
  SocketDrainer drainer;
};

// One client's socket and its SoupBinTCP protocol, in both directions. The acceptor owns it until
// its password is verified, and then one worker does.
class Connection {
 public:
  // `verifier` is used only on the constructing thread.
  Connection(ConnectionContext& context, LoginVerifier& verifier, ConnectionId id,
             ClientSocket socket, std::string source);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  // Passes the socket to the drainer.
  ~Connection();

  [[nodiscard]] ConnectionId get_id() const { return id_; }
  [[nodiscard]] int get_descriptor() const { return socket_.get_descriptor(); }
  [[nodiscard]] bool is_closed() const { return state_ == State::kClosed; }
  // False under back pressure, so that TCP slows the client.
  [[nodiscard]] bool can_receive() const {
    return is_reading() && socket_.is_readable() && uncredited_input_bytes_ < kInputWindowBytes;
  }
  [[nodiscard]] bool can_send() const {
    return is_writable_ && (!output_.empty() || socket_.has_unsent_output()) && !is_closed();
  }

  // For the owning thread, which also sets its buffer.
  void set_receive_buffer(ReceiveBuffer& buffer) { receive_buffer_ = &buffer; }
  void handle_events(std::uint32_t epoll_events);
  void receive_input(MonotonicTime now);
  void send_output(MonotonicTime now);
  void handle_timer(MonotonicTime now);

  // The steps of a login. A login affects the user's other sessions only after all input behind it
  // has been checked, so start_login() and confirm_login() read the socket first.
  void handle_authentication(const Authentication& authentication);
  void start_login(WorkerQueues& queues, LatencyHistogram& latency);
  void confirm_login();
  void accept_login(std::string_view session_name, std::uint64_t sequence);

  void add_input_credit(std::size_t byte_count) { uncredited_input_bytes_ -= byte_count; }
  void record_commit(std::uint64_t sequence, std::uint64_t index) {
    sampler_.record_commit(sequence, index);
  }
  void append_message(ByteSpan payload, std::uint64_t index);
  void append_notice(std::string_view text);

  // Ends the connection and drops its waiting orders, unless a Logout Request or another final
  // packet has arrived. Such a connection ends after the orders before that packet.
  void abort_connection(const Disconnection& disconnection);
  // Sends the last packets. The owner then destroys the connection.
  void close_connection(const Disconnection& disconnection);

 private:
  enum class State : std::uint8_t {
    kAwaitingRequest,
    kVerifyingPassword,
    // From here on, the stages know the connection, and its end passes through them.
    kLoggingIn,
    kActive,
    kClosed,
  };

  [[nodiscard]] bool is_reading() const { return !has_input_ended_ && !is_closed(); }
  [[nodiscard]] ByteSpan join_input(ByteSpan input);
  void receive_remaining_input();
  void handle_input(ByteSpan input, MonotonicTime now);
  void handle_control_packet(const Packet& packet, MonotonicTime now);
  void handle_login_request(ByteSpan payload);
  void forward_orders(ByteSpan packets);
  // The connection ends after the orders so far.
  void end_input(const Disconnection& disconnection);
  void end_with_final_packet(Cause cause, std::string text);

  ConnectionContext* context_;
  LoginVerifier* verifier_;
  ReceiveBuffer* receive_buffer_ = nullptr;
  WorkerQueues* queues_ = nullptr;
  ConnectionId id_;
  ClientSocket socket_;
  State state_ = State::kAwaitingRequest;
  bool is_writable_ = true;
  bool has_input_ended_ = false;
  bool has_final_packet_ = false;
  bool is_aborted_ = false;
  // The start of an incomplete packet.
  ByteVector input_;
  // The packets since the last send.
  ByteVector output_;
  std::size_t uncredited_input_bytes_ = 0;
  std::size_t uncredited_output_bytes_ = 0;
  // For packets that carry no order.
  RateLimiter packet_limiter_;
  AnswerSampler sampler_;
  MonotonicTime last_send_time_;
  Duration input_idle_time_{};
  Duration output_idle_time_{};
  std::string source_;
  std::shared_ptr<const LoginCheck> login_check_;
  Login login_;
};

}  // namespace slotlog::gateway
