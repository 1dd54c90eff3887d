#include "bench/log_checker.h"

#include <fmt/format.h>

namespace slotlog::bench {

void LogChecker::add_entry(const Entry& entry) {
  if (entry.kind != EntryKind::kOrder && entry.kind != EntryKind::kHaltedOrder) return;
  const auto [found, is_new] = sessions_.try_emplace(get_session_key(entry.session));
  DeliveredSession& session = found->second;
  if (session.mismatch) return;
  if (is_new) {
    session.first_sequence = entry.sequence;
    session.last_sequence = entry.sequence - 1;
  }
  if (const auto mismatch = check_order(entry, session)) {
    session.mismatch = fmt::format("index {} (firm {}, sequence {}) {}", entry.index,
                                   entry.session.firm, entry.sequence, *mismatch);
  }
  session.last_sequence = entry.sequence;
  session.digest.add_order(entry.index, entry.payload.size());
  session.recent_hashes[entry.sequence % kRecentOrderCount] = session.digest.hash;
}

std::optional<std::string> LogChecker::check_order(const Entry& entry,
                                                   const DeliveredSession& session) const {
  if (entry.sequence != session.last_sequence + 1) {
    return fmt::format("should have sequence {}", session.last_sequence + 1);
  }
  if (!payloads_.is_payload(entry.session, entry.sequence, entry.payload)) {
    return "differs from the payload that was sent";
  }
  return {};
}

std::optional<std::string> LogChecker::find_mismatch(
    std::span<const SessionHistory> histories) const {
  for (const SessionHistory& history : histories) {
    if (auto mismatch = check_session(history)) return mismatch;
  }
  return {};
}

std::optional<std::string> LogChecker::check_session(const SessionHistory& history) const {
  static const DeliveredSession kEmptySession{.first_sequence = 1};
  const auto found = sessions_.find(get_session_key(history.identity));
  const DeliveredSession& session = found == sessions_.end() ? kEmptySession : found->second;
  const std::uint32_t firm = history.identity.firm;
  if (session.last_sequence > history.sent_count) {
    return fmt::format("sequence {} of firm {} was never sent", session.last_sequence, firm);
  }
  const std::uint64_t count = history.acknowledged.order_count;
  // A session with no acknowledged order may have committed some before the first entry.
  if (session.mismatch || count == 0) return session.mismatch;
  if (session.first_sequence != 1 || session.last_sequence < count) {
    return fmt::format(
        "the log has {} of the {} acknowledged orders of firm {}",
        std::min(session.last_sequence, count) + 1 - std::min(session.first_sequence, count + 1),
        count, firm);
  }
  if (session.recent_hashes[count % kRecentOrderCount] != history.acknowledged.hash) {
    return fmt::format("an order of firm {} has another index or size than was acknowledged", firm);
  }
  return {};
}

}  // namespace slotlog::bench
