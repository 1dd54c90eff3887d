#include "protocol/command_history.h"

#include "protocol/codec.h"

namespace slotlog::protocol {
namespace {

std::uint64_t get_message_id(const AdminCommand& command) {
  return std::uint64_t{command.subject} << 32 | command.rate_limit;
}

}  // namespace

AdminCommand make_message_command(ByteSpan message, std::string_view id) {
  AdminCommand command{.action = AdminAction::kSendMessage,
                       .key = crypto::compute_digest({message})};
  if (id.empty()) return command;
  const crypto::Digest digest = crypto::compute_digest({std::as_bytes(std::span(id))});
  const auto words = std::bit_cast<std::array<std::uint32_t, 8>>(digest);
  command.subject = words[0] | 1;
  command.rate_limit = words[1];
  return command;
}

void CommandHistory::apply_command(const AdminCommand& command, LogIndex index,
                                   std::uint64_t day_number) {
  if (command.action == AdminAction::kCloseDay && command.subject != 0) {
    closes.insert_or_assign(day_number, {index});
  } else if (command.action == AdminAction::kResume && closes.contains(day_number - 1)) {
    closes.insert_or_assign(day_number - 1, {closes.at(day_number - 1).index, true});
  } else if (has_message_id(command) && !messages.contains(get_message_id(command))) {
    messages.insert_or_assign(get_message_id(command), EarlierEntry{index, command.key});
  }
}

EarlierEntry CommandHistory::find_entry(const AdminCommand& command) const {
  if (command.action == AdminAction::kCloseDay && closes.contains(command.subject)) {
    return {closes.at(command.subject).index};
  }
  const auto found = messages.find(get_message_id(command));
  return has_message_id(command) && found != messages.end() ? found->second : EarlierEntry{};
}

}  // namespace slotlog::protocol
