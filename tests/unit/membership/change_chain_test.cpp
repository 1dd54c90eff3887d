#include "config/layout.h"
#include "config/membership_store.h"
#include "config/node_keyring.h"
#include "protocol/registry.h"
#include "unit/membership/membership_fixture.h"

namespace slotlog::membership {
namespace {

using namespace protocol;

class ChangeChainTest : public MembershipFixture {
 protected:
  void add_change(const MembershipChange& change) {
    const CertifiedChange certified = sign_change(change);
    ASSERT_TRUE(config::verify_change(config_, certified));
    ASSERT_TRUE(config::store_change(config_, certified));
    config::apply_change(config_, certified);
  }
  [[nodiscard]] MembershipChange make_finish() const {
    return config::make_change(config_, ChangeKind::kFinishReplica, kLostReplica.id);
  }
};

TEST_F(ChangeChainTest, ChangeNeedsTwoReplicasOfItsPredecessor) {
  const MembershipChange begin = make_promotion(kLostReplica);
  EXPECT_FALSE(config::verify_change(config_, sign_change(begin, 0, 0)));
  CertifiedChange altered = sign_change(begin);
  altered.change.replica.key = config_.spares[1].replica->key;
  EXPECT_FALSE(config::verify_change(config_, altered));
  add_change(begin);
  EXPECT_FALSE(config::verify_change(config_, sign_change(begin)));
  EXPECT_FALSE(config::verify_change(config_, sign_change(make_finish(), 0, 1)));
  EXPECT_FALSE(config::verify_change(config_, sign_change(make_promotion(kLostMemnode))));
  EXPECT_TRUE(config::verify_change(config_, sign_change(make_finish())));
}

TEST_F(ChangeChainTest, StoredChangesEqualThoseInClusterToml) {
  add_change(make_promotion(kLostReplica));
  add_change(make_finish());
  config::ClusterConfig loaded = config::load_cluster_config(config_.directory);
  EXPECT_EQ(loaded, config_);
  EXPECT_EQ(loaded.find_spare({link::Role::kEngine, 1}), 0U);
  config::save_cluster_config(config_);
  std::filesystem::remove_all(config_.directory / "membership");
  loaded = config::load_cluster_config(config_.directory);
  loaded.file_version = config_.file_version;
  EXPECT_EQ(loaded, config_);
}

TEST_F(ChangeChainTest, ForgedFileIsIgnored) {
  ASSERT_TRUE(config::store_change(config_, sign_change(make_promotion(kLostReplica), 2, 2)));
  EXPECT_TRUE(config::load_cluster_config(config_.directory).membership_changes.empty());
}

TEST_F(ChangeChainTest, RunningProcessKeepsAChangeWhoseFilesAreReverted) {
  const config::ClusterConfig first = config_;
  config::LiveConfig live(first);
  add_change(make_promotion(kLostMemnode));
  EXPECT_EQ(live.reload_without_timeout()->find_spare(kLostMemnode), 0U);
  std::filesystem::remove_all(config_.directory / "membership");
  config::save_cluster_config(first);
  EXPECT_EQ(live.reload_without_timeout()->find_spare(kLostMemnode), 0U);
}

TEST_F(ChangeChainTest, NextHoldersSignatureIsValidBeforeTheFinish) {
  const crypto::SecretKey next_key = config::derive_node_key(
      config::read_key_file(config::get_spare_key_path(config_.directory, 0)),
      link::Role::kReplica);
  const Ed25519Keyring next_keyring(next_key, {}, {});
  const Signature signature =
      Authenticator(config_.get_cluster_id(), next_keyring).sign_view_request(View{20});
  const config::NodeKeyring keyring(first_keys_[0], std::make_shared<config::LiveConfig>(config_));
  const Authenticator authenticator(config_.get_cluster_id(), keyring);
  EXPECT_FALSE(authenticator.verify_view_request(ReplicaId{1}, View{20}, signature));
  add_change(make_promotion(kLostReplica));
  EXPECT_TRUE(authenticator.verify_view_request(ReplicaId{1}, View{20}, signature));
  EXPECT_FALSE(authenticator.verify_view_request(ReplicaId{2}, View{20}, signature));
}

TEST_F(ChangeChainTest, ReplacedSpareTakesNoOtherSeat) {
  for (const std::size_t spare : {0, 1}) {
    add_change(make_promotion(kLostReplica, spare));
    add_change(make_finish());
  }
  EXPECT_EQ(config_.spares[0], config::Spare{});
  EXPECT_EQ(config::find_unused_node(config_, config_.spares[1], link::Role::kReplica), nullptr);
  EXPECT_NE(config::find_unused_node(config_, config_.spares[1], link::Role::kMemnode), nullptr);
}

TEST_F(ChangeChainTest, SecondLoggedChangeOfOneNumberHasNoEffect) {
  Registry registry;
  const MembershipChange first = make_promotion(kLostMemnode);
  const MembershipChange second = make_promotion(kLostReplica);
  for (const MembershipChange& change : {first, second}) {
    registry.apply_command({.command = {AdminAction::kChangeMembership}}, {},
                           encode_change(change));
  }
  EXPECT_EQ(registry.count_changes(config_.generation), 1U);
  EXPECT_TRUE(registry.is_retired(first.retired_keys[0]));
  EXPECT_FALSE(registry.is_retired(second.retired_keys[0]));
  EXPECT_EQ(Registry::decode_registry(registry.encode_registry()), registry);
}

}  // namespace
}  // namespace slotlog::membership
