#include "replica/services/key_store.h"
#include "unit/membership/membership_fixture.h"

namespace slotlog::membership {
namespace {

using namespace protocol;
using DerivedCommandTest = MembershipFixture;

TEST_F(DerivedCommandTest, ReplicaAdmitsOnlyWhatItDerivesNow) {
  const replica::SharedRegistry registry;
  const replica::CatchUpMonitor catch_up;
  replica::KeyStore keys(first_keys_[0], std::make_shared<config::LiveConfig>(config_), registry,
                         catch_up);
  const auto is_admitted = [&](const AdminCommand& command) {
    return Authenticator(config_.get_cluster_id(), keys)
        .verify_command({1, kDerivedCommandSigner, command});
  };
  const AdminCommand derived{.action = AdminAction::kChangeMembership, .key = {std::byte{1}}};
  EXPECT_FALSE(is_admitted(derived));
  keys.set_derived_command(derived);
  EXPECT_TRUE(is_admitted(derived));
  EXPECT_FALSE(is_admitted({.action = AdminAction::kChangeMembership, .key = {std::byte{2}}}));
  EXPECT_FALSE(is_admitted({.action = AdminAction::kHalt, .key = derived.key}));
  keys.set_derived_command(std::nullopt);
  EXPECT_FALSE(is_admitted(derived));
}

}  // namespace
}  // namespace slotlog::membership
