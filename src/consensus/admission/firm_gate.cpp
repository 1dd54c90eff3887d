#include "consensus/admission/firm_gate.h"

namespace slotlog::consensus {
namespace {

// Well above a client's own burst, so that delays on the way cost it no order.
constexpr Duration kBurst = std::chrono::seconds(1);

// However low the limit is, each session may send its open, an order and its close at once.
constexpr std::uint64_t kMinBurstCount = std::uint64_t{3} * kSessionsPerFirm;
// In 64ths of an entry's cost. The margins cover different clock rates, and refill a bucket that a
// delay has emptied.
constexpr int kForwardingCostShare = 63;
constexpr int kPeerCostShare = 62;

Duration get_cost(std::uint64_t entry_count, std::uint32_t rate_limit) {
  return Duration(std::chrono::seconds(entry_count)) / rate_limit;
}

Duration get_burst(std::uint32_t rate_limit) {
  return std::max(kBurst, get_cost(kMinBurstCount, rate_limit));
}

// A peer may overdraw its bucket by one resend, and its restart fills that bucket again.
Duration get_peer_burst(std::uint32_t rate_limit) {
  return 2 * (get_burst(rate_limit) + get_cost(kSessionWindow, rate_limit));
}

// The cost of one resend may exceed `burst`, so a charge may overdraw `limiter`.
bool charge_unless_overdrawn(RateLimiter& limiter, MonotonicTime now, Duration cost,
                             Duration burst) {
  if (cost == Duration{}) return true;
  if (limiter.is_overdrawn(now)) return false;
  limiter.force_charge(now, cost, burst);
  return true;
}

}  // namespace

void FirmGate::apply_registry(bool has_expired_session) {
  is_halted_ = context_.refuses_orders();
  has_expired_session_ = has_expired_session;
  has_restrictions_ = is_halted_ || has_expired_session;
  for (const auto& [firm, record] : context_.table.get_registry().get_firms()) {
    if (get_value(firm) >= restrictions_.size()) continue;
    std::unique_ptr<Restriction>& restriction = restrictions_[get_value(firm)];
    if (record.status == FirmStatus::kActive && record.rate_limit == 0) {
      restriction.reset();
      continue;
    }
    has_restrictions_ = true;
    if (!restriction || restriction->record != record) {
      const std::unique_ptr<Restriction> previous =
          std::exchange(restriction, std::make_unique<Restriction>(Restriction{record}));
      restriction->precedes_start = context_.phase == Phase::kStarting;
      exempt_windows(firm, previous ? *previous : Restriction{});
    }
  }
}

bool FirmGate::is_refused(const Order& entry) const {
  const SessionTable& table = context_.table;
  if (entry.type == EntryType::kDaySessionOpen) {
    return decode_value<DayOpenPayload>(entry.payload).value().day_number !=
           table.get_registry().get_day().number;
  }
  const SessionSlot slot = get_slot(entry.session);
  return entry.type == EntryType::kOrder &&
         (is_halted_ || (has_expired_session_ && table.has_slot(slot) && table.is_expired(slot) &&
                         get_generation(entry.session) == table.get_cursor(slot).generation));
}

// Only the first entry of a resend can be an open.
bool FirmGate::is_refused(const SignedOrders& resend) const {
  if (!is_halted_ && !has_expired_session_ && resend.first_sequence != 0) return false;
  bool has_refused_entry = false;
  visit_list<Order>(resend.orders,
                    [&](const Order& entry) { has_refused_entry |= is_refused(entry); });
  return has_refused_entry;
}

FirmGate::Restriction* FirmGate::find_restriction(FirmId firm) const {
  return get_value(firm) < restrictions_.size() ? restrictions_[get_value(firm)].get() : nullptr;
}

FirmGate::Restriction* FirmGate::find_limit(FirmId firm) const {
  Restriction* restriction = find_restriction(firm);
  return restriction != nullptr && restriction->record.rate_limit != 0 ? restriction : nullptr;
}

void FirmGate::exempt_windows(FirmId firm, const Restriction& previous) {
  const std::uint32_t previous_limit = previous.record.rate_limit;
  const std::uint64_t entry_count = previous_limit == 0
                                        ? kSessionWindow
                                        : std::min<std::uint64_t>(previous_limit, kSessionWindow);
  for (std::uint32_t number = 0; number < kSessionsPerFirm; ++number) {
    const SessionSlot slot = make_session_slot(firm, number);
    const SessionCursor& cursor = context_.table.get_cursor(slot);
    const SessionId session = make_session_id(slot, cursor.generation);
    const EntryRange& kept = previous.exempt_ranges[number];
    const std::uint64_t end =
        std::max(cursor.next_sequence + entry_count,
                 kept.session == session ? kept.first_sequence + kept.entry_count : 0);
    find_restriction(firm)->exempt_ranges[number] = {session, cursor.next_sequence,
                                                     end - cursor.next_sequence};
  }
}

std::uint64_t FirmGate::count_chargeable(const Restriction& restriction, const EntryRange& range,
                                         Bucket bucket) const {
  const SessionSlot slot = get_slot(range.session);
  const EntryRange& exempt = restriction.exempt_ranges[get_session_number(slot)];
  const auto is_held = [](const PendingOrder& version) { return version.is_held; };
  const bool includes_held = bucket == Bucket::kForwarding;
  const bool has_exemption =
      exempt.session == range.session && (!restriction.precedes_start || bucket == Bucket::kPeer);
  std::uint64_t count = 0;
  for (std::uint64_t offset = 0; offset < range.entry_count; ++offset) {
    const std::uint64_t sequence = range.first_sequence + offset;
    const bool is_exempt = has_exemption && sequence - exempt.first_sequence < exempt.entry_count;
    count += !is_exempt && !context_.table.get_cursor(slot).is_resolved(range.session, sequence) &&
             (includes_held || pending_.get_versions(slot).find_version(range.session, sequence,
                                                                        is_held) == nullptr);
  }
  return count;
}

bool FirmGate::check_restriction(const Order& entry) {
  Restriction* restriction = find_restriction(get_firm(entry.session));
  if (restriction == nullptr) return true;
  if (restriction->record.status != FirmStatus::kActive) return false;
  const std::uint32_t rate = restriction->record.rate_limit;
  const std::uint64_t count = count_chargeable(*restriction, {entry.session, entry.sequence, 1});
  return charge_unless_overdrawn(restriction->limiter, get_time(), get_cost(count, rate),
                                 get_burst(rate));
}

bool FirmGate::admit_resend(ReplicaId source, const SignedOrders& resend) {
  Restriction* restriction = find_restriction(get_firm(resend.session));
  if (restriction == nullptr) return true;
  if (restriction->record.status != FirmStatus::kActive) return false;
  const std::uint32_t rate = restriction->record.rate_limit;
  const Bucket bucket = source == context_.get_id() ? Bucket::kOwn : Bucket::kPeer;
  const std::uint64_t count = count_chargeable(*restriction, get_range(resend), bucket);
  if (bucket == Bucket::kOwn) return count == 0 || !is_overdrawn(get_firm(resend.session));
  return charge_unless_overdrawn(restriction->peer_limiters[source], get_time(),
                                 get_cost(count, rate) * kPeerCostShare / 64, get_peer_burst(rate));
}

void FirmGate::charge_resend(const SignedOrders& resend) {
  Restriction* restriction = find_limit(get_firm(resend.session));
  if (restriction == nullptr) return;
  const std::uint32_t rate = restriction->record.rate_limit;
  const std::uint64_t count = count_chargeable(*restriction, get_range(resend));
  restriction->limiter.force_charge(get_time(), get_cost(count, rate), get_burst(rate));
}

bool FirmGate::is_overdrawn(FirmId firm) const {
  const Restriction* restriction = find_limit(firm);
  return restriction != nullptr && restriction->limiter.is_overdrawn(get_time());
}

bool FirmGate::admit_forwarding(const SignedOrders& resend) {
  Restriction* restriction = find_limit(get_firm(resend.session));
  if (restriction == nullptr) return true;
  const std::uint32_t rate = restriction->record.rate_limit;
  const std::uint64_t count =
      count_chargeable(*restriction, get_range(resend), Bucket::kForwarding);
  return charge_unless_overdrawn(restriction->forwarding_limiter, get_time(),
                                 get_cost(count, rate) * kForwardingCostShare / 64,
                                 get_burst(rate));
}

std::uint64_t FirmGate::get_order_interval_ns(FirmId firm, std::uint32_t session_count) const {
  const Restriction* restriction = find_limit(firm);
  if (restriction == nullptr) return 0;
  return get_cost(session_count, restriction->record.rate_limit).count() + 1;
}

}  // namespace slotlog::consensus
