#include <gtest/gtest.h>

#include "unit/fetch/fetch_network.h"

namespace slotlog::fetch::testing {
namespace {

constexpr double kSlowLinkRate = 50e6 / 8;

bool lose_message(ByteSpan /*message*/) { return true; }

void expect_object(DigestDownload& download, const ByteVector& object) {
  ASSERT_EQ(download.get_outcome(), Outcome::kVerified);
  EXPECT_TRUE(are_equal_bytes(download.take_bytes(), object));
}

TEST(Fetcher, FetchesObjectsOfKnownAndUnknownSize) {
  for (const std::size_t size : {0, 1, 4096, 4097, 1'000'000}) {
    for (const std::uint64_t max_size : {size, std::size_t{1} << 40}) {
      FetchNetwork network(2);
      const ByteVector object = make_object(size);
      const auto download = network.add_object(object, max_size);
      EXPECT_LT(network.run_until_idle(), 0.1);
      expect_object(*download, object);
    }
  }
}

TEST(Fetcher, FillsASlowLinkWithoutDuplicatesOrALongQueue) {
  for (const Duration delay : {Duration(100us), Duration(2ms), Duration(40ms)}) {
    FetchNetwork network(2);
    for (auto& peer : network.peers) {
      peer.bytes_per_second = kSlowLinkRate;
      peer.one_way_delay = delay;
    }
    const ByteVector object = make_object(64'000'000);
    const auto download = network.add_object(object);
    EXPECT_LT(network.run_until_idle(), 64e6 / kSlowLinkRate * 1.03 + 40 * Seconds(delay).count());
    expect_object(*download, object);
    EXPECT_LT(network.peers[0].sent_byte_count + network.peers[1].sent_byte_count, 64'200'000U);
    for (const auto& peer : network.peers) EXPECT_LT(peer.max_queue_delay, 10ms + 2 * delay);
  }
}

TEST(Fetcher, RepeatsNothingWhileTheOnlyLinkStalls) {
  FetchNetwork network(1);
  const ByteVector object = make_object(8'000'000);
  const auto download = network.add_object(object);
  network.run_until_idle(20ms);
  network.peers[0].idle_time = network.now + 5s;
  network.run_until_idle();
  expect_object(*download, object);
  EXPECT_LT(network.peers[0].sent_byte_count, 8'010'000U);
}

TEST(Fetcher, SucceedsWithARoundTripAboveTheMeasurementInterval) {
  FetchNetwork network(2);
  for (auto& peer : network.peers) peer.one_way_delay = 900ms;
  const ByteVector object = make_object(200'000);
  const auto download = network.add_object(object);
  network.run_until_idle(300s, 1ms);
  expect_object(*download, object);
}

TEST(Fetcher, ReportsThePeersThatLackASlowObject) {
  for (std::size_t slow_peer = 0; slow_peer < 3; ++slow_peer) {
    FetchNetwork network(3);
    network.peers[slow_peer].bytes_per_second = 4000;
    const auto download = network.add_object(make_object(1'000'000));
    for (std::size_t peer = 0; peer < 3; ++peer) {
      if (peer != slow_peer) network.peers[peer].store.objects.clear();
    }
    network.run_until_idle(10s, 1ms);
    EXPECT_EQ(download->get_outcome(), Outcome::kPending);
    EXPECT_EQ(download->get_status().declining_sources, 0b111 & ~make_source_set(slow_peer));
  }
}

TEST(Fetcher, AsksASourceThatBecomesReachable) {
  FetchNetwork network(3);
  network.peers[0].bytes_per_second = 4000;
  network.fetcher->set_reachable_sources(0b001);
  const ByteVector object = make_object(1'000'000);
  const auto download = network.add_object(object);
  network.run_until_idle(5s, 1ms);
  EXPECT_EQ(network.peers[1].store.read_count + network.peers[2].store.read_count, 0U);
  network.fetcher->set_reachable_sources(0b101);
  EXPECT_LT(network.run_until_idle(10s, 1ms), 5.0);
  expect_object(*download, object);
}

TEST(Fetcher, DownloadsWithASingleSourceLeaveRoomForOthers) {
  FetchNetwork network(3, {.max_active_downloads = 2});
  network.peers[0].bytes_per_second = 4000;
  const std::array slow_downloads{network.add_object(make_object(1'000'000, 1)),
                                  network.add_object(make_object(1'000'000, 2))};
  network.peers[1].store.objects.clear();
  network.peers[2].store.objects.clear();
  const ByteVector object = make_object(100'000);
  const auto download = network.add_object(object);
  network.run_until_idle(20s, 1ms);
  expect_object(*download, object);
  for (const auto& slow : slow_downloads) EXPECT_EQ(slow->get_outcome(), Outcome::kPending);
}

TEST(Fetcher, PipelinesSmallObjects) {
  FetchNetwork network(1);
  network.peers[0].one_way_delay = 10ms;
  std::vector<std::shared_ptr<DigestDownload>> downloads;
  for (std::uint32_t seed = 1; seed <= 2000; ++seed) {
    downloads.push_back(network.add_object(make_object(500, seed)));
  }
  EXPECT_LT(network.run_until_idle(), 1.0);
  for (std::uint32_t seed = 1; seed <= 2000; ++seed) {
    expect_object(*downloads[seed - 1], make_object(500, seed));
  }
}

TEST(Fetcher, LargeObjectDoesNotDelayASmallOne) {
  FetchNetwork network(1);
  const auto large = network.add_object(make_object(20'000'000));
  const auto small = network.add_object(make_object(100));
  network.run_until_idle(10ms);
  EXPECT_EQ(large->get_outcome(), Outcome::kPending);
  EXPECT_EQ(small->get_outcome(), Outcome::kVerified);
}

TEST(Fetcher, RecoversFromLostMessages) {
  FetchNetwork network(1);
  std::minstd_rand random(1);
  network.peers[0].is_lost = [&](ByteSpan /*message*/) { return random() % 20 == 0; };
  const ByteVector object = make_object(4'000'000);
  const auto download = network.add_object(object);
  EXPECT_LT(network.run_until_idle(), 5.0);
  expect_object(*download, object);
}

// The round trip exceeds the interval of the repetitions.
TEST(Fetcher, StopsRepeatingRequestsOnceALinkLosesNone) {
  FetchNetwork network(1);
  network.peers[0].one_way_delay = 100ms;
  const MonotonicTime end_time = network.now + 2s;
  network.peers[0].is_lost = [&](ByteSpan message) {
    const auto decoded = protocol::decode_message<Message>(message).value();
    const auto* request = std::get_if<ReadRequest>(&decoded);
    return network.now < end_time && request != nullptr && request->size != 0;
  };
  const ByteVector object = make_object(8'000'000);
  const auto download = network.add_object(object);
  EXPECT_LT(network.run_until_idle(), 8.0);
  expect_object(*download, object);
  EXPECT_LT(network.peers[0].sent_byte_count, object.size() + 4 * kMaxChunkSize);
}

// The correct source needs 2 s.
TEST(Fetcher, FaultySourceCausesABoundedDelay) {
  const ByteVector object = make_object(20'000'000);
  for (std::size_t faulty = 0; faulty < 2; ++faulty) {
    for (const bool is_lying : {false, true}) {
      for (const double rate : {0.0, 1e3, 1e5, 4e6, 6e6, 1e9}) {
        FetchNetwork network(2);
        network.peers[1 - faulty].bytes_per_second = 10e6;
        network.peers[faulty].store.is_lying = is_lying;
        if (rate == 0) network.peers[faulty].is_lost = lose_message;
        network.peers[faulty].bytes_per_second = rate;
        const auto download = network.add_object(object);
        EXPECT_LT(network.run_until_idle(300s, 500us), is_lying ? 14.0 : 4.0)
            << faulty << " " << rate;
        expect_object(*download, object);
      }
    }
  }
}

TEST(Fetcher, SourceCannotStarveOneDownloadBehindAnother) {
  FetchNetwork network(2);
  network.peers[0].is_lost = [](ByteSpan message) {
    const auto decoded = protocol::decode_message<Message>(message).value();
    const auto* request = std::get_if<ReadRequest>(&decoded);
    return request != nullptr && request->name.first == 1;
  };
  const auto served = network.add_object(make_object(30'000'000));
  const auto starved = network.add_object(make_object(100'000));
  network.run_until_idle(50ms);
  EXPECT_EQ(starved->get_outcome(), Outcome::kVerified);
}

TEST(Fetcher, OneCorrectSourceAmongLiarsSuffices) {
  for (std::size_t correct = 0; correct < 4; ++correct) {
    FetchNetwork network(4);
    for (std::size_t index = 0; index < 4; ++index) {
      network.peers[index].store.is_lying = index != correct;
      network.peers[index].bytes_per_second = 1e6;
    }
    const ByteVector object = make_object(2'000'000);
    const auto download = network.add_object(object);
    network.run_until_idle(300s, 1ms);
    expect_object(*download, object);
    EXPECT_EQ(download->get_status().contributors, make_source_set(correct));
  }
}

TEST(Fetcher, SourcesWithGapsCompleteEachOtherDespiteALiar) {
  MemoryStore local;
  const ByteVector object = make_object(1'000'000);
  local.objects[0] = object;
  local.gap_begin = 100'000;
  local.gap_end = 200'000;
  FetchNetwork network(2, {}, &local);
  network.peers[0].store.is_lying = true;
  network.peers[1].store.gap_begin = 500'000;
  const auto download = network.add_object(object);
  EXPECT_LT(network.run_until_idle(), 1.0);
  expect_object(*download, object);
  EXPECT_EQ(download->get_status().contributors, 0b110);
}

TEST(Fetcher, AsksAgainIfASourceDeclinesAfterItHasDelivered) {
  FetchNetwork network(1);
  const ByteVector object = make_object(1'000'000);
  const auto download = network.add_object(object);
  MemoryStore& store = network.peers[0].store;
  while (download->get_received_size() == 0) network.run_step();
  auto objects = std::exchange(store.objects, {});
  for (const std::size_t count = store.read_count; store.read_count == count;) network.run_step();
  store.objects = std::move(objects);
  network.run_until_idle();
  expect_object(*download, object);
}

TEST(Fetcher, ReportsWhyADownloadFailed) {
  FetchNetwork network(2);
  const auto missing = network.add_object(make_object(100));
  for (auto& peer : network.peers) peer.store.objects.clear();
  EXPECT_LT(network.run_until_idle(), 0.01);
  EXPECT_EQ(missing->get_outcome(), Outcome::kUnavailable);
  EXPECT_EQ(missing->get_status().lacking_sources, 0b11);

  for (auto& peer : network.peers) peer.store.is_lying = true;
  const auto falsified = network.add_object(make_object(100));
  network.run_until_idle();
  EXPECT_EQ(falsified->get_outcome(), Outcome::kRefuted);
  EXPECT_EQ(falsified->get_status().suspects, 0b11);

  const auto unwritable = std::make_shared<DigestDownload>(
      falsified->get_name(), 100, [](std::uint64_t /*offset*/, ByteSpan /*bytes*/) {
        throw std::system_error(std::make_error_code(std::errc::no_space_on_device));
      });
  network.fetcher->add_download(unwritable);
  network.run_until_idle();
  EXPECT_EQ(unwritable->get_outcome(), Outcome::kLocalError);

  for (auto& peer : network.peers) peer.is_lost = lose_message;
  const auto unanswered = network.add_object(make_object(100));
  EXPECT_NEAR(network.run_until_idle(), 10.0, 0.1);
  EXPECT_EQ(unanswered->get_outcome(), Outcome::kUnavailable);
  EXPECT_EQ(unanswered->get_status().lacking_sources, 0);
}

TEST(Fetcher, OwnPauseExpiresNoTimeout) {
  FetchNetwork network(1);
  const auto download = network.add_object(make_object(1'000'000));
  network.run_step();
  network.run_step(1h);
  network.run_until_idle();
  EXPECT_EQ(download->get_outcome(), Outcome::kVerified);
}

TEST(Fetcher, DestroyingADownloadCancelsIt) {
  FetchNetwork network(1);
  auto download = network.add_object(make_object(10'000'000));
  network.run_until_idle(1ms);
  download.reset();
  EXPECT_LT(network.run_until_idle(), 0.001);
}

TEST(Server, BoundsTheWorkOfAFlood) {
  MemoryStore store;
  store.objects[0] = make_object(kMaxChunkSize);
  std::uint64_t sent_byte_count = 0;
  Server server(store, [&](ByteSpan message) { sent_byte_count += message.size(); },
                {.bytes_per_second = 10'000'000, .requests_per_second = 1000});
  ByteVector buffer;
  MonotonicTime now{1h};
  const auto flood_for_one_second = [&](std::uint32_t size) {
    for (int step = 0; step < 1000; ++step) {
      for (int count = 0; count < 100; ++count) {
        server.handle_message(protocol::encode_message<Message>(ReadRequest{.size = size}, buffer));
      }
      server.serve_requests(now += 1ms);
    }
  };
  flood_for_one_second(kMaxChunkSize);
  EXPECT_NEAR(static_cast<double>(sent_byte_count), 11e6, 0.3e6);
  store.read_count = 0;
  flood_for_one_second(1);
  EXPECT_NEAR(static_cast<double>(store.read_count), 1000, 20);
  EXPECT_FALSE(server.handle_message(
      protocol::encode_message<Message>(ReadRequest{.size = kMaxChunkSize + 1}, buffer)));
}

}  // namespace
}  // namespace slotlog::fetch::testing
