#include "consensus/admission/firm_samples.h"

namespace slotlog::consensus {
namespace {

// A sample counts for this long, plus one failure timeout.
constexpr Duration kSampleLifetime = std::chrono::milliseconds(100);
// Sampling most of many firms takes several failure timeouts. So this many late firms suffice, and
// as many more for each firm that has been prompt meanwhile.
constexpr int kLateFirmsPerPromptFirm = 8;

}  // namespace

void FirmSamples::add_sample(SessionId session, std::uint64_t sequence, bool is_late) {
  Firm& firm = firms_[get_value(get_firm(session))];
  const MonotonicTime now = context_.get_time();
  firm = is_late ? Firm{firm.prompt_time, now, session, sequence, firm.late_count + 1} : Firm{now};
  if (std::exchange(latest_firm_, get_firm(session)) != get_firm(session)) {
    other_firm_time_ = latest_time_;
  }
  latest_time_ = now;
}

MonotonicTime FirmSamples::get_start_time() const {
  return context_.get_time() - kSampleLifetime - context_.failure_timeout;
}

bool FirmSamples::is_late_minority(MonotonicTime onset_time) const {
  const MonotonicTime start_time = get_start_time();
  int late_count = 0;
  int waiting_count = 0;
  int prompt_count = 0;
  int still_prompt_count = 0;
  for (const Firm& firm : firms_) {
    const bool is_late = firm.late_count > 0 && firm.late_time > start_time;
    // A retraction makes one sample of any firm late, but that order then commits.
    const bool is_waiting =
        is_late && (firm.late_count > 1 || !context_.table.get_cursor(get_slot(firm.session))
                                                .is_resolved(firm.session, firm.sequence));
    late_count += is_late;
    waiting_count += is_waiting;
    prompt_count += !is_waiting && firm.prompt_time > start_time;
    still_prompt_count += !is_late && firm.prompt_time > onset_time;
  }
  return late_count < kLateFirmsPerPromptFirm * (still_prompt_count + 1) &&
         prompt_count >= std::max(waiting_count, 1);
}

}  // namespace slotlog::consensus
