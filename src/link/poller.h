#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "base/time.h"
#include "link/epoll_backoff.h"
#include "link/epoll_watch.h"
#include "link/input_budget.h"
#include "link/os/epoll.h"

namespace slotlog::link {

class DatagramPoller;

// The links of one polling thread, and the means for that thread to sleep until any of them, or an
// in-process producer, has input. Only wake() may be called from other threads. A polling loop:
//
//   while (is_running) {
//     poller.poll_network();
//     std::size_t work_count = read_links_and_queues();  // Sends, then flushes.
//     idle_strategy.finish_pass(work_count, next_timer_deadline);
//   }
class Poller {
 public:
  Poller();
  Poller(const Poller&) = delete;
  Poller& operator=(const Poller&) = delete;
  ~Poller();

  // A link belongs to at most one poller. Either may be destroyed first. Remove a link before
  // moving it to another thread.
  void add_link(Link& link);
  void remove_link(Link& link);

  // Ends a sleep, and makes take_descriptor_event() true, while `descriptor` is readable. Throws
  // std::system_error.
  void watch_descriptor(int descriptor);
  [[nodiscard]] bool watches_descriptor() const { return watches_descriptor_; }
  // Whether a watched descriptor was found readable since the last call.
  bool take_descriptor_event() { return std::exchange(has_descriptor_event_, false); }

  // Moves data between the sockets and the rings of this poller's network links. Call it once per
  // pass. It makes no system call if all links use shared memory or RDMA.
  void poll_network() {
    if (network_link_count_ > 0 || watches_descriptor_) poll_sockets();
    if (!deferring_links_.empty()) resume_next_output();
  }

  // Between these calls, flushes and acknowledgments on the datagram path only queue their output.
  // The second sends it, in one datagram per peer. The thread must not sleep in between.
  void hold_datagrams();
  void send_held_datagrams();

  // Call from any thread after publishing work for the polling thread. Ends its current or next
  // sleep. Costs one load, and a system call only if the poller is armed.
  void wake();

  // IdleStrategy drives these three. To lose no wake-up, check every input between arm() and
  // sleep_until(). The sleep also ends when a link closes, may end early, and disarms the poller.
  void arm();
  void disarm();
  void sleep_until(MonotonicTime deadline);

  // For the links.
  [[nodiscard]] DatagramPoller& get_datagram_poller() { return *datagrams_; }

 private:
  friend class Link;

  struct Entry {
    Link* link = nullptr;
    bool needs_socket_polling = false;
    std::unique_ptr<EpollWatch> watch;
  };
  struct TimerGroup {
    std::vector<Link*> links;
    // No link's timer expires earlier.
    MonotonicTime next_deadline = MonotonicTime::max();
  };

  // `link` may be in its destructor.
  void forget_link(Link& link);
  void update_interest(Link& link);
  void update_deferred_output(Link& link);
  void resume_next_output();
  void skip_next_sleep() {
    if (is_armed_.load(std::memory_order_relaxed)) {
      is_armed_.store(false, std::memory_order_relaxed);
    }
  }
  [[nodiscard]] TimerGroup& get_timer_group(const Link& link);
  void note_deadline(const Link& link);
  void poll_sockets();
  [[nodiscard]] std::span<const epoll_event> poll_epoll_set(MonotonicTime now);
  void handle_events(std::span<const epoll_event> events, MonotonicTime now);
  void handle_link_event(Link& link, std::uint32_t epoll_events);
  void run_timers(TimerGroup& group, MonotonicTime now);
  void stop_watching(const Link& link);
  [[nodiscard]] static std::uint32_t get_interest(const Link& link);

  Epoll epoll_;
  EpollBackoff epoll_backoff_;
  std::vector<Entry> entries_;
  std::unique_ptr<DatagramPoller> datagrams_;
  std::size_t network_link_count_ = 0;
  // The links with deferred output. Each pass serves the next one.
  std::vector<Link*> deferring_links_;
  std::size_t deferring_index_ = 0;
  // Stands for every descriptor of watch_descriptor(), and has no link.
  EpollWatch descriptor_watch_;
  bool watches_descriptor_ = false;
  bool has_descriptor_event_ = false;
  // Links without and with short timers.
  std::array<TimerGroup, 2> timer_groups_;
  InputWasteLimiter waste_limiter_;
  // Alone in its cache line, which producers read on every wake().
  alignas(64) std::atomic<bool> is_armed_ = false;
};

}  // namespace slotlog::link
