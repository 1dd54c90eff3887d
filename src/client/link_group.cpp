#include "client/link_group.h"

#include <fmt/format.h>

#include <algorithm>

#include "client/linked_session.h"
#include "protocol/codec.h"
#include "protocol/message_bundle.h"
#include "ring/geometry.h"

namespace slotlog::client {
namespace {

using protocol::kReplicaIds;
using protocol::ReplicaId;

constexpr std::size_t kMaxReadsPerPass = 64;
// An attachment on a shared link costs a signature.
constexpr std::size_t kMaxAttachesPerPass = 2;
// A replica does not read a link while it verifies an Attach, so more would overrun its ring.
constexpr std::size_t kMaxUnansweredAttaches = 64;
// A lost Attach, or one with an outdated key, must not hold up the other sessions for longer.
constexpr Duration kAttachAnswerTimeout = std::chrono::milliseconds(250);
// Bounds the share of the thread that a replica can take by closing its links repeatedly.
constexpr Duration kMinAdoptionInterval = std::chrono::milliseconds(20);
constexpr Duration kAdoptionIntervalPerSession = std::chrono::microseconds(500);
// A check takes locks and copies messages, which is too slow for thousands of groups per period.
constexpr Duration kRejectionCheckInterval = std::chrono::milliseconds(100);

// A correct replica needs one credit per acknowledgment, CommittedThrough and heartbeat. Any other
// request may be answered by a whole window of acknowledgments.
constexpr std::int64_t kCreditPerOrder = 3;
constexpr std::int64_t kCreditPerOtherRequest = 2 * protocol::kSessionWindow;
constexpr std::int64_t kCreditPerMaintenance = 8;
constexpr std::size_t kBytesPerCredit = 256;
// An idle link without a backlog uses less in one pass.
constexpr std::int64_t kMinBacklogCredit = 4;

// A shared link carries bundles, and one session's window fits with a CommittedThrough per order.
constexpr std::size_t kAcknowledgmentFootprint =
    ring::get_record_footprint(1 + protocol::get_encoded_size(protocol::PreparedAcknowledgment{}));

// That of a batch of one order on an RDMA link, which is the largest.
std::uint32_t get_order_footprint(std::size_t payload_size) {
  return static_cast<std::uint32_t>(ring::get_record_footprint(
      BatchWriter::kOverhead + protocol::kOrderHeaderSize + payload_size + link::kSealBytes));
}

// Leaves room for heartbeats, queries and attachments.
std::uint32_t get_usable_bytes(std::size_t ring_bytes) {
  return static_cast<std::uint32_t>(ring_bytes - ring_bytes / 8);
}

// Not the sizes that the replicas offer: a faulty one could throttle the client with a small ring.
link::RingSizes get_ring_sizes(LinkSharing sharing) {
  return link::choose_default_ring_sizes(
      {link::Role::kReplica, link::Role::kFirm, sharing == LinkSharing::kManyFirms});
}

std::uint32_t get_max_outstanding_count(LinkSharing sharing) {
  return get_usable_bytes(get_ring_sizes(sharing).to_dialer_bytes) / kAcknowledgmentFootprint;
}

}  // namespace

LinkGroup::LinkGroup(ClientContext& context, const link::Credentials& credentials,
                     LinkSharing sharing)
    : context_(&context),
      sharing_(sharing),
      link_firm_{credentials.identity.id},
      multiplexer_(*this, get_max_outstanding_count(sharing)),
      connections_{
          {{.channel = {context.config, credentials, ReplicaId{0}, sharing, context.poller}},
           {.channel = {context.config, credentials, ReplicaId{1}, sharing, context.poller}},
           {.channel = {context.config, credentials, ReplicaId{2}, sharing, context.poller}}}},
      link_key_(credentials.secret_key.get_public_key()) {
  set_ring_limits();
}

void LinkGroup::set_ring_limits() {
  const link::RingSizes sizes = get_ring_sizes(sharing_);
  max_outstanding_ring_bytes_ = get_usable_bytes(sizes.to_acceptor_bytes);
  max_outstanding_count_ = get_max_outstanding_count(sharing_);
  max_read_credit_ = static_cast<std::int64_t>(2 * sizes.to_dialer_bytes / ring::kLineSize);
}

bool LinkGroup::admit_firm(const link::Credentials& credentials) {
  if (sharing_ != LinkSharing::kOneFirm) return sharing_ == LinkSharing::kManyFirms;
  if (protocol::FirmId{credentials.identity.id} == link_firm_) return true;
  if (count_links() > 0) return false;
  sharing_ = LinkSharing::kManyFirms;
  set_ring_limits();
  for (Connection& connection : connections_) connection.channel.request_large_rings();
  redial_with(sessions_.back()->get_credentials());
  multiplexer_.set_max_order_count(max_outstanding_count_);
  return true;
}

void LinkGroup::add_session(LinkedSession& session) {
  const auto same_firm =
      std::ranges::find(sessions_, get_firm(session.get_slot()),
                        [](const LinkedSession* other) { return get_firm(other->get_slot()); });
  if (same_firm != sessions_.end()) session.join_firm(**same_firm);
  session.set_group_index(sessions_.size());
  sessions_.push_back(&session);
  visits_.emplace_back();
  multiplexer_.add_session(session.get_session());
  // The links may need the new session's key.
  next_rejection_check_time_ = {};
  begin_transition();
}

void LinkGroup::remove_session(LinkedSession& session) {
  session.leave_firm();
  const std::size_t index = session.get_group_index();
  for (Connection& connection : connections_) {
    if (index < connection.attached_count) --connection.attached_count;
    std::erase_if(connection.attaching_sessions, [&](const PendingAttach& attach) {
      return attach.session == &session.get_session();
    });
  }
  sessions_.erase(sessions_.begin() + static_cast<std::ptrdiff_t>(index));
  visits_.erase(visits_.begin() + static_cast<std::ptrdiff_t>(index));
  for (std::size_t later = index; later < sessions_.size(); ++later) {
    sessions_[later]->set_group_index(later);
  }
  multiplexer_.remove_session(session.get_session());
}

bool LinkGroup::is_active() const {
  return count_links() > 0 || std::ranges::any_of(sessions_, [](const LinkedSession* linked) {
           return !linked->get_session().has_ended();
         });
}

bool LinkGroup::has_capacity(std::size_t payload_size) const {
  // Other sessions' small orders would otherwise keep a large one out.
  if (is_shared()) payload_size = kMaxOrderSize;
  return outstanding_count_ < max_outstanding_count_ &&
         outstanding_ring_bytes_ + get_order_footprint(payload_size) <= max_outstanding_ring_bytes_;
}

bool LinkGroup::reserve_capacity(std::size_t payload_size) {
  if (!has_capacity(payload_size)) return false;
  if (outstanding_count_++ == 0) multiplexer_.clear_batches();
  outstanding_ring_bytes_ += get_order_footprint(payload_size);
  return true;
}

void LinkGroup::release_capacity(std::size_t payload_size) {
  --outstanding_count_;
  outstanding_ring_bytes_ -= get_order_footprint(payload_size);
}

bool LinkGroup::has_unsent_output() const {
  return std::ranges::count_if(connections_, [](const Connection& connection) {
           const link::Link* link = connection.channel.get_link();
           const auto progress = link != nullptr ? link->get_send_progress() : link::SendProgress{};
           return progress.transmitted_end < progress.written_end;
         }) >= 2;
}

void LinkGroup::send_request(ReplicaId replica, ByteSpan request) {
  multiplexer_.send_request(replica, request);
}

// On shared memory, a single session's first order leaves at once. Further ones before the flush
// are a burst, which costs both ends less as one batch.
void LinkGroup::send_order(Session& session, ReplicaSet recipients, ByteSpan order) {
  multiplexer_.add_order(session, recipients, order);
  if (!std::exchange(needs_flush_, true) && sessions_.size() == 1 && context_->uses_shared_memory &&
      outstanding_count_ - 1 <= BatchDeferral::kBatchCount) {
    multiplexer_.send_batch();
  }
}

void LinkGroup::send_record(ReplicaSet recipients, ByteSpan request, std::size_t order_count) {
  const std::int64_t credit = order_count == 0
                                  ? kCreditPerOtherRequest
                                  : kCreditPerOrder * static_cast<std::int64_t>(order_count);
  for (const ReplicaId replica : context_->write_order.get_replicas()) {
    if (!recipients.contains(replica)) continue;
    Connection& connection = get_connection(replica);
    connection.channel.get_link()->send(request);
    connection.read_credit += credit;
  }
  needs_flush_ = true;
  deferral_.reset_deadline();
}

void LinkGroup::count_false_acknowledgment(ReplicaId replica) {
  ++context_->false_acknowledgment_counts[replica];
}

ByteSpan LinkGroup::get_channel_binding(ReplicaId replica) const {
  return get_channel(replica).get_link()->get_channel_binding();
}

void LinkGroup::flush_links() {
  if (!needs_flush_) return;
  multiplexer_.send_batch();
  needs_flush_ = false;
  flush_records();
}

void LinkGroup::flush_due_output(MonotonicTime now) {
  if (!needs_flush_) return;
  const std::size_t unsent_count = multiplexer_.get_unsent_count();
  const Duration max_delay = BatchDeferral::get_max_delay(
      context_->uses_shared_memory, context_->resend_policy.get_lowest_latency());
  if (context_->may_defer_batches && unsent_count > 0 &&
      deferral_.defer_batch(unsent_count, outstanding_count_ - unsent_count, max_delay, now)) {
    flush_records();
  } else {
    flush_links();
  }
}

void LinkGroup::flush_records() {
  for (const ReplicaId replica : context_->write_order.get_replicas()) {
    if (link::Link* link = get_channel(replica).get_link()) link->flush();
  }
}

void LinkGroup::prefetch_responses() const {
  for (const Connection& connection : connections_) {
    if (const link::Link* link = connection.channel.get_link()) link->prefetch_record();
  }
}

std::size_t LinkGroup::poll_links(MonotonicTime now) {
  std::size_t work_count = 0;
  for (const ReplicaId replica : kReplicaIds) {
    const link::Link* link = get_channel(replica).get_link();
    if (link != nullptr && link->has_input()) work_count += read_responses(replica, now);
  }
  if (work_count > 0) multiplexer_.apply_commit_reports(now);
  if (is_in_transition_) work_count += attach_sessions(now);
  flush_due_output(now);
  return work_count;
}

void LinkGroup::add_read_credit(std::int64_t maintenance_count) {
  for (Connection& connection : connections_) {
    connection.read_credit += maintenance_count * kCreditPerMaintenance;
  }
}

bool LinkGroup::read_backlog(MonotonicTime now) {
  bool has_backlog = false;
  for (const ReplicaId replica : kReplicaIds) {
    const Connection& connection = get_connection(replica);
    const link::Link* link = connection.channel.get_link();
    if (link == nullptr || !link->has_input() || connection.channel.is_link_outdated()) continue;
    const std::int64_t initial_credit = connection.read_credit;
    const std::size_t work_count = read_responses(replica, now);
    has_backlog |= work_count > 0 || initial_credit - connection.read_credit >= kMinBacklogCredit;
  }
  multiplexer_.apply_commit_reports(now);
  flush_links();
  return has_backlog;
}

void LinkGroup::route_response(ReplicaId replica, const protocol::Liveness& liveness,
                               MonotonicTime /*now*/) {
  // If the thread was descheduled during this pass, `now` may precede the report by more than the
  // grace period.
  context_->availability.record_report(replica, liveness, MonotonicTime::clock::now());
  granted_credit_.record_grant(replica, liveness.credit);
  deferral_.record_cost(replica, std::chrono::microseconds(liveness.batch_cost_us));
  durable_indexes_[replica] = liveness.durable_index;
  context_->durable_index = std::max(context_->durable_index, get_quorum_value(durable_indexes_));
  context_->write_order.record_leader(replica, liveness.leader);
}

// Under load a heartbeat may wait behind acknowledgments, which prove as much.
template <class Response>
void LinkGroup::route_response(ReplicaId replica, const Response& response, MonotonicTime now) {
  if constexpr (std::is_same_v<Response, protocol::BatchAcknowledgment>) {
    granted_credit_.record_grant(replica, response.credit);
    deferral_.record_cost(replica, std::chrono::microseconds(response.batch_cost_us));
  }
  if (multiplexer_.handle_response(replica, response, now)) {
    context_->availability.record_live_report(replica, now);
  }
}

std::size_t LinkGroup::read_responses(ReplicaId replica, MonotonicTime now) {
  Connection& connection = get_connection(replica);
  link::Link& link = *connection.channel.get_link();
  std::size_t work_count = 0;
  const auto handle_message = [&](ByteSpan message) {
    connection.read_credit -= static_cast<std::int64_t>(1 + message.size() / kBytesPerCredit);
    const bool is_valid =
        protocol::dispatch_message<protocol::ClientResponse>(message, [&](const auto& response) {
          work_count += !std::is_same_v<decltype(response), const protocol::Liveness&>;
          route_response(replica, response, now);
        });
    if (!is_valid) connection.channel.count_malformed_message();
  };
  for (std::size_t read_count = 0; read_count < kMaxReadsPerPass; ++read_count) {
    if (connection.read_credit <= 0) return work_count;
    const std::optional<ByteSpan> record = link.receive(context_->receive_buffer);
    if (!record) {
      --connection.read_credit;
      return work_count;
    }
    protocol::ClientMessageBundle::visit_messages(*record, handle_message);
    if (!link.has_input()) return work_count;
  }
  return work_count + 1;
}

std::size_t LinkGroup::maintain_group(MonotonicTime now) {
  prefetch_responses();
  std::size_t work_count = 0;
  for (const ReplicaId replica : kReplicaIds) work_count += maintain_connection(replica, now);
  multiplexer_.apply_commit_reports(now);
  work_count += attach_sessions(now);
  detect_rejection(now);
  maintain_sessions(now);
  flush_due_output(now);
  // A session whose number is in use continues with the next one, on these links.
  if (!is_shared() && sessions_.front()->get_session().has_ended() &&
      context_->colliding_sessions.empty()) {
    for (Connection& connection : connections_) connection.channel.close_channel();
  }
  return work_count;
}

std::size_t LinkGroup::maintain_connection(ReplicaId replica, MonotonicTime now) {
  Connection& connection = get_connection(replica);
  if (const link::Link* link = connection.channel.get_link()) {
    connection.read_credit =
        std::min(connection.read_credit + kCreditPerMaintenance, max_read_credit_);
    if (!connection.channel.is_link_outdated()) {
      const bool is_closed = link->is_closed();
      const std::size_t work_count = read_responses(replica, now);
      if (!is_closed || work_count > 0) return work_count;
    }
    context_->closing_replicas.set_replica(replica);
    drop_link(replica);
  }
  // Without two links nothing commits, and a delay would cause disconnect entries.
  if (now < connection.next_adoption_time && count_links() >= 2) return 0;
  if (!connection.channel.adopt_link()) return 0;
  if (count_links() >= 2) context_->is_generation_refused = false;
  connection.attached_count = 0;
  connection.attaching_sessions.clear();
  connection.read_credit = max_read_credit_;
  connection.next_adoption_time =
      now + kMinAdoptionInterval + kAdoptionIntervalPerSession * static_cast<int>(sessions_.size());
  return 1;
}

void LinkGroup::drop_link(ReplicaId replica) {
  multiplexer_.handle_disconnect(replica, MonotonicTime::clock::now());
  durable_indexes_[replica] = {};
  granted_credit_.forget_grant(replica);
  deferral_.record_cost(replica, {});
  get_connection(replica).channel.drop_link();
}

std::size_t LinkGroup::attach_sessions(MonotonicTime now) {
  std::size_t attach_count = 0;
  for (const ReplicaId replica : kReplicaIds) {
    Connection& connection = get_connection(replica);
    if (connection.channel.get_link() == nullptr) continue;
    const std::size_t end =
        std::min(sessions_.size(), connection.attached_count + kMaxAttachesPerPass);
    std::vector<PendingAttach>& attaching = connection.attaching_sessions;
    if (connection.attached_count < end && attaching.size() == kMaxUnansweredAttaches) {
      std::erase_if(attaching, [&](const PendingAttach& attach) {
        return now >= attach.expiry_time || !attach.session->is_attaching(replica);
      });
    }
    for (; connection.attached_count < end && attaching.size() < kMaxUnansweredAttaches;
         ++attach_count) {
      Session& session = sessions_[connection.attached_count++]->get_session();
      session.handle_connect(replica, now);
      attaching.push_back({&session, now + kAttachAnswerTimeout});
    }
  }
  return attach_count;
}

std::size_t LinkGroup::count_links() const {
  return std::ranges::count_if(connections_, [](const Connection& connection) {
    return connection.channel.get_link() != nullptr;
  });
}

void LinkGroup::detect_rejection(MonotonicTime now) {
  if (count_links() == protocol::kReplicaCount || now < next_rejection_check_time_) return;
  next_rejection_check_time_ = now + kRejectionCheckInterval;
  for (Connection& connection : connections_) replace_refused_dialer(connection.channel);
  std::vector<std::string> reasons;
  bool is_key_refused = false;
  int other_generation_count = 0;
  for (const ReplicaId replica : kReplicaIds) {
    const auto failure = get_channel(replica).get_connect_failure();
    if (failure && link::is_permanent(failure->reason)) {
      const bool is_about_key = link::is_key_refusal(failure->reason);
      if (is_about_key && get_channel(replica).get_dialer_key() != link_key_) continue;
      is_key_refused |= is_about_key;
      other_generation_count += failure->reason == link::FailureReason::kOtherGeneration;
      reasons.push_back(
          fmt::format("replica-{}: {}", get_value(replica), describe_failure(*failure)));
    }
  }
  context_->is_generation_refused |= other_generation_count >= 2;
  if (reasons.size() >= 2) {
    reject_sessions(fmt::format("{}", fmt::join(reasons, "; ")), is_key_refused);
  }
}

// One firm's exhausted quota must not lock out the others, so the next firm in order of id dials.
void LinkGroup::replace_refused_dialer(ReplicaChannel& channel) {
  const auto failure = channel.get_connect_failure();
  const bool is_substitute_refused =
      failure && link::is_key_refusal(failure->reason) && channel.get_dialer_key() != link_key_;
  if (!is_substitute_refused && !channel.needs_other_quota()) return;
  const LinkedSession* successor = std::ranges::min(sessions_, {}, [&](LinkedSession* linked) {
    return std::pair(linked->get_session().has_ended(),
                     linked->get_credentials().identity.id - channel.get_dialer_id() - 1);
  });
  const link::Credentials& credentials = successor->get_credentials();
  if (is_substitute_refused && count_links() < 2) {
    // A rejection needs two refusals of one key.
    redial_with(credentials);
  } else if (credentials.identity.id != channel.get_dialer_id()) {
    channel.dial_with(credentials);
  }
}

// One firm's revoked key must not end the other firms' sessions, so the links take another key.
void LinkGroup::reject_sessions(const std::string& reason, bool is_only_key_refused) {
  const link::Credentials* successor = nullptr;
  for (LinkedSession* linked : sessions_) {
    const link::Credentials& credentials = linked->get_credentials();
    if (!is_only_key_refused || credentials.secret_key.get_public_key() == link_key_) {
      linked->reject_session(reason);
    } else if (!linked->get_session().has_ended()) {
      successor = &credentials;
    }
  }
  if (successor != nullptr) redial_with(*successor);
}

void LinkGroup::redial_with(const link::Credentials& credentials) {
  link_firm_ = protocol::FirmId{credentials.identity.id};
  link_key_ = credentials.secret_key.get_public_key();
  for (const ReplicaId replica : kReplicaIds) {
    drop_link(replica);
    get_connection(replica).channel.dial_with(credentials);
  }
}

void LinkGroup::request_all_visits() {
  for (std::size_t index = 0; index < visits_.size(); ++index) request_visit(index);
}

void LinkGroup::maintain_sessions(MonotonicTime now) {
  is_in_transition_ = std::ranges::any_of(connections_, [&](const Connection& connection) {
    return connection.channel.get_link() != nullptr && connection.attached_count < sessions_.size();
  });
  for (std::size_t index = 0; index < visits_.size(); ++index) {
    if (now < visits_[index].time && !visits_[index].has_orders) continue;
    Session& session = sessions_[index]->get_session();
    if (now >= session.get_deadline()) session.handle_timers(now);
    sessions_[index]->publish_status();
    const bool is_halted = session.get_reports().is_halted() && !session.has_ended();
    if (!is_halted && !session.is_awaiting_response()) visits_[index].time = session.get_deadline();
    is_in_transition_ |= session.is_awaiting_response() && session.get_outstanding_count() == 0 &&
                         count_links() >= 2;
    // Each pass must look for the resume, or submit() would refuse orders after it.
    is_in_transition_ |= is_halted;
  }
}

void LinkGroup::restart_timers(MonotonicTime now) {
  for (LinkedSession* linked : sessions_) linked->get_session().restart_timers(now);
  request_all_visits();
}

}  // namespace slotlog::client
