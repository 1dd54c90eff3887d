#include "consensus/admission/session_monitor.h"

namespace slotlog::consensus {
namespace {

constexpr std::uint32_t kScansPerTimeout = 16;
// About a microsecond of work.
constexpr std::size_t kSlotsPerPass = 256;
// An open that was admitted before a suspension may commit after it.
constexpr Duration kRecheckInterval = std::chrono::milliseconds(500);
// A running client replaces a closed link well within this time.
constexpr Duration kReconnectTimeout = std::chrono::milliseconds(250);
// The client first has to learn from failed handshakes that it needs another firm's key.
constexpr Duration kVoidKeyReconnectTimeout = std::chrono::seconds(1);
// A client closes the link of a frozen replica, which notices that soon after the pause.
constexpr Duration kMinLinkClosingPause = std::chrono::milliseconds(500);
constexpr Duration kPauseMemory = std::chrono::seconds(2);
// After a start, clients redial within 100 ms, and then attach their sessions one at a time.
constexpr Duration kReturnTimeout = std::chrono::milliseconds(750);
constexpr Duration kMaxReturnPeriod = std::chrono::seconds(5);

Order make_disconnect(SessionSlot slot, const SessionCursor& cursor) {
  return {make_session_id(slot, cursor.generation), make_event_sequence(cursor.next_sequence),
          EntryType::kSessionDisconnect};
}

}  // namespace

void SessionMonitor::apply_registry() {
  may_have_void_sessions_ = true;
  const SessionTable& table = context_.table;
  // Only a day's close makes sessions expire, and a scan of 80,000 slots takes milliseconds.
  const LogIndex close_index = table.get_registry().get_day().previous_close_index;
  if (std::exchange(scanned_close_index_, close_index) == close_index) return;
  expired_sessions_.clear();
  for (std::uint32_t index = 0; index < table.get_slot_count(); ++index) {
    const SessionSlot slot{index};
    if (table.get_cursor(slot).is_open && table.is_expired(slot)) {
      expired_sessions_.push_back(make_session_id(slot, table.get_cursor(slot).generation));
    }
  }
}

bool SessionMonitor::note_heartbeat(SessionSlot slot) {
  const SessionCursor& cursor = context_.table.get_cursor(slot);
  const bool resumes_sharing = cursor.is_open && !shares_rate_limit(slot);
  if (awaits_client(slot)) return_time_ = context_.get_time();
  Activity& activity = activity_[slot];
  if (std::exchange(activity.silent_scan_count, 0) > kScansPerTimeout) {
    admission_.withdraw_derived_entry(make_disconnect(slot, cursor));
  }
  activity.has_client = activity.was_heard = true;
  activity.reconnect_deadline = MonotonicTime::max();
  return resumes_sharing;
}

bool SessionMonitor::awaits_client(SessionSlot slot) const {
  const MonotonicTime now = context_.get_time();
  const MonotonicTime start_time = std::min(start_time_, now);
  const Activity& activity = activity_[slot];
  if (!context_.table.get_cursor(slot).is_open) return false;
  if (activity.was_heard) {
    return activity.is_loss_excused && activity.reconnect_deadline != MonotonicTime::max();
  }
  return now < std::min(std::max(start_time, return_time_) + kReturnTimeout,
                        start_time + kMaxReturnPeriod);
}

void SessionMonitor::detect_own_pause() {
  const Duration offset = context_.clock.get_real_time() - context_.get_time();
  if (offset - std::exchange(clock_offset_, offset).value_or(offset) >= kMinLinkClosingPause) {
    pause_end_time_ = context_.get_time();
  }
}

// A session continues after its disconnect entry. Without a timeout, it never gets that entry.
bool SessionMonitor::shares_rate_limit(SessionSlot slot) const {
  const SessionCursor& cursor = context_.table.get_cursor(slot);
  if (context_.settings.disconnect_timeout == Duration{} && is_abandoned(slot)) return false;
  return cursor.is_open && (!cursor.is_disconnected || (has_client(slot) && !is_abandoned(slot)));
}

std::uint32_t SessionMonitor::count_sharing_sessions(SessionSlot slot) const {
  std::uint32_t session_count = 0;
  for (std::uint32_t number = 0; number < kSessionsPerFirm; ++number) {
    const SessionSlot other = make_session_slot(get_firm(slot), number);
    session_count += other == slot || shares_rate_limit(other);
  }
  return session_count;
}

// A client whose open has lost detaches, which leaves the winner's slot without a link for a while.
bool SessionMonitor::is_abandoned(SessionSlot slot) const {
  return activity_[slot].silent_scan_count > kScansPerTimeout ||
         (!context_.environment.has_link(slot) && !has_client(slot) && !awaits_client(slot));
}

void SessionMonitor::note_link_loss(std::span<const SessionSlot> slots, bool is_key_void) {
  detect_own_pause();
  const bool follows_pause = context_.get_time() < pause_end_time_ + kPauseMemory;
  std::vector<SessionId> sessions;
  for (const SessionSlot slot : slots) {
    if (!context_.has_slot(slot) || !std::exchange(activity_[slot].has_client, false)) continue;
    activity_[slot].is_loss_excused = is_key_void || follows_pause;
    sessions.push_back(make_session_id(slot, context_.table.get_cursor(slot).generation));
  }
  Duration timeout = is_key_void ? kVoidKeyReconnectTimeout : kReconnectTimeout;
  // All clients then redial at once, which takes far longer than one handshake.
  if (follows_pause) timeout = std::max(timeout, context_.settings.disconnect_timeout);
  set_reconnect_deadline(std::move(sessions), context_.get_time() + timeout);
}

void SessionMonitor::handle_echo(const Echo& echo) {
  const MonotonicTime now = context_.get_time();
  const MonotonicTime deadline = std::max(now, std::min(start_time_, now) + kReconnectTimeout);
  visit_list<OrderDescriptor>(echo.descriptors, [&](const OrderDescriptor& descriptor) {
    const auto& [session, sequence, digest] = descriptor;
    const SessionSlot slot = get_slot(session);
    if (!context_.has_slot(slot) || session == kCommandSession || digest == kWithdrawalDigest ||
        !context_.table.get_cursor(slot).is_next_event(session, sequence)) {
      return;
    }
    Activity& activity = activity_[slot];
    if (activity.reconnect_deadline == MonotonicTime::max() &&
        activity.silent_scan_count <= kScansPerTimeout && !context_.environment.has_link(slot)) {
      activity.has_client = false;
      set_reconnect_deadline({session}, deadline);
    }
  });
}

void SessionMonitor::set_reconnect_deadline(std::vector<SessionId> sessions,
                                            MonotonicTime deadline) {
  if (sessions.empty()) return;
  for (const SessionId session : sessions)
    activity_[get_slot(session)].reconnect_deadline = deadline;
  link_losses_.emplace(deadline, std::move(sessions));
}

// A client attaches a link's sessions one at a time, and each that returns shows that it is alive.
// A later generation does not, because a restarted process may have opened it.
MonotonicTime SessionMonitor::get_extended_deadline(SessionId session) const {
  const SessionSlot slot = get_slot(session);
  const Activity& activity = activity_[slot];
  if (context_.table.get_cursor(slot).generation != get_generation(session)) return {};
  if (activity.has_client) return context_.get_time() + kReconnectTimeout;
  return activity.reconnect_deadline == MonotonicTime::max() ? MonotonicTime{}
                                                             : activity.reconnect_deadline;
}

void SessionMonitor::check_link_losses() {
  while (!link_losses_.empty() && context_.clock.is_due(link_losses_.begin()->first)) {
    auto loss = link_losses_.extract(link_losses_.begin());
    std::vector<SessionId>& sessions = loss.mapped();
    MonotonicTime deadline = loss.key();
    for (const SessionId session : sessions) {
      deadline = std::max(deadline, get_extended_deadline(session));
    }
    std::erase_if(sessions, [&](SessionId session) {
      const MonotonicTime own_deadline = activity_[get_slot(session)].reconnect_deadline;
      return own_deadline != loss.key() && own_deadline != deadline;
    });
    if (deadline != loss.key()) {
      set_reconnect_deadline(std::move(sessions), deadline);
      continue;
    }
    for (const SessionId session : sessions) {
      // From here the session is silent like any other: its next entry or heartbeat ends that.
      const SessionCursor& cursor = context_.table.get_cursor(get_slot(session));
      activity_[get_slot(session)] = {cursor.generation, cursor.next_sequence, kScansPerTimeout,
                                      /*was_heard=*/true};
      check_silence(get_slot(session));
    }
  }
}

void SessionMonitor::advance_scans() {
  start_time_ = std::min(start_time_, context_.get_time());
  detect_own_pause();
  check_link_losses();
  const Duration timeout = context_.settings.disconnect_timeout;
  if (unscanned_count_ == 0 && timeout != Duration{} &&
      context_.clock.fire_timer(last_scan_time_, timeout / kScansPerTimeout)) {
    unscanned_count_ = activity_.get_slot_count();
  }
  if (unscanned_count_ > 0) continue_silence_scan();
  if (has_expired_session() && context_.clock.fire_timer(last_expiry_time_, context_.timeout)) {
    close_expired_sessions();
  }

  const auto& firms = context_.table.get_registry().get_firms();
  if (!firms.empty() &&
      context_.clock.fire_timer(last_close_time_,
                                may_have_void_sessions_ ? context_.timeout : kRecheckInterval)) {
    may_have_void_sessions_ = false;
    for (const auto& [firm, record] : firms) {
      may_have_void_sessions_ |= close_void_sessions(firm, record);
    }
  }
}

void SessionMonitor::continue_silence_scan() {
  for (std::size_t count = std::min(unscanned_count_, kSlotsPerPass); count > 0; --count) {
    check_silence(static_cast<SessionSlot>(--unscanned_count_));
  }
  if (unscanned_count_ > 0) context_.clock.request_pass();
}

void SessionMonitor::check_silence(SessionSlot slot) {
  const SessionCursor& cursor = context_.table.get_cursor(slot);
  if (!cursor.is_open) return;
  Activity& activity = activity_[slot];
  if (activity.generation != cursor.generation || activity.next_sequence != cursor.next_sequence) {
    activity.generation = cursor.generation;
    activity.next_sequence = cursor.next_sequence;
    activity.silent_scan_count = 0;
  } else if (++activity.silent_scan_count > kScansPerTimeout && !cursor.is_disconnected &&
             context_.settings.disconnect_timeout != Duration{}) {
    admission_.add_derived_entry(make_disconnect(slot, cursor));
  }
}

bool SessionMonitor::close_void_sessions(FirmId firm, const FirmRecord& record) {
  const SessionTable& table = context_.table;
  if (record.revision == LogIndex{} || get_value(firm) >= table.get_firm_count()) return false;
  bool has_void_session = false;
  for (std::uint32_t number = 0; number < kSessionsPerFirm; ++number) {
    const SessionSlot slot = make_session_slot(firm, number);
    const SessionCursor& cursor = table.get_cursor(slot);
    if (cursor.is_open &&
        (record.status != FirmStatus::kActive || table.get_open_index(slot) < record.revision)) {
      has_void_session = true;
      derive_close(slot);
    }
  }
  return has_void_session;
}

void SessionMonitor::close_expired_sessions() {
  std::erase_if(expired_sessions_, [this](SessionId session) {
    const SessionCursor& cursor = context_.table.get_cursor(get_slot(session));
    return !cursor.is_open || cursor.generation != get_generation(session);
  });
  for (const SessionId session : expired_sessions_) derive_close(get_slot(session));
}

void SessionMonitor::derive_close(SessionSlot slot) {
  const SessionCursor& cursor = context_.table.get_cursor(slot);
  admission_.add_derived_entry(
      {make_session_id(slot, cursor.generation), cursor.next_sequence, EntryType::kSessionClose});
}

}  // namespace slotlog::consensus
