#include "gateway/order_session.h"

#include <spdlog/spdlog.h>

#include "client/client_internals.h"
#include "gateway/client_socket.h"
#include "gateway/output_stage.h"
#include "gateway/worker.h"

namespace slotlog::gateway {

bool OrderSession::has_day_closed() const {
  return context_->client.get_trading_day(*session_) > login_.account.day_number;
}

std::string OrderSession::explain_refusal() const {
  if (!session_) {
    return "the orders of the user's previous connection are still committing: log in again";
  }
  std::string explanation = context_->client.explain_refusal(*session_);
  if (!explanation.empty()) return explanation;
  return std::string(describe_status(SubmitStatus::kBackPressure));
}

void OrderSession::check_session_name() {
  const std::string& name = login_.session_name;
  // Sequence 0 does not show what the client has read.
  if (const auto session = context_->session_names->find_continued_session(name);
      session && login_.sequence > 0) {
    login_.session_name = session->name;
    if (login_.sequence > 1) login_.first_void_index = session->first_void_index;
  }
  if (!name.empty() && !context_->session_names->is_of_generation(name)) {
    close_connection({Cause::kSessionUnavailable,
                      "the session is not one of this cluster and generation: leave it blank for "
                      "the current session"});
  } else if (name.empty() && login_.sequence > 1 && context_->client.get_cluster_generation() > 1) {
    // Only the session name shows that the sequence does not count output that a recovery voided.
    close_connection(
        {Cause::kSessionUnavailable,
         "after `slotlog recover`, a login at a sequence above 1 must name the session"});
  }
}

bool OrderSession::run_step() {
  const Account& account = login_.account;
  if (state_ == State::kOpeningSession) check_session_open();
  if (state_ == State::kAwaitingSlot && !account.slot) start_output();
  if (state_ == State::kAwaitingSlot && context_->sessions.is_free(account)) {
    state_ = State::kConfirmingLogin;
    Worker::post_update(login_.address.queues->from_orders, login_.address.id,
                        [](Connection& connection) { connection.confirm_login(); });
  }
  if (state_ == State::kAbortingSession && context_->sessions.is_free(account)) {
    close_connection({Cause::kHalt,
                      "trading is halted, and the engines do not answer halted orders: no order "
                      "of this connection commits from now on"});
  }
  return state_ == State::kActive && submit_backlog();
}

void OrderSession::confirm_login() try {
  session_ = context_->sessions.try_open_session(login_.account);
  state_ = session_ ? State::kOpeningSession : State::kAwaitingSlot;
  if (!session_) return;
  // The worker's report of a FIN can arrive after the open has superseded the user's next login.
  ClientInternals::set_open_condition(
      context_->client, *session_,
      [descriptor = login_.socket_descriptor] { return !has_peer_closed(descriptor); });
} catch (const std::runtime_error& error) {
  spdlog::error("{}: {}", login_.name, error.what());
  close_connection({Cause::kSessionUnavailable, "the gateway cannot open a session for the firm"});
}

void OrderSession::check_session_open() {
  const SessionStatus status = context_->client.get_status(*session_);
  if (status == SessionStatus::kOpening) return;
  if (status == SessionStatus::kClosed) return close_connection(kClientClosed);
  if (has_day_closed()) {
    login_.account.day_number = context_->client.get_trading_day(*session_);
    close_session();
    state_ = State::kAwaitingSlot;
    return;
  }
  if (status != SessionStatus::kOpen) {
    return close_connection({Cause::kSessionUnavailable, explain_refusal()});
  }
  start_output();
}

// The previous day's session stays readable, for a client that missed its end.
void OrderSession::start_output() {
  const std::uint32_t day_number = login_.account.day_number;
  const SessionNames& names = *context_->session_names;
  const std::string name = names.remove_output_generation(login_.session_name);
  login_.is_day_closed = !name.empty() && name != names.get_name(day_number);
  if (login_.is_day_closed && (day_number == 1 || name != names.get_name(day_number - 1))) {
    return close_connection(
        {Cause::kSessionUnavailable, "the current session is " + names.get_name(day_number)});
  }
  Login login = login_;
  if (login.is_day_closed) --login.account.day_number;
  login_.address.queues->orders_to_output.post_task(
      [login = std::move(login)](OutputStage& stage) { stage.start_output(login); });
  state_ = State::kActive;
}

void OrderSession::submit_orders(ByteSpan packets) {
  if (!is_waiting()) packets = packets.subspan(submit_packets(packets));
  if (state_ != State::kActive || packets.empty()) return;
  // Each byte moves at most once, so an overload does not raise the cost of an order.
  if (2 * backlog_offset_ >= backlog_.size()) {
    backlog_.erase(backlog_.begin(),
                   backlog_.begin() + std::ptrdiff_t(std::exchange(backlog_offset_, 0)));
  }
  backlog_.insert(backlog_.end(), packets.begin(), packets.end());
}

bool OrderSession::submit_backlog() {
  const std::size_t size = submit_packets(ByteSpan(backlog_).subspan(backlog_offset_));
  backlog_offset_ += size;
  if (input_end_ && !is_waiting()) close_connection(*input_end_);
  return size > 0;
}

std::size_t OrderSession::submit_packets(ByteSpan packets) {
  std::size_t size = 0;
  while (size < packets.size() && state_ == State::kActive) {
    const ByteSpan payload = std::get<Packet>(parse_packet(packets.subspan(size))).payload;
    if (!submit_order(payload)) break;
    size += kPacketHeaderSize + payload.size();
  }
  uncredited_bytes_ += size;
  if (uncredited_bytes_ >= kInputWindowBytes / 4) {
    Worker::post_update(login_.address.queues->from_orders, login_.address.id,
                        [byte_count = std::exchange(uncredited_bytes_, 0)](Connection& connection) {
                          connection.add_input_credit(byte_count);
                        });
  }
  return size;
}

bool OrderSession::submit_order(ByteSpan payload) {
  if (!login_.account.slot) [[unlikely]] {
    close_connection({Cause::kProtocolViolation, "this user only reads, and cannot send orders"});
    return true;
  }
  const SubmitStatus status =
      login_.is_day_closed ? SubmitStatus::kSessionEnded
      : context_->pause_end_time
          ? SubmitStatus::kBackPressure
          : context_->client.submit(*session_, payload, protocol::get_value(login_.address.id));
  // The report of a resume may be unread, so kHalted counts only after another poll of the client.
  is_back_pressured_ = status == SubmitStatus::kBackPressure ||
                       status == SubmitStatus::kUnavailable ||
                       (status == SubmitStatus::kHalted && !is_back_pressured_);
  if (is_back_pressured_) return false;
  waiting_time_ = {};
  if (status == SubmitStatus::kAccepted) {
    add_to_counter(login_.counters->order_count, 1);
  } else if (status == SubmitStatus::kHalted) {
    abort_halted_session();
  } else if (!login_.is_day_closed && !has_day_closed()) {
    close_connection({Cause::kSessionUnavailable, explain_refusal()});
  } else if (!std::exchange(has_discarded_order_, true)) {
    // After a close, the connection continues until the client has the rest of the day's output.
    login_.address.queues->orders_to_output.post_task(
        [address = login_.address](OutputStage& /*stage*/) {
          post_notice(address, "the session's day has closed: orders are discarded");
        });
  }
  return true;
}

void OrderSession::abort_halted_session() {
  close_session();
  state_ = State::kAbortingSession;
  waiting_time_ = {};
}

void OrderSession::handle_timer(MonotonicTime now) {
  if (state_ < State::kActive) {
    if (now < login_.deadline) return;
    return close_connection({Cause::kLoginTimeout, "login timeout: " + explain_refusal()});
  }
  const bool is_order_late = waiting_time_ >= context_->options->order_timeout;
  if (is_waiting()) waiting_time_ += kTimerInterval;
  if (state_ == State::kAbortingSession && is_order_late) {
    close_connection(
        {Cause::kOrderTimeout, "order timeout: trading is halted, and the session has not closed"});
  }
  if (state_ != State::kActive || !session_) return;
  const Client& client = context_->client;
  const bool is_outage_long = outage_time_ >= context_->options->order_timeout;
  const bool has_outage = client.get_outstanding_count(*session_) > 0 && !client.is_available();
  outage_time_ = has_outage ? outage_time_ + kTimerInterval : Duration::zero();
  // Orders that are in flight when a halt begins commit before the next timer.
  const bool had_blocked_orders =
      std::exchange(has_blocked_orders_,
                    client.get_outstanding_count(*session_) > 0 && client.is_halted(*session_));
  if (client.get_status(*session_) != SessionStatus::kOpen && !has_day_closed()) {
    close_connection({Cause::kSessionUnavailable, explain_refusal()});
  } else if (had_blocked_orders && has_blocked_orders_) {
    abort_halted_session();
  } else if (is_order_late || (has_outage && is_outage_long)) {
    close_connection({Cause::kOrderTimeout, "order timeout: " + explain_refusal()});
  }
}

void OrderSession::end_input(const Disconnection& disconnection) {
  input_end_ = disconnection;
  if (state_ < State::kActive || !is_waiting()) close_connection(disconnection);
}

void OrderSession::close_connection(const Disconnection& disconnection, std::size_t unread_bytes) {
  if (is_closed()) return;
  if (const std::size_t size = backlog_.size() - backlog_offset_ + unread_bytes;
      size != 0 && state_ == State::kActive) {
    spdlog::warn("{}: dropping {} bytes of input that the log has not taken", login_.name, size);
  }
  if (session_) close_session();
  state_ = State::kClosed;
  login_.address.queues->orders_to_output.post_task(
      [address = login_.address, disconnection](OutputStage& stage) {
        stage.stop_output(address, disconnection);
      });
}

void OrderSession::close_session() {
  context_->has_rejected_session |=
      context_->client.get_status(*session_) == SessionStatus::kRejected;
  context_->sessions.close_session(*login_.account.slot);
  session_.reset();
}

}  // namespace slotlog::gateway
