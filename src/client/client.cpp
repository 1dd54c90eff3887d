#include "slotlog/client.h"

#include <fmt/format.h>

#include "client/client_implementation.h"
#include "client/client_internals.h"
#include "client/resumption.h"
#include "client/session_identity.h"
#include "config/config_file.h"

namespace slotlog {
namespace {

std::string describe_replicas(const ClientStatistics& statistics) {
  std::vector<std::string> problems;
  for (std::size_t replica = 0; replica < statistics.replicas.size(); ++replica) {
    const ReplicaStatistics& state = statistics.replicas[replica];
    if (state.is_live) continue;
    const std::string_view fallback = state.link_count > 0 ? "no live view" : "connecting";
    problems.push_back(fmt::format("replica-{}: {}", replica,
                                   state.connect_error.empty() ? fallback : state.connect_error));
  }
  return fmt::format("{}", fmt::join(problems, "; "));
}

// Another group's links may keep the client available while those of `group` are refused.
std::string describe_connect_failures(const client::LinkGroup& group) {
  std::string text;
  for (const protocol::ReplicaId replica : protocol::kReplicaIds) {
    if (const auto failure = group.get_channel(replica).get_connect_failure()) {
      text += "; " + client::describe_failure(*failure);
    }
  }
  return text;
}

}  // namespace

std::string_view describe_status(SubmitStatus status) {
  switch (status) {
    case SubmitStatus::kAccepted:
      return "accepted";
    case SubmitStatus::kBackPressure:
      return "back pressure: the session is opening, or is at its window or rate limit";
    case SubmitStatus::kUnavailable:
      return "unavailable: fewer than two replicas report a live view";
    case SubmitStatus::kSessionEnded:
      return "the session has ended";
    case SubmitStatus::kEmptyOrder:
      return "empty order: the payload must have 1 to 4096 bytes";
    case SubmitStatus::kOversizedOrder:
      return "oversized order: the payload must have 1 to 4096 bytes";
    case SubmitStatus::kHalted:
      return "halted: an operator has halted trading";
  }
  return "invalid status";
}

Client::Client(const ClientOptions& options)
    : implementation_(std::make_unique<Implementation>(options)) {}
Client::Client(std::unique_ptr<Implementation> implementation)
    : implementation_(std::move(implementation)) {}
Client::Client(Client&&) noexcept = default;
Client& Client::operator=(Client&&) noexcept = default;
Client::~Client() = default;

SessionHandle Client::open_session(const SessionOptions& options) {
  return implementation_->open_session(options);
}

void ClientInternals::set_open_condition(Client& client, SessionHandle session,
                                         std::function<bool()> condition) {
  client.implementation_->get_linked_session(session).get_session().set_open_condition(
      std::move(condition));
}

void Client::close_session(SessionHandle session) { implementation_->close_session(session); }

void Client::abort_session(SessionHandle session) {
  implementation_->get_linked_session(session).get_session().request_abort();
  implementation_->close_session(session);
}

void Client::release_session(SessionHandle session) { implementation_->release_session(session); }

SubmitStatus Client::submit(SessionHandle session, std::span<const std::byte> payload,
                            std::uint64_t user_data) {
  return implementation_->submit_order(session, payload, user_data);
}

void Client::flush() { implementation_->flush_links(); }

std::size_t Client::poll() { return implementation_->poll_once(); }

std::size_t Client::wait(std::chrono::nanoseconds timeout) {
  return implementation_->wait_for_event(timeout);
}

void Client::wake() { implementation_->request_wake(); }

void Client::watch_descriptor(int descriptor) { implementation_->watch_descriptor(descriptor); }

std::span<const Outcome> Client::get_outcomes() const {
  return implementation_->get_context().outcomes;
}

bool Client::is_available() const { return implementation_->is_available(); }

SessionStatus Client::get_status(SessionHandle session) const {
  return implementation_->get_linked_session(session).get_session().get_status();
}

std::string Client::explain_refusal(SessionHandle session) const {
  const SessionIdentity identity = get_identity(session);
  const SessionStatus status = get_status(session);
  const client::LinkedSession& linked = implementation_->get_linked_session(session);
  const client::SessionReports& reports = linked.get_session().get_reports();
  if (reports.get_firm_status() != protocol::FirmStatus::kActive) {
    return fmt::format("an operator has {} firm {}", get_status_name(reports.get_firm_status()),
                       identity.firm);
  }
  const client::Session& state = linked.get_session();
  if (state.has_day_closed())
    return fmt::format("trading day {} has closed", state.get_named_day());
  if (status == SessionStatus::kClosing || status == SessionStatus::kClosed) {
    return "the session was closed";
  }
  if (status == SessionStatus::kSuperseded) {
    if (!linked.get_options().number && identity.generation == 0) {
      return fmt::format("other processes use all {} session numbers of firm {}",
                         protocol::kSessionsPerFirm, identity.firm);
    }
    return fmt::format("superseded: another process opened session number {} of firm {}",
                       identity.number, identity.firm);
  }
  if (status == SessionStatus::kRejected) {
    if (reports.get_close_sequence() != 0) {
      return fmt::format(
          "the replicas closed the session: an operator suspended firm {} or changed its key",
          identity.firm);
    }
    const std::string rejection = linked.describe_rejection();
    return fmt::format("two replicas rejected firm {}: {}", identity.firm,
                       rejection.empty() ? "unknown firm or wrong key" : rejection);
  }
  if (reports.is_halted()) return std::string(describe_status(SubmitStatus::kHalted));
  if (implementation_->is_refusing()) {
    return fmt::format("{} ({})", describe_status(SubmitStatus::kUnavailable),
                       describe_replicas(get_statistics()));
  }
  if (state.is_rate_limited()) {
    return fmt::format("back pressure: firm {} is at its rate limit", identity.firm);
  }
  if (status == SessionStatus::kOpening) {
    if (const std::uint32_t day = reports.get_day_number();
        day != 0 && day < state.get_named_day()) {
      return fmt::format("trading day {} has not begun: the current day is {}",
                         state.get_named_day(), day);
    }
    return "the session's open has not committed" +
           (is_available() ? describe_connect_failures(linked.get_group())
                           : fmt::format(": fewer than two replicas are ready ({})",
                                         describe_replicas(get_statistics())));
  }
  if (state.check_order(1) == SubmitStatus::kBackPressure) {
    return fmt::format("back pressure: the session's window is full with {} outstanding orders",
                       state.get_outstanding_count());
  }
  if (!implementation_->has_credit(linked)) {
    return fmt::format(
        "back pressure: the replicas are overloaded, and the session's {} outstanding orders use "
        "up its credit",
        state.get_outstanding_count());
  }
  if (implementation_->is_congested(state)) {
    return fmt::format(
        "back pressure: the session's {} outstanding orders fill the congestion window, which "
        "grows with prompt commits",
        state.get_outstanding_count());
  }
  return linked.get_group().has_capacity(1) ? "" : "back pressure: the link's ring is full";
}

SessionIdentity Client::get_identity(SessionHandle session) const {
  return client::make_identity(implementation_->get_linked_session(session).get_session().get_id());
}

std::size_t Client::get_outstanding_count(SessionHandle session) const {
  return implementation_->get_linked_session(session).get_session().get_outstanding_count();
}

std::uint64_t Client::get_disconnect_index(SessionHandle session) const {
  return get_value(implementation_->get_linked_session(session)
                       .get_session()
                       .get_reports()
                       .get_disconnect_index());
}

bool Client::is_halted(SessionHandle session) const {
  return implementation_->get_linked_session(session).get_session().check_order(1) ==
         SubmitStatus::kHalted;
}

std::uint32_t Client::get_trading_day(SessionHandle session) const {
  return implementation_->get_linked_session(session).get_session().get_reports().get_day_number();
}

OrderResolution Client::resolve_order(SessionHandle session, const StoredOrder& order) const {
  const auto history = get_history(session, get_cluster_generation());
  return client::resolve_order(
      order, history,
      implementation_->get_linked_session(session).get_session().get_history_generation(),
      client::find_recovery(implementation_->get_context().config, order.cluster_generation));
}

std::span<const CommittedOrder> Client::get_history(
    SessionHandle session, std::optional<std::uint64_t> from_generation) const {
  const client::Session& state = implementation_->get_linked_session(session).get_session();
  if (!state.has_history()) {
    const std::string refusal = explain_refusal(session);
    throw InputError(fmt::format("session handle {} has no history: {}",
                                 protocol::get_value(session),
                                 state.fetches_history() ? refusal : "fetches_history is not set"));
  }
  client::check_resumption(implementation_->get_context().config, from_generation, std::nullopt,
                           "the history");
  return state.get_history();
}

std::uint64_t Client::get_durable_index() const {
  return get_value(implementation_->get_context().durable_index);
}

std::optional<Recovery> Client::find_recovery(std::uint64_t from_generation) const {
  const client::ClientContext& context = implementation_->get_context();
  const config::ClusterConfig current = config::load_cluster_config(context.config.directory);
  if (current.cluster_id != context.config.cluster_id) {
    throw InputError(current.directory.string() + " now holds another cluster");
  }
  const std::optional<Recovery> recovery = client::find_recovery(current, from_generation);
  const bool is_outdated =
      context.is_generation_refused && current.generation == context.config.generation;
  return is_outdated ? Recovery{.first_void_index = 1} : recovery;
}

std::uint64_t Client::get_cluster_generation() const {
  return implementation_->get_context().config.generation;
}

ClientStatistics Client::get_statistics() const { return implementation_->get_statistics(); }

}  // namespace slotlog
