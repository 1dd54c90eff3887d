#include "link/handshake/acceptor_handshake.h"

#include <algorithm>
#include <utility>

namespace slotlog::link {
namespace {

constexpr Duration kRefusalPollInterval = std::chrono::milliseconds(10);
constexpr Duration kMaxRefusalDelay = std::chrono::milliseconds(500);

}  // namespace

AcceptorHandshake::AcceptorHandshake(std::unique_ptr<Channel> channel,
                                     const Credentials& credentials, const AcceptPolicy& policy)
    : Handshake(std::move(channel), credentials), policy_(&policy) {}

void AcceptorHandshake::handle_frame(std::size_t index, const HandshakeFrame& frame) {
  if (index == 0) {
    handle_hello(frame);
  } else if (index == 1) {
    handle_proof(decode_frame<ProofMessage>(frame));
  } else if (attach_outbound_ring()) {
    send_frame(encode_frame(make_preamble()));
    finish_handshake();
  }
}

void AcceptorHandshake::handle_hello(const HandshakeFrame& frame) {
  const auto hello = decode_frame<HelloMessage>(frame);
  if (hello.role >= kRoleCount) return refuse_peer(FailureReason::kMalformedHandshake);
  const PeerIdentity peer{static_cast<Role>(hello.role), hello.id};
  if (std::ranges::count(policy_->allowed_roles, peer.role) == 0) {
    return refuse_peer(FailureReason::kRoleNotAllowed);
  }
  const std::uint64_t recovery_id = get_credentials().cluster.recovery_id;
  if (hello.recovery_id != 0 && recovery_id != 0 && hello.recovery_id != recovery_id) {
    return refuse_peer(FailureReason::kOtherGeneration);
  }
  const auto key = get_credentials().find_public_key(peer);
  if (!key) return refuse_key(peer, std::nullopt);
  peer_key_ = *key;
  if (hello.uses_rdma != 0 && !get_channel().select_rdma()) {
    return refuse_peer(FailureReason::kRdmaNotAccepted);
  }

  const RingSizes sizes =
      policy_->choose_ring_sizes({.acceptor_role = get_credentials().identity.role,
                                  .dialer_role = peer.role,
                                  .carries_many_sessions = hello.carries_many_sessions != 0,
                                  .link_index = hello.link_index});
  get_parameters() = {.peer = peer,
                      .inbound_ring_bytes = sizes.to_acceptor_bytes,
                      .outbound_ring_bytes = sizes.to_dialer_bytes,
                      .peer_key = *key,
                      .link_index = hello.link_index};
  send_challenge(frame, sizes);
}

void AcceptorHandshake::send_challenge(const HandshakeFrame& hello, const RingSizes& sizes) {
  const PeerIdentity& identity = get_credentials().identity;
  ChallengeTerms terms{.role = static_cast<std::uint8_t>(identity.role),
                       .id = identity.id,
                       .to_acceptor_bytes = static_cast<std::uint32_t>(sizes.to_acceptor_bytes),
                       .to_dialer_bytes = static_cast<std::uint32_t>(sizes.to_dialer_bytes)};
  crypto::fill_random(terms.nonce);
  bind_transcript(hello, terms);
  send_frame(
      encode_frame(ChallengeMessage{make_preamble(), terms, sign_transcript(Side::kAcceptor)}));
}

void AcceptorHandshake::handle_proof(const ProofMessage& proof) {
  if (!verify_transcript(Side::kDialer, peer_key_, proof.signature)) {
    return refuse_key(get_parameters().peer, peer_key_);
  }
  const LinkParameters& parameters = get_parameters();
  reservation_ = policy_->reserve_quota(
      parameters.peer, peer_key_, parameters.inbound_ring_bytes + parameters.outbound_ring_bytes);
  if (!reservation_) return refuse_peer(FailureReason::kOutOfResources);
  get_channel().set_reservation(reservation_);
  offer_inbound_ring();
}

void AcceptorHandshake::refuse_key(const PeerIdentity& peer,
                                   const std::optional<crypto::PublicKey>& pinned_key) {
  deferred_refusal_ = DeferredRefusal{peer, pinned_key, MonotonicTime::clock::now()};
}

// The time is read before the key, so that the key is at least as recent.
bool AcceptorHandshake::poll_deferred_answer() {
  if (!deferred_refusal_) return false;
  const auto& [peer, pinned_key, time] = *deferred_refusal_;
  const bool is_current = !policy_->get_key_time || policy_->get_key_time(peer) >= time;
  const bool is_unchanged = get_credentials().find_public_key(peer) == pinned_key;
  if (is_current && is_unchanged) {
    refuse_peer(pinned_key ? FailureReason::kWrongKey : FailureReason::kUnknownIdentity);
  } else if (!is_unchanged || MonotonicTime::clock::now() >= time + kMaxRefusalDelay) {
    refuse_peer(FailureReason::kKeysOutdated);
  }
  return !get_failure();
}

Duration AcceptorHandshake::get_poll_interval() const {
  return deferred_refusal_ ? kRefusalPollInterval : Handshake::get_poll_interval();
}

}  // namespace slotlog::link
