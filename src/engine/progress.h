#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include "base/time.h"
#include "protocol/engine_messages.h"

namespace slotlog::engine {

// What an engine's threads know about whether it works. Thread-safe.
class Progress {
 public:
  // From the applying thread: it has applied all that the cluster had committed at `time`.
  void set_caught_up_time(MonotonicTime time) { caught_up_time_.store(time); }
  void set_durable_index(protocol::LogIndex index) {
    if (durable_index_.load() == index) return;
    durable_index_.store(index);
    if (has_durable_readers()) on_durable_index_();
  }
  // From the output thread. `listener` is set before the first entry is applied.
  void set_durable_listener(std::function<void()> listener) {
    on_durable_index_ = std::move(listener);
  }
  void set_durable_readers(bool has_readers) { has_durable_readers_.store(has_readers); }
  [[nodiscard]] bool has_durable_readers() const { return has_durable_readers_.load(); }
  void set_marks(std::vector<protocol::OutputMark> marks) {
    const std::lock_guard lock(mutex_);
    marks_ = std::move(marks);
  }
  // From the snapshot thread: how many peers it hears from, and how many of those differ.
  void set_peers(std::uint8_t peer_count, std::uint8_t differing_count) {
    if (peer_count != 0) is_diverged_.store(differing_count == peer_count);
    peer_count_.store(peer_count);
  }

  [[nodiscard]] std::vector<protocol::OutputMark> get_marks() const {
    const std::lock_guard lock(mutex_);
    return marks_;
  }
  // MonotonicTime{} during the replay after a start.
  [[nodiscard]] MonotonicTime get_caught_up_time() const { return caught_up_time_.load(); }
  // Of the engine's replica; nothing before its first report.
  [[nodiscard]] std::optional<protocol::LogIndex> get_durable_index() const {
    const protocol::LogIndex index = durable_index_.load();
    return index == kUnknownIndex ? std::nullopt : std::optional(index);
  }
  // By the latest comparison with any peer: the loss of all peers does not end a divergence.
  [[nodiscard]] bool is_diverged() const { return is_diverged_.load(); }
  [[nodiscard]] std::uint8_t get_peer_count() const { return peer_count_.load(); }
  [[nodiscard]] protocol::EngineState get_state(MonotonicTime now) const {
    if (is_diverged() && get_peer_count() != 0) return protocol::EngineState::kDiverged;
    const MonotonicTime caught_up_time = get_caught_up_time();
    return caught_up_time != MonotonicTime{} && now - protocol::kEngineStallTimeout < caught_up_time
               ? protocol::EngineState::kRunning
               : protocol::EngineState::kLagging;
  }

 private:
  static constexpr protocol::LogIndex kUnknownIndex{UINT64_MAX};

  std::atomic<protocol::LogIndex> durable_index_ = kUnknownIndex;
  std::atomic<bool> has_durable_readers_ = false;
  std::function<void()> on_durable_index_;
  std::atomic<MonotonicTime> caught_up_time_{};
  std::atomic<std::uint8_t> peer_count_ = 0;
  std::atomic<bool> is_diverged_ = false;
  mutable std::mutex mutex_;
  std::vector<protocol::OutputMark> marks_;
};

}  // namespace slotlog::engine
