#pragma once

#include <atomic>
#include <cstddef>
#include <memory>
#include <vector>

#include "base/time.h"

namespace slotlog::link {

class Link;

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

  // Moves data between the sockets and the rings of this poller's network links. Call it once per
  // pass. It makes no system call if all links use shared memory.
  void poll_network();

  // Call from any thread after publishing work for the polling thread. Ends its current or next
  // sleep. Costs one memory fence, and a system call only if the poller is armed.
  void wake();

  // IdleStrategy drives these three. To lose no wake-up, check every input between arm() and
  // sleep_until(). The sleep also ends when a link closes, may end early, and disarms the poller.
  void arm();
  void disarm();
  void sleep_until(MonotonicTime deadline);

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace slotlog::link
