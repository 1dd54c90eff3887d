#include <sys/socket.h>

#include <random>

#include "link/net/announcement.h"
#include "link/net/datagram_path.h"
#include "link/net/datagram_socket.h"
#include "link/net/packet_inbox.h"
#include "unit/link/link_fixture.h"

namespace slotlog::link {
namespace {

using namespace std::chrono_literals;

const crypto::Digest kSecretA{std::byte{1}};
const crypto::Digest kSecretB{std::byte{2}};

// The addresses of a loopback TCP connection, as its dialer and its acceptor see them.
std::array<ConnectionAddresses, 2> make_connection_addresses(ListeningSocket& listening) {
  const FileDescriptor dialed =
      start_tcp_connect(resolve_endpoint(std::get<NetworkEndpoint>(listening.get_endpoint())));
  FileDescriptor accepted;
  wait_until([&] { return (accepted = listening.accept_connection().socket).is_open(); });
  return {get_connection_addresses(dialed.get()).value(),
          get_connection_addresses(accepted.get()).value()};
}

std::shared_ptr<const UdpSocket> wrap_socket(int descriptor) {
  return std::make_shared<const UdpSocket>(UdpSocket{FileDescriptor(descriptor), true});
}

// One end of a path, with a clock and a stream that the test controls.
struct PathEnd final : PacketReceiver {
  static constexpr std::size_t kRingBytes = 1 << 20;
  struct alignas(ring::kLineSize) Memory : std::array<std::byte, kRingBytes> {};

  PathEnd(int descriptor, const crypto::Digest& send_secret, const crypto::Digest& receive_secret,
          const DatagramTimers& timers = choose_datagram_timers(false))
      : socket(wrap_socket(descriptor)),
        path({.socket = socket.get_socket(), .max_datagram_bytes = 8192},
             {send_secret, receive_secret, timers}, *output, inbound) {
    EXPECT_EQ(socket.add_receiver(*this), kDialerRoute);
  }

  bool handle_packet(MutableByteSpan& bytes, MonotonicTime now) override {
    ++packet_count;
    return path.handle_packet(bytes, now);
  }
  void finish_input(MonotonicTime now) override { path.finish_input(now); }

  void discard_datagrams() const {
    while (::recv(socket.get_descriptor(), nullptr, 0, MSG_DONTWAIT) >= 0) {
    }
  }

  ring::Geometry geometry = ring::make_geometry(kRingBytes);
  std::unique_ptr<Memory> input = std::make_unique<Memory>();
  std::unique_ptr<Memory> output = std::make_unique<Memory>();
  ring::RefusalCounters counters;
  ring::RingReader reader{*input, geometry, counters};
  ring::RingWriter writer{*output, geometry};
  ring::DeliveredRange delivered;
  InboundRing inbound{*input, geometry, reader, delivered};
  DatagramSocket socket;
  DatagramPath path;
  std::size_t packet_count = 0;
};

TEST(InboundRingTest, ReaderWakesWhenSkippedLapsReachAPartialRecord) {
  PathEnd end(::socket(AF_UNIX, SOCK_DGRAM, 0), kSecretA, kSecretB);
  const auto store_slot = [&](ring::Position position) {
    end.inbound.store_stream_slots(position,
                                   end.writer.get_written_slots(position).first(ring::kLineSize));
  };
  const std::size_t slot_count = end.geometry.slot_count;
  end.writer.write_record(make_record(0, 64));
  store_slot(0);
  while (end.writer.get_position() <= 6 * slot_count) end.writer.write_record(make_record(1, 8));
  store_slot(5 * slot_count + 1);
  ring::ReadBuffer buffer(64);
  ASSERT_EQ(end.reader.read_record(buffer).status, ring::ReadStatus::kEmpty);
  store_slot(6 * slot_count);
  EXPECT_TRUE(end.reader.has_data());
}

class DatagramPathTest : public testing::Test {
 protected:
  static std::array<int, 2> create_socket_pair() {
    std::array<int, 2> sockets{};
    EXPECT_EQ(::socketpair(AF_UNIX, SOCK_DGRAM, 0, sockets.data()), 0);
    for (const int socket : sockets) try_set_socket_option(socket, SOL_SOCKET, SO_RCVBUF, 200'000);
    return sockets;
  }

  explicit DatagramPathTest(bool has_small_rings = false)
      : sender(sockets[0], kSecretA, kSecretB, choose_datagram_timers(has_small_rings)),
        receiver(sockets[1], kSecretB, kSecretA, choose_datagram_timers(has_small_rings)) {}

  // Returns true if the record went as a datagram.
  bool send_record(std::size_t size = 8) {
    now += 10us;
    sender.writer.write_record(make_record(sent_count++, size));
    if (sender.path.send_slots(sender.writer.get_position(), now)) return true;
    send_over_stream();
    return false;
  }

  void send_over_stream() {
    const ring::Position end = sender.writer.get_position();
    for (ring::Position position = sender.path.get_confirmed_position(); position != end;) {
      const ByteSpan slots = sender.writer.get_written_slots(position);
      stream.emplace_back(position, ByteVector(slots.begin(), slots.end()));
      position += slots.size() / ring::kLineSize;
    }
    sender.path.note_stream_output(end);
  }

  void deliver_stream() {
    for (const auto& [position, slots] : std::exchange(stream, {})) {
      receiver.inbound.store_stream_slots(position, slots);
    }
    receiver.path.acknowledge_input(now);
  }

  // Handles what has arrived at both ends, and their timers.
  void exchange_datagrams() {
    for (PathEnd* end : {&receiver, &sender}) {
      while (end->socket.receive_datagrams(now)) {
      }
      end->path.handle_timers(now);
    }
    EXPECT_FALSE(receiver.path.needs_repair());
    if (sender.path.needs_repair()) send_over_stream();
  }

  void read_records() {
    for (ring::ReadResult result;
         (result = receiver.reader.read_record(buffer)).status != ring::ReadStatus::kEmpty;) {
      ASSERT_TRUE(
          std::ranges::equal(result.record, make_record(read_count++, result.record.size())));
    }
  }

  void enable_datagrams() {
    for (int attempt = 0; !send_record(); ++attempt) {
      ASSERT_LT(attempt, 10);
      deliver_stream();
      exchange_datagrams();
    }
    exchange_datagrams();
  }

  std::array<int, 2> sockets = create_socket_pair();
  PathEnd sender;
  PathEnd receiver;
  MonotonicTime now{1h};
  std::vector<std::pair<ring::Position, ByteVector>> stream;
  ring::ReadBuffer buffer{4096};
  std::uint64_t sent_count = 0;
  std::uint64_t read_count = 0;
};

TEST_F(DatagramPathTest, CleanPathNeedsNoStreamAndNoTimerOnceAcknowledged) {
  enable_datagrams();
  for (int count = 0; count < 10'000; ++count) {
    ASSERT_TRUE(send_record());
    exchange_datagrams();
    read_records();
  }
  now += 300us;
  exchange_datagrams();
  EXPECT_TRUE(stream.empty());
  EXPECT_EQ(read_count, sent_count);
  EXPECT_EQ(sender.path.get_next_deadline(), MonotonicTime::max());
}

TEST_F(DatagramPathTest, BlockedPathIsNeverUsed) {
  for (int count = 0; count < 1000; ++count) {
    ASSERT_FALSE(send_record());
    receiver.discard_datagrams();
  }
}

TEST_F(DatagramPathTest, LongPathIsNeverUsed) {
  for (int count = 0; count < 1000; ++count) {
    ASSERT_FALSE(send_record() || send_record());
    now += 600us;
    exchange_datagrams();
  }
}

TEST_F(DatagramPathTest, BacklogBeyondTheWindowWaitsForAcknowledgmentsAndNeedsNoStream) {
  enable_datagrams();
  for (int count = 0; count < 25; ++count) {
    ASSERT_TRUE(send_record(4000));
    receiver.socket.receive_datagrams(now);
    read_records();
  }
  EXPECT_LT(read_count, sent_count);
  ASSERT_TRUE(sender.socket.receive_datagrams(now));
  now += 2ms;
  sender.path.handle_timers(now);
  for (int count = 0; count < 10; ++count) exchange_datagrams();
  read_records();
  EXPECT_EQ(read_count, sent_count);
  EXPECT_TRUE(stream.empty());
}

TEST_F(DatagramPathTest, DatagramsReplaceAStreamThatStaysStalledAfterAnOutage) {
  enable_datagrams();
  for (const MonotonicTime outage_end = now + 30ms; now < outage_end; now += 100us) {
    send_record();
    receiver.discard_datagrams();
    exchange_datagrams();
    receiver.discard_datagrams();
  }
  for (const MonotonicTime end = now + 10ms; now < end; now += 100us) exchange_datagrams();
  read_records();
  EXPECT_EQ(read_count, sent_count);

  now += 10ms;
  EXPECT_TRUE(send_record());
  exchange_datagrams();
  deliver_stream();
  read_records();
  EXPECT_EQ(read_count, sent_count);
}

TEST_F(DatagramPathTest, DatagramsReplaceAStreamAfterALongOutageWithoutNewOutput) {
  enable_datagrams();
  now += 10ms;
  ASSERT_FALSE(send_record());
  sender.path.watch_stream(now);
  for (const MonotonicTime outage_end = now + 1500ms; now < outage_end; now += 1ms) {
    sender.path.handle_timers(now);
    receiver.discard_datagrams();
  }
  for (const MonotonicTime end = now + 400ms; now < end; now += 100us) exchange_datagrams();
  read_records();
  EXPECT_EQ(read_count, sent_count);
}

TEST_F(DatagramPathTest, SlowStreamThatMakesProgressIsNotRepeated) {
  enable_datagrams();
  for (int count = 0; count < 20; ++count) {
    now += 1ms;
    ASSERT_FALSE(send_record());
  }
  sender.path.watch_stream(now);
  for (const auto& [position, slots] : stream) {
    receiver.inbound.store_stream_slots(position, slots);
    const ring::Position datagram_end = receiver.inbound.get_datagram_end();
    now += 1ms;
    exchange_datagrams();
    ASSERT_EQ(receiver.inbound.get_datagram_end(), datagram_end);
  }
}

class SingleFirmPathTest : public DatagramPathTest {
 protected:
  SingleFirmPathTest() : DatagramPathTest(/*has_small_rings=*/true) {}
};

TEST_F(SingleFirmPathTest, LateProbeReplyEndsTheWatchOfTheStream) {
  enable_datagrams();
  now += 20ms;
  exchange_datagrams();
  ASSERT_FALSE(send_record());
  sender.path.watch_stream(now);
  now += 2ms;
  sender.path.handle_timers(now);
  now += 50ms;
  exchange_datagrams();
  sender.path.watch_stream(now);
  EXPECT_EQ(sender.path.get_next_deadline(), MonotonicTime::max());
}

TEST_F(SingleFirmPathTest, ProbesOfAStreamThatDeliversBackOff) {
  enable_datagrams();
  now += 20ms;
  exchange_datagrams();
  const std::size_t initial_count = receiver.packet_count;
  for (int count = 0; count < 100; ++count) {
    ASSERT_FALSE(send_record());
    sender.path.watch_stream(now);
    deliver_stream();
    for (const MonotonicTime end = now + 20ms; now < end; now += 1ms) exchange_datagrams();
  }
  EXPECT_LT(receiver.packet_count - initial_count, 20U);
}

TEST_F(SingleFirmPathTest, AnOrderAndItsResponseAreOnePacketEach) {
  enable_datagrams();
  const auto wait_for = [&](Duration duration) {
    for (const MonotonicTime end = now + duration; now < end; now += 100us) exchange_datagrams();
  };
  const auto commit_order = [&] {
    EXPECT_TRUE(send_record());
    wait_for(1ms);
    receiver.writer.write_record(make_record(0, 8));
    const bool is_datagram = receiver.path.send_slots(receiver.writer.get_position(), now);
    wait_for(4ms);
    return is_datagram;
  };
  while (!commit_order()) {
  }
  sender.packet_count = receiver.packet_count = 0;
  for (int count = 0; count < 100; ++count) ASSERT_TRUE(commit_order());
  EXPECT_EQ(sender.packet_count, 100);
  EXPECT_EQ(receiver.packet_count, 100);
}

TEST_F(DatagramPathTest, GapIsRepairedWithoutATimeout) {
  enable_datagrams();
  ASSERT_TRUE(send_record());
  receiver.discard_datagrams();
  ASSERT_TRUE(send_record());
  exchange_datagrams();
  deliver_stream();
  read_records();
  EXPECT_EQ(read_count, sent_count);
  EXPECT_TRUE(send_record());
}

TEST_F(DatagramPathTest, LostLastDatagramIsRepairedAtTheDeadline) {
  enable_datagrams();
  ASSERT_TRUE(send_record());
  receiver.discard_datagrams();
  now = sender.path.get_next_deadline();
  sender.path.handle_timers(now);
  EXPECT_TRUE(sender.path.needs_repair());
}

TEST_F(DatagramPathTest, RandomLossAndStreamDelayLoseNoRecord) {
  std::mt19937 random(1);
  for (int count = 0; count < 100'000; ++count) {
    send_record(8 + random() % (random() % 50 == 0 ? 4000 : 200));
    if (random() % 20 == 0) receiver.discard_datagrams();
    if (random() % 20 == 0) sender.discard_datagrams();
    if (random() % 2 == 0) exchange_datagrams();
    if (random() % 10 == 0) deliver_stream();
    ASSERT_NO_FATAL_FAILURE(read_records());
  }
  for (int count = 0; count < 3; ++count, now += 1s) exchange_datagrams();
  deliver_stream();
  read_records();
  EXPECT_EQ(read_count, sent_count);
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
  auto released_socket = open_steered_udp_socket(local);
  std::array sockets{DatagramSocket(open_steered_udp_socket(local)),
                     DatagramSocket(open_steered_udp_socket(local))};
  released_socket.reset();

  const ByteVector ring_memory(8 * ring::kLineSize);
  std::array<PacketSink, 8> sinks;
  std::array<std::vector<ring::Position>, sinks.size()> positions;
  for (std::size_t index = 0; index < sinks.size(); ++index) {
    sinks[index].on_packet = [&, index](const Packet& packet) {
      positions[index].push_back(packet.header.position);
    };
    DatagramWriter writer(
        {.socket = open_connected_udp_socket(make_connection_addresses(listening)[0]),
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
  std::array<int, 2> descriptors{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_DGRAM, 0, descriptors.data()), 0);
  const FileDescriptor peer(descriptors[0]);
  DatagramSocket socket(wrap_socket(descriptors[1]));
  PacketSink sink;
  const Route route = socket.add_receiver(sink).value();
  for (const ByteVector& datagram :
       {ByteVector(), ByteVector(3), ByteVector(200), ByteVector(200, std::byte{0xFF})}) {
    ASSERT_EQ(::send(peer.get(), datagram.data(), datagram.size(), 0), datagram.size());
    EXPECT_FALSE(socket.receive_datagrams(MonotonicTime::clock::now()));
  }
  socket.remove_receiver(route);
  EXPECT_FALSE(socket.has_receivers());
}

TEST(DatagramWriterTest, SplitsARequestAtTheMtuAndAtTheEndOfTheRing) {
  constexpr std::size_t kMtuPayloadBytes = 1452;
  constexpr std::size_t kSlotCount = 1024;
  const ByteVector ring_memory = make_record(1, kSlotCount * ring::kLineSize);
  ListeningSocket listening(NetworkEndpoint{"127.0.0.1", 0});
  const auto [dialer, acceptor] = make_connection_addresses(listening);
  DatagramSocket socket(open_connected_udp_socket(dialer));
  PacketSink sink;
  DatagramWriter writer({open_steered_udp_socket(acceptor.local), acceptor.peer,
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
  const BundleOffer offer{(1U << BundleOffer::kGroupIdBits) - 1, route};
  for (const Announcement& announcement :
       {Announcement(), Announcement(Route{}), Announcement(route), Announcement(offer),
        Announcement(BundleOffer{})}) {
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
  };

  // The last link has the lowest rank.
  void add_links(TrafficClass traffic_class = TrafficClass::kNodes,
                 std::array<std::uint32_t, 3> group_offsets = {}) {
    for (std::size_t index = 0; index < links.size(); ++index) {
      TestLink& link = links[index];
      const auto [dialer, acceptor] = make_connection_addresses(listening);
      link.socket =
          std::make_unique<DatagramSocket>(open_steered_udp_socket(acceptor.local), traffic_class);
      link.inbox = PacketInbox::create_inbox([&link] { ++link.wake_count; });
      link.sink.on_packet = [this, &link](const Packet& packet) { check_packet(link, packet); };
      link.writer = std::make_unique<DatagramWriter>(
          DatagramDestination{.socket = open_connected_udp_socket(dialer),
                              .route = link.socket->add_receiver(link.sink).value(),
                              .max_datagram_bytes = 1452},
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
