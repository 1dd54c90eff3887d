#include "link/net/datagram_writer.h"

#include <algorithm>
#include <array>
#include <bit>

#include "base/prefetch.h"

namespace slotlog::link {
namespace {

// Another core wrote the slots. Beyond this many bytes the hardware prefetcher has taken over.
constexpr std::size_t kPrefetchBytes = 4096;
constexpr std::array<std::byte, DatagramBatch::kMaxDatagramBytes> kPathTestPadding{};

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
  const auto words = std::bit_cast<RequestWords>(request);
  mailbox_.version.store(++posted_version_, kOrder);
  for (std::size_t index = 0; index < words.size(); ++index) {
    mailbox_.words[index].store(words[index], kOrder);
  }
  mailbox_.version.store(++posted_version_, kOrder);
}

std::optional<DatagramRequest> DatagramWriter::take_request() {
  const std::uint64_t version = mailbox_.version;
  RequestWords words{};
  std::ranges::transform(mailbox_.words, words.begin(),
                         [](const auto& word) { return word.load(); });
  if (version % 2 != 0 || version != mailbox_.version || version == served_version_) {
    return std::nullopt;
  }
  served_version_.store(version, std::memory_order_relaxed);
  return std::bit_cast<DatagramRequest>(words);
}

std::unique_lock<std::mutex> DatagramWriter::lock_request() {
  if (!has_request()) return {};
  return {mutex_, std::try_to_lock};
}

void DatagramWriter::send_request(const DatagramRequest& request) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  post_request(request);
  if (lock) send_packets();
}

bool DatagramWriter::serve_request() {
  const std::unique_lock lock = lock_request();
  if (lock) send_packets();
  return lock.owns_lock();
}

void DatagramWriter::send_packets() {
  DatagramBatch batch(destination_);
  add_packets(batch, destination_.route);
  batch.send_packets();
}

std::unique_lock<std::mutex> DatagramWriter::add_request(DatagramBatch& batch, Route route) {
  std::unique_lock lock = lock_request();
  if (lock) add_packets(batch, route);
  return lock;
}

void DatagramWriter::add_packets(DatagramBatch& batch, Route route) {
  const std::optional<DatagramRequest> request = take_request();
  if (!request) return;
  Packet packet{.header = {.flags = request->flags,
                           .position = request->end,
                           .oldest_position = request->has_skipped ? request->begin : 0,
                           .send_time = request->send_time,
                           .acknowledged_position = request->acknowledged_position,
                           .window_slots = request->window_slots,
                           .missing_slots = request->missing_slots,
                           .echoed_time = request->echoed_time},
                .route = route};
  if (request->reply_request_number != served_.reply_request_number) {
    packet.header.flags |= PacketHeader::kRequestsReply;
  }
  const ring::Position new_begin = std::max(request->begin, served_.end);
  const ring::Position repair_end = request->repair_number != served_.repair_number
                                        ? std::min(request->repair_end, new_begin)
                                        : 0;
  served_ = *request;
  if (request->begin >= repair_end && new_begin >= request->end) {
    if ((request->flags & PacketHeader::kTestsPath) != 0) packet.slots = kPathTestPadding;
    batch.add_packet(codec_, packet);
  }
  add_slots(batch, packet, request->begin, repair_end);
  add_slots(batch, packet, new_begin, request->end);
}

// If this thread stalls for a lap of the ring, it sends slots of a later lap. The receiver already
// has the right ones, or is overrun anyway.
void DatagramWriter::add_slots(DatagramBatch& batch, Packet packet, ring::Position begin,
                               ring::Position end) {
  const std::uint8_t flags = packet.header.flags;
  for (ring::Position position = begin; position < end;) {
    const ByteSpan slots = ring_memory_.subspan(position * ring::kLineSize % ring_memory_.size());
    packet.slots = slots.first(std::min(slots.size(), (end - position) * ring::kLineSize));
    packet.header.position = position;
    const bool is_last = (end - position) * ring::kLineSize <= batch.get_room();
    packet.header.flags = is_last ? flags : flags & ~PacketHeader::kRequestsReply;
    if (position == begin) prefetch_slots(packet.slots);
    position += batch.add_packet(codec_, packet) / ring::kLineSize;
  }
}

}  // namespace slotlog::link
