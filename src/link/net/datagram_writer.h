#pragma once

#include <atomic>
#include <mutex>

#include "link/net/datagram_batch.h"
#include "ring/geometry.h"

namespace slotlog::link {

// What a link's thread asks to have on the wire. A newer request replaces an unserved one, so
// everything that accumulates during one system call leaves in the next.
struct DatagramRequest {
  // Slots before `begin` no longer need to be sent.
  ring::Position begin = 0;
  ring::Position end = 0;
  ring::Position acknowledged_position = 0;
  // With each new value, the slots from `begin` are sent although they were sent before.
  std::uint32_t rewind_count = 0;
  std::uint16_t window_slots = 0;
  bool has_gap = false;
  // Each new value is sent once.
  std::uint64_t probe_token = 0;
  std::uint64_t probe_reply_token = 0;
};

// Encrypts slots straight from an outbound ring, and sends them.
class DatagramWriter {
 public:
  DatagramWriter(DatagramDestination destination, const crypto::Digest& secret,
                 ByteSpan ring_memory);

  // For the link's thread.
  void post_request(const DatagramRequest& request);
  // For any thread. Returns false if there is no new request, or another thread is serving one.
  bool serve_request();
  // The same, but the packets join `batch`. Keep the result until the batch has been sent.
  [[nodiscard]] std::unique_lock<std::mutex> add_request(DatagramBatch& batch, Route route);
  [[nodiscard]] bool has_request() const {
    return mailbox_.version != served_version_.load(std::memory_order_relaxed);
  }
  [[nodiscard]] DatagramDestination get_destination();

 private:
  // The fields are not read as one snapshot, but a change is followed by a new version.
  struct alignas(ring::kLineSize) Mailbox {
    std::atomic<std::uint64_t> version = 0;
    std::atomic<ring::Position> begin = 0;
    std::atomic<ring::Position> end = 0;
    std::atomic<ring::Position> acknowledged_position = 0;
    std::atomic<std::uint64_t> probe_token = 0;
    std::atomic<std::uint64_t> probe_reply_token = 0;
    std::atomic<std::uint32_t> rewind_count = 0;
    std::atomic<std::uint16_t> window_slots = 0;
    std::atomic<bool> has_gap = false;
  };

  // The result owns no lock unless there is a request for the caller to serve.
  [[nodiscard]] std::unique_lock<std::mutex> lock_request();
  [[nodiscard]] DatagramRequest load_request() const;
  void add_packets(DatagramBatch& batch, Route route);

  Mailbox mailbox_;
  alignas(ring::kLineSize) std::uint64_t posted_version_ = 0;

  // Guards the members below.
  alignas(ring::kLineSize) std::mutex mutex_;
  std::atomic<std::uint64_t> served_version_ = 0;
  DatagramRequest served_;
  DatagramDestination destination_;
  ByteSpan ring_memory_;
  PacketCodec codec_;
};

}  // namespace slotlog::link
