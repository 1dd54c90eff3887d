#include "gateway/input_connection.h"

#include <spdlog/spdlog.h>
#include <sys/epoll.h>

#include "config/config_file.h"
#include "gateway/user_name.h"

namespace slotlog::gateway {
namespace {

// Heartbeats and debug packets cost the thread time that other users' orders need. A connection may
// send 100 per second, and one more per order.
constexpr Duration kPacketCost = std::chrono::milliseconds(10);
constexpr Duration kPacketBurst = 1000 * kPacketCost;
constexpr const char* kHaltReason =
    "trading is halted, and the engines do not answer halted orders: no order of this connection "
    "commits from now on";

}  // namespace

InputContext::InputContext(GatewayOptions gateway_options)
    : options(std::move(gateway_options)),
      session_names(config::load_cluster_config(options.cluster_directory)),
      client({.cluster_directory = options.cluster_directory}),
      verifier(config::load_cluster_config(options.cluster_directory), [this] { client.wake(); }),
      output(options, [this] { client.wake(); }) {}

InputConnection::InputConnection(InputContext& context, FileDescriptor socket, std::string source,
                                 MonotonicTime now)
    : context_(&context),
      peer_(std::make_shared<Peer>(std::move(socket), source, context.drainer)),
      source_(std::move(source)),
      reader_(peer_->get_socket()),
      login_deadline_(now + context.options.login_timeout) {}

void InputConnection::handle_events(std::uint32_t epoll_events) {
  reader_.handle_events(epoll_events);
  is_hung_up_ |= (epoll_events & (EPOLLHUP | EPOLLERR)) != 0;
}

InputConnection::Need InputConnection::run_step(MonotonicTime now) {
  step_time_ = now;
  if (is_hung_up_ || peer_->has_output_ended()) handle_hang_up();
  bool needs_input = handle_packets();
  if (needs_input && reader_.is_readable()) {
    if (!reader_.receive_input()) close_connection("the client closed the connection");
    needs_input = handle_packets();
  }
  // A login affects the user's other sessions only after all input behind it has been checked.
  if (state_ >= State::kOpeningOutput || !reader_.is_readable()) advance_state();
  // After a stall within this pass, the input may be much newer than `now`.
  if (std::exchange(has_progressed_, false)) {
    last_progress_time_ = MonotonicTime::clock::now();
    polling_time_ = {};
  }
  if (!needs_input) return Need::kClientEvent;
  if (reader_.is_readable()) return Need::kImmediateStep;
  const bool is_logging_in = state_ != State::kAwaitingRequest && state_ != State::kActive;
  return is_logging_in ? Need::kClientEvent : Need::kSocketEvent;
}

bool InputConnection::is_logging_out() {
  return state_ <= State::kActive && peer_->is_accepted.load() && reader_.has_final_packet();
}

bool InputConnection::has_day_closed() const {
  return context_->client.get_trading_day(*session_) > day_number_;
}

// A client that closes its socket behind a Logout Request answers the next output with a reset. Any
// other client may have died, and its unread orders would delay the session's close.
void InputConnection::handle_hang_up() {
  if (is_logging_out()) return;
  if (state_ == State::kActive) {
    if (const std::size_t size = reader_.count_unconsumed_bytes(); size != 0) {
      spdlog::warn("{}: dropping {} bytes of input without a Logout Request", peer_->name, size);
    }
  }
  // If the output has ended, the client has got another cause.
  close_connection("the client closed the connection");
}

void InputConnection::advance_state() {
  if (state_ == State::kVerifyingPassword && login_check_->is_finished.load()) {
    handle_verified_password();
  }
  if (state_ == State::kAwaitingSlot) open_session();
  if (state_ == State::kOpeningSession) start_output();
  if (state_ == State::kOpeningOutput && peer_->is_accepted.load()) {
    state_ = State::kActive;
    has_progressed_ = true;
  }
  if (state_ == State::kAbortingSession && !context_->sessions.has_session(*slot_)) {
    close_connection(kHaltReason);
  }
}

void InputConnection::handle_verified_password() {
  const std::shared_ptr<const LoginCheck> check = std::move(login_check_);
  const LoginRequest& request = check->request;
  // The name is not yet trusted to be printable.
  if (try_parse_user_name(request.username)) peer_->name = request.username + " from " + source_;
  if (!check->result) {
    return close_connection("the gateway cannot look up the user; its log has the cause");
  }
  const std::optional<SessionSlot>& slot = check->result->slot;
  if (!slot) {
    return close_connection("wrong user name or password", RejectCode::kNotAuthorized);
  }
  if (!request.session_name.empty() &&
      !context_->session_names.is_of_generation(request.session_name)) {
    return close_connection(
        "the session is not one of this cluster and generation: leave it blank for the current "
        "session");
  }
  // Only the session name shows that the sequence does not count output that a recovery voided.
  if (request.session_name.empty() && request.sequence > 1 &&
      context_->client.get_cluster_generation() > 1) {
    return close_connection(
        "after `slotlog recover`, a login at a sequence above 1 must name the session");
  }
  const std::string username = convert_to_upper_case(request.username);
  for (InputConnection* earlier : context_->find_connections(*slot, username)) {
    // The orders before a Logout Request are submitted. This login waits for that session's end.
    if (!earlier->is_logging_out()) earlier->close_connection("replaced by a new login");
  }
  username_ = username;
  slot_ = slot;
  day_number_ = check->result->day_number;
  requested_sequence_ = request.sequence;
  requested_session_name_ = request.session_name;
  state_ = State::kAwaitingSlot;
}

void InputConnection::open_session() try {
  session_ = context_->sessions.try_open_session(*slot_, username_, day_number_);
  if (session_) state_ = State::kOpeningSession;
} catch (const std::runtime_error& error) {
  spdlog::error("{}: {}", peer_->name, error.what());
  close_connection("the gateway cannot open a session for the firm");
}

void InputConnection::start_output() {
  const SessionStatus status = context_->client.get_status(*session_);
  if (status == SessionStatus::kOpening) return;
  if (has_day_closed()) {
    day_number_ = context_->client.get_trading_day(*session_);
    close_session();
    state_ = State::kAwaitingSlot;
    return;
  }
  if (status != SessionStatus::kOpen) return close_connection(explain_refusal());
  // The previous day's session stays readable, for a client that missed its end.
  const std::string current_name = context_->session_names.get_name(day_number_);
  const std::string name =
      context_->session_names.remove_output_generation(requested_session_name_);
  reads_previous_day_ = !name.empty() && name != current_name;
  if (reads_previous_day_ &&
      (day_number_ == 1 || name != context_->session_names.get_name(day_number_ - 1))) {
    return close_connection("the current session is " + current_name);
  }
  context_->output.start_output(peer_,
                                {.firm = slot_->firm,
                                 .sequence = requested_sequence_,
                                 .session_name = requested_session_name_,
                                 .day_number = day_number_ - (reads_previous_day_ ? 1 : 0),
                                 .is_day_closed = reads_previous_day_,
                                 .session_names = &context_->session_names,
                                 .cluster_generation = context_->client.get_cluster_generation(),
                                 .login_deadline = login_deadline_});
  state_ = State::kOpeningOutput;
}

bool InputConnection::handle_packets() {
  while (is_reading()) {
    const auto result = reader_.peek_packet();
    if (std::holds_alternative<IncompletePacket>(result)) return true;
    if (const auto* invalid = std::get_if<InvalidPacketLength>(&result)) {
      close_connection(fmt::format("the packet length is {}, expected 1 to {}", invalid->length,
                                   1 + kMaxOrderSize));
    } else if (handle_packet(std::get<Packet>(result))) {
      reader_.consume_packet(std::get<Packet>(result));
      has_progressed_ = true;
    } else {
      break;
    }
  }
  return false;
}

bool InputConnection::handle_packet(const Packet& packet) {
  // The client may have received Login Accepted since this step began.
  if (state_ == State::kOpeningOutput) advance_state();
  if (packet.type == PacketType::kUnsequencedData && state_ == State::kActive) {
    const bool is_consumed = submit_order(packet.payload);
    if (is_consumed) packet_limiter_.refund_charge(kPacketCost);
    return is_consumed;
  }
  if (packet.type == PacketType::kLoginRequest && state_ == State::kAwaitingRequest) {
    handle_login_request(packet.payload);
  } else if (packet.type == PacketType::kClientHeartbeat || packet.type == PacketType::kDebug) {
    if (!packet_limiter_.try_charge(step_time_, kPacketCost, kPacketBurst)) {
      close_connection("too many heartbeats or debug packets: expected at most 100 per second");
    }
  } else if (state_ != State::kAwaitingRequest && state_ != State::kActive) {
    close_connection(
        fmt::format("input before Login Accepted (packet type 0x{:02x}): no order was submitted; "
                    "wait for Login "
                    "Accepted before sending",
                    static_cast<std::uint8_t>(packet.type)));
  } else if (packet.type == PacketType::kLogoutRequest) {
    close_connection("logged out");
  } else {
    close_connection(fmt::format("unexpected packet type 0x{:02x} {} the login",
                                 static_cast<std::uint8_t>(packet.type),
                                 state_ == State::kActive ? "after" : "before"));
  }
  return true;
}

void InputConnection::handle_login_request(ByteSpan payload) {
  const std::optional<LoginRequest> request = parse_login_request(payload);
  if (!request) {
    return close_connection("malformed Login Request: expected 46 bytes that end in a number");
  }
  login_check_ = context_->verifier.start_check(source_, *request);
  state_ = State::kVerifyingPassword;
}

bool InputConnection::submit_order(ByteSpan payload) {
  // It ends the connection even on a closed day, because later logins wait for that.
  if (payload.empty()) {
    close_connection(std::string(describe_status(SubmitStatus::kEmptyOrder)));
    return true;
  }
  Client& client = context_->client;
  const SubmitStatus status =
      reads_previous_day_ ? SubmitStatus::kSessionEnded : client.submit(*session_, payload);
  // The order timeout starts at an order's first attempt.
  has_progressed_ |= !is_back_pressured_;
  // The report of a resume may be unread, so kHalted counts only after another poll of the client.
  is_back_pressured_ = status == SubmitStatus::kBackPressure ||
                       status == SubmitStatus::kUnavailable ||
                       (status == SubmitStatus::kHalted && !is_back_pressured_);
  if (is_back_pressured_) return false;
  if (status == SubmitStatus::kHalted) {
    abort_halted_session();
  } else if (status != SubmitStatus::kAccepted) {
    // After a close, the connection continues until the client has the rest of the day's output.
    if (!reads_previous_day_ && !has_day_closed()) {
      close_connection(explain_refusal());
    } else if (!std::exchange(has_discarded_order_, true)) {
      context_->output.send_notice(peer_, "the session's day has closed: orders are discarded");
    }
  }
  return true;
}

void InputConnection::abort_halted_session() {
  close_session();
  state_ = State::kAbortingSession;
  polling_time_ = {};
}

std::string InputConnection::explain_refusal() const {
  if (!slot_) return "fewer than two replicas have answered the query for the user";
  if (!session_) {
    return "the orders of the user's previous connection are still committing: log in again";
  }
  std::string explanation = context_->client.explain_refusal(*session_);
  if (!explanation.empty()) return explanation;
  return std::string(describe_status(SubmitStatus::kBackPressure));
}

void InputConnection::handle_timer(MonotonicTime now) {
  if (state_ < State::kOpeningOutput) {
    if (now < login_deadline_) return;
    return close_connection(state_ == State::kAwaitingRequest
                                ? "login timeout"
                                : "login timeout: " + explain_refusal());
  }
  if (peer_->has_output_ended()) handle_hang_up();
  advance_state();
  const Duration polling_time = std::exchange(polling_time_, polling_time_ + kTimerInterval);
  const bool is_order_late = polling_time >= context_->options.order_timeout;
  if (state_ == State::kAbortingSession && is_order_late) {
    close_connection("order timeout: trading is halted, and the session has not closed");
  }
  if (state_ != State::kActive) return;
  const Client& client = context_->client;
  // Orders that are in flight when a halt begins commit before the next timer.
  const bool had_blocked_orders =
      std::exchange(has_blocked_orders_,
                    client.get_outstanding_count(*session_) > 0 && client.is_halted(*session_));
  if (client.get_status(*session_) != SessionStatus::kOpen && !has_day_closed()) {
    close_connection(explain_refusal());
  } else if (had_blocked_orders && has_blocked_orders_) {
    abort_halted_session();
  } else if (is_back_pressured_ && is_order_late) {
    close_connection("order timeout: " + explain_refusal());
  } else if (!is_back_pressured_ && now - last_progress_time_ > context_->options.idle_timeout) {
    close_connection("the client sent nothing for the idle timeout");
  }
}

void InputConnection::close_connection(const std::string& reason, RejectCode reject_code) {
  if (is_closed()) return;
  if (state_ >= State::kOpeningOutput) {
    context_->output.stop_output(peer_, reason);
  } else {
    const bool has_request = state_ != State::kAwaitingRequest;
    // Anyone who reaches the port can cause the other cases at any rate.
    spdlog::log(has_request ? spdlog::level::warn : spdlog::level::debug, "{}: login rejected: {}",
                peer_->name, reason);
    peer_->end_output({}, reason, has_request ? std::optional(reject_code) : std::nullopt);
  }
  if (session_) close_session();
  state_ = State::kClosed;
}

void InputConnection::close_session() {
  context_->has_rejected_session |=
      context_->client.get_status(*session_) == SessionStatus::kRejected;
  context_->sessions.close_session(*slot_);
  session_.reset();
}

}  // namespace slotlog::gateway
