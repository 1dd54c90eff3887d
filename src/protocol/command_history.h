#pragma once

#include "base/shared_map.h"
#include "crypto/digest.h"
#include "protocol/ids.h"
#include "slotlog/administration.h"

namespace slotlog::protocol {

// AdminAction::kSendMessage. Unless `id` is empty, `subject` and `rate_limit` hold 63 bits of its
// hash, and `subject` is not 0.
AdminCommand make_message_command(ByteSpan message, std::string_view id);

constexpr bool has_message_id(const AdminCommand& command) {
  return command.action == AdminAction::kSendMessage && command.subject != 0;
}

// The entry that a command would repeat.
struct EarlierEntry {
  // 0 if there is none.
  LogIndex index{};
  // Of a message.
  crypto::Digest digest{};

  bool operator==(const EarlierEntry&) const = default;
};

// The part of the Registry that lets an operator repeat a close or a message. An operator signs a
// command as the successor of the state that it has checked, so the replicas need not check it.
// Only commands with a `subject` count, so the registries of earlier releases keep their bytes.
struct CommandHistory {
  // Operators refuse a new id beyond it, because every checkpoint has them all.
  static constexpr std::size_t kMaxMessageCount = 100'000;

  struct Close {
    LogIndex index{};
    // Whether the next day has an AdminAction::kResume.
    bool is_resumed = false;

    bool operator==(const Close&) const = default;
  };

  // `day_number` is that of the entry `index`.
  void apply_command(const AdminCommand& command, LogIndex index, std::uint64_t day_number);
  // The message with the id of `command`, or the close of the day in its `subject`.
  [[nodiscard]] EarlierEntry find_entry(const AdminCommand& command) const;
  [[nodiscard]] bool is_full() const { return messages.size() >= kMaxMessageCount; }

  bool operator==(const CommandHistory&) const = default;

  // By the number of the closed day.
  SharedMap<std::uint64_t, Close> closes;
  SharedMap<std::uint64_t, EarlierEntry> messages;
};

}  // namespace slotlog::protocol
