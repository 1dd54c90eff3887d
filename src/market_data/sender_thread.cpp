#include "market_data/sender_thread.h"

#include "base/assertion.h"

namespace slotlog::market_data {
namespace {

// Fewer are sent in about the time that the thread needs to wake up.
constexpr std::size_t kMinWakingPacketCount = 4;
constexpr Duration kSpinDuration = link::IdleOptions{}.spin_per_busy_pass / 2;
constexpr Duration kIdlePollInterval = std::chrono::microseconds(20);

}  // namespace

SenderThread::SenderThread(PacketSender& sender, link::IdleMode idle_mode,
                           std::function<void()> on_idle)
    : sender_(&sender),
      on_idle_(std::move(on_idle)),
      idle_strategy_(
          poller_,
          {.mode = idle_mode == link::IdleMode::kSpin ? link::IdleMode::kAdaptive : idle_mode,
           .ignored_work_count = 0}) {}

void SenderThread::send_batch(std::span<const Packet> packets) {
  SLOTLOG_ASSERT(!is_busy());
  const MonotonicTime now = MonotonicTime::clock::now();
  if (packets.size() < kMinWakingPacketCount && now >= spin_end_time_) {
    return sender_->send_packets(packets);
  }
  spin_end_time_ = now + kSpinDuration;
  packets_ = packets;
  is_busy_.store(true);
  wake();
}

void SenderThread::wait_until_idle() const {
  while (is_busy()) std::this_thread::sleep_for(kIdlePollInterval);
}

// An exception would leave the caller waiting, and only an allocation can fail.
void SenderThread::run_pass() noexcept {
  if (!is_busy()) return idle_strategy_.finish_pass(0);
  sender_->send_packets(packets_);
  is_busy_.store(false, std::memory_order_release);
  on_idle_();
  idle_strategy_.finish_pass(1);
}

}  // namespace slotlog::market_data
