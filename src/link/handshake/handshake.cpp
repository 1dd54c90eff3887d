#include "link/handshake/handshake.h"

#include <fmt/format.h>

#include <system_error>
#include <utility>

namespace slotlog::link {
namespace {

constexpr std::string_view kTranscriptLabel = "slotlog link transcript";
constexpr std::string_view kAcceptorLabel = "slotlog link acceptor key proof";
constexpr std::string_view kDialerLabel = "slotlog link dialer key proof";

// The label keeps a proof from being valid in the other direction or as any other statement.
ByteVector make_proof_statement(Side signer, const ChannelBinding& binding) {
  const ByteSpan label =
      std::as_bytes(std::span(signer == Side::kAcceptor ? kAcceptorLabel : kDialerLabel));
  ByteVector statement(label.begin(), label.end());
  statement.insert(statement.end(), binding.begin(), binding.end());
  return statement;
}

std::string format_versions(const Preamble& preamble) {
  return fmt::format("handshake {}, ring {}, wire {}", preamble.handshake_version.value(),
                     preamble.ring_version.value(), preamble.wire_version.value());
}

std::optional<FailureReason> find_mismatch(const Preamble& own, const Preamble& peer) {
  if (peer.magic != own.magic) return FailureReason::kMalformedHandshake;
  if (peer.handshake_version != own.handshake_version || peer.ring_version != own.ring_version ||
      peer.wire_version != own.wire_version) {
    return FailureReason::kOtherVersion;
  }
  if (peer.cluster_id != own.cluster_id) return FailureReason::kOtherCluster;
  if (peer.generation != own.generation) return FailureReason::kOtherGeneration;
  return std::nullopt;
}

FailureReason decode_refusal(std::uint8_t value) {
  const auto reason = static_cast<FailureReason>(value);
  const bool is_valid =
      (reason >= FailureReason::kOutOfResources && reason <= FailureReason::kWrongKey) ||
      reason == FailureReason::kRdmaNotAccepted || reason == FailureReason::kKeysOutdated;
  return is_valid ? reason : FailureReason::kMalformedHandshake;
}

}  // namespace

Handshake::Handshake(std::unique_ptr<Channel> channel, const Credentials& credentials)
    : channel_(std::move(channel)), credentials_(&credentials) {}

ChannelStatus Handshake::advance_handshake() {
  try {
    const ChannelStatus status = run_steps();
    if (status == ChannelStatus::kFailed) {
      fail_handshake(FailureReason::kUnreachable, "the connection ended during the handshake");
    }
    return status;
  } catch (const std::system_error& error) {
    // Only a failed connect or TLS handshake is thrown before the channel is open.
    fail_handshake(is_channel_open_ ? FailureReason::kOutOfResources : FailureReason::kUnreachable,
                   error.what());
    if (is_channel_open_) refuse_peer(FailureReason::kOutOfResources);
    return ChannelStatus::kFailed;
  }
}

ChannelStatus Handshake::run_steps() {
  if (!is_channel_open_) {
    const ChannelStatus status = channel_->open_channel();
    if (status != ChannelStatus::kDone) return status;
    is_channel_open_ = true;
    handle_channel_open();
  }
  while (!failure_ && !is_finished_) {
    if (poll_deferred_answer()) return ChannelStatus::kPollAgain;
    if (failure_) break;
    HandshakeFrame frame;
    const ChannelStatus status = channel_->receive_frame(frame);
    if (status != ChannelStatus::kDone) return status;
    if (check_preamble(decode_frame<Preamble>(frame))) handle_frame(received_frame_count_++, frame);
  }
  if (failure_) return ChannelStatus::kFailed;
  std::string failure;
  const ChannelStatus status = channel_->probe_data_path(failure);
  if (status == ChannelStatus::kFailed) fail_handshake(FailureReason::kRdmaPathFailed, failure);
  return status;
}

std::unique_ptr<Link> Handshake::create_link(Connection::Hooks hooks) {
  try {
    parameters_.is_between_replicas = get_credentials().identity.role == Role::kReplica &&
                                      parameters_.peer.role == Role::kReplica;
    auto link = channel_->create_link(parameters_, std::move(hooks));
    if (!link) fail_handshake(FailureReason::kMalformedHandshake, "the ring cannot be sealed");
    return link;
  } catch (const std::system_error& error) {
    fail_handshake(FailureReason::kOutOfResources, error.what());
    return nullptr;
  }
}

void Handshake::fail_handshake(FailureReason reason, std::string message) {
  if (!failure_) failure_ = ConnectFailure{reason, std::move(message)};
}

Preamble Handshake::make_preamble() const {
  const ClusterIdentity& cluster = credentials_->cluster;
  return {.magic = kHandshakeMagic,
          .handshake_version = kHandshakeVersion,
          .ring_version = static_cast<std::uint16_t>(ring::kFormatVersion),
          .wire_version = cluster.wire_version,
          .refusal = 0,
          .cluster_id = cluster.id,
          .generation = cluster.generation};
}

bool Handshake::check_preamble(const Preamble& preamble) {
  peer_preamble_ = preamble;
  if (const auto mismatch = find_mismatch(make_preamble(), preamble)) {
    refuse_peer(*mismatch);
  } else if (preamble.refusal != 0) {
    const FailureReason reason = decode_refusal(preamble.refusal);
    fail_handshake(reason, describe_refusal(reason, preamble));
  }
  return !failure_;
}

void Handshake::send_frame(const HandshakeFrame& frame) {
  if (!channel_->send_frame(frame)) {
    fail_handshake(FailureReason::kUnreachable, "the connection ended during the handshake");
  }
}

void Handshake::refuse_peer(FailureReason reason) {
  fail_handshake(reason, describe_refusal(reason, peer_preamble_));
  Preamble refusal = make_preamble();
  refusal.refusal = static_cast<std::uint8_t>(reason);
  send_frame(encode_frame(refusal));
}

// Worded for the dialer, which is the end that reports failures.
std::string Handshake::describe_refusal(FailureReason reason, const Preamble& peer) const {
  const PeerIdentity& identity = credentials_->identity;
  switch (reason) {
    case FailureReason::kOutOfResources:
      return fmt::format(
          "the peer has no memory or link quota left for {}; {}", format_identity(identity),
          identity.role == Role::kSubscriber
              ? "one key allows 31 readers, so add another with `slotlog add-subscriber`"
              : "firm_link_memory_bytes limits all firms together");
    case FailureReason::kOtherVersion:
      return fmt::format("version mismatch: the peer uses {}; this process uses {}",
                         format_versions(peer), format_versions(make_preamble()));
    case FailureReason::kOtherCluster:
      return "the peer belongs to another cluster";
    case FailureReason::kOtherGeneration:
      if (peer.generation == credentials_->cluster.generation) {
        return fmt::format(
            "the peer and cluster.toml have cluster generation {} from two different recoveries",
            peer.generation.value());
      }
      return fmt::format("the peer runs cluster generation {}, but cluster.toml has generation {}",
                         peer.generation.value(), credentials_->cluster.generation);
    case FailureReason::kUnknownIdentity:
      return fmt::format("unknown {}: the peer has no key for {}, or has revoked it",
                         get_role_name(identity.role), format_identity(identity));
    case FailureReason::kRoleNotAllowed:
      return fmt::format("role {} is not allowed to connect", get_role_name(identity.role));
    case FailureReason::kWrongKey:
      return fmt::format("wrong key: the peer pins another key for {}", format_identity(identity));
    case FailureReason::kKeysOutdated:
      return fmt::format(
          "the peer cannot confirm the key of {} until it has caught up with a working cluster",
          format_identity(identity));
    case FailureReason::kRdmaNotAccepted:
      return "the peer accepts no RDMA links: no transport in its cluster.toml is \"rdma\"";
    default:
      return "the peer sent a malformed handshake";
  }
}

void Handshake::offer_inbound_ring() {
  channel_->create_inbound_ring(parameters_);
  send_frame(encode_frame(make_preamble()));
}

bool Handshake::attach_outbound_ring() {
  if (channel_->attach_outbound_ring(parameters_)) return true;
  fail_handshake(
      FailureReason::kMalformedHandshake,
      "no sealed region of the agreed size arrived; the descriptor limit may be reached");
  return false;
}

void Handshake::bind_transcript(const HandshakeFrame& hello, const ChallengeTerms& terms) {
  parameters_.channel_binding =
      crypto::compute_digest({std::as_bytes(std::span(kTranscriptLabel)), channel_->get_context(),
                              hello, encode_frame(terms)});
}

crypto::Signature Handshake::sign_transcript(Side signer) const {
  return credentials_->secret_key.sign_message(
      make_proof_statement(signer, parameters_.channel_binding));
}

bool Handshake::verify_transcript(Side signer, const crypto::PublicKey& key,
                                  const crypto::Signature& signature) const {
  return crypto::verify_signature(key, make_proof_statement(signer, parameters_.channel_binding),
                                  signature);
}

}  // namespace slotlog::link
