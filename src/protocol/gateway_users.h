#pragma once

#include <optional>
#include <set>
#include <vector>

#include "base/shared_map.h"
#include "crypto/password_hash.h"
#include "protocol/ids.h"
#include "slotlog/administration.h"

// The SoupBinTCP users, as the log's commands have set them.
namespace slotlog::protocol {

// Upper-case letters and digits, padded with zeros.
using GatewayUserName = std::array<std::byte, 6>;

// An IPv4 address is mapped to ::ffff:0:0/96.
using IpAddress = std::array<std::byte, 16>;

struct SourceNetwork {
  IpAddress address{};
  // 0 if the entry is unused.
  std::uint8_t prefix_length = 0;

  bool operator==(const SourceNetwork&) const = default;
};

constexpr bool is_valid(const SourceNetwork& network) { return network.prefix_length <= 128; }

// From where a user may log in. The default value allows every address.
using SourceNetworks = std::array<SourceNetwork, 8>;

// What a user reads, and whether it trades.
struct GatewayAccess {
  enum class Kind : std::uint8_t {
    // It trades, and reads all output of its firm.
    kFirm,
    // It trades, and reads the output of its session number.
    kSession,
    // These two have no session number, and cannot trade.
    kDropCopy,
    kStream,
  };

  Kind kind = Kind::kFirm;
  // Of Kind::kStream, padded with zeros. Kind::kDropCopy stores its reader here.
  std::array<std::byte, 32> stream_name{};

  [[nodiscard]] bool can_trade() const { return kind <= Kind::kSession; }
  bool operator==(const GatewayAccess&) const = default;
};

constexpr bool is_valid(const GatewayAccess& access) {
  return access.kind <= GatewayAccess::Kind::kStream;
}

// A drop copy that the gateways read with the key of the reader `reader_id`.
[[nodiscard]] GatewayAccess make_drop_copy_access(std::uint32_t reader_id);
// That id; nothing for any other access.
[[nodiscard]] std::optional<std::uint32_t> find_reader_id(const GatewayAccess& access);

// Lets a reader read a firm's output.
struct ReaderGrant {
  std::uint32_t reader_id = 0;
  FirmId firm{};

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads the generated comparison.
  auto operator<=>(const ReaderGrant&) const = default;
};

using ReaderGrants = std::set<ReaderGrant>;

// The default value is that of a name that no command has named.
struct GatewayUser {
  FirmId firm{};
  std::uint8_t session_number = 0;
  // False once it is removed.
  bool is_active = false;
  // Encrypted to the gateway key of its time. Never zero in a known user.
  crypto::SealedPasswordHash password_hash{};
  SourceNetworks networks{};
  GatewayAccess access;

  bool operator==(const GatewayUser&) const = default;
};

constexpr bool is_valid(const GatewayUser& user) { return user.session_number < kSessionsPerFirm; }

// A session number stays reserved for its last user, whose account it is in the engines.
struct GatewaySession {
  // Zero if it never had a user.
  GatewayUserName last_user{};
  bool is_assigned = false;

  bool operator==(const GatewaySession&) const = default;
};

using GatewaySessions = std::array<GatewaySession, kSessionsPerFirm>;

// The message of AdminAction::kSetGatewayUser and kRemoveGatewayUser.
struct GatewayUserChange {
  static constexpr std::uint8_t kAnySession = 0xff;

  GatewayUserName name{};
  FirmId firm{};
  std::uint8_t session_number = kAnySession;
  // From a file of an earlier release. kSetGatewayUser then only adds an unknown name, and
  // kRemoveGatewayUser only reserves a session number that never had a user.
  bool is_import = false;
  crypto::SealedPasswordHash password_hash{};
  // If false, kSetGatewayUser adds no user, and keeps the firm, session number and password.
  bool sets_account = true;
  // If false, an active user keeps its networks.
  bool sets_networks = false;
  SourceNetworks networks{};
  // The gateways end the connections of a known user that logged in before this change.
  bool disconnects = false;
  // Part of the account.
  GatewayAccess access;
};

struct GatewayDisconnection {
  // Of the change; 0 if there is none.
  LogIndex index{};
  GatewayUserName name{};

  bool operator==(const GatewayDisconnection&) const = default;
};

bool is_valid(const GatewayUserChange& change);

// The requested session number unless another user has it. For kAnySession, the user's present one,
// or else the highest that no other user has had. 0 for a user that cannot trade.
std::optional<std::uint8_t> choose_session_number(const GatewaySessions& sessions,
                                                  const GatewayUserChange& change);

// No two active users that can trade have the same firm and session number.
struct GatewayUsers {
  SharedMap<GatewayUserName, GatewayUser> users;
  SharedMap<FirmId, GatewaySessions> sessions;
  // Each user's latest one.
  SharedMap<LogIndex, GatewayUserName> disconnections;

  // A change that conflicts with an earlier command has no effect.
  void apply_change(AdminAction action, const GatewayUserChange& change, LogIndex index);
  // The first one after `index`.
  [[nodiscard]] GatewayDisconnection find_disconnection(LogIndex index) const;
  [[nodiscard]] GatewayUser get_user(const GatewayUserName& name) const;
  [[nodiscard]] GatewaySessions get_sessions(FirmId firm) const;

  bool operator==(const GatewayUsers&) const = default;
};

}  // namespace slotlog::protocol
