#include "link/poller.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "link/link.h"
#include "link/net/datagram_poller.h"

namespace slotlog::link {
namespace {

// A writer tests the sleep flag without a fence, which would stall it for its stores' cache misses.
// So a writer that saw the flag clear may still have its record in its store buffer, and the reader
// waits this long, many times a cache miss, before its last pass.
constexpr Duration kStoreDrainTime = std::chrono::microseconds(4);
// No architecture bounds that time, so a sleep is bounded instead.
constexpr Duration kMaxSleep = std::chrono::milliseconds(250);

}  // namespace

Poller::Poller() : datagrams_(std::make_unique<DatagramPoller>(epoll_, [this] { wake(); })) {}

Poller::~Poller() {
  for (const Entry& entry : entries_) {
    entry.link->handle_poller_exit();
    entry.link->poller_ = nullptr;
  }
}

void Poller::add_link(Link& link) {
  if (link.poller_ != nullptr) link.poller_->remove_link(link);
  entries_.push_back(
      {&link, link.needs_socket_polling(), std::make_unique<EpollWatch>(EpollWatch{&link})});
  EpollWatch* watch = entries_.back().watch.get();
  Connection& connection = link.get_connection();
  if (!epoll_.add_descriptor(connection.get_socket(), get_interest(link), watch) ||
      (link.event_descriptor_ >= 0 &&
       !epoll_.add_descriptor(link.event_descriptor_, EPOLLIN, watch))) {
    connection.close();
  }
  get_timer_group(link).links.push_back(&link);
  note_deadline(link);
  if (link.needs_socket_polling()) ++network_link_count_;
  link.poller_ = this;
  if (link.has_deferred_output_) update_deferred_output(link);
  link.handle_poller_entry();
  // The new link's writer has not been told about a sleep that is already being prepared.
  skip_next_sleep();
}

void Poller::remove_link(Link& link) {
  link.set_reader_sleeping(false);
  forget_link(link);
}

void Poller::watch_descriptor(int descriptor) {
  if (!epoll_.add_descriptor(descriptor, EPOLLIN, &descriptor_watch_)) {
    throw_system_error("adding descriptor " + std::to_string(descriptor) + " to an epoll set");
  }
  watches_descriptor_ = true;
}

void Poller::hold_datagrams() { datagrams_->get_output_queue().hold_output(); }

void Poller::send_held_datagrams() { datagrams_->get_output_queue().release_output(); }

void Poller::forget_link(Link& link) {
  const auto entry = std::ranges::find(entries_, &link, &Entry::link);
  if (entry == entries_.end()) return;
  stop_watching(link);
  link.handle_poller_exit();
  datagrams_->close_unused_sockets();
  if (entry->needs_socket_polling) --network_link_count_;
  entries_.erase(entry);
  std::erase(get_timer_group(link).links, &link);
  std::erase(deferring_links_, &link);
  link.poller_ = nullptr;
}

std::uint32_t Poller::get_interest(const Link& link) {
  if (link.event_descriptor_ >= 0) return EPOLLRDHUP;
  return (link.is_input_paused_ ? 0 : std::uint32_t{EPOLLIN}) |
         (link.has_write_interest_ ? std::uint32_t{EPOLLOUT} : 0);
}

void Poller::update_interest(Link& link) {
  EpollWatch& watch = *std::ranges::find(entries_, &link, &Entry::link)->watch;
  epoll_.modify_descriptor(link.get_connection().get_socket(), get_interest(link), &watch);
}

void Poller::update_deferred_output(Link& link) {
  if (link.has_deferred_output_) {
    deferring_links_.push_back(&link);
  } else {
    std::erase(deferring_links_, &link);
  }
}

void Poller::resume_next_output() {
  if (++deferring_index_ >= deferring_links_.size()) deferring_index_ = 0;
  deferring_links_[deferring_index_]->resume_output();
}

void Poller::stop_watching(const Link& link) {
  if (link.event_descriptor_ >= 0) epoll_.remove_descriptor(link.event_descriptor_);
  epoll_.remove_descriptor(link.get_connection().get_socket());
}

Poller::TimerGroup& Poller::get_timer_group(const Link& link) {
  return timer_groups_[link.has_short_timers_ ? 1 : 0];
}

void Poller::note_deadline(const Link& link) {
  MonotonicTime& deadline = get_timer_group(link).next_deadline;
  deadline = std::min({deadline, link.timer_deadline_, link.input_resume_time_});
}

void Poller::run_timers(TimerGroup& group, MonotonicTime now) {
  if (now < group.next_deadline) return;
  group.next_deadline = MonotonicTime::max();
  for (Link* timed_link : group.links) {
    Link& link = *timed_link;
    if (now >= link.input_resume_time_) link.end_input_pause();
    if (now >= link.timer_deadline_) {
      link.timer_deadline_ = MonotonicTime::max();
      link.handle_timer(now);
      if (link.is_closed()) skip_next_sleep();
    }
    note_deadline(link);
  }
}

void Poller::poll_sockets() {
  const MonotonicTime now = MonotonicTime::clock::now();
  const std::span<const epoll_event> events = poll_epoll_set(now);
  if (datagrams_->poll_busy_sockets(now)) skip_next_sleep();
  handle_events(events, now);
}

std::span<const epoll_event> Poller::poll_epoll_set(MonotonicTime now) {
  if (datagrams_->has_busy_sockets() && !epoll_backoff_.is_poll_due(now)) return {};
  const std::span<const epoll_event> events = epoll_.poll_events();
  epoll_backoff_.record_poll(now, /*has_events=*/!events.empty());
  return events;
}

void Poller::handle_events(std::span<const epoll_event> events, MonotonicTime now) {
  for (const epoll_event& event : events) {
    EpollWatch& watch = *static_cast<EpollWatch*>(event.data.ptr);
    if (watch.is_datagram_socket) {
      datagrams_->handle_event(watch, now);
      continue;
    }
    if (watch.link == nullptr) {
      has_descriptor_event_ = true;
      continue;
    }
    handle_link_event(*watch.link, event.events);
  }
  if (datagrams_->poll_inbox(now)) skip_next_sleep();
  for (TimerGroup& group : timer_groups_) run_timers(group, now);
  // An event may have been a wake-up whose record the current pass has already gone past.
  if (!events.empty()) skip_next_sleep();
}

// The kernel reports a failed socket regardless of the interest, so its input cannot be paused.
void Poller::handle_link_event(Link& link, std::uint32_t epoll_events) {
  if (link.is_input_paused_ && (epoll_events & (EPOLLHUP | EPOLLERR)) != 0) link.close_link();
  link.handle_socket_event(epoll_events);
  if (link.is_closed()) stop_watching(link);
}

// The fences here, in arm() and in a link's flush pair up: either the producer sees the flag, or
// the polling thread's next pass sees the work.
void Poller::wake() {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  if (is_armed_.load(std::memory_order_relaxed) && is_armed_.exchange(false)) {
    epoll_.interrupt_wait();
  }
}

void Poller::arm() {
  is_armed_.store(true, std::memory_order_relaxed);
  for (const Entry& entry : entries_) entry.link->set_reader_sleeping(true);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  const MonotonicTime drain_end = MonotonicTime::clock::now() + kStoreDrainTime;
  while (MonotonicTime::clock::now() < drain_end) {
  }
}

void Poller::disarm() {
  is_armed_.store(false, std::memory_order_relaxed);
  for (const Entry& entry : entries_) entry.link->set_reader_sleeping(false);
}

void Poller::sleep_until(MonotonicTime deadline) {
  if (is_armed_.load(std::memory_order_relaxed)) {
    datagrams_->stop_busy_polling();
    deadline = std::min(deadline, MonotonicTime::clock::now() + kMaxSleep);
    for (const TimerGroup& group : timer_groups_) {
      deadline = std::min(deadline, group.next_deadline);
    }
    const auto events = epoll_.wait_for_events(deadline);
    handle_events(events, MonotonicTime::clock::now());
  }
  disarm();
}

}  // namespace slotlog::link
