#include "gateway/input_connection.h"

#include <spdlog/spdlog.h>
#include <sys/epoll.h>

#include "config/config_file.h"

namespace slotlog::gateway {
namespace {

// Heartbeats and debug packets cost the thread time that other users' orders need. A connection may
// send 100 per second, and one more per order.
constexpr Duration kPacketCost = std::chrono::milliseconds(10);
constexpr Duration kPacketBurst = 1000 * kPacketCost;
// Well below the receive window, which must be full to delay a FIN.
constexpr std::size_t kMinProbedBacklogBytes = 32 * 1024;
constexpr const char* kSessionInUseReason =
    "the client closed the connection before Login Accepted, and the user has an open session";

}  // namespace

InputContext::InputContext(GatewayOptions gateway_options)
    : options(std::move(gateway_options)),
      session_names(config::load_cluster_config(options.cluster_directory)),
      client({.cluster_directory = options.cluster_directory}),
      verifier(UserStore(options.cluster_directory), [this] { client.wake(); }),
      output(options, [this] { client.wake(); }) {}

InputConnection::InputConnection(InputContext& context, FileDescriptor socket, std::string source,
                                 MonotonicTime now)
    : context_(&context),
      peer_(std::make_shared<Peer>()),
      source_(std::move(source)),
      reader_(socket.get()),
      accept_time_(now),
      login_deadline_(now + context.options.login_timeout) {
  peer_->socket = std::move(socket);
  peer_->name = source_;
}

void InputConnection::handle_events(std::uint32_t epoll_events) {
  reader_.handle_events(epoll_events);
  is_hung_up_ |= (epoll_events & (EPOLLHUP | EPOLLERR)) != 0;
}

InputConnection::Need InputConnection::run_step(MonotonicTime now) {
  step_time_ = now;
  if (!is_reading()) advance_login();
  if (is_hung_up_) handle_hang_up();
  bool needs_input = handle_packets();
  if (needs_input && reader_.is_readable()) {
    // The read can let in a backlog, whose arrival would hide that of the request.
    if (state_ == State::kAwaitingRequest) request_time_ = get_arrival_time(*peer_);
    if (!reader_.receive_input()) close_connection("the client closed the connection");
    needs_input = handle_packets();
  }
  // After a stall within this pass, the input may be much newer than `now`.
  if (std::exchange(has_progressed_, false)) {
    last_progress_time_ = MonotonicTime::clock::now();
    polling_time_ = {};
  }
  if (!needs_input) return Need::kClientEvent;
  return reader_.is_readable() ? Need::kImmediateStep : Need::kSocketEvent;
}

// A client that closes its socket behind a Logout Request answers the next output with a reset. Any
// other client may have died, and its unread orders would delay the session's close.
void InputConnection::handle_hang_up() {
  if (!peer_->is_rejected.load() && reader_.has_final_packet()) return;
  if (state_ == State::kActive) {
    if (const std::size_t size = reader_.count_unconsumed_bytes(); size != 0) {
      spdlog::warn("{}: dropping {} bytes of input without a Logout Request", peer_->name, size);
    }
  }
  close_connection("the client closed the connection");
}

// A FIN does not show whether the client still reads. A half-closed socket acknowledges a packet,
// and a closed one answers it with a reset.
void InputConnection::handle_early_close() {
  if (session_) {
    close_session();
    state_ = State::kAwaitingSlot;
  }
  // A client may close its socket behind a Logout Request.
  if (!reader_.has_final_packet()) {
    send_probe("the end of the input arrived before Login Accepted");
  }
}

void InputConnection::send_probe(std::string_view text) {
  ByteVector probe;
  append_debug_packet(probe, text);
  send_output(*peer_, probe);
  if (!probe.empty()) close_connection("the client closed the connection");
}

// A FIN can wait in the client's kernel, behind input that exceeds the receive buffer.
bool InputConnection::confirm_open_socket() {
  if (reader_.has_final_packet()) return true;
  if (!has_probed_backlog_) {
    if (!may_supersede_ || reader_.count_unconsumed_bytes() < kMinProbedBacklogBytes) return true;
    has_probed_backlog_ = true;
    send_probe("a backlog of input arrived before Login Accepted");
  }
  return !is_closed() && !is_hung_up_ && get_queued_bytes(*peer_) == 0;
}

void InputConnection::advance_login() {
  if (state_ <= State::kOpeningSession && reader_.has_peer_closed() &&
      std::exchange(may_supersede_, false)) {
    handle_early_close();
  }
  if (state_ == State::kVerifyingPassword && login_check_->is_finished.load() &&
      confirm_open_socket()) {
    handle_verified_password();
  }
  if (state_ == State::kAwaitingSlot) open_session();
  if (state_ == State::kOpeningSession) query_times();
  if (state_ == State::kQueryingTimes) start_output();
  if (state_ == State::kOpeningOutput && peer_->is_accepted.load()) {
    state_ = State::kActive;
    // The engines' report of the day's end may be late.
    context_->client.set_last_day(*session_, peer_->day_number);
    has_progressed_ = true;
  }
}

void InputConnection::handle_verified_password() {
  const std::shared_ptr<const LoginCheck> check = std::move(login_check_);
  const LoginRequest& request = check->request;
  // The name is not yet trusted to be printable.
  if (is_valid_username(request.username)) peer_->name = request.username + " from " + source_;
  if (check->has_io_error) {
    return close_connection("the gateway cannot read its user files",
                            RejectCode::kSessionNotAvailable);
  }
  if (!check->slot) {
    return close_connection("wrong user name or password", RejectCode::kNotAuthorized);
  }
  if (!request.session_name.empty() &&
      !context_->session_names.is_of_generation(request.session_name)) {
    return close_connection(
        "the session is not one of this cluster and generation: leave it blank for the current "
        "session",
        RejectCode::kSessionNotAvailable);
  }
  // Only the session name shows that the sequence does not count output that a recovery voided.
  if (request.session_name.empty() && request.sequence > 1 &&
      context_->client.get_cluster_generation() > 1) {
    return close_connection(
        "after `slotlog recover`, a login at a sequence above 1 must name the session",
        RejectCode::kSessionNotAvailable);
  }
  const std::string username = convert_to_upper_case(request.username);
  replace_earlier_connections(*check->slot, username);
  login_number_ = ++context_->login_count;
  username_ = username;
  slot_ = check->slot;
  requested_sequence_ = request.sequence;
  requested_session_name_ = request.session_name;
  state_ = State::kAwaitingSlot;
  find_predecessor();
}

// A connection whose final packet has arrived continues, unless it is logging in and has no order.
void InputConnection::replace_earlier_connections(const SessionSlot& slot,
                                                  const std::string& username) {
  for (InputConnection* connection : context_->find_connections(slot, username)) {
    PacketReader& reader = connection->reader_;
    const bool is_replaced = reader.has_final_packet() ? connection->state_ != State::kActive &&
                                                             !reader.has_order_before_final_packet()
                                                       : may_supersede_;
    if (is_replaced) connection->close_connection("replaced by a new login");
  }
}

void InputConnection::find_predecessor() {
  predecessor_.reset();
  std::uint64_t latest_number = 0;
  for (InputConnection* connection : context_->find_connections(*slot_, username_)) {
    const std::uint64_t number = connection->login_number_;
    if (number > latest_number && number < login_number_ &&
        connection->reader_.has_final_packet()) {
      latest_number = number;
      predecessor_ = connection->peer_;
    }
  }
}

void InputConnection::open_session() try {
  // A predecessor can time out before its own predecessor ends.
  if (predecessor_ && predecessor_->expired()) find_predecessor();
  if (predecessor_) return;
  if (!may_supersede_ && (is_hung_up_ || get_queued_bytes(*peer_) != 0) &&
      !reader_.has_final_packet()) {
    return;
  }
  if (!may_supersede_ && context_->sessions.has_live_session(*slot_, username_)) {
    return close_connection(kSessionInUseReason, RejectCode::kSessionNotAvailable);
  }
  session_ = context_->sessions.try_open_session(*slot_, username_, may_supersede_);
  if (session_) state_ = State::kOpeningSession;
} catch (const std::runtime_error& error) {
  spdlog::error("{}: {}", peer_->name, error.what());
  close_connection("the gateway cannot open a session for the firm",
                   RejectCode::kSessionNotAvailable);
}

bool InputConnection::confirm_open_session() {
  const SessionStatus status = context_->client.get_status(*session_);
  if (status == SessionStatus::kOpen) return true;
  const bool is_in_use = status == SessionStatus::kSuperseded && !may_supersede_;
  close_connection(is_in_use ? kSessionInUseReason : explain_refusal(),
                   RejectCode::kSessionNotAvailable);
  return false;
}

void InputConnection::query_times() {
  if (context_->client.get_status(*session_) == SessionStatus::kOpening) return;
  if (!confirm_open_session()) return;
  context_->client.query_times(*session_);
  state_ = State::kQueryingTimes;
}

// However long the login has waited, it belongs to the day in which its request arrived.
void InputConnection::start_output() {
  if (!confirm_open_session()) return;
  const auto day_number = context_->client.find_day_number(*session_, request_time_);
  if (!day_number) return;
  // That session may be later than this login, and may have resent its orders.
  if (context_->sessions.record_open(*slot_, step_time_) >= accept_time_ && is_hung_up_) {
    return close_connection(
        "the client reset the connection before Login Accepted, and the user has had a session in "
        "another process",
        RejectCode::kSessionNotAvailable);
  }
  context_->output.start_output(peer_,
                                {.firm = slot_->firm,
                                 .sequence = requested_sequence_,
                                 .session_name = requested_session_name_,
                                 .arrival_day_number = *day_number,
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
  if (packet.type == PacketType::kUnsequencedData && state_ == State::kActive) {
    const bool is_consumed = submit_order(packet.payload);
    if (is_consumed) packet_limiter_.refund_charge(kPacketCost);
    return is_consumed;
  }
  if (packet.type == PacketType::kLoginRequest && state_ == State::kAwaitingRequest) {
    handle_login_request(packet.payload);
  } else if (packet.type == PacketType::kLogoutRequest) {
    close_connection("logged out");
  } else if (packet.type != PacketType::kClientHeartbeat && packet.type != PacketType::kDebug) {
    close_connection(fmt::format("unexpected packet type 0x{:02x} {} the login",
                                 static_cast<std::uint8_t>(packet.type),
                                 state_ == State::kActive ? "after" : "before"));
  } else if (!packet_limiter_.try_charge(step_time_, kPacketCost, kPacketBurst)) {
    close_connection("too many heartbeats or debug packets: expected at most 100 per second");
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
  // Its answer would be in a session that the client does not read.
  if (peer_->is_day_closed.load(std::memory_order_relaxed)) {
    is_back_pressured_ = false;
    return true;
  }
  const SubmitStatus status = context_->client.submit(*session_, payload);
  // The order timeout starts at an order's first attempt.
  has_progressed_ |= !is_back_pressured_;
  // A disconnection would cancel the resting orders, which a halt must keep.
  const bool is_halted = status == SubmitStatus::kHalted && confirm_halt();
  is_back_pressured_ = status == SubmitStatus::kBackPressure ||
                       status == SubmitStatus::kUnavailable ||
                       (status == SubmitStatus::kHalted && !is_halted);
  if (is_back_pressured_) return false;
  if (!std::exchange(is_halted_, is_halted) && is_halted) {
    context_->output.send_notice(
        peer_, "trading is halted or the session's day has closed: orders are discarded");
  }
  if (status != SubmitStatus::kAccepted && !is_halted) {
    close_connection(status == SubmitStatus::kSessionEnded ? explain_refusal()
                                                           : std::string(describe_status(status)));
  }
  return true;
}

// The report of a resume may be unread or in transit, so only a halt that the replicas report after
// an order's arrival discards it.
bool InputConnection::confirm_halt() {
  Client& client = context_->client;
  if (reader_.get_consumed_bytes() >= halt_query_offset_) {
    const std::uint64_t offset = reader_.get_consumed_bytes() + reader_.count_unconsumed_bytes();
    if (!client.query_halt(*session_)) return false;
    halt_query_offset_ = offset;
    has_halt_query_expired_ = false;
  }
  return has_halt_query_expired_ || client.is_halt_confirmed(*session_);
}

std::string InputConnection::explain_refusal() const {
  if (!session_) return "the user's previous session has not closed";
  std::string explanation = context_->client.explain_refusal(*session_);
  if (!explanation.empty()) return explanation;
  if (state_ == State::kQueryingTimes) return "no two replicas agree on the login's trading day";
  return std::string(describe_status(SubmitStatus::kBackPressure));
}

void InputConnection::handle_timer(MonotonicTime now) {
  if (state_ < State::kOpeningOutput && now >= login_deadline_) {
    const bool has_request = state_ != State::kAwaitingRequest;
    close_connection(slot_ ? "login timeout: " + explain_refusal() : "login timeout",
                     has_request ? std::optional(RejectCode::kSessionNotAvailable) : std::nullopt);
  }
  if (state_ == State::kQueryingTimes) context_->client.query_times(*session_);
  if (state_ != State::kActive) return;
  // Orders that a halt has blocked would otherwise commit in the next day.
  if (session_ && peer_->is_day_closed.load() &&
      context_->client.get_outstanding_count(*session_) > 0) {
    close_session();
  }
  const bool is_halt_reported = explain_refusal() == describe_status(SubmitStatus::kHalted);
  is_halted_ &= is_halt_reported;
  const Duration polling_time = std::exchange(polling_time_, polling_time_ + kTimerInterval);
  const Duration waiting_time = now - last_progress_time_;
  if (session_ && context_->client.get_status(*session_) != SessionStatus::kOpen) {
    close_connection(explain_refusal());
  } else if (is_back_pressured_ && polling_time >= context_->options.order_timeout) {
    has_halt_query_expired_ = is_halt_reported;
    if (!is_halt_reported) close_connection("order timeout: " + explain_refusal());
  } else if (!is_back_pressured_ && waiting_time > context_->options.idle_timeout) {
    close_connection("the client sent nothing for the idle timeout");
  }
}

void InputConnection::close_connection(const std::string& reason,
                                       std::optional<RejectCode> reject_code) {
  if (is_closed()) return;
  if (state_ >= State::kOpeningOutput) {
    context_->output.stop_output(peer_, reason);
  } else {
    // Anyone who reaches the port can cause the other cases at any rate.
    spdlog::log(reject_code ? spdlog::level::warn : spdlog::level::debug, "{}: login rejected: {}",
                peer_->name, reason);
    disconnect_peer(*peer_, {}, reason, reject_code);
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
