#include "memnode/server.h"

#include <gtest/gtest.h>

#include <thread>

#include "admin/cluster_creation.h"
#include "config/key_file.h"
#include "config/link_setup.h"

namespace slotlog::memnode {
namespace {

using namespace protocol;
using link::Role;

constexpr MemnodeId kServerId{0};
constexpr MemnodeId kJoinerId{2};

// Sends a blank node's requests to the server.
class JoinerEnvironment final : public Environment {
 public:
  void save_state(const NodeState& /*state*/) override {}
  void send_to_replica(ReplicaId /*replica*/, ByteSpan /*message*/) override {}
  void send_to_node(MemnodeId node, ByteSpan message) override {
    if (node != kServerId || !link) return;
    link->send(message);
    link->flush();
  }
  [[nodiscard]] WallTime get_wall_time() const override { return {}; }

  std::unique_ptr<link::Link> link;
};

bool contains_bytes(ByteSpan record, ByteSpan bytes) {
  return std::search(record.begin(), record.end(), bytes.begin(), bytes.end()) != record.end();
}

TEST(Server, RecordWithAJoinAnswerHasTheReplicaKeys) {
  const admin::TemporaryCluster cluster({.firm_count = 1});
  const config::ClusterConfig& config = cluster.get_config();
  const link::PeerIdentity server_identity{Role::kMemnode, get_value(kServerId)};
  const link::Credentials credentials =
      config::load_credentials(config, {Role::kMemnode, get_value(kJoinerId)});
  const Ed25519Keyring keyring = config::make_keyring(config, credentials.secret_key);
  const Authenticator authenticator(config.get_cluster_id(), keyring);
  StartNonce nonce;
  crypto::fill_random(nonce);
  Rejoin rejoin(kJoinerId, nonce, authenticator);

  Server server(config, kServerId);
  std::thread server_thread([&] { server.run_until_stopped(); });
  link::Connector connector(
      credentials,
      {config::get_connect_endpoint(config, Role::kMemnode, server_identity), server_identity});
  JoinerEnvironment environment;
  ring::ReadBuffer read_buffer(link::kMaxRecordBytes);
  std::optional<ByteSpan> record;
  while (!record || !contains_bytes(*record, nonce)) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    if (auto link = connector.take_link()) environment.link = std::move(link);
    rejoin.send_requests(std::chrono::steady_clock::now(), environment);
    record = environment.link ? environment.link->receive(read_buffer) : std::nullopt;
  }
  for (const crypto::PublicKey& key : config.get_public_keys(Role::kReplica)) {
    EXPECT_TRUE(contains_bytes(*record, key));
  }
  server.request_stop();
  server_thread.join();
}

}  // namespace
}  // namespace slotlog::memnode
