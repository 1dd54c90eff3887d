#include "config/membership_follower.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include "admin/cluster_creation.h"
#include "config/config_reader.h"
#include "config/key_file.h"
#include "config/link_setup.h"
#include "link/handshake/listener.h"

namespace slotlog::config {
namespace {

using namespace std::chrono_literals;

// Returns the previous size.
std::size_t set_default_stack_size(std::size_t size) {
  pthread_attr_t attributes;
  std::size_t previous_size = 0;
  ::pthread_getattr_default_np(&attributes);
  ::pthread_attr_getstacksize(&attributes, &previous_size);
  ::pthread_attr_setstacksize(&attributes, size);
  EXPECT_EQ(::pthread_setattr_default_np(&attributes), 0);
  ::pthread_attr_destroy(&attributes);
  return previous_size;
}

TEST(MembershipFollowerTest, ChecksOnceAThreadCanStartAgain) {
  const admin::TemporaryCluster cluster({.firm_count = 1});
  const auto config = std::make_shared<LiveConfig>(cluster.get_config());
  const link::PeerIdentity firm{link::Role::kFirm, 0};
  const crypto::SecretKey key = load_secret_key(cluster.get_config(), firm);
  MembershipFollower follower;
  const auto is_checked_within = [&](Duration timeout) {
    for (const auto deadline = MonotonicTime::clock::now() + timeout;
         MonotonicTime::clock::now() < deadline; std::this_thread::sleep_for(10ms)) {
      if (follower.request_check(config, firm, key, true) != MonotonicTime::min()) return true;
    }
    return false;
  };
  // No thread with such a stack can start.
  const std::size_t stack_size = set_default_stack_size(std::size_t{1} << 60);
  EXPECT_FALSE(is_checked_within(500ms));
  set_default_stack_size(stack_size);
  EXPECT_TRUE(is_checked_within(60s));
  follower.stop_thread();
}

TEST(MembershipFollowerTest, CheckWithARefusedKeyCountsOnlyForThatKey) {
  const admin::TemporaryCluster cluster({.firm_count = 1});
  const auto config = std::make_shared<LiveConfig>(cluster.get_config());
  const link::PeerIdentity replica{link::Role::kReplica, 0};
  const link::Listener listener(
      load_credentials(cluster.get_config(), replica),
      {.endpoints = prepare_listen_endpoints(cluster.get_config(), replica),
       .allowed_roles = {link::Role::kFirm}});
  const link::PeerIdentity firm{link::Role::kFirm, 0};
  const auto retired_key = crypto::SecretKey::generate_key();
  MembershipFollower follower;
  const auto wait_for_check = [&](const crypto::SecretKey& key) {
    MonotonicTime start_time = MonotonicTime::min();
    for (const auto deadline = MonotonicTime::clock::now() + 60s;
         start_time == MonotonicTime::min() && MonotonicTime::clock::now() < deadline;
         std::this_thread::sleep_for(10ms)) {
      start_time = follower.request_check(config, firm, key, true);
    }
    return start_time;
  };
  const MonotonicTime refused_time = wait_for_check(retired_key);
  EXPECT_NE(refused_time, MonotonicTime::min());
  EXPECT_GT(wait_for_check(load_secret_key(cluster.get_config(), firm)), refused_time);
  follower.stop_thread();
}

TEST(ConfigReaderTest, RecentCheckCoversOnlyObjectsThatHaveItsMembershipChanges) {
  ConfigReader reader;
  std::atomic<int> check_count = 0;
  const ConfigReader::Version current{FileVersion{}, 1};
  const auto count_check = [&] {
    ++check_count;
    return current;
  };
  for (const auto deadline = MonotonicTime::clock::now() + 60s;
       check_count < 2 && MonotonicTime::clock::now() < deadline;) {
    reader.run_check({FileVersion{}, 0}, 1h, count_check);
  }
  reader.run_check(current, 1h, count_check);
  reader.stop_thread();
  EXPECT_EQ(check_count, 2);
}

}  // namespace
}  // namespace slotlog::config
