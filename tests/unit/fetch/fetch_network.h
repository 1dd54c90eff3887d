#pragma once

#include <map>
#include <random>

#include "fetch/fetcher.h"
#include "fetch/server.h"

namespace slotlog::fetch::testing {

using namespace std::chrono_literals;

inline ByteVector make_object(std::size_t size, std::uint32_t seed = 1) {
  std::minstd_rand random(seed);
  ByteVector bytes(size);
  for (std::byte& value : bytes) value = static_cast<std::byte>(random() >> 8);
  return bytes;
}

// Objects by `ObjectName::first`.
struct MemoryStore final : ObjectStore {
  ReadResult read_object(const ObjectName& name, std::uint64_t offset,
                         MutableByteSpan output) override {
    ++read_count;
    const auto found = objects.find(name.first);
    if (found == objects.end() || (offset >= gap_begin && offset < gap_end)) return {};
    if (offset < gap_begin) output = output.first(std::min(output.size(), gap_begin - offset));
    const ReadResult result = read_from_memory(found->second, offset, output);
    if (is_lying && result.size != 0) output[0] ^= std::byte{1};
    return result;
  }

  std::map<std::uint64_t, ByteVector> objects;
  // The store lacks these offsets of each object.
  std::uint64_t gap_begin = UINT64_MAX;
  std::uint64_t gap_end = UINT64_MAX;
  bool is_lying = false;
  std::size_t read_count = 0;
};

// A Fetcher and its peers in simulated time. Each peer's responses pass a link of limited rate.
class FetchNetwork {
 public:
  struct Peer {
    MemoryStore store;
    double bytes_per_second = 100e6;
    Duration one_way_delay = 100us;
    // Called for each request and response.
    std::function<bool(ByteSpan)> is_lost = [](ByteSpan /*message*/) { return false; };

    std::uint64_t sent_byte_count = 0;
    Duration max_queue_delay{};
    MonotonicTime idle_time{};
    std::optional<Server> server;
    std::deque<std::pair<MonotonicTime, ByteVector>> requests;
    std::deque<std::pair<MonotonicTime, ByteVector>> responses;
  };

  explicit FetchNetwork(std::size_t peer_count, const Settings& settings = {},
                        ObjectStore* local_store = nullptr)
      : peers(peer_count) {
    std::vector<Source> sources;
    for (Peer& peer : peers) {
      peer.server.emplace(peer.store,
                          [this, &peer](ByteSpan bytes) { send_response(peer, bytes); });
      sources.emplace_back([this, &peer](ByteSpan bytes) {
        if (peer.is_lost(bytes)) return;
        peer.requests.emplace_back(now + peer.one_way_delay,
                                   ByteVector(bytes.begin(), bytes.end()));
      });
    }
    if (local_store != nullptr) sources.emplace_back(local_store);
    fetcher.emplace(std::move(sources), now, settings);
  }

  // Gives `object` to every peer, and starts its download.
  std::shared_ptr<DigestDownload> add_object(const ByteVector& object, std::uint64_t max_size = 0) {
    const ObjectName name{.first = object_count_++, .digest = crypto::compute_digest({object})};
    for (Peer& peer : peers) peer.store.objects[name.first] = object;
    auto download = std::make_shared<DigestDownload>(name, std::max(max_size, object.size()));
    fetcher->add_download(download);
    return download;
  }

  void run_step(Duration step = 100us) {
    now += step;
    for (std::size_t index = 0; index < peers.size(); ++index) {
      Peer& peer = peers[index];
      for (; !peer.requests.empty() && peer.requests[0].first <= now; peer.requests.pop_front()) {
        peer.server->handle_message(peer.requests[0].second);
      }
      peer.server->serve_requests(now);
      for (; !peer.responses.empty() && peer.responses[0].first <= now;
           peer.responses.pop_front()) {
        fetcher->handle_message(index, peer.responses[0].second, now);
      }
    }
    fetcher->poll_downloads(now);
  }

  // Returns the elapsed seconds.
  double run_until_idle(Duration timeout = 300s, Duration step = 100us) {
    const MonotonicTime start = now;
    while (!fetcher->is_idle() && now < start + timeout) run_step(step);
    return Seconds(now - start).count();
  }

  MonotonicTime now{1h};
  std::vector<Peer> peers;
  std::optional<Fetcher> fetcher;

 private:
  void send_response(Peer& peer, ByteSpan bytes) const {
    if (peer.is_lost(bytes)) return;
    peer.sent_byte_count += bytes.size();
    peer.max_queue_delay = std::max(peer.max_queue_delay, peer.idle_time - now);
    peer.idle_time = std::max(peer.idle_time, now) +
                     std::chrono::duration_cast<Duration>(
                         Seconds(static_cast<double>(bytes.size()) / peer.bytes_per_second));
    peer.responses.emplace_back(peer.idle_time + peer.one_way_delay,
                                ByteVector(bytes.begin(), bytes.end()));
  }

  std::uint64_t object_count_ = 0;
};

}  // namespace slotlog::fetch::testing
