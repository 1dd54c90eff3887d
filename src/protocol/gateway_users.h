#pragma once

#include <map>
#include <optional>

#include "crypto/password_hash.h"
#include "protocol/ids.h"
#include "slotlog/administration.h"

// The SoupBinTCP users, as the log's commands have set them.
namespace slotlog::protocol {

// Upper-case letters and digits, padded with zeros.
using GatewayUserName = std::array<std::byte, 6>;

// The default value is that of a name that no command has named.
struct GatewayUser {
  FirmId firm{};
  std::uint8_t session_number = 0;
  // False once it is removed.
  bool is_active = false;
  // Encrypted to the gateway key of its time. Never zero in a known user.
  crypto::SealedPasswordHash password_hash{};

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
};

bool is_valid(const GatewayUserChange& change);

// The requested session number unless another user has it. For kAnySession, the user's present one,
// or else the highest that no other user has had.
std::optional<std::uint8_t> choose_session_number(const GatewaySessions& sessions,
                                                  const GatewayUserChange& change);

// No two active users have the same firm and session number.
struct GatewayUsers {
  std::map<GatewayUserName, GatewayUser> users;
  std::map<FirmId, GatewaySessions> sessions;

  // A change that conflicts with an earlier command has no effect.
  void apply_change(AdminAction action, const GatewayUserChange& change);
  [[nodiscard]] GatewayUser get_user(const GatewayUserName& name) const;
  [[nodiscard]] GatewaySessions get_sessions(FirmId firm) const;

  bool operator==(const GatewayUsers&) const = default;
};

}  // namespace slotlog::protocol
