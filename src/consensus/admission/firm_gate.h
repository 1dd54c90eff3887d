#pragma once

#include <memory>

#include "base/rate_limiter.h"
#include "consensus/lane/lane_context.h"
#include "consensus/orders/pending_orders.h"

namespace slotlog::consensus {

// Applies the registry to the firms' requests: it refuses those of a firm that is not active, and
// those beyond a firm's rate limit. A correct client paces itself, so only others lose orders here.
class FirmGate {
 public:
  FirmGate(const LaneContext& context, const PendingOrders& pending)
      : context_(context), pending_(pending), restrictions_(context.table.get_firm_count()) {}

  // Call whenever the committed registry has changed, and once the expired sessions have closed.
  void apply_registry(bool has_expired_session);

  // Whether to accept a client's entry.
  [[nodiscard]] bool admit_entry(const Order& entry) {
    if (!has_restrictions_ && entry.type == EntryType::kOrder) [[likely]] {
      return true;
    }
    return !is_refused(entry) && check_restriction(entry);
  }
  // Whether a halt refuses orders. It refuses no open or close.
  [[nodiscard]] bool is_halted() const { return is_halted_; }
  // Whether a halt refuses the entry, or it belongs to another day than the current one. It then
  // neither commits nor counts as censored. Accepts any session id.
  [[nodiscard]] bool is_refused(const Order& entry) const;
  [[nodiscard]] bool is_refused(const SignedOrders& resend) const;
  // Whether to verify a resend from `source`: a peer, or the client under this replica's own id.
  [[nodiscard]] bool admit_resend(ReplicaId source, const SignedOrders& resend);
  // Call before the verified resend's orders are held.
  void charge_resend(const SignedOrders& resend);
  [[nodiscard]] bool is_overdrawn(FirmId firm) const;
  // Whether this replica may start to forward `resend`. Its peers admit more than this allows, so
  // they refuse only a liar's resends, and no censorship timer expires because of a limit.
  [[nodiscard]] bool admit_forwarding(const SignedOrders& resend);

  [[nodiscard]] bool has_rate_limit(FirmId firm) const { return find_limit(firm) != nullptr; }
  // SessionState::order_interval_ns. `session_count` sessions share the limit evenly.
  [[nodiscard]] std::uint64_t get_order_interval_ns(FirmId firm, std::uint32_t session_count) const;

 private:
  enum class Bucket : std::uint8_t { kOwn, kForwarding, kPeer };
  struct EntryRange {
    SessionId session{};
    std::uint64_t first_sequence = 0;
    std::uint64_t entry_count = 0;
  };
  struct Restriction {
    FirmRecord record;
    // For the entries from all sources, those that this replica forwards, and each peer's.
    RateLimiter limiter;
    RateLimiter forwarding_limiter;
    PerReplica<RateLimiter> peer_limiters;
    // The entries that each session may have accepted before it learned of the limit.
    std::array<EntryRange, kSessionsPerFirm> exempt_ranges;
    // The ranges are then only upper bounds of the peers' ranges, and apply only to their resends.
    bool precedes_start = false;
  };

  [[nodiscard]] static EntryRange get_range(const SignedOrders& resend) {
    return {resend.session, resend.first_sequence, resend.order_count};
  }
  // Clients pace themselves in real time, so this includes the lane's own pauses.
  [[nodiscard]] MonotonicTime get_time() const { return context_.clock.get_real_time(); }
  [[nodiscard]] Restriction* find_restriction(FirmId firm) const;
  // Null unless the firm has a rate limit.
  [[nodiscard]] Restriction* find_limit(FirmId firm) const;
  void exempt_windows(FirmId firm, const Restriction& previous);
  // The entries of `range` that are unresolved, not exempt, and except for kForwarding, not held.
  [[nodiscard]] std::uint64_t count_chargeable(const Restriction& restriction,
                                               const EntryRange& range,
                                               Bucket bucket = Bucket::kOwn) const;
  bool check_restriction(const Order& entry);

  const LaneContext& context_;
  const PendingOrders& pending_;
  bool has_restrictions_ = false;
  // An open session has outlived its day. Orders need no lookup otherwise.
  bool has_expired_session_ = false;
  bool is_halted_ = false;
  // Indexed by firm; null for an active firm without a limit.
  std::vector<std::unique_ptr<Restriction>> restrictions_;
};

}  // namespace slotlog::consensus
