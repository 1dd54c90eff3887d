#include "consensus/admission/direct_firms.h"

#include <bit>

namespace slotlog::consensus {
namespace {

// The lanes together may wait for one part in this many.
constexpr int kTimePerWait = 100;
constexpr Duration kWaitBurst = std::chrono::seconds(1);

std::byte make_bit(std::uint32_t firm) { return std::byte{1} << firm % 8; }

}  // namespace

DirectFirms::DirectFirms(LaneContext& context, EchoSender& echoes)
    : context_(context),
      echoes_(echoes),
      bitmap_((context.table.get_firm_count() + 7) / 8),
      lane_suspension_{Backoff({}, context.settings.max_probation)},
      firms_(context.table.get_firm_count(), {lane_suspension_}) {}

void DirectFirms::revoke_all_firms() {
  std::ranges::fill(bitmap_, std::byte{});
  for (Firm& firm : firms_) firm.echoed_count = 0;
  has_unsent_revocation_ = true;
}

void DirectFirms::handle_retraction() {
  revoke_all_firms();
  echoes_.repeat_all_echoes();
  start_suspension(lane_suspension_, 1);
}

// A peer's cluster.toml may list another number of firms.
void DirectFirms::handle_firm_set(ReplicaId source, const DirectFirmSet& message) {
  if (message.view != context_.get_view() || source != get_leader(message.view) ||
      !is_full_view(message.view) || message.attempt != context_.attempt || !echoes_.is_echoing()) {
    return;
  }
  // In an overload hundreds of firms are revoked in turn. Repeating all echoes for each would keep
  // the leader from reading orders (journal/many-sessions.md).
  for (std::uint32_t index = 0; index < bitmap_.size(); ++index) {
    const std::byte bits = index < message.bitmap.size() ? message.bitmap[index] : std::byte{};
    auto revoked = std::to_integer<unsigned>(std::exchange(bitmap_[index], bits) & ~bits);
    for (; revoked != 0; revoked &= revoked - 1) {
      echoes_.repeat_firm_echoes(FirmId{8 * index + std::countr_zero(revoked)});
    }
  }
}

void DirectFirms::note_echoed_order(FirmId firm_id) {
  Firm& firm = firms_[get_value(firm_id)];
  if (!is_choosing() ||
      context_.get_time() < std::max(firm.suspension.end_time, lane_suspension_.end_time) ||
      ++firm.echoed_count < context_.settings.direct_order_count) {
    return;
  }
  firm.may_be_penalized = true;
  bitmap_[get_value(firm_id) / 8] |= make_bit(get_value(firm_id));
}

void DirectFirms::handle_late_orders(const LateOrders& report) {
  if (report.view != context_.get_view() || !is_choosing()) return;
  if (get_value(report.firm) < firms_.size()) {
    penalize_firm(report.firm, report.is_missing ? kRetractionPenalty : 1);
  }
  // A liar's debt is bounded, because nothing is charged while no firm is direct.
  if (context_.get_time() < lane_suspension_.end_time) return;
  const Duration wait(
      std::min<std::uint64_t>(report.wait_ns, context_.settings.min_timeout.count()));
  const MonotonicTime repaid_time = wait_limiter_.force_charge(
      context_.get_time(), wait * kTimePerWait * context_.settings.lane_count, kWaitBurst);
  if (repaid_time <= context_.get_time()) return;
  revoke_all_firms();
  lane_suspension_.end_time = repaid_time + context_.settings.get_min_direct_backoff();
}

// It doubles, less the time since its end.
void DirectFirms::start_suspension(Suspension& suspension, int factor) const {
  const MonotonicTime now = context_.get_time();
  const Duration decay = std::max(now - suspension.end_time, Duration{});
  suspension.length.set_delay(std::max(2 * suspension.length.get_delay() - decay,
                                       factor * context_.settings.get_min_direct_backoff()));
  suspension.end_time = std::max(suspension.end_time, now + suspension.length.get_delay());
}

void DirectFirms::penalize_firm(FirmId firm_id, int factor) {
  if (!is_choosing()) return;
  Firm& firm = firms_[get_value(firm_id)];
  firm.echoed_count = 0;
  if (!std::exchange(firm.may_be_penalized, false)) return;
  start_suspension(firm.suspension, factor);
  bitmap_[get_value(firm_id) / 8] &= ~make_bit(get_value(firm_id));
  has_unsent_revocation_ = true;
}

void DirectFirms::send_firm_set(bool is_busy) {
  if (!is_choosing()) return;
  if (std::exchange(has_unsent_revocation_, false) ||
      (is_busy && context_.clock.fire_timer(send_time_, context_.timeout))) {
    context_.send_to_peers(DirectFirmSet{context_.get_view(), context_.attempt, bitmap_});
  }
}

}  // namespace slotlog::consensus
