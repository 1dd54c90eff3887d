#pragma once

#include <array>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.h"
#include "crypto/signature.h"
#include "link/os/endpoint.h"

namespace slotlog::link {

enum class Role : std::uint8_t {
  kReplica,
  kMemnode,
  kFirm,
  kSubscriber,
  kOperator,
  kEngine,
  kGateway,
  // Reads public streams and the drop copies that name it, but neither the log nor engine files.
  kReader,
  // A spare, or a present or former node, that follows the membership. Its key determines its id.
  kHost
};
inline constexpr std::size_t kRoleCount = 9;

// The owner of one key. A link authenticates exactly one identity at each end.
struct PeerIdentity {
  Role role = Role::kReplica;
  std::uint32_t id = 0;

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads the generated comparison.
  auto operator<=>(const PeerIdentity&) const = default;
};

// "replica", "memnode", "firm", "subscriber", "operator", "engine", "gateway", "reader" or "host".
[[nodiscard]] std::string_view get_role_name(Role role);
// For example "firm-17".
[[nodiscard]] std::string format_identity(const PeerIdentity& identity);
// The inverse of format_identity. Throws InputError.
[[nodiscard]] PeerIdentity parse_identity(std::string_view text);

// Both ends of a link must present equal values.
struct ClusterIdentity {
  std::array<std::byte, 16> id{};
  std::uint64_t generation = 0;
  // The version of the messages that the records carry.
  std::uint32_t wire_version = 1;
  // Distinguishes two recoveries that started `generation`. 0, if it is unknown, matches any.
  std::uint64_t recovery_id = 0;
};

// Returns the pinned key of an identity, or nothing if it is unknown. Handshake threads call it.
using KeyDirectory = std::function<std::optional<crypto::PublicKey>(const PeerIdentity&)>;

struct Credentials {
  ClusterIdentity cluster;
  PeerIdentity identity;
  crypto::SecretKey secret_key;
  KeyDirectory find_public_key;
  // Optional. An acceptor's address, if it differs from the one that the process started with.
  std::function<std::optional<NetworkEndpoint>(const PeerIdentity&)> find_new_address;
  // Optional. The same for its Unix socket.
  std::function<std::optional<UnixEndpoint>(const PeerIdentity&)> find_new_socket;
  // Optional, and does not block. Reports a failed attempt or an open link to whatever follows the
  // acceptors' keys and addresses. Returns when the latest completed check of them began.
  std::function<MonotonicTime(bool has_failed)> check_membership;
  // Optional. The generation that has replaced `cluster`'s, as of the latest find_public_key().
  std::function<std::optional<std::uint64_t>()> find_later_generation;
};

// Equal at both ends of one connection and different for every other connection.
using ChannelBinding = std::array<std::byte, 32>;

}  // namespace slotlog::link
