#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>

namespace slotlog {

// The values are stored in the log.
enum class AdminAction : std::uint8_t {
  // `subject` is a firm.
  kAddFirm,
  kSuspendFirm,
  kResumeFirm,
  kRevokeFirm,
  kSetRateLimit,
  kRotateFirmKey,
  // `subject` is a subscriber, and an operator.
  kRotateSubscriberKey,
  kRotateOperatorKey,
  // `subject` is a replica.
  kHandOver,
  // The key of that replica, or of its engine. Only releases before 0.4 log it.
  kRetireReplicaKey,
  // The rest have no subject. After kBeginHalt clients refuse new orders, while those in flight
  // still commit. After kHalt the replicas refuse them too, until kResume. If the engines answer
  // halted orders, those commit as EntryKind::kHaltedOrder instead.
  kBeginHalt,
  kHalt,
  kResume,
  // The last entry of a trading day.
  kCloseDay,
  // Carries a message to the engines: see get_operator_message().
  kSendMessage,
  // Every engine takes a snapshot after this entry.
  kTakeSnapshot,
  // `subject` is the engines' rules version from this entry on.
  kSetRules,
  // `key` is the hash of an engine build that may continue where its replay cannot be checked.
  kAcceptBuild,
  // The later entries' timestamps are `subject` seconds ahead of the wall time. `key` starts with
  // the operator's wall time, in little-endian nanoseconds since the Unix epoch.
  kCorrectTime,
  // `key` is the public key to which the gateway users' password hashes are encrypted. If
  // `subject` is 1, the command has no effect once the log has such a key.
  kSetGatewayKey,
  // `key` is the digest of the change, which follows the command in the entry.
  kSetGatewayUser,
  kRemoveGatewayUser,
  // A change of the nodes or spares, which follows the command in the entry. `key` is its digest.
  // The replicas derive some of these entries themselves.
  kChangeMembership,
  // Routing keys that change their partition at the next kCloseDay. They follow the command in the
  // entry, and `key` is their digest.
  kMoveKeys,
  // `subject` is a reader, and `key` its first or new public key.
  kSetReaderKey,
  // The market has the partition `subject`. `key` is the digest of its cluster id.
  kAddPartition,
};

// A message of kSendMessage has 1 to kMaxOperatorMessageSize bytes.
inline constexpr std::size_t kMaxOperatorMessageSize = 1024;

// What an operator ordered. The fields that `action` does not use are zero.
struct AdminCommand {
  AdminAction action = AdminAction::kAddFirm;
  std::uint32_t subject = 0;
  // Orders per second; 0 removes the limit.
  std::uint32_t rate_limit = 0;
  // The new Ed25519 public key, the retired one, or the SHA-256 of the message.
  std::array<std::byte, 32> key{};

  bool operator==(const AdminCommand&) const = default;
};

// For example "suspend_firm".
[[nodiscard]] std::string_view get_action_name(AdminAction action);

}  // namespace slotlog
