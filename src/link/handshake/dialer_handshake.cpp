#include "link/handshake/dialer_handshake.h"

#include <fmt/format.h>

#include <utility>

namespace slotlog::link {

DialerHandshake::DialerHandshake(std::unique_ptr<Channel> channel, const Credentials& credentials,
                                 const DialRequest& request)
    : Handshake(std::move(channel), credentials), request_(request) {}

void DialerHandshake::handle_channel_open() {
  if (get_channel().contradicts_acceptor_key(request_.peer_key)) return reject_acceptor();
  const PeerIdentity& identity = get_credentials().identity;
  HelloMessage hello{.preamble = make_preamble(),
                     .role = static_cast<std::uint8_t>(identity.role),
                     .id = identity.id,
                     .carries_many_sessions = request_.carries_many_sessions,
                     .uses_rdma = get_channel().uses_rdma(),
                     .link_index = request_.link_index,
                     .recovery_id = get_credentials().cluster.recovery_id};
  crypto::fill_random(hello.nonce);
  hello_ = encode_frame(hello);
  send_frame(hello_);
}

void DialerHandshake::handle_frame(std::size_t index, const HandshakeFrame& frame) {
  if (index == 0) {
    handle_challenge(decode_frame<ChallengeMessage>(frame));
  } else if (index == 1) {
    if (attach_outbound_ring()) offer_inbound_ring();
  } else {
    finish_handshake();
  }
}

void DialerHandshake::handle_challenge(const ChallengeMessage& challenge) {
  const ChallengeTerms& terms = challenge.terms;
  bind_transcript(hello_, terms);
  if (terms.role != static_cast<std::uint8_t>(request_.peer.role) || terms.id != request_.peer.id ||
      !verify_transcript(Side::kAcceptor, request_.peer_key, challenge.signature)) {
    return reject_acceptor();
  }
  const RingSizes& limit = request_.max_ring_sizes;
  if (!is_valid_ring_size(terms.to_acceptor_bytes) || !is_valid_ring_size(terms.to_dialer_bytes) ||
      terms.to_acceptor_bytes > limit.to_acceptor_bytes ||
      terms.to_dialer_bytes > limit.to_dialer_bytes) {
    return fail_handshake(
        FailureReason::kMalformedHandshake,
        fmt::format(
            "the peer chose invalid ring sizes of {} and {} bytes, expected at most {} and {}",
            terms.to_acceptor_bytes.value(), terms.to_dialer_bytes.value(), limit.to_acceptor_bytes,
            limit.to_dialer_bytes));
  }
  LinkParameters& parameters = get_parameters();
  parameters.peer = request_.peer;
  parameters.peer_key = request_.peer_key;
  parameters.link_index = request_.link_index;
  parameters.inbound_ring_bytes = terms.to_dialer_bytes;
  parameters.outbound_ring_bytes = terms.to_acceptor_bytes;
  send_frame(encode_frame(ProofMessage{make_preamble(), sign_transcript(Side::kDialer)}));
}

void DialerHandshake::reject_acceptor() {
  fail_handshake(FailureReason::kWrongAcceptor,
                 fmt::format("the listening process did not prove the key that is pinned for {}",
                             format_identity(request_.peer)));
}

}  // namespace slotlog::link
