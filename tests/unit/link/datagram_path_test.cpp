#include "link/net/datagram_path.h"

#include <map>
#include <random>

#include "link/net/datagram_socket.h"
#include "unit/link/link_fixture.h"
#include "unit/link/memory_socket.h"

// Two ends of a DatagramPath on a simulated network, with a simulated clock.
namespace slotlog::link {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kRingBytes = 1 << 20;
constexpr std::size_t kDatagramBytes = 1452;
constexpr Duration kStep = 10us;

// One direction.
struct Wire {
  Duration delay = 10us;
  Duration max_jitter{};
  double loss_rate = 0;
  double duplicate_rate = 0;
  std::size_t max_datagram_bytes = SIZE_MAX;
  // A bottleneck, whose queue drops a datagram that would wait longer than 100 ms.
  Duration time_per_byte{};

  MonotonicTime idle_time{};
  std::multimap<MonotonicTime, ByteVector> datagrams{};
  std::size_t sent_count = 0;
  std::size_t sent_bytes = 0;
};

struct PathEnd final : PacketReceiver {
  struct alignas(ring::kLineSize) Memory : std::array<std::byte, kRingBytes> {};

  PathEnd(std::byte send_secret, std::byte receive_secret, bool has_small_rings)
      : path({.socket = memory_socket, .max_datagram_bytes = kDatagramBytes},
             {{send_secret}, {receive_secret}, has_small_rings}, *output, inbound, queue) {
    EXPECT_EQ(socket.add_receiver(*this), kDialerRoute);
  }

  bool handle_packet(MutableByteSpan& bytes, MonotonicTime now) override {
    return path.handle_packet(bytes, now);
  }
  void finish_input(MonotonicTime now) override {
    if (path.has_passed_test() && !path.is_sending())
      path.start_sending(writer.get_position(), now);
    path.finish_input(now);
  }

  void read_records(MonotonicTime now) {
    for (ring::ReadResult result;
         (result = reader.read_record(buffer)).status != ring::ReadStatus::kEmpty;) {
      if (result.status != ring::ReadStatus::kRecord) continue;
      const std::uint64_t sequence = get_sequence(result.record);
      ASSERT_GE(sequence, read_end);
      ASSERT_TRUE(std::ranges::equal(result.record, make_record(sequence, result.record.size())));
      read_end = sequence + 1;
      ++read_count;
    }
    path.reopen_window(now);
  }

  ring::Geometry geometry = ring::make_geometry(kRingBytes);
  std::unique_ptr<Memory> input = std::make_unique<Memory>();
  std::unique_ptr<Memory> output = std::make_unique<Memory>();
  ring::RefusalCounters counters;
  ring::RingReader reader{*input, geometry, counters};
  ring::RingWriter writer{*output, geometry};
  ring::ReadBuffer buffer{4096};
  ring::DeliveredRange delivered;
  InboundRing inbound{*input, geometry, reader, delivered};
  std::shared_ptr<MemorySocket> memory_socket = std::make_shared<MemorySocket>();
  DatagramSocket socket{memory_socket};
  OutputQueue queue;
  DatagramPath path;
  // Carries this end's output.
  Wire wire;
  bool is_polling = true;
  bool is_reading = true;
  std::uint64_t sent_count = 0;
  std::uint64_t read_count = 0;
  std::uint64_t read_end = 0;
};

TEST(InboundRingTest, ReaderWakesWhenSkippedLapsReachAPartialRecord) {
  PathEnd end(std::byte{1}, std::byte{2}, false);
  const auto store_slot = [&](ring::Position position) {
    end.inbound.skip_to(position);
    end.inbound.store_slots(position,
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

TEST(InboundRingTest, ALateRepetitionDoesNotReplaceTheNextLap) {
  PathEnd end(std::byte{1}, std::byte{2}, false);
  const ByteVector old_slot(ring::kLineSize, std::byte{1});
  const ByteVector new_slot(ring::kLineSize, std::byte{2});
  end.inbound.store_slots(end.geometry.slot_count, new_slot);
  end.inbound.store_slots(0, old_slot);
  EXPECT_EQ(end.input->front(), std::byte{2});
}

class DatagramPathTest : public testing::Test {
 protected:
  explicit DatagramPathTest(bool has_small_rings = false)
      : sender(std::byte{1}, std::byte{2}, has_small_rings),
        receiver(std::byte{2}, std::byte{1}, has_small_rings) {
    for (PathEnd* end : {&sender, &receiver}) {
      end->memory_socket->on_send = [this, end](ByteVector datagram) {
        transmit_datagram(end->wire, std::move(datagram));
      };
    }
  }

  void transmit_datagram(Wire& wire, ByteVector datagram) {
    ++wire.sent_count;
    wire.sent_bytes += datagram.size();
    if (datagram.size() > wire.max_datagram_bytes || wire.idle_time > now + 100ms) return;
    wire.idle_time = std::max(wire.idle_time, now) + wire.time_per_byte * std::ssize(datagram);
    if (std::bernoulli_distribution(wire.loss_rate)(random)) return;
    const auto draw_arrival_time = [&] {
      return wire.idle_time + wire.delay + Duration(random() % (wire.max_jitter.count() + 1));
    };
    if (std::bernoulli_distribution(wire.duplicate_rate)(random)) {
      wire.datagrams.emplace(draw_arrival_time(), datagram);
    }
    wire.datagrams.emplace(draw_arrival_time(), std::move(datagram));
  }

  void poll_end(PathEnd& end, Wire& wire) const {
    while (!wire.datagrams.empty() && wire.datagrams.begin()->first <= now) {
      end.memory_socket->input.push_back(
          std::move(wire.datagrams.extract(wire.datagrams.begin()).mapped()));
    }
    if (!end.is_polling) return;
    while (!end.memory_socket->input.empty()) end.socket.receive_datagrams(now);
    if (end.is_reading) end.read_records(now);
    end.path.handle_timer(now);
  }

  void run_for(Duration duration) {
    for (const MonotonicTime end_time = now + duration; now < end_time;) {
      now += kStep;
      poll_end(receiver, sender.wire);
      poll_end(sender, receiver.wire);
    }
  }

  // Returns how long the delivery of every record took.
  Duration wait_for_delivery() {
    const MonotonicTime start_time = now;
    while ((receiver.read_end != sender.sent_count || sender.read_end != receiver.sent_count) &&
           now < start_time + 20s) {
      run_for(kStep);
    }
    EXPECT_EQ(receiver.read_end, sender.sent_count);
    EXPECT_EQ(sender.read_end, receiver.sent_count);
    return now - start_time;
  }

  void send_records(PathEnd& end, std::size_t record_count = 1, std::size_t size = 8) const {
    for (std::size_t count = 0; count < record_count; ++count) {
      end.writer.write_record(make_record(end.sent_count++, size));
    }
    end.path.send_slots(end.writer.get_position(), now);
  }

  void connect_ends() {
    run_for(2ms);
    ASSERT_TRUE(sender.path.is_sending() && receiver.path.is_sending());
    sender.wire = receiver.wire = {};
  }

  [[nodiscard]] bool has_deadline() const {
    return std::min(sender.path.get_next_deadline(), receiver.path.get_next_deadline()) !=
           MonotonicTime::max();
  }

  PathEnd sender;
  PathEnd receiver;
  MonotonicTime now{1h};
  std::mt19937 random{1};
};

TEST_F(DatagramPathTest, CleanPathRepeatsNothingAndNeedsNoTimerOnceAcknowledged) {
  connect_ends();
  for (int count = 0; count < 10'000; ++count) {
    send_records(sender);
    run_for(kStep);
  }
  run_for(1ms);
  EXPECT_EQ(receiver.read_count, 10'000U);
  EXPECT_LE(sender.wire.sent_count, 10'030U);
  EXPECT_LE(receiver.wire.sent_count, 30U);
  EXPECT_FALSE(has_deadline());
}

TEST_F(DatagramPathTest, PathThatDropsLargeDatagramsInOneDirectionIsUsedOnlyAfterThat) {
  receiver.wire.max_datagram_bytes = kDatagramBytes - 1;
  run_for(5s);
  EXPECT_FALSE(sender.path.has_passed_test() || receiver.path.has_passed_test());
  EXPECT_LE(sender.wire.sent_count, 90U);
  receiver.wire = {};
  run_for(70ms);
  EXPECT_TRUE(sender.path.is_sending() && receiver.path.is_sending());
}

TEST_F(DatagramPathTest, SlotsThatAStalledStreamHoldsAreRepeated) {
  for (int count = 0; count < 100; ++count) {
    sender.writer.write_record(make_record(sender.sent_count++, 4096));
  }
  EXPECT_LT(wait_for_delivery(), 10ms);
  EXPECT_EQ(receiver.read_count, 100U);
}

TEST_F(DatagramPathTest, SlotsThatWereOverwrittenBeforeTheTestPassedAreSkipped) {
  while (sender.writer.get_position() < 2 * sender.geometry.slot_count) {
    sender.writer.write_record(make_record(sender.sent_count++, 4096));
  }
  wait_for_delivery();
  EXPECT_GT(receiver.counters.get_counts().lost_slots, 0U);
}

TEST_F(DatagramPathTest, PeerThatPollsLatePassesTheTest) {
  receiver.is_polling = false;
  run_for(1s);
  receiver.is_polling = true;
  connect_ends();
}

TEST_F(DatagramPathTest, HeldFlushesLeaveAsOnePacket) {
  connect_ends();
  sender.queue.hold_output();
  for (int count = 0; count < 3; ++count) send_records(sender);
  EXPECT_EQ(sender.wire.sent_count, 0U);
  sender.queue.release_output();
  wait_for_delivery();
  EXPECT_EQ(sender.wire.sent_count, 1U);
}

TEST_F(DatagramPathTest, GapIsRepairedInOneRoundTripWithOnlyTheLostSlots) {
  connect_ends();
  sender.wire.loss_rate = 1;
  send_records(sender);
  sender.wire.loss_rate = 0;
  send_records(sender, 100);
  const std::size_t first_bytes = sender.wire.sent_bytes;
  EXPECT_LE(wait_for_delivery(), 3 * sender.wire.delay);
  EXPECT_EQ(sender.wire.sent_bytes - first_bytes, kPacketOverheadBytes + ring::kLineSize);
}

TEST_F(DatagramPathTest, LostLastDatagramIsRepairedAfterAProbe) {
  connect_ends();
  for (int count = 0; count < 100; ++count) {
    sender.wire.loss_rate = count == 99 ? 1 : 0;
    send_records(sender);
    run_for(kStep);
  }
  sender.wire.loss_rate = 0;
  EXPECT_LE(wait_for_delivery(), 300us);
}

TEST_F(DatagramPathTest, OutageLastsAtMostAQuarterLonger) {
  connect_ends();
  for (const Duration outage : {30ms, 1500ms}) {
    sender.wire.loss_rate = receiver.wire.loss_rate = 1;
    send_records(sender, 100, 4000);
    run_for(outage);
    sender.wire.loss_rate = receiver.wire.loss_rate = 0;
    EXPECT_LE(wait_for_delivery(), outage / 4 + 1ms);
  }
  EXPECT_EQ(receiver.read_count, sender.sent_count);
}

TEST_F(DatagramPathTest, PeerThatDoesNotPollGetsNoSlotTwice) {
  connect_ends();
  receiver.is_polling = false;
  send_records(sender, 40, 4000);
  const std::size_t first_bytes = sender.wire.sent_bytes;
  run_for(3s);
  receiver.is_polling = true;
  wait_for_delivery();
  run_for(1ms);
  EXPECT_LE(sender.wire.sent_bytes - first_bytes, 50 * kPacketOverheadBytes);
}

TEST_F(DatagramPathTest, StoppedReaderHoldsTheSenderBackAndIsNoFailure) {
  connect_ends();
  receiver.is_reading = false;
  for (int count = 0; count < 2; ++count) {
    send_records(sender, 150, 4000);
    run_for(500ms);
  }
  const SendWindow& window = sender.path.get_send_window();
  EXPECT_EQ(window.get_unacknowledged().end, receiver.geometry.slot_count);
  EXPECT_LE(window.get_failed_probe_count(), 1U);
  EXPECT_LE(receiver.wire.sent_count, 100U);
  receiver.is_reading = true;
  EXPECT_LE(wait_for_delivery(), 1ms);
  EXPECT_EQ(receiver.read_count, sender.sent_count);
}

TEST_F(DatagramPathTest, OverwrittenSlotsAreSkippedAndCounted) {
  connect_ends();
  sender.wire.loss_rate = 1;
  for (int count = 0; count < 100; ++count) {
    send_records(sender, 10, 4000);
    run_for(100us);
  }
  sender.wire.loss_rate = 0;
  wait_for_delivery();
  EXPECT_GT(receiver.counters.get_counts().lost_slots, 0U);
  EXPECT_EQ(receiver.counters.get_counts().malformed, 0U);
}

TEST_F(DatagramPathTest, SaturatedLinkStaysBusyWithFewRepetitions) {
  connect_ends();
  // 8 Mbit/s.
  sender.wire.time_per_byte = receiver.wire.time_per_byte = 1us;
  const auto send_more_records = [&](std::uint64_t record_count) {
    for (const std::uint64_t end = sender.sent_count + record_count; sender.sent_count < end;) {
      if (sender.sent_count < receiver.read_end + 150) send_records(sender, 1, 4000);
      run_for(kStep);
    }
  };
  send_more_records(500);
  const MonotonicTime start_time = now;
  const std::size_t start_bytes = sender.wire.sent_bytes;
  send_more_records(1000);
  // Packet headers add 6%.
  const auto max_bytes = 1200 * ring::get_record_footprint(4000);
  EXPECT_LT(now - start_time, max_bytes * sender.wire.time_per_byte);
  EXPECT_LT(sender.wire.sent_bytes - start_bytes, max_bytes);
}

TEST_F(DatagramPathTest, OnePercentLossKeepsTheWindowOpen) {
  connect_ends();
  sender.wire.loss_rate = receiver.wire.loss_rate = 0.01;
  // 400 MB/s.
  for (int count = 0; count < 10'000; ++count) {
    send_records(sender, 1, 4000);
    run_for(kStep);
  }
  EXPECT_LT(wait_for_delivery(), 1ms);
  EXPECT_EQ(receiver.read_count, sender.sent_count);
}

TEST_F(DatagramPathTest, LossReorderingAndDuplicatesLoseNoRecord) {
  connect_ends();
  sender.wire = receiver.wire = {.max_jitter = 100us, .loss_rate = 0.1, .duplicate_rate = 0.05};
  for (int count = 0; count < 30'000; ++count) {
    for (auto [end, peer] : {std::pair(&sender, &receiver), std::pair(&receiver, &sender)}) {
      if (random() % 100 == 0) end->is_reading = !end->is_reading;
      if (random() % 3 == 0 || end->sent_count > peer->read_end + 200) continue;
      send_records(*end, 1, 8 + random() % (random() % 10 == 0 ? 4000 : 200));
    }
    run_for(kStep);
  }
  sender.is_reading = receiver.is_reading = true;
  wait_for_delivery();
  EXPECT_GT(sender.sent_count, 5000U);
  EXPECT_EQ(receiver.read_count, sender.sent_count);
  EXPECT_EQ(sender.read_count, receiver.sent_count);
}

TEST_F(DatagramPathTest, SlotsBeyondTheWindowAreNotStored) {
  connect_ends();
  const ByteVector slots(ring::kLineSize, std::byte{1});
  ByteVector datagram(kPacketOverheadBytes + slots.size());
  PacketCodec codec({std::byte{1}}, 100);
  ASSERT_NE(codec.encode_packet({{.position = receiver.geometry.slot_count}, slots}, datagram), 0U);
  receiver.memory_socket->input.push_back(datagram);
  ASSERT_TRUE(receiver.socket.receive_datagrams(now));
  EXPECT_EQ(receiver.input->front(), std::byte{});
}

class SingleFirmPathTest : public DatagramPathTest {
 protected:
  SingleFirmPathTest() : DatagramPathTest(/*has_small_rings=*/true) {}
};

TEST_F(SingleFirmPathTest, BlockedPathIsTestedOnceASecond) {
  sender.wire.loss_rate = receiver.wire.loss_rate = 1;
  run_for(5s);
  EXPECT_LE(sender.wire.sent_count, 15U);
  sender.wire = receiver.wire = {};
  run_for(1100ms);
  EXPECT_TRUE(sender.path.is_sending() && receiver.path.is_sending());
}

TEST_F(SingleFirmPathTest, AnOrderAndItsResponseAreOnePacketEach) {
  connect_ends();
  for (int count = 0; count < 100; ++count) {
    send_records(sender);
    run_for(1ms);
    send_records(receiver);
    run_for(4ms);
  }
  EXPECT_EQ(sender.wire.sent_count, 100U);
  EXPECT_EQ(receiver.wire.sent_count, 100U);
}

TEST_F(SingleFirmPathTest, QueueOnThePathDelaysProbes) {
  connect_ends();
  sender.wire.delay = 100ms;
  for (int count = 0; count < 50; ++count) {
    if (count == 10) sender.wire.sent_count = 0;
    send_records(sender);
    run_for(50ms);
  }
  EXPECT_LE(sender.wire.sent_count, 60U);
}

}  // namespace
}  // namespace slotlog::link
