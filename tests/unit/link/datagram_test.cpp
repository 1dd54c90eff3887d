#include <sys/socket.h>

#include <random>

#include "link/net/announcement.h"
#include "link/net/datagram_socket.h"
#include "link/net/packet_inbox.h"
#include "link/net/sender_thread.h"
#include "unit/link/link_fixture.h"
#include "unit/link/memory_socket.h"

namespace slotlog::link {
namespace {

const crypto::Digest kSecretA{std::byte{1}};

// The addresses of a loopback TCP connection, as its dialer and its acceptor see them.
std::array<ConnectionAddresses, 2> make_connection_addresses(ListeningSocket& listening) {
  const FileDescriptor dialed =
      start_tcp_connect(resolve_endpoint(std::get<NetworkEndpoint>(listening.get_endpoint())));
  FileDescriptor accepted;
  wait_until([&] { return (accepted = listening.accept_connection().socket).is_open(); });
  return {get_connection_path(dialed.get()).value().addresses,
          get_connection_path(accepted.get()).value().addresses};
}

// Passes each authentic packet to `on_packet`.
struct PacketSink final : PacketReceiver {
  bool handle_packet(MutableByteSpan& bytes, MonotonicTime /*now*/) override {
    const std::optional<Packet> packet = codec.decode_packet(bytes);
    if (packet) on_packet(*packet);
    return packet.has_value();
  }
  void finish_input(MonotonicTime /*now*/) override {}

  PacketCodec codec{kSecretA};
  std::function<void(const Packet&)> on_packet;
};

TEST(DatagramSocketTest, SocketsOfOnePortReceiveOnlyTheirOwnLinksPackets) {
  ListeningSocket listening(NetworkEndpoint{"127.0.0.1", 0});
  const SocketAddress local = make_connection_addresses(listening)[1].local;
  // Releasing an earlier socket must not change which one a route selects.
  auto released_socket = get_udp_packet_io().open_acceptor_socket(local);
  std::array sockets{DatagramSocket(get_udp_packet_io().open_acceptor_socket(local)),
                     DatagramSocket(get_udp_packet_io().open_acceptor_socket(local))};
  released_socket.reset();

  const ByteVector ring_memory(8 * ring::kLineSize);
  std::array<PacketSink, 8> sinks;
  std::array<std::vector<ring::Position>, sinks.size()> positions;
  for (std::size_t index = 0; index < sinks.size(); ++index) {
    sinks[index].on_packet = [&, index](const Packet& packet) {
      positions[index].push_back(packet.header.position);
    };
    DatagramWriter writer(
        {.socket = get_udp_packet_io().open_dialer_socket(make_connection_addresses(listening)[0]),
         .route = sockets[index % 2].add_receiver(sinks[index]).value()},
        kSecretA, ring_memory);
    writer.post_request({.begin = index, .end = index + 1});
    ASSERT_TRUE(writer.serve_request());
  }
  wait_until([&] {
    for (DatagramSocket& socket : sockets) socket.receive_datagrams(MonotonicTime::clock::now());
    return std::ranges::none_of(positions, &std::vector<ring::Position>::empty);
  });
  for (std::size_t index = 0; index < sinks.size(); ++index) {
    EXPECT_EQ(positions[index], std::vector<ring::Position>{index});
  }
}

TEST(DatagramSocketTest, IgnoresShortUnroutedAndForgedDatagrams) {
  const auto memory_socket = std::make_shared<MemorySocket>();
  DatagramSocket socket(memory_socket);
  PacketSink sink;
  const Route route = socket.add_receiver(sink).value();
  for (const ByteVector& datagram :
       {ByteVector(), ByteVector(3), ByteVector(200), ByteVector(200, std::byte{0xFF})}) {
    memory_socket->input.push_back(datagram);
    EXPECT_FALSE(socket.receive_datagrams(MonotonicTime::clock::now()));
  }
  socket.remove_receiver(route);
  EXPECT_FALSE(socket.has_receivers());
}

TEST(DatagramSocketTest, BacklogGetsOnlyTheTimeThatTheThreadSpentElsewhere) {
  struct FloodedSocket final : PacketSocket {
    [[nodiscard]] Properties get_properties() const override { return {}; }
    void send_datagrams(const SocketAddress& /*destination*/, ByteSpan /*bytes*/,
                        std::size_t /*datagram_bytes*/) override {}
    std::span<const MutableByteSpan> receive_datagrams(MonotonicTime /*now*/) override {
      return std::span(datagrams).first(++call_count < 10 ? datagrams.size() : 0);
    }

    std::array<MutableByteSpan, kMaxReceiveCount> datagrams{};
    int call_count = 0;
  };
  const auto flooded = std::make_shared<FloodedSocket>();
  DatagramSocket socket(flooded);
  const MonotonicTime start_time = MonotonicTime::clock::now();
  socket.receive_datagrams(start_time);
  socket.receive_datagrams(start_time);
  EXPECT_EQ(flooded->call_count, 2);
  socket.receive_datagrams(start_time + std::chrono::hours(1));
  EXPECT_EQ(flooded->call_count, 10);
}

TEST(DatagramWriterTest, SplitsARequestAtTheMtuAndAtTheEndOfTheRing) {
  constexpr std::size_t kMtuPayloadBytes = 1452;
  constexpr std::size_t kSlotCount = 1024;
  const ByteVector ring_memory = make_record(1, kSlotCount * ring::kLineSize);
  ListeningSocket listening(NetworkEndpoint{"127.0.0.1", 0});
  const auto [dialer, acceptor] = make_connection_addresses(listening);
  DatagramSocket socket(get_udp_packet_io().open_dialer_socket(dialer));
  PacketSink sink;
  DatagramWriter writer({get_udp_packet_io().open_acceptor_socket(acceptor.local), acceptor.peer,
                         socket.add_receiver(sink).value(), kMtuPayloadBytes},
                        kSecretA, ring_memory);
  const DatagramRequest request{.begin = kSlotCount - 100, .end = kSlotCount + 200};
  writer.post_request(request);
  ASSERT_TRUE(writer.serve_request());
  EXPECT_FALSE(writer.serve_request());

  ring::Position position = request.begin;
  sink.on_packet = [&](const Packet& packet) {
    EXPECT_EQ(packet.header.position, position);
    EXPECT_LE(packet.slots.size() + kPacketOverheadBytes, kMtuPayloadBytes);
    const std::size_t offset = position % kSlotCount * ring::kLineSize;
    EXPECT_TRUE(std::ranges::equal(packet.slots,
                                   ByteSpan(ring_memory).subspan(offset, packet.slots.size())));
    position += packet.slots.size() / ring::kLineSize;
  };
  wait_until([&] { return socket.receive_datagrams({}) && position == request.end; });
}

TEST(AnnouncementTest, EachKindSurvivesEncoding) {
  const Route route{.port_index = 255, .inbox_id = 7, .receiver_index = 65'000};
  using enum Announcement::Kind;
  for (const Announcement& announcement :
       {Announcement{}, Announcement{kDatagramSocket, 1452, route}, Announcement{kPong},
        Announcement{kBundleOffer, (1U << BundleOffer::kGroupIdBits) - 1, route}}) {
    EXPECT_EQ(decode_announcement(encode_announcement(announcement)), announcement);
  }
}

// Three links between two processes, each with its own socket and inbox at the receiver.
class BundleTest : public testing::Test {
 protected:
  static constexpr std::size_t kSlotCount = 1024;

  struct TestLink {
    std::unique_ptr<DatagramSocket> socket;
    std::unique_ptr<PacketInbox> inbox;
    std::unique_ptr<DatagramWriter> writer;
    PacketSink sink;
    ring::Position sent_end = 0;
    ring::Position received_end = 0;
    int wake_count = 0;
    std::size_t max_datagram_bytes = 1452;
  };

  // The last link has the lowest rank.
  void add_links(TrafficClass traffic_class = TrafficClass::kNodes,
                 std::array<std::uint32_t, 3> group_offsets = {}) {
    for (std::size_t index = 0; index < links.size(); ++index) {
      TestLink& link = links[index];
      const auto [dialer, acceptor] = make_connection_addresses(listening);
      link.socket = std::make_unique<DatagramSocket>(
          get_udp_packet_io().open_acceptor_socket(acceptor.local), traffic_class);
      link.inbox = PacketInbox::create_inbox([&link] { ++link.wake_count; });
      link.sink.on_packet = [this, &link](const Packet& packet) { check_packet(link, packet); };
      link.writer = std::make_unique<DatagramWriter>(
          DatagramDestination{.socket = get_udp_packet_io().open_dialer_socket(dialer),
                              .route = link.socket->add_receiver(link.sink).value(),
                              .max_datagram_bytes = link.max_datagram_bytes},
          kSecretA, ring_memory);
      BundleOffer offer =
          link.inbox->make_offer(link.inbox->get_dispatcher().add_receiver(link.sink).value());
      offer.group_id += group_offsets[index];
      sender.add_writer(*link.writer,
                        BundleMembership{{}, offer, static_cast<std::uint8_t>(9 - index)});
    }
  }

  void check_packet(TestLink& link, const Packet& packet) const {
    EXPECT_EQ(packet.header.position, link.received_end);
    const std::size_t offset = link.received_end % kSlotCount * ring::kLineSize;
    EXPECT_TRUE(std::ranges::equal(packet.slots,
                                   ByteSpan(ring_memory).subspan(offset, packet.slots.size())));
    link.received_end += packet.slots.size() / ring::kLineSize;
  }

  static void post_slots(TestLink& link, std::size_t slot_count) {
    link.writer->post_request({.begin = link.sent_end, .end = link.sent_end + slot_count});
    link.sent_end += slot_count;
  }

  // Reads only the carrier's socket.
  void receive_all_slots(TestLink& carrier) {
    wait_until([&] {
      carrier.socket->receive_datagrams({});
      return std::ranges::all_of(links, [](TestLink& link) {
        link.inbox->receive_packets({});
        return link.received_end == link.sent_end;
      });
    });
  }

  ListeningSocket listening{NetworkEndpoint{"127.0.0.1", 0}};
  ByteVector ring_memory = make_record(1, kSlotCount* ring::kLineSize);
  std::array<TestLink, 3> links;
  SenderThread sender{0};
};

TEST_F(BundleTest, ShortRequestsShareOneDatagramToTheCarrier) {
  add_links();
  for (TestLink& link : links) post_slots(link, 2);
  ASSERT_TRUE(sender.run_task());
  EXPECT_FALSE(sender.run_task());
  const auto peek_size = [&] {
    return ::recv(links[2].socket->get_descriptor(), nullptr, 0, MSG_PEEK | MSG_TRUNC);
  };
  wait_until([&] { return peek_size() >= 0; });
  EXPECT_EQ(peek_size(), 3 * (kPacketOverheadBytes + 2 * ring::kLineSize));
  receive_all_slots(links[2]);
  EXPECT_EQ(links[0].wake_count, 1);
  EXPECT_EQ(links[1].wake_count, 1);
}

TEST_F(BundleTest, RequestsOfAnySizesArriveWholeAndInOrder) {
  add_links();
  std::mt19937 random(1);
  for (int round = 0; round < 300; ++round) {
    for (TestLink& link : links) post_slots(link, random() % (round % 10 == 0 ? 500 : 30));
    sender.run_task();
    receive_all_slots(links[2]);
  }
}

TEST_F(BundleTest, AnotherLinkReplacesARemovedCarrier) {
  add_links();
  sender.remove_writer(*links[2].writer);
  post_slots(links[0], 1);
  ASSERT_TRUE(sender.run_task());
  receive_all_slots(links[1]);
}

TEST_F(BundleTest, ALinkToAnotherProcessIsNotBundled) {
  add_links(TrafficClass::kNodes, {1, 0, 0});
  post_slots(links[0], 1);
  ASSERT_TRUE(sender.run_task());
  receive_all_slots(links[0]);
  EXPECT_EQ(links[0].wake_count, 0);
}

TEST_F(BundleTest, ALinkThatConnectedAtAnotherMtuIsNotBundled) {
  links[0].max_datagram_bytes = 1232;
  add_links();
  post_slots(links[0], 1);
  ASSERT_TRUE(sender.run_task());
  wait_until([&] {
    for (TestLink& link : links) link.socket->receive_datagrams({});
    return links[0].received_end != 0 || links[0].wake_count != 0;
  });
  EXPECT_EQ(links[0].wake_count, 0);
}

TEST_F(BundleTest, AClosedInboxLosesOnlyItsOwnPackets) {
  add_links();
  for (TestLink& link : links) post_slots(link, 1);
  links[1].inbox.reset();
  ASSERT_TRUE(sender.run_task());
  wait_until([&] { return links[2].socket->receive_datagrams({}); });
  links[0].inbox->receive_packets({});
  EXPECT_EQ(links[0].received_end, 1);
  EXPECT_EQ(links[1].wake_count, 0);
}

TEST_F(BundleTest, ASocketForFirmsForwardsNothing) {
  add_links(TrafficClass::kFirms);
  for (TestLink& link : links) post_slots(link, 1);
  ASSERT_TRUE(sender.run_task());
  wait_until([&] { return links[2].socket->receive_datagrams({}); });
  EXPECT_EQ(links[2].received_end, 1);
  EXPECT_FALSE(links[0].inbox->has_input() || links[1].inbox->has_input());
}

}  // namespace
}  // namespace slotlog::link
