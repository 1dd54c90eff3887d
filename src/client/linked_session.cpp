#include "client/linked_session.h"

#include <fmt/format.h>

#include "client/link_group.h"
#include "protocol/codec.h"

namespace slotlog::client {
namespace {

// A client signs but verifies nothing, so it needs no public keys.
std::unique_ptr<protocol::Keyring> make_signing_keyring(const crypto::SecretKey& key) {
  return std::make_unique<protocol::Ed25519Keyring>(key, protocol::PerReplica<crypto::PublicKey>{},
                                                    std::vector<crypto::PublicKey>{});
}

std::unique_ptr<protocol::Authenticator> make_authenticator(const link::Credentials& credentials,
                                                            const protocol::Keyring& keyring) {
  return std::make_unique<protocol::Authenticator>(
      protocol::Authenticator({credentials.cluster.id, credentials.cluster.generation}, keyring));
}

// Heartbeats also bring a session's share of its firm's rate limit up to date.
Duration get_heartbeat_interval(const config::Settings& settings) {
  constexpr Duration kMaxInterval = std::chrono::seconds(1);
  constexpr int kHeartbeatsPerTimeout = 5;
  const Duration interval = settings.disconnect_timeout / kHeartbeatsPerTimeout;
  return interval == Duration{} ? kMaxInterval : std::min(interval, kMaxInterval);
}

// A restarted process should get the number of its predecessor, whose links may not have closed
// yet. A history is useless under another number, so it also waits for a host that has crashed.
Duration get_slot_timeout(const config::Settings& settings, const SessionOptions& options) {
  return std::chrono::seconds(1) +
         (options.fetches_history ? settings.disconnect_timeout : Duration{});
}

}  // namespace

LinkedSession::LinkedSession(ClientContext& context, LinkGroup& group, SessionHandle handle,
                             const link::Credentials& credentials, SessionNumberLock number_lock,
                             const SessionOptions& options)
    : context_(&context),
      group_(&group),
      handle_(handle),
      slot_(protocol::make_session_slot(protocol::FirmId{credentials.identity.id},
                                        number_lock.get_number())),
      number_lock_(std::move(number_lock)),
      credentials_(std::make_unique<const link::Credentials>(credentials)),
      keyring_(make_signing_keyring(credentials.secret_key)),
      authenticator_(make_authenticator(credentials, *keyring_)),
      session_({slot_, generate_nonce(), options.fetches_history,
                get_heartbeat_interval(context.config.settings), context.order_pool,
                options.trading_day},
               *authenticator_, context.resend_policy, *this),
      options_(options) {
  if (!options.number) {
    session_.forbid_superseding(get_slot_timeout(context.config.settings, options));
  } else if (!options.may_supersede) {
    session_.forbid_superseding();
  }
}

void LinkedSession::leave_firm() {
  LinkedSession* previous = this;
  while (previous->next_of_firm_ != this) previous = previous->next_of_firm_;
  previous->next_of_firm_ = next_of_firm_;
  next_of_firm_ = this;
}

std::size_t LinkedSession::count_busy_sessions_of_firm() const {
  std::size_t session_count = 1;
  for (const LinkedSession* other = next_of_firm_; other != this; other = other->next_of_firm_) {
    session_count += other->session_.get_outstanding_count() > 0;
  }
  return session_count;
}

void LinkedSession::publish_status() {
  group_->request_visit(group_index_);
  const SessionStatus status = session_.get_status();
  if (status == published_status_ && session_.get_notice_count() == published_notice_count_) return;
  published_status_ = status;
  published_notice_count_ = session_.get_notice_count();
  ++context_->status_change_count;
  if (session_.has_ended()) number_lock_.release_lock();
}

std::string LinkedSession::describe_rejection() const {
  if (!session_.has_wrong_lane()) return rejection_;
  return fmt::format(
      "lane_count is {} in this client's cluster.toml, but differs on the replicas; copy their "
      "cluster.toml to {}",
      context_->config.settings.lane_count, context_->config.directory.string());
}

void LinkedSession::reject_session(const std::string& reason) {
  if (session_.has_ended()) return;
  rejection_ = reason;
  session_.reject_session();
}

void LinkedSession::send_request(protocol::ReplicaId replica, ByteSpan request) {
  group_->request_visit(group_index_);
  group_->send_request(replica, request);
}

void LinkedSession::send_order(ReplicaSet recipients, ByteSpan order) {
  group_->set_has_orders(group_index_, true);
  group_->send_order(session_, recipients, order);
}

link::SendProgress LinkedSession::get_send_progress(protocol::ReplicaId replica) const {
  return group_->get_channel(replica).get_link()->get_send_progress();
}

void LinkedSession::report_commit(MonotonicTime now, MonotonicTime send_time) {
  group_->get_queue_progress().record_commit(now, send_time);
}

void LinkedSession::report_resend(MonotonicTime now) {
  group_->get_queue_progress().record_resend(now);
}

bool LinkedSession::is_order_queued(MonotonicTime send_time, MonotonicTime now) const {
  return group_->get_queue_progress().is_queued(send_time, context_->resend_policy.get_timeout(),
                                                now);
}

void LinkedSession::send_attach(protocol::ReplicaId replica) {
  send_attach_message(replica, /*is_probe=*/false);
}

void LinkedSession::send_key_proof(protocol::ReplicaId replica) {
  if (needs_key_proof(replica)) send_attach_message(replica, /*is_probe=*/true);
}

void LinkedSession::report_slot_in_use() {
  if (!options_.number) context_->colliding_sessions.push_back(handle_);
}

bool LinkedSession::needs_key_proof(protocol::ReplicaId replica) const {
  return get_value(get_firm(slot_)) != group_->get_channel(replica).get_dialer_id();
}

void LinkedSession::send_attach_message(protocol::ReplicaId replica, bool is_probe) {
  protocol::Attach attach{.slot = slot_, .is_probe = is_probe};
  if (needs_key_proof(replica)) {
    attach.signature = authenticator_->sign_attach(slot_, group_->get_channel_binding(replica));
  }
  ByteVector buffer;
  send_request(replica, protocol::encode_message<protocol::ClientRequest>(attach, buffer));
}

void LinkedSession::report_result(const OrderResult& result) {
  group_->release_capacity(result.payload_size);
  group_->set_has_orders(group_index_, session_.get_outstanding_count() > 0);
  context_->outcomes.push_back({.session = handle_,
                                .is_committed = result.index != protocol::LogIndex{},
                                .sequence = result.sequence,
                                .index = get_value(result.index),
                                .user_data = result.user_data});
}

void LinkedSession::count_false_acknowledgment(protocol::ReplicaId replica) {
  ++context_->false_acknowledgment_counts[replica];
}

}  // namespace slotlog::client
