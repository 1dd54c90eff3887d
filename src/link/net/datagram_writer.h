#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "link/net/datagram_batch.h"
#include "ring/geometry.h"

namespace slotlog::link {

// What a link's thread asks to have on the wire. A newer request replaces an unserved one, so
// everything that accumulates during one system call leaves in the next.
struct DatagramRequest {
  // The unacknowledged slots. Those that no earlier request had are sent.
  ring::Position begin = 0;
  ring::Position end = 0;
  // With each new `repair_number`, the slots from `begin` to here are sent again.
  ring::Position repair_end = 0;

  // As in PacketHeader.
  ring::Position acknowledged_position = 0;
  std::uint64_t send_time = 0;
  std::uint64_t echoed_time = 0;
  std::uint16_t window_slots = 0;
  std::uint16_t missing_slots = 0;
  std::uint8_t flags = 0;

  // Whether `begin` is the oldest position.
  bool has_skipped = false;
  std::uint8_t repair_number = 0;
  // Each new value requests a reply.
  std::uint8_t reply_request_number = 0;
};

// Encrypts slots straight from an outbound ring, and sends them. Each request yields a packet.
class DatagramWriter {
 public:
  DatagramWriter(DatagramDestination destination, const crypto::Digest& secret,
                 ByteSpan ring_memory);

  // For the link's thread.
  void post_request(const DatagramRequest& request);
  // The same, but it also serves the request, unless another thread is serving an earlier one.
  void send_request(const DatagramRequest& request);
  // For any thread. Returns false if there is no new request, or another thread is serving one.
  bool serve_request();
  // The same, but the packets join `batch`. Keep the result until the batch has been sent.
  [[nodiscard]] std::unique_lock<std::mutex> add_request(DatagramBatch& batch, Route route);
  [[nodiscard]] bool has_request() const {
    return mailbox_.version != served_version_.load(std::memory_order_relaxed);
  }
  [[nodiscard]] const DatagramDestination& get_destination() const { return destination_; }

 private:
  using RequestWords = std::array<std::uint64_t, sizeof(DatagramRequest) / sizeof(std::uint64_t)>;

  // A sequence lock in one cache line. The version is odd during a change.
  struct alignas(ring::kLineSize) Mailbox {
    std::atomic<std::uint64_t> version = 0;
    std::array<std::atomic<std::uint64_t>, std::tuple_size_v<RequestWords>> words{};
  };
  static_assert(sizeof(Mailbox) == ring::kLineSize);

  // The result owns no lock unless there is a request for the caller to serve.
  [[nodiscard]] std::unique_lock<std::mutex> lock_request();
  // Nothing while the request is changing.
  [[nodiscard]] std::optional<DatagramRequest> take_request();
  void send_packets();
  void add_packets(DatagramBatch& batch, Route route);
  void add_slots(DatagramBatch& batch, Packet packet, ring::Position begin, ring::Position end);

  Mailbox mailbox_;
  alignas(ring::kLineSize) std::uint64_t posted_version_ = 0;

  // Guards the members below that change.
  alignas(ring::kLineSize) std::mutex mutex_;
  std::atomic<std::uint64_t> served_version_ = 0;
  DatagramRequest served_;
  DatagramDestination destination_;
  ByteSpan ring_memory_;
  PacketCodec codec_;
};

}  // namespace slotlog::link
