#include "protocol/command.h"

#include "protocol/command_history.h"
#include "protocol/gateway_users.h"
#include "protocol/membership.h"
#include "protocol/routes.h"

namespace slotlog {

std::string_view get_action_name(AdminAction action) {
  constexpr std::array kNames{
      "add_firm",
      "suspend_firm",
      "resume_firm",
      "revoke_firm",
      "set_rate_limit",
      "rotate_firm_key",
      "rotate_subscriber_key",
      "rotate_operator_key",
      "hand_over",
      "retire_replica_key",
      "begin_halt",
      "halt",
      "resume",
      "close_day",
      "send_message",
      "take_snapshot",
      "set_rules",
      "accept_build",
      "correct_time",
      "set_gateway_key",
      "set_gateway_user",
      "remove_gateway_user",
      "change_membership",
      "move_keys",
      "set_reader_key",
      "add_partition",
  };
  static_assert(kNames.size() == protocol::get_value(protocol::kLastAction) + 1);
  return kNames.at(protocol::get_value(action));
}

namespace protocol {
namespace {

// The first bytes of the `key` of AdminAction::kCloseDay.
struct CloseFields {
  bool has_last_legacy_index = false;
  LogIndex last_legacy_index{};
};

constexpr std::size_t kCheckedGenerationOffset = sizeof(AdminCommand::key) - sizeof(std::uint64_t);
static_assert(get_encoded_size(CloseFields{}) <= kCheckedGenerationOffset);

}  // namespace

AdminCommand set_nonce(AdminCommand command, std::uint32_t nonce) {
  if (command.action == AdminAction::kSetRateLimit) {
    write_value(command.key.data(), nonce);
  } else if (command.action != AdminAction::kAddFirm && !has_message_id(command)) {
    command.rate_limit = nonce;
  }
  return command;
}

std::optional<LogIndex> find_last_legacy_index(const AdminCommand& command) {
  ByteSpan bytes = command.key;
  CloseFields fields;
  if (command.action != AdminAction::kCloseDay || !read_value(bytes, fields) ||
      !fields.has_last_legacy_index) {
    return std::nullopt;
  }
  return fields.last_legacy_index;
}

AdminCommand make_terminal_halt(std::uint64_t successor_generation) {
  AdminCommand command{AdminAction::kHalt};
  constexpr std::string_view kTag = "terminal halt";
  std::ranges::copy(std::as_bytes(std::span(kTag)),
                    write_value(command.key.data(), successor_generation));
  return command;
}

std::uint64_t get_successor_generation(const AdminCommand& command) {
  if (command.action != AdminAction::kHalt) return 0;
  const auto generation =
      decode_value<std::uint64_t>(ByteSpan(command.key).first(sizeof(std::uint64_t))).value();
  // The halt cannot be undone, so no other content of `key` may select it.
  return command.key == make_terminal_halt(generation).key ? generation : 0;
}

AdminCommand make_checked_command(AdminCommand command, std::uint64_t generation) {
  write_value(&command.key[kCheckedGenerationOffset], generation);
  return command;
}

std::uint64_t get_checked_generation(const AdminCommand& command) {
  if (command.action != AdminAction::kCloseDay && command.action != AdminAction::kResume) return 0;
  return decode_value<std::uint64_t>(ByteSpan(command.key).subspan(kCheckedGenerationOffset))
      .value();
}

bool is_valid(const CommandRequest& request) {
  const AdminCommand& command = request.signed_command.command;
  if (changes_gateway_user(command.action)) {
    if (!decode_value<GatewayUserChange>(request.message)) return false;
  } else if (command.action == AdminAction::kChangeMembership) {
    if (!decode_value<MembershipChange>(request.message)) return false;
  } else if (command.action == AdminAction::kMoveKeys) {
    if (!visit_list<Route>(request.message, [](const Route& /*route*/) {})) return false;
  } else if (command.action != AdminAction::kSendMessage) {
    return request.message.empty();
  }
  return !request.message.empty() && request.message.size() <= kMaxOperatorMessageSize &&
         crypto::compute_digest({request.message}) == command.key;
}

ByteVector encode_command_payload(const CommandRequest& request) {
  ByteVector payload;
  append_value(payload, request.signed_command);
  payload.insert(payload.end(), request.message.begin(), request.message.end());
  return payload;
}

std::optional<CommandRequest> decode_command_payload(ByteSpan payload) {
  CommandRequest request;
  if (!read_value(payload, request.signed_command)) return std::nullopt;
  request.message = payload;
  return is_valid(request) ? std::optional(request) : std::nullopt;
}

}  // namespace protocol
}  // namespace slotlog
