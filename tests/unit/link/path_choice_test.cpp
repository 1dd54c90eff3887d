#include <atomic>

#include "link/net/packet_io.h"
#include "unit/link/link_fixture.h"

namespace slotlog::link {
namespace {

using namespace std::chrono_literals;

// The kernel's UDP, without the datagrams that are longer than `max_bytes`.
struct FilteringIo final : PacketIo {
  struct Socket final : PacketSocket {
    Socket(std::shared_ptr<PacketSocket> kernel_socket, FilteringIo& owner)
        : socket(std::move(kernel_socket)), io(&owner) {}

    [[nodiscard]] Properties get_properties() const override { return socket->get_properties(); }
    void send_datagrams(const SocketAddress& destination, ByteSpan bytes,
                        std::size_t datagram_bytes) override {
      ++io->send_count;
      if (std::min(bytes.size(), datagram_bytes) > io->max_bytes) return;
      socket->send_datagrams(destination, bytes, datagram_bytes);
    }
    [[nodiscard]] std::span<const MutableByteSpan> receive_datagrams(MonotonicTime now) override {
      return socket->receive_datagrams(now);
    }

    std::shared_ptr<PacketSocket> socket;
    FilteringIo* io;
  };

  std::shared_ptr<PacketSocket> open_dialer_socket(const ConnectionAddresses& addresses) override {
    return std::make_shared<Socket>(get_udp_packet_io().open_dialer_socket(addresses), *this);
  }
  std::shared_ptr<PacketSocket> open_acceptor_socket(const SocketAddress& local) override {
    return std::make_shared<Socket>(get_udp_packet_io().open_acceptor_socket(local), *this);
  }

  std::atomic<std::size_t> max_bytes = SIZE_MAX;
  std::atomic<std::size_t> send_count = 0;
};

class PathChoiceTest : public LinkFixture {
 protected:
  PathChoiceTest() { network.packet_io = io; }

  // The acceptor is in `acceptor_poller`.
  LinkPair take_separate_pair(Connector& connector) {
    LinkPair pair = take_link_pair_outside_poller(connector);
    poller.add_link(*pair.dialer);
    acceptor_poller.add_link(*pair.acceptor);
    return pair;
  }

  LinkPair connect_datagram_pair(Connector& connector) {
    LinkPair pair = take_separate_pair(connector);
    poll_until([&] { return pair.dialer->uses_datagrams() && pair.acceptor->uses_datagrams(); });
    return pair;
  }

  void poll_until(const std::function<bool()>& condition) {
    wait_until([&] {
      poller.poll_network();
      acceptor_poller.poll_network();
      return condition();
    });
  }

  void expect_record(Link& link) {
    std::optional<ByteSpan> received;
    poll_until([&] { return (received = link.receive(buffer)).has_value(); });
    EXPECT_TRUE(std::ranges::equal(received.value(), record));
  }

  Connector start_connector() {
    start_listener();
    return make_connector(make_test_credentials({Role::kReplica, 1}));
  }

  std::shared_ptr<FilteringIo> io = std::make_shared<FilteringIo>();
  Poller acceptor_poller;
  const ByteVector record = make_record(1, 4096);
};

INSTANTIATE_TEST_SUITE_P(Transports, PathChoiceTest, testing::Values(TestTransport::kNetwork));

TEST_P(PathChoiceTest, LinkWhoseDatagramsStopPassingReconnectsWithTls) {
  Connector connector = start_connector();
  // Nothing passes, and then only probes and acknowledgments do.
  for (const std::size_t max_bytes : {0, 1000}) {
    io->max_bytes = SIZE_MAX;
    const LinkPair old_pair = connect_datagram_pair(connector);
    io->max_bytes = max_bytes;
    old_pair.dialer->send(record);
    old_pair.dialer->flush();
    poll_until([&] { return old_pair.dialer->is_closed() && old_pair.acceptor->is_closed(); });
    expect_record(*old_pair.acceptor);

    const LinkPair pair = take_separate_pair(connector);
    poll_until([&, end_count = io->send_count + 16] { return io->send_count >= end_count; });
    pair.dialer->send(record);
    pair.dialer->flush();
    expect_record(*pair.acceptor);
    EXPECT_FALSE(pair.dialer->uses_datagrams() || pair.acceptor->uses_datagrams());
  }
}

TEST_P(PathChoiceTest, PeerThatDoesNotPollKeepsItsLink) {
  Connector connector = start_connector();
  const LinkPair pair = connect_datagram_pair(connector);
  pair.acceptor->send(record);
  pair.acceptor->flush();
  wait_until([&, end_count = io->send_count + 25] {
    acceptor_poller.poll_network();
    return io->send_count >= end_count || pair.acceptor->is_closed();
  });
  expect_record(*pair.dialer);
  pair.dialer->send(record);
  pair.dialer->flush();
  expect_record(*pair.acceptor);
  EXPECT_TRUE(pair.acceptor->uses_datagrams() && !pair.acceptor->is_closed());
}

TEST_P(PathChoiceTest, DatagramsWithoutValidRecordsPauseTheInput) {
  start_listener();
  Connector connector = make_connector();
  const LinkPair pair = connect_datagram_pair(connector);
  Link& sender = *pair.dialer;
  const MutableByteSpan memory = sender.get_send_ring_memory();
  poll_until([&] {
    for (int count = 0; count < 32 && !sender.has_send_backlog(); ++count) {
      const std::size_t offset = sender.get_ring_writer().get_position() * ring::kLineSize;
      sender.send(make_record(0, 16'000));
      memory[offset % memory.size() + 24] ^= std::byte{1};
      sender.flush();
    }
    for (int count = 0; count < 64; ++count) EXPECT_FALSE(pair.acceptor->receive(buffer));
    return pair.acceptor->get_refusal_counters().get_counts().rate_limited != 0;
  });
}

TEST_P(PathChoiceTest, DestroyedLinkDeliversItsLostDatagramsOverTls) {
  Connector connector = start_connector();
  LinkPair pair = connect_datagram_pair(connector);
  io->max_bytes = 0;
  pair.dialer->send(record);
  pair.dialer->flush();
  pair.dialer.reset();
  expect_record(*pair.acceptor);
  EXPECT_EQ(pair.acceptor->get_refusal_counters().get_counts().malformed, 0U);
}

TEST_P(PathChoiceTest, DestroyedLinkRepeatsNoSegmentThatPrecededItsDatagrams) {
  Connector connector = start_connector();
  io->max_bytes = 0;
  LinkPair pair = take_separate_pair(connector);
  poll_until([&] { return io->send_count >= 8; });
  io->max_bytes = SIZE_MAX;
  // The reply that ends the dialer's test precedes its last segment.
  wait_until([&] {
    acceptor_poller.poll_network();
    while (pair.acceptor->receive(buffer)) {
    }
    pair.dialer->send(record);
    pair.dialer->flush();
    poller.poll_network();
    return pair.dialer->uses_datagrams();
  });
  pair.dialer.reset();
  expect_record(*pair.acceptor);
  poll_until([&] { return pair.acceptor->is_closed(); });
  EXPECT_EQ(pair.acceptor->get_refusal_counters().get_counts().malformed, 0U);
}

}  // namespace
}  // namespace slotlog::link
