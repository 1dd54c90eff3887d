#pragma once

#include "crypto/signature.h"
#include "protocol/codec.h"
#include "protocol/order.h"
#include "slotlog/administration.h"

namespace slotlog::protocol {

// Command n can only follow command n - 1 in the log, so a signature is valid for one entry.
struct SignedCommand {
  std::uint64_t number = 0;
  std::uint32_t operator_id = 0;
  AdminCommand command;
  // Authenticator::sign_command.
  crypto::Signature signature{};

  bool operator==(const SignedCommand&) const = default;
};

static_assert(get_encoded_size(SignedCommand{}) == kSignedCommandSize);

inline constexpr AdminAction kLastAction = AdminAction::kAddPartition;

// The `operator_id` of a command that no operator has signed. Each member must derive it.
inline constexpr std::uint32_t kDerivedCommandSigner = UINT32_MAX;

// Whether the subject of `action` is a firm.
constexpr bool has_firm_subject(AdminAction action) {
  return action <= AdminAction::kRotateFirmKey;
}

// The `subject` of a kSetGatewayKey that has no effect if the log has a gateway key. Two hosts may
// each generate the first key of an upgraded cluster.
inline constexpr std::uint32_t kFirstGatewayKey = 1;

// The `subject` of a kAcceptBuild or kChangeMembership that also discards the engines' records
// which it outdates. Certificates cover the registry, so the commands of releases before 0.5.0 must
// keep their effect.
inline constexpr std::uint32_t kDiscardsEngineRecords = 1;

constexpr bool outdates_engine_records(AdminAction action) {
  return action == AdminAction::kAcceptBuild || action == AdminAction::kChangeMembership;
}

// Whether the message of `action` is a GatewayUserChange.
constexpr bool changes_gateway_user(AdminAction action) {
  return action == AdminAction::kSetGatewayUser || action == AdminAction::kRemoveGatewayUser;
}

constexpr bool is_valid(const SignedCommand& signed_command) {
  const AdminCommand& command = signed_command.command;
  if (command.action == AdminAction::kSetGatewayKey) return command.subject <= kFirstGatewayKey;
  if (outdates_engine_records(command.action)) return command.subject <= kDiscardsEngineRecords;
  if (command.action == AdminAction::kSetReaderKey) return command.subject < kMaxFirmCount;
  if (command.action == AdminAction::kAddPartition) return command.subject <= UINT8_MAX;
  if (command.action == AdminAction::kCloseDay || command.action == AdminAction::kSendMessage) {
    return true;
  }
  if (command.action >= AdminAction::kBeginHalt) {
    return command.action <= kLastAction &&
           (command.subject == 0 || command.action == AdminAction::kSetRules ||
            command.action == AdminAction::kCorrectTime);
  }
  return command.subject <
         (command.action >= AdminAction::kHandOver ? kReplicaCount : kMaxFirmCount);
}

// Stores `nonce` in a field that the action does not use, so that two runs of one command sign
// different bytes. kAddFirm and a message with an id have no such field, and apply only once. 0
// removes the nonce.
AdminCommand set_nonce(AdminCommand command, std::uint32_t nonce);

// The last legacy index that an earlier release stored in the `key` of AdminAction::kCloseDay.
std::optional<LogIndex> find_last_legacy_index(const AdminCommand& command);

// A terminal halt is an AdminAction::kHalt whose `key` starts with a cluster generation. No order
// follows it until another command does, and no lower generation commits another command.
AdminCommand make_terminal_halt(std::uint64_t successor_generation);
// That generation; 0 for any other command.
std::uint64_t get_successor_generation(const AdminCommand& command);

// A checked kCloseDay or kResume states that its operator has compared the partition, as of the
// preceding command, with the others of its market. Its `key` ends with the cluster generation.
AdminCommand make_checked_command(AdminCommand command, std::uint64_t generation);
// That generation; 0 for any other command.
std::uint64_t get_checked_generation(const AdminCommand& command);

// A command on its way to the log.
struct CommandRequest {
  SignedCommand signed_command;
  // Empty unless the action is kSendMessage or kMoveKeys, or changes a gateway user or the
  // membership. The signature covers its digest.
  ByteSpan message{};
};

bool is_valid(const CommandRequest& request);

// The payload of an EntryType::kAdministration: the SignedCommand, then the bytes of the message.
ByteVector encode_command_payload(const CommandRequest& request);
std::optional<CommandRequest> decode_command_payload(ByteSpan payload);

// Asks a peer to admit an EntryType::kTick.
struct TickRequest {
  // The entry of kCommandSession that a tick without a record shall be.
  std::uint64_t entry_number = 0;
  // Unless empty, an encoded EngineRecord of the sender's engine, which may take any entry number.
  ByteSpan record{};
};

}  // namespace slotlog::protocol
