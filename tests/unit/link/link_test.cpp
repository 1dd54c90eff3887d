#include <algorithm>
#include <random>

#include "unit/link/link_fixture.h"

namespace slotlog::link {
namespace {

using LinkTest = LinkFixture;
INSTANTIATE_TEST_SUITE_P(Transports, LinkTest, list_test_transports(),
                         testing::PrintToStringParamName());

TEST_P(LinkTest, AuthenticatesBothEndsWithAFreshChannelBinding) {
  const LinkPair first = connect_link_pair();
  const LinkPair second = connect_link_pair();
  EXPECT_EQ(first.dialer->get_peer(), kTestReplica);
  EXPECT_EQ(first.acceptor->get_peer(), kTestFirm);
  EXPECT_EQ(first.dialer->get_channel_binding(), first.acceptor->get_channel_binding());
  EXPECT_NE(first.dialer->get_channel_binding(), second.dialer->get_channel_binding());
}

TEST_P(LinkTest, CarriesRecordsOfManySizesOverManyLaps) {
  const auto [dialer, acceptor] = connect_link_pair();
  for (std::size_t size = 8; size <= 4096; size += 7) {
    expect_delivery(*dialer, *acceptor, make_record(size, size));
    expect_delivery(*acceptor, *dialer, make_record(size + 1, size));
  }
  EXPECT_EQ(acceptor->get_refusal_counters().get_counts().lost_slots, 0);
}

TEST_P(LinkTest, CarriesTheLongestRecordAndRefusesALongerOne) {
  const auto [dialer, acceptor] = connect_link_pair();
  const std::size_t max_size = dialer->get_max_send_bytes();
  EXPECT_GE(max_size, 72 << 10);
  EXPECT_FALSE(dialer->send(make_record(0, max_size + 1)));
  for (std::uint64_t sequence = 0; sequence < 5; ++sequence) {
    expect_delivery(*dialer, *acceptor, make_record(sequence, max_size));
  }
}

TEST_P(LinkTest, LosesNothingWithinOneRing) {
  const auto [dialer, acceptor] = connect_link_pair({Role::kReplica, 1});
  const std::size_t record_count =
      dialer->get_send_ring_bytes() / dialer->get_record_footprint(kMaxRecordBytes);
  for (std::uint64_t sequence = 0; sequence < record_count; ++sequence) {
    dialer->send(make_record(sequence, kMaxRecordBytes));
    dialer->flush();
  }
  for (std::uint64_t sequence = 0; sequence < record_count; ++sequence) {
    ASSERT_TRUE(receive_record(*acceptor) == make_record(sequence, kMaxRecordBytes));
  }
}

// On the network this exercises the choice of datagrams, and the hand-overs to a sender thread.
TEST_P(LinkTest, BusyLinkDeliversBurstsOfMixedSizesInOrder) {
  const auto [dialer, acceptor] = connect_link_pair({Role::kReplica, 1});
  std::mt19937 random(1);
  for (std::uint64_t sequence = 0; sequence < 20'000;) {
    std::vector<ByteVector> burst(1 + random() % 8);
    for (ByteVector& record : burst) {
      record = make_record(sequence++, 8 + random() % (random() % 100 == 0 ? 50'000 : 200));
      dialer->send(record);
      dialer->flush();
    }
    for (const ByteVector& record : burst) ASSERT_TRUE(receive_record(*acceptor) == record);
  }
  EXPECT_EQ(acceptor->get_refusal_counters().get_counts().lost_slots, 0);
}

TEST_P(LinkTest, StoppedReaderCountsAnOverrunAndReachesTheNewestRecord) {
  const auto [dialer, acceptor] = connect_link_pair();
  std::mt19937 random(1);
  std::uint64_t sent_count = 0;
  for (int round = 1; round <= 3; ++round) {
    std::uint64_t next_sequence = sent_count;
    // More than the socket buffers hold.
    for (; sent_count < round * 8'000U; ++sent_count) {
      dialer->send(make_record(sent_count, 8 + random() % 4000));
      dialer->flush();
    }
    while (next_sequence < sent_count) {
      const ByteVector record = receive_record(*acceptor);
      ASSERT_GE(get_sequence(record), next_sequence);
      ASSERT_TRUE(record == make_record(get_sequence(record), record.size()));
      next_sequence = get_sequence(record) + 1;
    }
  }
  const ring::RefusalCounts counts = acceptor->get_refusal_counters().get_counts();
  EXPECT_GT(counts.lost_slots, 0);
  EXPECT_EQ(counts.malformed, 0);
}

// A transport sends only the last lap. The reader overtakes it, and meets the slots of older laps.
TEST_P(LinkTest, SkippedLapsProveNoFaultButALaterStaleSlotDoes) {
  const auto [dialer, acceptor] = connect_link_pair();
  const std::uint64_t slot_count = dialer->get_send_geometry().slot_count;
  std::uint64_t sequence = 0;
  for (std::uint64_t quarter_count = 5; quarter_count < 20; ++quarter_count) {
    for (std::uint64_t count = 0; count < quarter_count * slot_count / 4; ++count) {
      dialer->send(make_record(++sequence, 8));
    }
    dialer->flush();
    wait_until([&, &link = *acceptor] {
      poller.poll_network();
      bool has_last_record = false;
      for (std::uint64_t count = 0; count < 2 * slot_count; ++count) {
        const std::optional<ByteSpan> record = link.receive(buffer);
        has_last_record |= record && get_sequence(*record) == sequence;
      }
      return has_last_record;
    });
  }
  const ring::RefusalCounters& counters = acceptor->get_refusal_counters();
  EXPECT_GT(counters.get_counts().overrun, 0);
  EXPECT_EQ(counters.get_counts().malformed, 0);
  ASSERT_EQ(counters.get_counts().stale, 0);

  for (std::uint64_t count = 0; GetParam() == TestTransport::kRdma && count < slot_count; ++count) {
    expect_delivery(*dialer, *acceptor, make_record(++sequence, 8));
  }
  const ring::Position position = dialer->get_ring_writer().get_position();
  dialer->send(make_record(++sequence, 8));
  auto* words = reinterpret_cast<ring::Word*>(dialer->get_send_ring_memory().data());
  words[position % slot_count * ring::kWordsPerLine] -= 2 * ring::kOneLap;
  expect_delivery(*dialer, *acceptor, make_record(++sequence, 8));
  EXPECT_EQ(counters.get_counts().stale, 1);
}

TEST_P(LinkTest, CountsAForgedSlotAgainstItsSourceAndContinues) {
  const auto [dialer, acceptor] = connect_link_pair();
  ring::RefusalCounters counters;
  acceptor->set_refusal_counters(counters);
  dialer->get_ring_writer().write_record(make_record(1, 8));
  dialer->get_send_ring_memory()[24] ^= std::byte{1};
  dialer->flush_raw_slots(0, 1);
  expect_delivery(*dialer, *acceptor, make_record(2, 8));
  EXPECT_EQ(counters.get_counts().malformed, 1);
}

TEST_P(LinkTest, ReaderThatSearchesForARecordDoesNotHoldBackLaterLaps) {
  const auto [dialer, acceptor] = connect_link_pair();
  dialer->get_ring_writer().write_record(make_record(0, 8));
  dialer->get_send_ring_memory()[24] ^= std::byte{1};
  dialer->flush();
  wait_until([&link = *acceptor, this] {
    poller.poll_network();
    return !link.receive(buffer) && link.get_refusal_counters().get_counts().malformed == 1;
  });
  constexpr std::uint64_t kRecordCount = 10'000;
  for (std::uint64_t sequence = 1; sequence <= kRecordCount; ++sequence) {
    dialer->send(make_record(sequence, 8));
  }
  dialer->flush();
  while (get_sequence(receive_record(*acceptor)) != kRecordCount) {
  }
}

TEST_P(LinkTest, RecordsSentBeforeACloseRemainReadable) {
  auto [dialer, acceptor] = connect_link_pair();
  dialer->send(make_record(1, 100));
  dialer->flush();
  dialer.reset();
  wait_for_close(*acceptor);
  EXPECT_EQ(receive_record(*acceptor), make_record(1, 100));
  EXPECT_TRUE(acceptor->send(make_record(2, 100)));
  acceptor->flush();
}

TEST_P(LinkTest, ConnectorRedialsAndTheOldLinkCannotReachTheNewRings) {
  start_listener();
  Connector connector = make_connector();
  LinkPair old_pair = take_link_pair(connector);
  listener.reset();
  old_pair.acceptor.reset();
  wait_for_close(*old_pair.dialer);
  EXPECT_EQ(wait_until([&] { return connector.get_last_failure(); })->reason,
            FailureReason::kUnreachable);

  start_listener();
  const auto [dialer, acceptor] = take_link_pair(connector);
  EXPECT_FALSE(connector.get_last_failure());
  old_pair.dialer->send(make_record(1, 8));
  old_pair.dialer->flush();
  expect_delivery(*dialer, *acceptor, make_record(2, 8));
}

TEST_P(LinkTest, IdleLinkOutlastsTheSilenceLimit) {
  const auto [dialer, acceptor] = connect_link_pair();
  const MonotonicTime end = MonotonicTime::clock::now() + 8 * kHeartbeatInterval;
  while (MonotonicTime::clock::now() < end) {
    poller.arm();
    poller.sleep_until(end);
  }
  EXPECT_FALSE(dialer->is_closed());
  expect_delivery(*acceptor, *dialer, make_record(1, 8));
}

struct LongLivedLinkTest : LinkFixture {
  // The receiver takes the sender's jump for an overrun, and then reads each record.
  void skip_to_position(Link& sender, Link& receiver, ring::Position position) {
    ring::Geometry geometry = sender.get_send_geometry();
    geometry.start_incarnation = position;
    sender.get_ring_writer() = ring::RingWriter(sender.get_send_ring_memory(), geometry);
    for (std::uint64_t sequence = 0; sequence < 2 * geometry.slot_count; ++sequence) {
      sender.send(make_record(sequence, 8));
    }
    sender.flush();
    while (get_sequence(receive_record(receiver)) != 2 * geometry.slot_count - 1) {
    }
  }

  void expect_delivery_across_32_bits(bool uses_datagrams) {
    constexpr ring::Position kLimit = ring::Position{1} << 32;
    network.use_datagrams = uses_datagrams;
    const auto [dialer, acceptor] = connect_link_pair();
    for (const auto& [sender, receiver] :
         {std::pair(dialer.get(), acceptor.get()), std::pair(acceptor.get(), dialer.get())}) {
      wait_until([&, link = sender] {
        poller.poll_network();
        return link->uses_datagrams() == uses_datagrams;
      });
      const std::uint64_t slot_count = sender->get_send_geometry().slot_count;
      skip_to_position(*sender, *receiver, kLimit - 3 * slot_count);
      for (std::uint64_t sequence = 0;
           sender->get_ring_writer().get_position() < kLimit + slot_count; ++sequence) {
        ASSERT_NO_FATAL_FAILURE(
            expect_delivery(*sender, *receiver, make_record(sequence, 8 + sequence * 97 % 4000)));
      }
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Transports, LongLivedLinkTest, testing::Values(TestTransport::kNetwork));

TEST_P(LongLivedLinkTest, PositionsPass32BitsOverDatagrams) {
  expect_delivery_across_32_bits(true);
}

TEST_P(LongLivedLinkTest, PositionsPass32BitsOverTls) { expect_delivery_across_32_bits(false); }

struct TcpLinkTest : LinkFixture {
  TcpLinkTest() { network.use_datagrams = false; }
};
INSTANTIATE_TEST_SUITE_P(Transports, TcpLinkTest, testing::Values(TestTransport::kNetwork));

// The dialer is in no poller, and an acceptor expects no heartbeats, so only TCP can close this.
TEST_P(TcpLinkTest, ClosesAConnectionThatNobodyReads) {
  start_listener();
  Connector connector = make_connector();
  const auto dialer = wait_until([&] { return connector.take_link(); });
  const auto acceptor = wait_until([&] { return listener->take_link(); });
  poller.add_link(*acceptor);
  const ByteVector record = make_record(0, 4096);
  wait_until([&] {
    acceptor->send(record);
    acceptor->flush();
    poller.poll_network();
    return acceptor->is_closed();
  });
  EXPECT_FALSE(dialer->is_closed());
}

// The reader waits for slot 0, and each repetition of slot 1 that is decrypted is counted.
TEST_P(TcpLinkTest, SegmentsWithoutRecordsTakeABoundedShareOfTheThread) {
  constexpr int kLinkCount = 8;
  ring::RefusalCounters counters;
  std::vector<LinkPair> pairs(kLinkCount);
  for (LinkPair& pair : pairs) {
    pair = connect_link_pair();
    pair.acceptor->set_refusal_counters(counters);
  }
  const MonotonicTime start_time = MonotonicTime::clock::now();
  for (int round = 0; round < 4000; ++round) {
    for (const LinkPair& pair : pairs) pair.dialer->flush_raw_slots(1, 1);
    poller.poll_network();
  }
  const Duration limit =
      std::chrono::milliseconds(2) + (MonotonicTime::clock::now() - start_time) / 1000;
  EXPECT_LE(counters.get_counts().malformed, limit / estimate_decryption_work(ring::kLineSize));
  EXPECT_GT(counters.get_counts().malformed, 0);
  EXPECT_GT(counters.get_counts().rate_limited, 0);

  const auto [dialer, acceptor] = connect_link_pair();
  for (std::size_t size = 8; size <= 4096; size += 8) {
    expect_delivery(*dialer, *acceptor, make_record(size, size));
  }
  EXPECT_EQ(acceptor->get_refusal_counters().get_counts().rate_limited, 0);
}

TEST_P(TcpLinkTest, PausedInputResumes) {
  const auto [dialer, acceptor] = connect_link_pair();
  wait_until([this, &sender = *dialer, &receiver = *acceptor] {
    for (int count = 0; count < 32; ++count) sender.flush_raw_slots(1, 1);
    poller.poll_network();
    return receiver.get_refusal_counters().get_counts().rate_limited != 0;
  });
  expect_delivery(*dialer, *acceptor, make_record(1, 4096));
}

// The kernel marks the word when the notifier's thread exits, as it does in a killed process.
TEST_P(LinkTest, SharedMemoryShowsThePeersExitWithoutTheSocket) {
  auto [dialer, acceptor] = connect_link_pair();
  dialer->enable_exit_notification();
  expect_delivery(*dialer, *acceptor, make_record(1, 8));
  EXPECT_FALSE(acceptor->has_peer_exited());
  dialer.reset();
  EXPECT_EQ(acceptor->has_peer_exited(), GetParam() == TestTransport::kSharedMemory);
}

TEST_P(LinkTest, ManyFirmsAndAPeerAllConnectAtOnce) {
  constexpr std::size_t kFirmCount = 600;
  start_listener({.handshake_timeout = kTestTimeout});
  std::vector<Connector> connectors;
  for (std::uint32_t index = 0; index < kFirmCount; ++index) {
    connectors.push_back(
        make_connector(make_test_credentials({Role::kFirm, index % kUnknownTestId})));
  }
  connectors.push_back(make_connector(make_test_credentials({Role::kReplica, 1})));
  std::vector<LinkPair> pairs;
  pairs.reserve(connectors.size());
  for (Connector& connector : connectors) pairs.push_back(take_link_pair(connector));
  EXPECT_EQ(listener->get_failed_handshake_count(), 0);
}

}  // namespace
}  // namespace slotlog::link
