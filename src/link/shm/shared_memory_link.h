#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "link/exit_notifier.h"
#include "link/link.h"

namespace slotlog::link {

// Both rings are regions that the two processes share. The Unix socket remains open to signal a
// hang-up, and to wake a sleeping reader with one byte.
class SharedMemoryLink final : public Link {
 public:
  // A region is its ring and one page, in which one line holds the sleep, heartbeat and exit words.
  static constexpr std::size_t get_region_size(std::size_t ring_bytes) {
    return ring_bytes + kControlLineCount * ring::kLineSize;
  }

  SharedMemoryLink(Connection::Handle connection, const LinkParameters& parameters, Side side);

  void enable_exit_notification() override;
  [[nodiscard]] bool has_peer_exited() const override;
  void flush_raw_slots(ring::Position position, std::size_t slot_count) override;

 private:
  static constexpr std::size_t kControlLineCount = 64;

  struct ControlWords;
  [[nodiscard]] ControlWords& get_control_words(MutableByteSpan region) const;

  // Zero while the ring's reader is awake, and otherwise a value that differs for each sleep. It
  // is only a hint: a peer that corrupts it loses its own wake-ups or receives needless ones.
  using SleepWord = std::atomic_ref<std::uint64_t>;

  void transmit_output() override;
  void handle_socket_event(std::uint32_t epoll_events) override;
  [[nodiscard]] bool needs_socket_polling() const override { return false; }
  void set_reader_sleeping(bool is_sleeping) override;

  SleepWord own_sleep_word_;
  SleepWord peer_sleep_word_;
  std::uint64_t sleep_count_ = 0;
  std::uint64_t last_woken_sleep_ = 0;
  std::unique_ptr<ExitNotifier> exit_notifier_;
};

}  // namespace slotlog::link
