#include "protocol/command_history.h"

#include <gtest/gtest.h>

#include "protocol/registry.h"

namespace slotlog::protocol {
namespace {

class CommandHistoryTest : public testing::Test {
 protected:
  // Command N is the entry N.
  void apply_command(const AdminCommand& command) {
    const std::uint64_t number = registry_.get_command_count() + 1;
    registry_.apply_command({number, 0, set_nonce(command, 7)}, LogIndex{number});
  }

  static AdminCommand make_message(std::string_view id) {
    return make_message_command(std::as_bytes(std::span("text")), id);
  }

  std::uint64_t find_index(const AdminCommand& command) {
    const Registry decoded = Registry::decode_registry(registry_.encode_registry()).value();
    return get_value(decoded.get_history().find_entry(command).index);
  }

  Registry registry_;
};

TEST_F(CommandHistoryTest, CommandsOfEarlierReleasesLeaveItEmpty) {
  apply_command({AdminAction::kHalt});
  apply_command({AdminAction::kCloseDay});
  apply_command(make_message(""));
  EXPECT_FALSE(registry_.is_day_resumed());
  apply_command({AdminAction::kResume});
  EXPECT_TRUE(registry_.is_day_resumed());
  EXPECT_EQ(registry_.get_history(), CommandHistory{});
}

TEST_F(CommandHistoryTest, CommandCopiesOnlyAPartOfTheRegistry) {
  for (std::size_t id = 1; id <= 2000; ++id) apply_command(make_message(std::to_string(id)));
  const Registry published = registry_;
  apply_command(make_message("next"));
  const auto& messages = registry_.get_history().messages;
  std::size_t shared_count = 0;
  for (const auto& [id, entry] : published.get_history().messages) {
    shared_count += &entry == &messages.at(id) ? 1 : 0;
  }
  EXPECT_GT(shared_count, 1800U);
}

TEST_F(CommandHistoryTest, KeepsEveryMessageIdUpToItsLimit) {
  for (std::size_t id = 1; id <= 1000; ++id) apply_command(make_message(std::to_string(id)));
  EXPECT_EQ(find_index(make_message("1")), 1U);
  EXPECT_EQ(find_index(make_message("1000")), 1000U);
  EXPECT_EQ(find_index(make_message("1001")), 0U);

  CommandHistory history;
  for (std::uint32_t id = 1; id <= CommandHistory::kMaxMessageCount; ++id) {
    ASSERT_FALSE(history.is_full());
    history.apply_command({AdminAction::kSendMessage, id}, LogIndex{id}, 1);
  }
  EXPECT_TRUE(history.is_full());
  EXPECT_EQ(history.find_entry({AdminAction::kSendMessage, 1}).index, LogIndex{1});
}

}  // namespace
}  // namespace slotlog::protocol
