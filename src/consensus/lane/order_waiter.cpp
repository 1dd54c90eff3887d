#include "consensus/lane/order_waiter.h"

namespace slotlog::consensus {
namespace {

constexpr FirmId kNoFirm{UINT32_MAX};
// Parts of the delay threshold: after which an order is late, and between two checks of its link.
constexpr int kLateDivisor = 2;
constexpr int kCheckDivisor = 16;

}  // namespace

void OrderWaiter::wait_for_order(SessionSlot missing_slot, ByteSpan block_slots,
                                 Duration empty_time_at_arrival) {
  const MonotonicTime now = context_.get_time();
  const bool is_link_empty = !context_.environment.request_orders(missing_slot);
  if (!wait_) {
    wait_ = Wait{now, now};
    visit_list<SessionSlot>(
        block_slots, [this](SessionSlot slot) { context_.environment.request_orders(slot); });
  }
  Wait& wait = *wait_;
  if (wait.was_link_empty && is_link_empty) {
    wait.empty_time += now - wait.check_time;
    total_empty_time_ += now - wait.check_time;
  }
  wait = {wait.start_time, now, get_firm(missing_slot), is_link_empty, wait.empty_time};

  // The other members' stall timers run meanwhile.
  const Duration timeout = std::min(context_.delay_threshold, context_.failure_timeout / 8);
  const Duration block_delay =
      total_empty_time_ - std::max(empty_time_at_arrival, cancelled_empty_time_);
  if (block_delay < timeout && now - wait.start_time < context_.failure_timeout / 2) {
    // A sleeping lane would otherwise see its link empty only once.
    return context_.clock.request_pass_at(now + context_.delay_threshold / kCheckDivisor);
  }
  send_report(now - wait.start_time, wait.firm, /*is_missing=*/true);
  log_.report_missing_order();
  context_.clock.request_pass();
  cancel_wait();
}

// A firm can also delay an order by sending others first.
void OrderWaiter::report_wait() {
  const Wait wait = std::exchange(wait_, std::nullopt).value_or(Wait{});
  const Duration late_wait = context_.delay_threshold / kLateDivisor;
  if (wait.empty_time >= late_wait ||
      wait.check_time - wait.start_time >= context_.delay_threshold) {
    return send_report(wait.empty_time, wait.firm, /*is_missing=*/false);
  }
  short_wait_ += wait.empty_time;
  if (short_wait_ >= late_wait) {
    send_report(std::exchange(short_wait_, {}), kNoFirm, /*is_missing=*/false);
  }
}

void OrderWaiter::send_report(Duration wait, FirmId firm, bool is_missing) {
  const View view = context_.get_view();
  context_.send_message(get_leader(view), LateOrders{view, static_cast<std::uint64_t>(wait.count()),
                                                     firm, is_missing});
}

}  // namespace slotlog::consensus
