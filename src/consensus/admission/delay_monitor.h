#pragma once

#include <deque>
#include <random>

#include "consensus/admission/admission.h"
#include "consensus/admission/firm_gate.h"
#include "consensus/admission/firm_samples.h"
#include "consensus/admission/overdue_scanner.h"

namespace slotlog::consensus {

// Finds the member for which a lane's orders wait. It samples the firms in a random rotation, so
// each active firm weighs the same and no replica can tell which orders are timed. A sample is late
// if it has not committed within the delay threshold.
//
// A member's score rises with the time that late samples cover, and falls with the time that the
// prompt ones cover. It reaches its limit only if most firms wait for that member. A firm
// that waits while the others do not is told to sign, and signed orders have scores of their own.
class DelayMonitor {
 public:
  DelayMonitor(LaneContext& context, const PendingOrders& pending, const HeldBatches& batches,
               const Admission& admission, const FirmGate& gate);

  void reset_view();
  // An order that was voted, and so waited for the leader, may now wait for its own firm.
  void handle_retraction() { unsigned_scores_.awaited_member.reset(); }
  // An unsigned order has arrived.
  void note_order(const Order& order) {
    const std::size_t firm = get_value(get_firm(order.session));
    if (firm < sample_times_.size() && context_.get_time() >= sample_times_[firm]) [[unlikely]] {
      sample_order(order.session, order.sequence);
    }
  }
  // The client of `session` has sent a signed resend.
  void note_client_resend(SessionId session);
  // This replica forwards a signed resend that ends with this order, and took
  // `verification_time` to verify it.
  void note_signed_order(SessionId session, std::uint64_t sequence, Duration verification_time);
  // Evaluates the due samples and reports a slow member. Returns the sessions that should sign.
  // `commit_wait` is LaneLog::get_commit_wait().
  std::span<const SessionSlot> finish_samples(Duration commit_wait);

 private:
  struct Sample {
    SessionId session{};
    std::uint64_t sequence = 0;
    MonotonicTime due_time;
    // Of the session's cursor when the sample began.
    std::uint64_t committed_sequence = 0;
    MonotonicTime start_time;
    // For whom the order waited when its client signed it.
    std::optional<ReplicaId> bypassed_member;
  };

  struct Scores {
    const bool is_signed;
    // The first to be due is in front.
    std::deque<Sample> samples;
    // Under this replica's own id: orders that wait for a vote, which only the core can attribute.
    PerReplica<Duration> values;
    // When each value was last 0.
    PerReplica<MonotonicTime> onset_times;
    // Up to when the values are current.
    MonotonicTime update_time;
    // For whom the latest sample waited, if it was late and the lane has not committed since.
    std::optional<ReplicaId> awaited_member;
    // One of the samples that raised each value. A later one replaces it once it has committed.
    PerReplica<std::optional<Sample>> late_samples;
  };

  // A firm's samples since its score was 0.
  struct LateRun {
    MonotonicTime start_time;
    unsigned score = 0;
  };

  void reset_scores();
  [[gnu::noinline]] void sample_order(SessionId session, std::uint64_t sequence);
  void add_sample(SessionId session, std::uint64_t sequence);
  void queue_sample(const Sample& sample);
  [[nodiscard]] bool is_pending(const Sample& sample) const;
  // Returns false if the due, unsigned `sample` cannot still be on its way to a member.
  bool defer_sample(Sample sample);
  void sample_pending_orders();
  [[nodiscard]] bool is_firm_delay(const Scores& scores) const;
  void discount_own_pauses();
  void advance_scores(Scores& scores);
  void finish_sample(Scores& scores, const Sample& sample);
  [[nodiscard]] Duration get_score_limit(const std::optional<Sample>& late_sample) const;
  void add_delay(Scores& scores, ReplicaId member, Duration delay);
  void track_firm(SessionSlot slot, bool is_late, bool is_flowing);

  LaneContext& context_;
  const HeldBatches& batches_;
  const Admission& admission_;
  const FirmGate& gate_;

  std::minstd_rand random_;
  // By firm: from when its next order is a sample.
  std::vector<MonotonicTime> sample_times_;
  // Advances by a fixed interval per sample. Its lead over the clock is the length of a rotation.
  MonotonicTime rotation_end_time_;
  Scores unsigned_scores_{.is_signed = false};
  Scores signed_scores_{.is_signed = true};
  // The firm of the latest sample that waited for an echo or a block, while a score is above zero.
  std::optional<FirmId> waiting_firm_;
  FirmSamples firm_samples_{context_};
  Duration commit_wait_{};
  // TimerClock::get_paused_time() at the last discount_own_pauses().
  Duration paused_time_{};
  // LaneStatus::committed_count, and when it last rose.
  std::uint64_t committed_count_ = 0;
  MonotonicTime commit_time_;

  // By firm. Those that started before `reset_time_` do not count.
  std::vector<LateRun> late_runs_;
  MonotonicTime reset_time_;
  // A moving average over the samples whose firm differs from the previous one's.
  double late_share_ = 0;
  FirmId sampled_firm_{};
  OverdueScanner scanner_;
  std::vector<SessionSlot> delayed_slots_;
};

}  // namespace slotlog::consensus
