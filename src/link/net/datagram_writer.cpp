#include "link/net/datagram_writer.h"

#include <algorithm>
#include <array>

#include "base/prefetch.h"

namespace slotlog::link {
namespace {

// Another core wrote the slots. Beyond this many bytes the hardware prefetcher has taken over.
constexpr std::size_t kPrefetchBytes = 4096;
constexpr std::array<std::byte, DatagramBatch::kMaxDatagramBytes> kProbePadding{};

ByteSpan take_prefix(ByteSpan bytes, std::size_t max_size) {
  return bytes.first(std::min(bytes.size(), max_size));
}

void prefetch_slots(ByteSpan slots) {
  for (std::size_t offset = 0; offset < std::min(slots.size(), kPrefetchBytes);
       offset += ring::kLineSize) {
    prefetch_for_read(&slots[offset]);
  }
}

}  // namespace

DatagramWriter::DatagramWriter(DatagramDestination destination, const crypto::Digest& secret,
                               ByteSpan ring_memory)
    : destination_(std::move(destination)), ring_memory_(ring_memory), codec_(secret) {}

void DatagramWriter::post_request(const DatagramRequest& request) {
  constexpr auto kOrder = std::memory_order_release;
  mailbox_.begin.store(request.begin, kOrder);
  mailbox_.end.store(request.end, kOrder);
  mailbox_.rewind_count.store(request.rewind_count, kOrder);
  mailbox_.window_slots.store(request.window_slots, kOrder);
  mailbox_.has_gap.store(request.has_gap, kOrder);
  mailbox_.acknowledged_position.store(request.acknowledged_position, kOrder);
  mailbox_.probe_token.store(request.probe_token, kOrder);
  mailbox_.probe_reply_token.store(request.probe_reply_token, kOrder);
  mailbox_.version.store(++posted_version_, kOrder);
}

// In the reverse order of the stores, so that no field is older than one that depends on it.
DatagramRequest DatagramWriter::load_request() const {
  DatagramRequest request;
  request.probe_reply_token = mailbox_.probe_reply_token;
  request.probe_token = mailbox_.probe_token;
  request.acknowledged_position = mailbox_.acknowledged_position;
  request.has_gap = mailbox_.has_gap;
  request.window_slots = mailbox_.window_slots;
  request.rewind_count = mailbox_.rewind_count;
  request.end = mailbox_.end;
  request.begin = mailbox_.begin;
  return request;
}

DatagramDestination DatagramWriter::get_destination() {
  const std::lock_guard lock(mutex_);
  return destination_;
}

std::unique_lock<std::mutex> DatagramWriter::lock_request() {
  if (!has_request()) return {};
  return {mutex_, std::try_to_lock};
}

bool DatagramWriter::serve_request() {
  const std::unique_lock lock = lock_request();
  if (!lock) return false;
  DatagramBatch batch(destination_);
  add_packets(batch, destination_.route);
  batch.send_packets();
  return true;
}

std::unique_lock<std::mutex> DatagramWriter::add_request(DatagramBatch& batch, Route route) {
  std::unique_lock lock = lock_request();
  if (lock) add_packets(batch, route);
  return lock;
}

// If this thread stalls for a lap of the ring, it sends slots of a later lap. The receiver already
// has the right ones, or is overrun anyway.
void DatagramWriter::add_packets(DatagramBatch& batch, Route route) {
  served_version_.store(mailbox_.version, std::memory_order_relaxed);
  const DatagramRequest request = load_request();
  const ring::Position acknowledged = request.acknowledged_position;
  const auto add_packet = [&](PacketKind kind, ring::Position position, ByteSpan slots) {
    return batch.add_packet(codec_,
                            {{kind, acknowledged, position, request.window_slots}, slots, route});
  };
  if (request.probe_token != served_.probe_token) {
    add_packet(PacketKind::kProbe, request.probe_token, kProbePadding);
  }
  if (request.probe_reply_token != served_.probe_reply_token) {
    add_packet(PacketKind::kProbeReply, request.probe_reply_token, {});
  }
  const PacketKind kind = request.has_gap ? PacketKind::kGapReport : PacketKind::kData;
  ring::Position position = request.begin;
  if (request.rewind_count == served_.rewind_count) position = std::max(position, served_.end);
  if (position >= request.end &&
      (acknowledged != served_.acknowledged_position || request.has_gap)) {
    add_packet(kind, position, {});
  }
  const auto get_slots = [&] {
    return take_prefix(ring_memory_.subspan(position * ring::kLineSize % ring_memory_.size()),
                       (request.end - position) * ring::kLineSize);
  };
  if (position < request.end) prefetch_slots(get_slots());
  while (position < request.end) {
    position += add_packet(kind, position, get_slots()) / ring::kLineSize;
  }
  served_ = request;
}

}  // namespace slotlog::link
