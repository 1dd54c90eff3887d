#pragma once

#include <atomic>
#include <functional>

#include "gateway/stage_thread.h"
#include "link/idle_strategy.h"
#include "market_data/packet_sender.h"

namespace slotlog::market_data {

// Under load, sends a batch of packets while the caller reads the next. Otherwise it sleeps and the
// caller sends, so that no packet waits for a wake-up.
class SenderThread {
 public:
  // `sender` must outlive this object. `on_idle` runs on the thread after each of its batches.
  SenderThread(PacketSender& sender, link::IdleMode idle_mode, std::function<void()> on_idle);
  SenderThread(const SenderThread&) = delete;
  SenderThread& operator=(const SenderThread&) = delete;
  ~SenderThread() { wait_until_idle(); }

  // While true, the thread uses the sender, the packets and their blocks.
  [[nodiscard]] bool is_busy() const { return is_busy_.load(std::memory_order_acquire); }
  // Requires !is_busy().
  void send_batch(std::span<const Packet> packets);
  void wait_until_idle() const;

  // For StageThread.
  void run_pass() noexcept;
  void wake() { poller_.wake(); }

 private:
  PacketSender* sender_;
  std::function<void()> on_idle_;
  // Until then the thread is expected to spin.
  MonotonicTime spin_end_time_{};
  link::Poller poller_;
  link::IdleStrategy idle_strategy_;
  alignas(kCacheLineSize) std::span<const Packet> packets_;
  std::atomic<bool> is_busy_ = false;
  gateway::StageThread thread_{"sender", *this};
};

}  // namespace slotlog::market_data
