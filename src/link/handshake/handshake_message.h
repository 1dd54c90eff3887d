#pragma once

#include <array>
#include <boost/endian/arithmetic.hpp>
#include <cstddef>
#include <cstring>
#include <type_traits>

#include "crypto/signature.h"

// The handshake's wire format. Every message is one zero-padded frame, and integers are
// little-endian. The frame size and the preamble stay the same in all versions.
namespace slotlog::link {

inline constexpr std::uint16_t kHandshakeVersion = 3;
inline constexpr std::uint32_t kHandshakeMagic = 0x474F4C53;  // "SLOG"

using HandshakeFrame = std::array<std::byte, 160>;
using HandshakeNonce = std::array<std::byte, 32>;

struct Preamble {
  boost::endian::little_uint32_t magic;
  boost::endian::little_uint16_t handshake_version;
  boost::endian::little_uint16_t ring_version;
  boost::endian::little_uint32_t wire_version;
  // Zero, or the FailureReason for which the sender ends the handshake.
  std::uint8_t refusal;
  std::array<std::byte, 16> cluster_id;
  boost::endian::little_uint64_t generation;
};

// 1. Dialer to acceptor.
struct HelloMessage {
  Preamble preamble;
  std::uint8_t role;
  boost::endian::little_uint32_t id;
  std::uint8_t carries_many_sessions;
  HandshakeNonce nonce;
  std::uint8_t uses_rdma;
  std::uint8_t link_index;
  boost::endian::little_uint64_t recovery_id;
};

// 2. Acceptor to dialer. The signature covers the hello and these terms.
struct ChallengeTerms {
  std::uint8_t role;
  boost::endian::little_uint32_t id;
  boost::endian::little_uint32_t to_acceptor_bytes;
  boost::endian::little_uint32_t to_dialer_bytes;
  HandshakeNonce nonce;
};

struct ChallengeMessage {
  Preamble preamble;
  ChallengeTerms terms;
  crypto::Signature signature;
};

// 3. Dialer to acceptor. The signature covers the same data.
struct ProofMessage {
  Preamble preamble;
  crypto::Signature signature;
};

// The remaining messages, and any refusal, are a preamble, to which a channel may append:
// 4. The acceptor offers its inbound ring.
// 5. The dialer has attached to it, and offers its own.
// 6. The acceptor has attached to that.

template <typename Message>
concept HandshakeMessage = std::is_trivially_copyable_v<Message> && alignof(Message) == 1 &&
                           sizeof(Message) <= sizeof(HandshakeFrame);

template <HandshakeMessage Message>
[[nodiscard]] HandshakeFrame encode_frame(const Message& message) {
  HandshakeFrame frame{};
  std::memcpy(frame.data(), &message, sizeof(message));
  return frame;
}

// The caller validates the fields.
template <HandshakeMessage Message>
[[nodiscard]] Message decode_frame(const HandshakeFrame& frame) {
  Message message{};
  std::memcpy(&message, frame.data(), sizeof(message));
  return message;
}

}  // namespace slotlog::link
