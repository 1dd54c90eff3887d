#pragma once

#include "consensus/lane/lane_context.h"

namespace slotlog::consensus {

// The latest samples of each firm. A score weighs the firms by their samples, and a quiet firm has
// few of those, so a few busy firms could otherwise pass for a majority.
class FirmSamples {
 public:
  explicit FirmSamples(const LaneContext& context)
      : context_(context), firms_(context.table.get_firm_count()) {}

  void add_sample(SessionId session, std::uint64_t sequence, bool is_late);
  // The firm is active, although it may have no sample yet.
  void note_open(FirmId firm) { firms_[get_value(firm)].prompt_time = context_.get_time(); }
  // Whether the late firms are at most half of the recently active ones, and too few to stand for
  // those without a sample since `onset_time`.
  [[nodiscard]] bool is_late_minority(MonotonicTime onset_time) const;
  // Whether all recent samples are of one firm.
  [[nodiscard]] bool has_single_firm() const { return other_firm_time_ <= get_start_time(); }

 private:
  struct Firm {
    MonotonicTime prompt_time;
    // Of the latest late sample.
    MonotonicTime late_time;
    SessionId session{};
    std::uint64_t sequence = 0;
    // Since the latest prompt sample.
    std::uint64_t late_count = 0;
  };

  // Samples up to this time have expired.
  [[nodiscard]] MonotonicTime get_start_time() const;

  const LaneContext& context_;
  std::vector<Firm> firms_;
  // Of the latest sample, and of the latest one of another firm.
  FirmId latest_firm_{};
  MonotonicTime latest_time_;
  MonotonicTime other_firm_time_;
};

}  // namespace slotlog::consensus
