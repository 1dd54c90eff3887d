#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>

#include "link/link.h"

namespace slotlog::link {

// Hands established links from a handshake thread to polling threads.
class LinkQueue {
 public:
  void push_link(std::unique_ptr<Link> link) {
    const std::lock_guard lock(mutex_);
    links_.push_back(std::move(link));
    is_empty_.store(false, std::memory_order_release);
  }

  // Returns null, without taking the lock, if the queue is empty.
  [[nodiscard]] std::unique_ptr<Link> pop_link() {
    if (is_empty_.load(std::memory_order_acquire)) return nullptr;
    const std::lock_guard lock(mutex_);
    if (links_.empty()) return nullptr;
    std::unique_ptr<Link> link = std::move(links_.front());
    links_.pop_front();
    is_empty_.store(links_.empty(), std::memory_order_release);
    return link;
  }

 private:
  std::atomic<bool> is_empty_ = true;
  std::mutex mutex_;
  std::deque<std::unique_ptr<Link>> links_;
};

}  // namespace slotlog::link
