#include "bench/log_checker.h"

#include <fmt/format.h>

#include <cstring>

namespace slotlog::bench {

LogChecker::LogChecker(std::span<const SessionHistory> histories, std::uint64_t seed)
    : payloads_(seed) {
  for (const SessionHistory& history : histories) {
    const std::size_t firm = history.identity.firm;
    sessions_.resize(std::max(sessions_.size(), firm + 1));
    sessions_[firm].history = history;
    const CommitDigest& acknowledged = history.acknowledged;
    if (acknowledged.order_count == 0) continue;
    if (last_index_ == 0 || acknowledged.first_index < first_index_) {
      first_index_ = acknowledged.first_index;
    }
    last_index_ = std::max(last_index_, acknowledged.last_index);
  }
}

std::optional<std::string> LogChecker::check_entry(const Entry& entry) {
  if (entry.kind != EntryKind::kOrder || entry.session.firm >= sessions_.size()) return {};
  SessionCheck& session = sessions_[entry.session.firm];
  const SessionHistory& history = session.history;
  if (entry.session != history.identity) return {};
  const auto describe_mismatch = [&](std::string_view mismatch) {
    return fmt::format("index {} (firm {}, sequence {}) {}", entry.index, entry.session.firm,
                       entry.sequence, mismatch);
  };

  if (entry.sequence > history.sent_count) return describe_mismatch("was never sent");
  // A session with no acknowledged order may have committed some before get_first_index().
  if (history.acknowledged.order_count > 0 && entry.sequence != ++session.delivered_count) {
    return describe_mismatch(fmt::format("should have sequence {}", session.delivered_count));
  }
  const std::size_t size = std::min(entry.payload.size(), kMaxOrderSize);
  const ByteSpan sent = payloads_.make_payload(entry.session, entry.sequence, size);
  if (size == 0 || std::memcmp(sent.data(), entry.payload.data(), size) != 0) {
    return describe_mismatch("differs from the payload that was sent");
  }
  if (entry.sequence <= history.acknowledged.order_count) {
    session.delivered.add_order(entry.index, entry.payload.size());
  }
  return {};
}

std::optional<std::string> LogChecker::check_digests() const {
  for (const SessionCheck& session : sessions_) {
    const CommitDigest& acknowledged = session.history.acknowledged;
    if (session.delivered == acknowledged) continue;
    const std::uint32_t firm = session.history.identity.firm;
    if (session.delivered.order_count != acknowledged.order_count) {
      return fmt::format("the log has {} of the {} acknowledged orders of firm {}",
                         session.delivered.order_count, acknowledged.order_count, firm);
    }
    return fmt::format("an order of firm {} has another index or size than was acknowledged", firm);
  }
  return {};
}

}  // namespace slotlog::bench
