#include <gtest/gtest.h>

#include "protocol/registry.h"

namespace slotlog::protocol {
namespace {

constexpr FirmId kFirm{3};

GatewayUserChange make_change(char name, std::uint8_t number = GatewayUserChange::kAnySession,
                              bool is_import = false) {
  return {{static_cast<std::byte>(name)}, kFirm, number, is_import, {std::byte{1}}};
}

class GatewayUsersTest : public testing::Test {
 protected:
  void commit_command(const AdminCommand& command, ByteSpan message = {}) {
    const std::uint64_t number = registry.get_command_count() + 1;
    const ByteVector payload = encode_command_payload({{number, 0, command}, message});
    registry.apply_entry({.type = EntryType::kAdministration, .payload = payload},
                         LogIndex{number});
  }

  void commit_change(const GatewayUserChange& change,
                     AdminAction action = AdminAction::kSetGatewayUser) {
    ByteVector message;
    append_value(message, change);
    commit_command({.action = action, .key = crypto::compute_digest({message})}, message);
  }

  [[nodiscard]] std::optional<int> find_number(char name) const {
    const GatewayUser user = registry.get_gateway_users().get_user(make_change(name).name);
    return user.is_active ? std::optional<int>(user.session_number) : std::nullopt;
  }

  Registry registry;
};

TEST_F(GatewayUsersTest, TwoUsersNeverShareASessionNumber) {
  commit_change(make_change('A'));
  commit_change(make_change('B', 7));
  EXPECT_EQ(find_number('B'), std::nullopt);
  for (char name = 'B'; name <= 'I'; ++name) commit_change(make_change(name));
  for (char name = 'A'; name <= 'H'; ++name) EXPECT_EQ(find_number(name), 7 - (name - 'A'));
  EXPECT_EQ(find_number('I'), std::nullopt);
  EXPECT_EQ(Registry::decode_registry(registry.encode_registry()), registry);
}

TEST_F(GatewayUsersTest, NetworksOutlastANewPasswordButNotARemoval) {
  const auto get_user = [&] {
    return registry.get_gateway_users().get_user(make_change('A').name);
  };
  const SourceNetworks networks{{{{std::byte{10}}, 8}}};
  const GatewayUserChange restriction{.name = make_change('A').name,
                                      .sets_account = false,
                                      .sets_networks = true,
                                      .networks = networks};
  commit_change(restriction);
  EXPECT_EQ(get_user(), GatewayUser{});
  commit_change(make_change('A'));
  commit_change(restriction);
  EXPECT_EQ(get_user().password_hash, make_change('A').password_hash);
  commit_change(make_change('A'));
  EXPECT_EQ(get_user().networks, networks);
  EXPECT_EQ(Registry::decode_registry(registry.encode_registry()), registry);
  commit_change(make_change('A'), AdminAction::kRemoveGatewayUser);
  commit_change(make_change('A'));
  EXPECT_EQ(get_user().networks, SourceNetworks{});
}

TEST_F(GatewayUsersTest, EachKnownUserHasItsLatestDisconnection) {
  commit_change(make_change('A'));
  commit_change(make_change('B'));
  for (const char name : {'A', 'B', 'C', 'A'}) {
    commit_change({.name = make_change(name).name, .sets_account = false, .disconnects = true});
  }
  const GatewayUsers& users = registry.get_gateway_users();
  EXPECT_EQ(users.find_disconnection({}),
            (GatewayDisconnection{LogIndex{4}, make_change('B').name}));
  EXPECT_EQ(users.find_disconnection(LogIndex{4}),
            (GatewayDisconnection{LogIndex{6}, make_change('A').name}));
  EXPECT_EQ(users.find_disconnection(LogIndex{6}), GatewayDisconnection{});
  EXPECT_EQ(Registry::decode_registry(registry.encode_registry()), registry);
}

TEST_F(GatewayUsersTest, ReleasedNumberGoesToAnotherUserOnlyOnRequest) {
  commit_change(make_change('A'));
  commit_change(make_change('B'));
  commit_change(make_change('A'), AdminAction::kRemoveGatewayUser);
  commit_change(make_change('B', 0));
  commit_change(make_change('B'));
  commit_change(make_change('C'));
  EXPECT_EQ(find_number('A'), std::nullopt);
  EXPECT_EQ(find_number('B'), 0);
  EXPECT_EQ(find_number('C'), 5);
  commit_change(make_change('A'));
  commit_change(make_change('D', 6));
  EXPECT_EQ(find_number('A'), 7);
  EXPECT_EQ(find_number('D'), 6);
}

TEST_F(GatewayUsersTest, ImportChangesNoKnownUser) {
  commit_change(make_change('A'));
  commit_change(make_change('B'));
  commit_change(make_change('B'), AdminAction::kRemoveGatewayUser);
  const GatewayUsers expected = registry.get_gateway_users();
  commit_change(make_change('A', 1, true));
  commit_change(make_change('B', 6, true));
  commit_change(make_change('A', 6, true), AdminAction::kRemoveGatewayUser);
  EXPECT_EQ(registry.get_gateway_users(), expected);
  commit_change(make_change('C', 5, true), AdminAction::kRemoveGatewayUser);
  commit_change(make_change('D'));
  EXPECT_EQ(find_number('D'), 4);
}

TEST_F(GatewayUsersTest, InvalidChangeIsNoCommand) {
  for (const GatewayUserChange& change : {make_change('\0'), make_change('"'), make_change('A', 8),
                                          make_change('A', GatewayUserChange::kAnySession, true)}) {
    commit_change(change);
  }
  commit_command({.action = AdminAction::kSetGatewayUser});
  EXPECT_EQ(registry, Registry());
}

TEST_F(GatewayUsersTest, AReadersGrantLastsAsLongAsOneOfItsUsers) {
  const ReaderGrants granted{{5, kFirm}};
  for (const char name : {'A', 'B'}) {
    GatewayUserChange change = make_change(name);
    change.access = make_drop_copy_access(5);
    commit_change(change);
  }
  EXPECT_EQ(Registry::decode_registry(registry.encode_registry()), registry);
  commit_change(make_change('A'), AdminAction::kRemoveGatewayUser);
  commit_change({.name = make_change('B').name, .sets_account = false, .disconnects = true});
  commit_change(make_change('B', 0, /*is_import=*/true), AdminAction::kRemoveGatewayUser);
  EXPECT_EQ(registry.list_reader_grants(), granted);
  commit_change(make_change('B'));
  EXPECT_EQ(registry.list_reader_grants(), ReaderGrants{});
}

TEST_F(GatewayUsersTest, FirstKeyReplacesNoLoggedKey) {
  const auto set_key = [&](std::uint32_t subject, int value) {
    commit_command({AdminAction::kSetGatewayKey, subject, 0, {static_cast<std::byte>(value)}});
    return std::to_integer<int>(registry.find_key({KeyRole::kGateway, 0})->front());
  };
  EXPECT_EQ(set_key(kFirstGatewayKey, 1), 1);
  EXPECT_EQ(set_key(kFirstGatewayKey, 2), 1);
  EXPECT_EQ(set_key(0, 3), 3);
}

}  // namespace
}  // namespace slotlog::protocol
