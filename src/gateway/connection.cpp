#include "gateway/connection.h"

#include <spdlog/spdlog.h>
#include <sys/epoll.h>

#include "gateway/order_stage.h"
#include "gateway/output_stage.h"
#include "gateway/source_networks.h"
#include "gateway/user_name.h"

namespace slotlog::gateway {
namespace {

using Clock = MonotonicTime::clock;

// Heartbeats and debug packets cost the thread time that other users' orders need. A connection may
// send 100 per second, and one more per order.
constexpr Duration kPacketCost = std::chrono::milliseconds(10);
constexpr Duration kPacketBurst = 1000 * kPacketCost;
// The protocol asks for a packet at least once a second.
constexpr Duration kHeartbeatInterval = std::chrono::seconds(1) - 2 * kTimerInterval;

bool is_order(const Packet& packet) {
  return packet.type == PacketType::kUnsequencedData && !packet.payload.empty();
}

bool is_ignored(const Packet& packet) {
  return packet.type == PacketType::kClientHeartbeat || packet.type == PacketType::kDebug;
}

// Whether `input` has a packet that ends a logged-in connection.
bool contains_final_packet(ByteSpan input) {
  for (;;) {
    const auto result = parse_packet(input);
    const auto* packet = std::get_if<Packet>(&result);
    if (packet == nullptr) return std::holds_alternative<InvalidPacketLength>(result);
    if (!is_order(*packet) && !is_ignored(*packet)) return true;
    input = input.subspan(kPacketHeaderSize + packet->payload.size());
  }
}

}  // namespace

Connection::Connection(ConnectionContext& context, LoginVerifier& verifier, ConnectionId id,
                       ClientSocket socket, std::string source)
    : context_(&context),
      verifier_(&verifier),
      id_(id),
      socket_(std::move(socket)),
      source_(std::move(source)),
      login_{.name = source_, .deadline = Clock::now() + context.options->login_timeout} {
  ++context_->statistics->connection_count;
}

Connection::~Connection() {
  socket_.end_output(output_);
  --context_->statistics->connection_count;
  context_->drainer.add_socket(std::move(socket_));
}

// A client that closes its socket behind a Logout Request answers the next output with a reset. Any
// other client may have died, and its waiting orders would delay the session's close.
void Connection::handle_events(std::uint32_t epoll_events) {
  socket_.handle_events(epoll_events);
  is_writable_ |= (epoll_events & EPOLLOUT) != 0;
  if ((epoll_events & (EPOLLHUP | EPOLLERR)) != 0) abort_connection(kClientClosed);
}

void Connection::receive_input(MonotonicTime now) {
  handle_input(join_input(socket_.receive_input(*receive_buffer_,
                                                kInputWindowBytes - uncredited_input_bytes_)),
               now);
}

ByteSpan Connection::join_input(ByteSpan input) {
  if (input_.empty()) return input;
  input_.insert(input_.end(), input.begin(), input.end());
  return input_;
}

void Connection::receive_remaining_input() {
  if (!is_reading()) return;
  socket_.receive_remaining_input(*receive_buffer_, input_);
  handle_input(input_, Clock::now());
}

// `input` may be `input_`. Consecutive orders reach the order stage as one task.
void Connection::handle_input(ByteSpan input, MonotonicTime now) {
  std::size_t order_bytes = 0;
  while (is_reading()) {
    const auto result = parse_packet(input.subspan(order_bytes));
    const auto* packet = std::get_if<Packet>(&result);
    if (packet != nullptr) input_idle_time_ = {};
    if (packet != nullptr && is_order(*packet) && state_ == State::kActive) {
      order_bytes += kPacketHeaderSize + packet->payload.size();
      packet_limiter_.refund_charge(kPacketCost);
      sampler_.record_order(now);
      continue;
    }
    forward_orders(input.first(order_bytes));
    input = input.subspan(std::exchange(order_bytes, 0));
    if (const auto* invalid = std::get_if<InvalidPacketLength>(&result)) {
      end_with_final_packet(Cause::kProtocolViolation,
                            fmt::format("the packet length is {}, expected 1 to {}",
                                        invalid->length, 1 + kMaxOrderSize));
    }
    if (packet == nullptr) break;
    handle_control_packet(*packet, now);
    input = input.subspan(kPacketHeaderSize + packet->payload.size());
  }
  input_ = is_reading() ? ByteVector(input.begin(), input.end()) : ByteVector();
  if (!socket_.has_input_ended()) return;
  const std::string error = socket_.get_tls_error();
  end_input(error.empty() ? kClientClosed
                          : Disconnection{Cause::kProtocolViolation, "TLS error: " + error});
}

void Connection::forward_orders(ByteSpan packets) {
  if (packets.empty()) return;
  uncredited_input_bytes_ += packets.size();
  queues_->to_orders.post_task(
      packets, [id = id_](OrderStage& stage, ByteSpan bytes) { stage.submit_orders(id, bytes); });
}

void Connection::handle_control_packet(const Packet& packet, MonotonicTime now) {
  const auto type = static_cast<std::uint8_t>(packet.type);
  if (is_ignored(packet)) {
    if (packet_limiter_.try_charge(now, kPacketCost, kPacketBurst)) return;
    end_input({Cause::kProtocolViolation,
               "too many heartbeats or debug packets: expected at most 100 per second"});
  } else if (packet.type == PacketType::kLoginRequest && state_ == State::kAwaitingRequest) {
    handle_login_request(packet.payload);
  } else if (state_ != State::kAwaitingRequest && state_ != State::kActive) {
    end_input({Cause::kProtocolViolation,
               fmt::format("input before Login Accepted (packet type 0x{:02x}): no order was "
                           "submitted; wait for Login Accepted before sending",
                           type)});
  } else if (packet.type == PacketType::kLogoutRequest) {
    end_with_final_packet(Cause::kLogout, "logged out");
  } else if (packet.type == PacketType::kUnsequencedData && state_ == State::kActive) {
    end_with_final_packet(Cause::kProtocolViolation,
                          std::string(describe_status(SubmitStatus::kEmptyOrder)));
  } else {
    end_with_final_packet(Cause::kProtocolViolation,
                          fmt::format("unexpected packet type 0x{:02x} {} the login", type,
                                      state_ == State::kActive ? "after" : "before"));
  }
}

void Connection::handle_login_request(ByteSpan payload) {
  std::optional<LoginRequest> request = parse_login_request(payload);
  if (!request) {
    return end_input({Cause::kProtocolViolation,
                      "malformed Login Request: expected 46 bytes that end in a number"});
  }
  // The name is not yet trusted to be printable.
  if (try_parse_user_name(request->username)) login_.name = request->username + " from " + source_;
  login_.sequence = request->sequence;
  login_.session_name = request->session_name;
  login_.arrival_time = Clock::now();
  login_check_ = std::make_shared<LoginCheck>(LoginCheck{
      id_, {std::move(*request), get_peer_address(get_descriptor()), login_.arrival_time}});
  verifier_->start_check(source_, login_check_);
  state_ = State::kVerifyingPassword;
}

void Connection::handle_authentication(const Authentication& authentication) {
  login_check_.reset();
  if (const auto* rejection = std::get_if<Disconnection>(&authentication)) {
    return close_connection(*rejection);
  }
  login_.account = std::get<Account>(authentication);
  const OutputStreamOptions& output = login_.account.output;
  login_.counters = &context_->statistics->get_firm_counters(
      output.public_stream.empty() ? std::optional(output.firm) : std::nullopt);
}

void Connection::start_login(WorkerQueues& queues, LatencyHistogram& latency) {
  sampler_.set_histogram(latency);
  queues_ = &queues;
  receive_remaining_input();
  if (is_closed()) return;
  state_ = State::kLoggingIn;
  login_.address = {id_, queues_};
  login_.socket_descriptor = get_descriptor();
  queues_->to_orders.post_task(
      [login = login_](OrderStage& stage) mutable { stage.start_login(std::move(login)); });
}

void Connection::confirm_login() {
  receive_remaining_input();
  if (!is_reading()) return;
  queues_->to_orders.post_task([id = id_](OrderStage& stage) { stage.confirm_login(id); });
}

void Connection::accept_login(std::string_view session_name, std::uint64_t sequence) {
  if (!is_reading()) return;
  spdlog::info("{}: logged in to session {} at sequence {}", login_.name, session_name, sequence);
  append_login_accepted(output_, session_name, sequence);
  ++login_.counters->login_count;
  ++login_.counters->user_count;
  state_ = State::kActive;
}

void Connection::append_message(ByteSpan payload, std::uint64_t index) {
  if (state_ != State::kActive) return;
  sampler_.record_message(index);
  append_packet(output_, PacketType::kSequencedData, payload);
  uncredited_output_bytes_ += kPacketHeaderSize + payload.size();
}

void Connection::append_notice(std::string_view text) {
  if (state_ == State::kActive) append_debug_packet(output_, text);
}

void Connection::send_output(MonotonicTime now) {
  const bool has_failed = !socket_.send_output(output_);
  output_.clear();
  last_send_time_ = now;
  is_writable_ = !socket_.has_unsent_output();
  if (has_failed) return abort_connection(kClientClosed);
  if (!is_writable_) return;
  sampler_.record_send();
  if (uncredited_output_bytes_ < kOutputWindowBytes / 4) return;
  queues_->to_output.post_task([id = id_, byte_count = std::exchange(uncredited_output_bytes_, 0)](
                                   OutputStage& stage) { stage.add_credit(id, byte_count); });
}

void Connection::handle_timer(MonotonicTime now) {
  // The stages enforce the deadline of a login that they have.
  if (state_ < State::kLoggingIn && now >= login_.deadline) {
    return close_connection(
        {Cause::kLoginTimeout,
         state_ == State::kAwaitingRequest
             ? "login timeout"
             : "login timeout: fewer than two replicas have answered the query for the user"});
  }
  if (state_ != State::kActive) return;
  const Duration idle_timeout = context_->options->idle_timeout;
  // A client that drains the socket's buffer is still reading.
  const bool is_output_idle = !is_writable_ && !socket_.check_delivery_progress();
  output_idle_time_ = is_output_idle ? output_idle_time_ + kTimerInterval : Duration{};
  if (uncredited_input_bytes_ < kInputWindowBytes) input_idle_time_ += kTimerInterval;
  if (output_idle_time_ > idle_timeout) {
    abort_connection({Cause::kIdleTimeout, "the client read nothing for the idle timeout"});
  } else if (input_idle_time_ > idle_timeout) {
    end_input({Cause::kIdleTimeout, "the client sent nothing for the idle timeout"});
  }
  if (is_writable_ && output_.empty() && now - last_send_time_ >= kHeartbeatInterval) {
    append_packet(output_, PacketType::kServerHeartbeat);
  }
}

void Connection::end_with_final_packet(Cause cause, std::string text) {
  has_final_packet_ = true;
  end_input({cause, std::move(text)});
}

void Connection::end_input(const Disconnection& disconnection) {
  if (std::exchange(has_input_ended_, true)) return;
  if (state_ < State::kLoggingIn) return close_connection(disconnection);
  queues_->to_orders.post_task(
      [id = id_, disconnection](OrderStage& stage) { stage.end_input(id, disconnection); });
}

void Connection::abort_connection(const Disconnection& disconnection) {
  if (state_ < State::kLoggingIn) return close_connection(disconnection);
  if (is_closed() || std::exchange(is_aborted_, true)) return;
  if (state_ == State::kActive && is_reading()) {
    socket_.receive_remaining_input(*receive_buffer_, input_);
    has_final_packet_ = contains_final_packet(input_);
    if (has_final_packet_) return handle_input(input_, Clock::now());
  }
  if (has_final_packet_) return;
  has_input_ended_ = true;
  queues_->to_orders.post_task(
      [id = id_, disconnection, dropped_bytes = input_.size()](OrderStage& stage) {
        stage.abort_input(id, disconnection, dropped_bytes);
      });
  input_ = {};
}

void Connection::close_connection(const Disconnection& disconnection) {
  if (is_closed()) return;
  // The output stage can end a connection whose session is open.
  if (state_ >= State::kLoggingIn) abort_connection(disconnection);
  if (state_ == State::kActive && disconnection.cause == Cause::kDayClosed) {
    append_packet(output_, PacketType::kEndOfSession);
  } else {
    append_debug_packet(output_, disconnection.text);
  }
  context_->statistics->count_disconnection(disconnection.cause, state_ == State::kActive);
  if (state_ == State::kActive) {
    --login_.counters->user_count;
    spdlog::info("{}: disconnected: {}", login_.name, disconnection.text);
  } else if (state_ == State::kAwaitingRequest) {
    // Anyone who reaches the port can cause this at any rate.
    spdlog::debug("{}: disconnected: {}", login_.name, disconnection.text);
  } else {
    spdlog::warn("{}: login rejected: {}", login_.name, disconnection.text);
    append_login_rejected(output_, disconnection.cause == Cause::kNotAuthorized
                                       ? RejectCode::kNotAuthorized
                                       : RejectCode::kSessionNotAvailable);
  }
  state_ = State::kClosed;
}

}  // namespace slotlog::gateway
