#include "replica/ordering/peer_link_monitor.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include "link/shared_region.h"

namespace slotlog::replica {
namespace {

using protocol::ReplicaId;

constexpr std::size_t kRingBytes = 16 << 10;
constexpr ReplicaId kReplaced{1};
constexpr ReplicaId kOtherPeer{2};
constexpr crypto::PublicKey kRetiredKey{std::byte{1}};
constexpr crypto::PublicKey kValidKey{std::byte{2}};

class IdleLink final : public link::Link {
 public:
  IdleLink(ReplicaId peer, const crypto::PublicKey& key)
      : Link(link::Connection::create_handle(FileDescriptor(::eventfd(0, EFD_CLOEXEC)),
                                             link::create_shared_region(kRingBytes).mapping,
                                             link::create_shared_region(kRingBytes).mapping, {}),
             {{link::Role::kReplica, get_value(peer)}, {}, kRingBytes, kRingBytes, key}) {}

  void flush_raw_slots(ring::Position /*position*/, std::size_t /*slot_count*/) override {}

 private:
  void transmit_output() override {}
  void handle_socket_event(std::uint32_t /*epoll_events*/) override {}
  [[nodiscard]] bool needs_socket_polling() const override { return false; }
};

class PeerLinkMonitorTest : public testing::Test {
 protected:
  PeerLinkMonitorTest() {
    EXPECT_FALSE(add_link(kReplaced, kRetiredKey));
    EXPECT_FALSE(add_link(kOtherPeer, kValidKey));
  }

  // Both return whether the commit claims must be cleared.
  bool add_link(ReplicaId peer, const crypto::PublicKey& key) {
    LinkEntry& entry = entries.emplace_back();
    entry.link = std::make_unique<IdleLink>(peer, key);
    links.replicas[peer] = LinkLease(entry, poller);
    return monitor.update_retired_peers(links, /*has_new_link=*/true, shared_registry);
  }
  bool retire_key() {
    protocol::Registry registry;
    registry.apply_command(
        {.number = 1, .command = {.action = AdminAction::kRetireReplicaKey, .key = kRetiredKey}},
        protocol::LogIndex{1});
    shared_registry.publish_registry(registry);
    return monitor.update_retired_peers(links, /*has_new_link=*/false, shared_registry);
  }

  link::Poller poller;
  std::deque<LinkEntry> entries;
  NodeLinks links;
  SharedRegistry shared_registry;
  PeerLinkMonitor monitor{{kReplaced, kOtherPeer}};
};

TEST_F(PeerLinkMonitorTest, OpenLinkOfARetiredKeyCountsNoLonger) {
  EXPECT_TRUE(retire_key());
  EXPECT_TRUE(monitor.is_retired(kReplaced));
  EXPECT_FALSE(monitor.is_retired(kOtherPeer));
  EXPECT_FALSE(add_link(kReplaced, kRetiredKey));
  EXPECT_TRUE(monitor.is_retired(kReplaced));
  EXPECT_FALSE(add_link(kReplaced, kValidKey));
  EXPECT_FALSE(monitor.is_retired(kReplaced));
}

TEST_F(PeerLinkMonitorTest, ClosingItsLinkFirstDoesNotPreserveAPeersClaims) {
  links.replicas[kReplaced] = LinkLease();
  EXPECT_TRUE(retire_key());
  EXPECT_FALSE(add_link(kOtherPeer, kValidKey));
  EXPECT_TRUE(monitor.is_retired(kReplaced));
}

}  // namespace
}  // namespace slotlog::replica
