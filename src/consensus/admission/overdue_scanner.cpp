#include "consensus/admission/overdue_scanner.h"

namespace slotlog::consensus {
namespace {

constexpr int kDelayThresholdsPerScan = 8;
// A score rises while its session is overdue for more than the inverse share of the time.
constexpr int kScorePerOverdueTime = 3;
// In failure timeouts: the limit of a score, and of one order's wait while most firms are late.
constexpr int kLimitTimeoutCount = 4;

}  // namespace

void OverdueScanner::scan_sessions(bool are_most_firms_late,
                                   std::vector<SessionSlot>& delayed_slots) {
  const Duration interval = kDelayThresholdsPerScan * context_.delay_threshold;
  if ((pending_.get_version_count() == 0 && batches_.is_empty()) ||
      !context_.clock.fire_timer(scan_time_, interval))
    return;
  const std::uint64_t previous_number = scan_number_++;
  int slot_count = 0;
  int overdue_count = 0;
  for (auto slot = batches_.find_occupied_slot(0); slot;
       slot = batches_.find_occupied_slot(get_value(*slot) + 1)) {
    ++slot_count;
    SlotState& state = slots_[*slot];
    if (std::exchange(state.scan_number, scan_number_) != previous_number ||
        context_.table.get_cursor(*slot).is_resolved(state.session, state.sequence)) {
      // The order was still overdue for a part of this interval, so the score does not fall in it.
      if (std::exchange(state.is_overdue, false)) state.score_end_time += interval;
      note_newest_order(*slot);
      continue;
    }
    if (context_.get_time() < context_.get_transit_deadline(*slot, state.start_time)) continue;
    ++overdue_count;
    if (!state.is_reported && add_overdue_time(state, interval, are_most_firms_late)) {
      state.is_reported = true;
      state.score_end_time = {};
      delayed_slots.push_back(*slot);
    }
  }
  if (3 * overdue_count > slot_count) context_.backlog_time = context_.get_time();
}

// A correct client's versions have consecutive sequences. Of other slots, it notes the next order.
void OverdueScanner::note_newest_order(SessionSlot slot) {
  const SessionCursor& cursor = context_.table.get_cursor(slot);
  const VersionTable& versions = pending_.get_versions(slot);
  const SessionId session = make_session_id(slot, cursor.generation);
  const auto is_held = [&](std::uint64_t sequence) { return batches_.is_held(session, sequence); };
  const std::uint64_t last_sequence = batches_.has_orders(slot)
                                          ? batches_.get_last_sequence(slot)
                                          : cursor.next_sequence + versions.version_count - 1;
  SlotState& state = slots_[slot];
  state.sequence = is_held(last_sequence) ? last_sequence : cursor.next_sequence;
  // Every order of generation 0 is resolved.
  state.session = is_held(state.sequence) ? session : make_session_id(slot, 0);
  state.start_time = context_.get_time();
  state.is_reported = false;
}

bool OverdueScanner::add_overdue_time(SlotState& state, Duration interval,
                                      bool are_most_firms_late) const {
  const MonotonicTime now = context_.get_time();
  const Duration limit = kLimitTimeoutCount * context_.extend_timeout(context_.failure_timeout);
  if (are_most_firms_late)
    return now >= context_.get_wait_deadline(state.start_time, kLimitTimeoutCount);
  state.is_overdue = true;
  state.score_end_time =
      std::max(state.score_end_time, now - interval) + kScorePerOverdueTime * interval;
  return state.score_end_time - now >= limit;
}

}  // namespace slotlog::consensus
