#include "protocol/command.h"
#include "slotlog/subscriber.h"

namespace slotlog {

std::optional<AdminCommand> decode_command(const Entry& entry) {
  const auto decoded = protocol::decode_command_payload(entry.signed_command);
  if (!decoded) return std::nullopt;
  const AdminCommand& command = decoded->signed_command.command;
  if (command.action == AdminAction::kCloseDay || command.action == AdminAction::kResume) {
    return AdminCommand{command.action};
  }
  if (command.action == AdminAction::kSendMessage ||
      protocol::outdates_engine_records(command.action)) {
    return AdminCommand{.action = command.action, .key = command.key};
  }
  return protocol::set_nonce(command, 0);
}

std::span<const std::byte> get_operator_message(const Entry& entry) {
  const auto decoded = protocol::decode_command_payload(entry.signed_command);
  const bool is_message =
      decoded && decoded->signed_command.command.action == AdminAction::kSendMessage;
  return is_message ? decoded->message : ByteSpan();
}

}  // namespace slotlog
