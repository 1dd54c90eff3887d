#include <thread>

#include "config/link_setup.h"
#include "config/membership_store.h"
#include "memnode/server.h"
#include "unit/membership/membership_fixture.h"

namespace slotlog::membership {
namespace {

using namespace protocol;

constexpr link::PeerIdentity kServer{link::Role::kMemnode, 0};
constexpr Duration kPollInterval = std::chrono::milliseconds(1);

class RunningServer {
 public:
  explicit RunningServer(const config::ClusterConfig& config)
      : server_(config::load_cluster_config(config.directory), MemnodeId{0}) {}
  ~RunningServer() {
    server_.request_stop();
    thread_.join();
  }

 private:
  memnode::Server server_;
  std::thread thread_{[this] { server_.run_until_stopped(); }};
};

class MemnodeFenceTest : public MembershipFixture {
 protected:
  // Whether the server answers a read on a new link of that replica, instead of closing the link.
  bool is_answered(std::uint32_t replica_id) {
    link::Connector connector(
        config::make_credentials(config_, {link::Role::kReplica, replica_id},
                                 first_keys_.at(replica_id)),
        {config::get_connect_endpoint(config_, link::Role::kReplica, kServer), kServer});
    while (!(link_ = connector.take_link())) std::this_thread::sleep_for(kPollInterval);
    ByteVector buffer;
    link_->send(encode_message<MemnodeRequest>(RegisterRead{}, buffer));
    link_->flush();
    while (!link_->has_input() && !link_->is_closed()) std::this_thread::sleep_for(kPollInterval);
    return link_->has_input();
  }

  std::unique_ptr<link::Link> link_;
};

TEST_F(MemnodeFenceTest, FenceClosesTheLinkAndOutlastsTheLossOfItsFile) {
  {
    const RunningServer server(config_);
    ASSERT_TRUE(is_answered(kLostReplica.id));
    ASSERT_TRUE(config::store_change(config_, sign_change(make_promotion(kLostReplica))));
    const auto deadline = MonotonicTime::clock::now() + std::chrono::seconds(60);
    while (!link_->is_closed() && MonotonicTime::clock::now() < deadline) {
      std::this_thread::sleep_for(kPollInterval);
    }
    EXPECT_TRUE(link_->is_closed());
    EXPECT_FALSE(is_answered(kLostReplica.id));
    EXPECT_TRUE(is_answered(0));
  }
  std::filesystem::remove_all(config_.directory / "membership");
  const RunningServer server(config_);
  EXPECT_FALSE(is_answered(kLostReplica.id));
}

}  // namespace
}  // namespace slotlog::membership
