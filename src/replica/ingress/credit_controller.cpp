#include "replica/ingress/credit_controller.h"

#include <array>
#include <cmath>

#include "protocol/codec.h"

namespace slotlog::replica {

using namespace protocol;
using namespace std::chrono_literals;

namespace {

constexpr Duration kMinPeriod = 200us;
constexpr Duration kMinInterval = 4ms;
// A shorter queue is the backlog of a stall or a burst. It drains fastest without a limit, which
// would also leave all of it to the busiest firm.
constexpr Duration kMinOverloadDuration = 3ms;
// A link that never drains says no more than this about the wait.
constexpr Duration kMaxLinkWait = 1ms;

// A pass is busy if it handles this many credit bytes. Time beyond `kMaxWorkPerByte` is not work
// but preemption, so a lane is never busy below about 200,000 small orders per second.
constexpr std::size_t kMinBusyPassBytes = 2048;
constexpr Duration kMaxWorkPerByte = 8ns;
constexpr double kMinBusyFraction = 0.5;
constexpr double kBusyFractionWeight = 0.25;

// The target latency is kCreditLatency plus this many base latencies.
constexpr int kTargetBaseFactor = 3;
// Per period. The upper bound also applies to the base latency.
constexpr double kMinChangeFactor = 0.5;
constexpr double kMaxChangeFactor = 1.25;
// Of what the busiest session has in flight.
constexpr double kMinCreditFraction = 0.5;

constexpr Duration kAnnouncementInterval = 1ms;
// After this, a peer counts as granting the maximum, as it does for a client without a link to it.
constexpr Duration kPeerCreditTimeout = 20ms;

}  // namespace

void CreditController::begin_pass(MonotonicTime now) {
  const Duration elapsed = now - std::exchange(now_, now);
  period_.duration += elapsed;
  if (pass_bytes_ >= kMinBusyPassBytes) {
    period_.busy_time +=
        std::min(elapsed, kMaxWorkPerByte * static_cast<std::int64_t>(pass_bytes_));
  }
  pass_bytes_ = 0;
  if (period_.duration >= std::max(kMinPeriod, 2 * base_latency_)) finish_period();
}

void CreditController::begin_sweep() {
  link_wait_ = std::min(now_ - backlog_time_, kMaxLinkWait);
  if (!std::exchange(has_unread_input_, false)) backlog_time_ = now_;
}

void CreditController::rank_usage(FirmId firm, std::uint32_t credit_bytes) {
  if (firm != busiest_firm_) second_usage_bytes_ = std::min(credit_bytes, max_usage_bytes_);
  if (credit_bytes <= max_usage_bytes_) return;
  busiest_firm_ = firm;
  max_usage_bytes_ = credit_bytes;
}

std::optional<LaneCredit> CreditController::take_announcement() {
  if (std::min(credit_, announced_credit_) == kMaxCredit ||
      now_ < announcement_time_ + kAnnouncementInterval) {
    return std::nullopt;
  }
  announcement_time_ = now_;
  announced_credit_ = credit_;
  return LaneCredit{credit_};
}

bool CreditController::handle_peer_message(ReplicaId peer, ByteSpan message) {
  if (message.empty() || message[0] != kMessageType<PeerMessage, LaneCredit>) return false;
  const auto announcement = decode_value<LaneCredit>(message.subspan(1));
  if (announcement) peer_credits_[peer] = {std::min(announcement->credit, kMaxCredit), now_};
  return announcement.has_value();
}

// This replica's own element of `peer_credits_` has the maximum.
std::uint32_t CreditController::compute_median_credit() const {
  std::array<std::uint32_t, kReplicaCount + 1> credits{credit_};
  std::ranges::transform(peer_credits_.values, credits.begin() + 1, [this](const PeerCredit& peer) {
    return now_ < peer.arrival_time + kPeerCreditTimeout ? peer.credit : kMaxCredit;
  });
  std::ranges::sort(credits);
  return credits[1];
}

// The credit allows a session at most the first rate, however long its path is. A client may know
// of a higher credit, so a share is also at least what sessions of two firms have lately sent.
double CreditController::compute_share_rate() const {
  return std::max(median_credit_ / Seconds(kCreditLatency).count(), second_session_rate_);
}

void CreditController::finish_period() {
  const Period period = std::exchange(period_, {});
  // The first period starts at the clock's epoch.
  const Seconds grant_time = std::min<Duration>(period.duration, 1s);
  shares_.grant_bytes(static_cast<std::int64_t>(compute_share_rate() * grant_time.count()));
  if (now_ - interval_start_time_ >= kMinInterval) finish_interval();
  const double busy_fraction = Seconds(period.busy_time) / period.duration;
  busy_fraction_ += kBusyFractionWeight * (busy_fraction - busy_fraction_);
  is_busy_ = busy_fraction_ >= kMinBusyFraction;

  double credit = is_busy_ ? credit_ : kMaxChangeFactor * credit_;
  if (period.acknowledged_count > 0) {
    // Only a lane that is not busy shows that the path itself has become slower.
    const auto max_base_latency =
        std::chrono::ceil<Duration>((is_busy_ ? 1 : kMaxChangeFactor) * base_latency_);
    base_latency_ = std::max(std::min(period.min_latency, max_base_latency), Duration(1us));
    if (is_busy_) credit = compute_credit(period);
  }
  if (credit >= kMaxCredit) unlimited_time_ = now_;
  if (now_ - unlimited_time_ < kMinOverloadDuration) credit = kMaxCredit;
  credit_ = static_cast<std::uint32_t>(std::clamp<double>(credit, kOrderCreditBytes, kMaxCredit));
  median_credit_ = compute_median_credit();
}

void CreditController::finish_interval() {
  const Seconds duration = now_ - std::exchange(interval_start_time_, now_);
  max_session_rate_ = std::exchange(max_usage_bytes_, 0) / duration.count();
  second_session_rate_ = std::exchange(second_usage_bytes_, 0) / duration.count();
  ++interval_number_;
}

// The lower bound keeps a session that ignores its credit from taking the shares of those that obey
// theirs. It also keeps a short stall from cutting the credit far below what the sessions use.
double CreditController::compute_credit(const Period& period) const {
  const Seconds latency = std::max(period.latency_sum / period.acknowledged_count, base_latency_);
  // A lower credit would make the batches smaller, so the batch cost acts first.
  const Seconds target_latency = kCreditLatency + kTargetBaseFactor * base_latency_ +
                                 std::chrono::microseconds(batch_cost_.get_cost_us()) / 4;
  const double factor =
      std::clamp(std::sqrt(target_latency / latency), kMinChangeFactor, kMaxChangeFactor);
  const double max_bytes_in_flight =
      max_session_rate_ * std::min<Seconds>(latency, kCreditLatency).count();
  return std::max(factor * credit_, kMinCreditFraction * max_bytes_in_flight);
}

}  // namespace slotlog::replica
