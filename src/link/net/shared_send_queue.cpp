#include "link/net/shared_send_queue.h"

#include <algorithm>
#include <bit>
#include <thread>

namespace slotlog::link {
namespace {

// Each renewal takes the lease's cache line from the other threads.
constexpr Duration kMinLeaseExtension = std::chrono::microseconds(16);

}  // namespace

bool SharedSendQueue::delegate_request(DatagramWriter& writer, MonotonicTime now) {
  if (now >= lease_end_.load(std::memory_order_relaxed)) return false;
  return std::ranges::any_of(entries_, [&writer](std::atomic<std::uintptr_t>& entry) {
    std::uintptr_t expected = entry.load(std::memory_order_relaxed);
    return expected == 0 &&
           entry.compare_exchange_strong(expected, std::bit_cast<std::uintptr_t>(&writer));
  });
}

void SharedSendQueue::remove_writer(const DatagramWriter& writer) {
  const auto address = std::bit_cast<std::uintptr_t>(&writer);
  for (std::atomic<std::uintptr_t>& entry : entries_) {
    std::uintptr_t expected = address;
    entry.compare_exchange_strong(expected, 0);
    while (entry == (address | kServedBit)) std::this_thread::yield();
  }
}

bool SharedSendQueue::serve_request(MonotonicTime lease_end, std::size_t& next_index) {
  if (lease_end >= lease_end_.load(std::memory_order_relaxed) + kMinLeaseExtension) {
    lease_end_.store(lease_end, std::memory_order_relaxed);
  }
  for (std::size_t count = 0; count < kCapacity; ++count) {
    std::atomic<std::uintptr_t>& entry = entries_[next_index++ % kCapacity];
    std::uintptr_t address = entry.load(std::memory_order_relaxed);
    if (address == 0 || (address & kServedBit) != 0 ||
        !entry.compare_exchange_strong(address, address | kServedBit)) {
      continue;
    }
    // Another thread leaves a newer request to the one that holds the writer's lock.
    while (std::bit_cast<DatagramWriter*>(address)->serve_request()) {
    }
    entry.store(0, std::memory_order_release);
    return true;
  }
  return false;
}

}  // namespace slotlog::link
