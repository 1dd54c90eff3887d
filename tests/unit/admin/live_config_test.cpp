#include "config/node_keyring.h"

#include <gtest/gtest-spi.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <fstream>
#include <future>

#include "admin/cluster_creation.h"
#include "admin/key_change.h"
#include "admin/operator_links.h"
#include "base/errors.h"
#include "config/config_file.h"
#include "config/key_file.h"
#include "config/layout.h"
#include "config/link_setup.h"
#include "link/handshake/listener.h"

namespace slotlog::admin {
namespace {

using namespace protocol;

constexpr ReplicaId kReplaced{1};
constexpr link::PeerIdentity kIdentity{link::Role::kReplica, get_value(kReplaced)};

class LiveConfigTest : public testing::Test {
 protected:
  // Two writes can fall into one tick of the file system's clock.
  void set_write_time(int offset_seconds) const {
    std::filesystem::last_write_time(
        config::get_config_path(config_.directory),
        config_.file_version->write_time + std::chrono::seconds(offset_seconds));
  }

  std::shared_ptr<const config::ClusterConfig> reload_config() {
    set_write_time(++reload_count_);
    return live_->reload_config();
  }

  // Returns the new public key.
  crypto::PublicKey replace_key() const {
    KeyChange change(config_.directory, kIdentity, std::nullopt);
    change.get_config().former_replica_keys = {
        {kReplaced, config_.find_public_key(kIdentity).value(), {View{10}, 500}}};
    change.save_files();
    return change.get_public_key();
  }

  TemporaryCluster cluster_{{.firm_count = 1}};
  const config::ClusterConfig config_ =
      config::load_cluster_config(cluster_.get_config().directory);
  const std::shared_ptr<config::LiveConfig> live_ = std::make_shared<config::LiveConfig>(config_);
  int reload_count_ = 0;
};

TEST_F(LiveConfigTest, FormerKeyIsValidOnlyUpToItsReplacement) {
  const config::NodeKeyring keyring(config::load_secret_key(config_, kIdentity), live_);
  const Authenticator old_replica(config_.get_cluster_id(), keyring);
  replace_key();
  EXPECT_EQ(reload_config()->former_replica_keys.size(), 1U);

  for (const std::uint64_t excess : {0, 1}) {
    const RankedPosition subject{View{10 + excess}, {9000}};
    const Checkpoint checkpoint{{500 + excess}};
    EXPECT_EQ(old_replica.verify_view_request(kReplaced, subject.view,
                                              old_replica.sign_view_request(subject.view)),
              excess == 0);
    EXPECT_EQ(old_replica.verify_position(kReplaced, subject, old_replica.sign_position(subject)),
              excess == 0);
    EXPECT_EQ(old_replica.verify_checkpoint(kReplaced, checkpoint,
                                            old_replica.sign_checkpoint(checkpoint)),
              excess == 0);
  }
  EXPECT_FALSE(old_replica.verify_view_request(ReplicaId{2}, View{1},
                                               old_replica.sign_view_request(View{1})));
}

TEST_F(LiveConfigTest, FileFromBeforeAReplacementIsIgnored) {
  const crypto::PublicKey new_key = replace_key();
  ASSERT_EQ(reload_config()->find_public_key(kIdentity), new_key);
  config::save_cluster_config(config_);
  EXPECT_EQ(reload_config()->find_public_key(kIdentity), new_key);
}

TEST_F(LiveConfigTest, NewKeyIsValidWithoutAHandshake) {
  const config::NodeKeyring keyring(crypto::SecretKey::generate_key(), live_);
  replace_key();
  const Ed25519Keyring successor(
      config::read_key_file(config::get_key_path(config_.directory, kIdentity)), {}, {});
  const Signature signature =
      Authenticator(config_.get_cluster_id(), successor).sign_view_request(View{11});
  EXPECT_TRUE(Authenticator(config_.get_cluster_id(), keyring)
                  .verify_view_request(kReplaced, View{11}, signature));
}

// Expected to fail: a result without the file's keys could prove a correct replica faulty.
TEST_F(LiveConfigTest, InvalidSignatureIsRefusedWhileTheFileHangs) {
  const config::NodeKeyring keyring(crypto::SecretKey::generate_key(), live_);
  const std::filesystem::path path = config::get_config_path(config_.directory);
  std::filesystem::remove(path);
  ASSERT_EQ(mkfifo(path.c_str(), 0600), 0);
  std::future<bool> result =
      std::async(std::launch::async, [&] { return keyring.verify_replica(kReplaced, {}, {}); });
  const bool has_result = result.wait_for(std::chrono::seconds(2)) == std::future_status::ready;
  // The reader waits in open() for a writer, of which this is one without waiting.
  const std::fstream writer(path);
  EXPECT_FALSE(result.get());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_result), "has_result");
}

TEST_F(LiveConfigTest, OperatorLeavesAReplacedReplicaThatKeepsItsLink) {
  using namespace std::chrono_literals;
  link::Listener listener(config::load_credentials(config_, kIdentity),
                          {.endpoints = config::prepare_listen_endpoints(config_, kIdentity),
                           .allowed_roles = {link::Role::kOperator}});
  const link::PeerIdentity identity{link::Role::kOperator, 0};
  OperatorLinks links(config_, identity, {config::load_secret_key(config_, identity)});
  const auto query_until = [&](const auto& condition) {
    const MonotonicTime deadline = MonotonicTime::clock::now() + 60s;
    while (!condition() && MonotonicTime::clock::now() < deadline) {
      EXPECT_THROW(links.query_registry({}, MonotonicTime::clock::now() + 20ms),
                   std::runtime_error);
    }
    return condition();
  };
  std::unique_ptr<link::Link> link;
  ASSERT_TRUE(query_until([&] {
    // The other link is that of a check of the membership.
    if (!link || link->get_link_index() != 0) link = listener.take_link();
    return link && link->get_link_index() == 0;
  }));
  replace_key();
  EXPECT_TRUE(query_until([&] { return link->is_closed(); }));
}

TEST_F(LiveConfigTest, NoNodeCanTakeAFormerKey) {
  replace_key();
  EXPECT_THROW(
      KeyChange(config_.directory, {link::Role::kReplica, 2}, config_.find_public_key(kIdentity))
          .save_files(),
      InputError);
}

TEST_F(LiveConfigTest, RereadsAFileThatGrewWithinOneClockTick) {
  const crypto::PublicKey key = replace_key();
  set_write_time(0);
  EXPECT_EQ(live_->reload_config()->find_public_key(kIdentity), key);
}

TEST_F(LiveConfigTest, RereadsAFileThatCouldNotBeOpened) {
#ifdef SLOTLOG_SANITIZED
  GTEST_SKIP() << "UndefinedBehaviorSanitizer needs descriptors of its own";
#endif
  const crypto::PublicKey key = replace_key();
  rlimit limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit no_descriptors{0, limit.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &no_descriptors), 0);
  const auto unchanged = live_->reload_config();
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_EQ(*unchanged, config_);
  EXPECT_EQ(live_->reload_config()->find_public_key(kIdentity), key);
}

TEST_F(LiveConfigTest, ReadsAFileWithTheSameSizeAndModificationTime) {
  const std::filesystem::path path = config::get_config_path(config_.directory);
  replace_key();
  reload_config();
  const auto write_time = std::filesystem::last_write_time(path);
  const crypto::PublicKey key = replace_key();
  std::filesystem::last_write_time(path, write_time);
  EXPECT_EQ(live_->reload_config()->find_public_key(kIdentity), key);
}

TEST_F(LiveConfigTest, IgnoresAnIncompleteFileAndAnotherGeneration) {
  std::ofstream(config::get_config_path(config_.directory)) << "format_version = 1\n";
  EXPECT_EQ(*reload_config(), config_);

  config::ClusterConfig changed = config_;
  changed.public_keys[0][0] = crypto::SecretKey::generate_key().get_public_key();
  ++changed.generation;
  config::save_cluster_config(changed);
  EXPECT_EQ(*reload_config(), config_);

  --changed.generation;
  config::save_cluster_config(changed);
  EXPECT_EQ(reload_config()->public_keys, changed.public_keys);
}

TEST_F(LiveConfigTest, KeyChangeIsExclusiveAndKeepsItsKeyUntilItIsSaved) {
  std::optional<KeyChange> change(std::in_place, config_.directory, kIdentity, std::nullopt);
  const crypto::PublicKey key = change->get_public_key();
  EXPECT_THROW(KeyChange(config_.directory, kIdentity, std::nullopt), InputError);
  change.emplace(config_.directory, kIdentity, std::nullopt).save_files();
  EXPECT_EQ(config::load_secret_key(*reload_config(), kIdentity).get_public_key(), key);
}

}  // namespace
}  // namespace slotlog::admin
