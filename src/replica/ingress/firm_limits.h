#pragma once

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include "protocol/order.h"
#include "protocol/slot_map.h"
#include "replica/runtime/rate_limiter.h"

namespace slotlog::replica {

// Bounds the work that a firm causes without committing anything. There is no limit on orders that
// commit. One lane owns each instance. The limits leave most of its time free beside 100 faulty
// firms.
class FirmLimits {
 public:
  explicit FirmLimits(std::uint32_t firm_count)
      : slots_(firm_count),
        waste_(firm_count),
        attach_retries_(firm_count),
        outdated_keys_(firm_count) {}

  // Each commit refunds two orders, so repeats and orders beyond the window are limited to one per
  // commit plus 1,000 per second.
  // `get_commit_count()` counts the commits of all the slot's sessions. It is called only at the
  // limit.
  template <class GetCommitCount>
  [[nodiscard]] bool admit_orders(protocol::SessionSlot slot, std::uint32_t order_count,
                                  MonotonicTime now, const GetCommitCount& get_commit_count) {
    Slot& state = slots_[slot];
    if (state.orders.try_charge(now, order_count * kOrderCost, kOrderBurst)) [[likely]]
      return true;
    refund_commits(state, get_commit_count());
    return state.orders.try_charge(now, order_count * kOrderCost, kOrderBurst);
  }

  // For SignedOrders, SessionQuery and Attach: 200 per second.
  [[nodiscard]] bool admit_request(protocol::SessionSlot slot, MonotonicTime now) {
    return slots_[slot].requests.try_charge(now, kRequestCost, kRequestBurst);
  }

  // For the records of a link that has lost `slot`. Those that were in flight are not waste.
  [[nodiscard]] bool admit_late_record(protocol::SessionSlot slot, Duration work,
                                       MonotonicTime now) {
    return slots_[slot].late_records.try_charge(now, kLateRecordFactor * work, kLateRecordBurst);
  }

  // Records `work` wasted on a link of `firm`, and returns when to read that link again. Links
  // that also carry other firms have a limit of their own, which `firm` alone cannot exhaust.
  [[nodiscard]] MonotonicTime charge_waste(protocol::FirmId firm, Duration work, MonotonicTime now,
                                           bool has_other_firms = false) {
    return waste_[get_value(firm)][has_other_firms].charge_work(now, work);
  }

  // For an Attach on a link of `firm` that has failed to prove that slot's key: 10 per second.
  [[nodiscard]] bool admit_attach_retry(protocol::FirmId firm, MonotonicTime now,
                                        bool has_other_firms) {
    return attach_retries_[get_value(firm)][has_other_firms].try_charge(now, kAttachRetryCost,
                                                                        kAttachRetryBurst);
  }

  // Whether a link's first failure to prove the key of `firm` is free, as after a rotation that
  // some clients have missed. Anyone can use this up, so it must never refuse an attachment.
  [[nodiscard]] bool excuse_wrong_key(protocol::FirmId firm, MonotonicTime now) {
    return outdated_keys_[get_value(firm)].try_charge(now, kOutdatedKeyCost, kOutdatedKeyBurst);
  }

  void prefetch_slot(protocol::SessionSlot slot) const { slots_.prefetch_value(slot); }

 private:
  static constexpr Duration kOrderCost = std::chrono::milliseconds(1);
  static constexpr int kWasteFactor = 1000;
  // Covers what a non-member holds while it fetches the batches that it missed.
  static constexpr int kBurstOrderCount = 16 * protocol::kSessionWindow;
  static constexpr Duration kOrderBurst = kBurstOrderCount * kOrderCost;
  static constexpr Duration kRequestCost = std::chrono::milliseconds(5);
  static constexpr Duration kRequestBurst = 32 * kRequestCost;
  static constexpr Duration kAttachRetryCost = std::chrono::milliseconds(100);
  static constexpr Duration kAttachRetryBurst = 32 * kAttachRetryCost;
  // For 10,000 firms, a tenth of the verifier's time.
  static constexpr Duration kOutdatedKeyCost = std::chrono::seconds(10);
  static constexpr Duration kOutdatedKeyBurst = 2 * kOutdatedKeyCost;
  static constexpr int kLateRecordFactor = kWasteFactor * protocol::kSessionsPerFirm;
  static constexpr Duration kLateRecordBurst =
      2 * kLateRecordFactor *
      estimate_read_work(protocol::kSessionWindow, protocol::kSessionWindowBytes);

  struct Slot {
    RateLimiter orders;
    RateLimiter requests;
    RateLimiter late_records;
    // At the last refund.
    std::uint64_t commit_count = 0;
  };

  // Acknowledgments would not do: a replica that catches up sends none for the orders that it
  // dropped, so it would keep dropping them.
  static void refund_commits(Slot& state, std::uint64_t total_count) {
    const std::uint64_t commit_count = total_count - std::exchange(state.commit_count, total_count);
    const auto refund_count =
        static_cast<int>(std::min<std::uint64_t>(2 * commit_count, kBurstOrderCount));
    state.orders.refund_charge(refund_count * kOrderCost);
  }

  protocol::SlotMap<Slot> slots_;
  std::vector<std::array<WasteLimiter<kWasteFactor>, 2>> waste_;
  std::vector<std::array<RateLimiter, 2>> attach_retries_;
  std::vector<RateLimiter> outdated_keys_;
};

}  // namespace slotlog::replica
