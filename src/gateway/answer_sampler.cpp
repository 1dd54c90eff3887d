#include "gateway/answer_sampler.h"

namespace slotlog::gateway {
namespace {

// A replay can send any number of messages before the commit is reported.
constexpr std::size_t kMaxCandidateCount = 1024;

}  // namespace

void AnswerSampler::record_commit(std::uint64_t sequence, std::uint64_t index) {
  if (sequence != sequence_) return;
  index_ = index;
  try_finish_sample();
}

void AnswerSampler::add_candidate(std::uint64_t index) {
  if (index_ != 0 && !candidates_.empty() && candidates_.back().index >= index_) return;
  if (candidates_.size() == kMaxCandidateCount) return end_sample();
  candidates_.push_back({.index = index});
}

void AnswerSampler::time_candidates(MonotonicTime send_time) {
  while (sent_count_ < candidates_.size()) candidates_[sent_count_++].send_time = send_time;
  if (index_ != 0) try_finish_sample();
}

void AnswerSampler::try_finish_sample() {
  const auto sent_end = candidates_.begin() + static_cast<std::ptrdiff_t>(sent_count_);
  const auto answer =
      std::ranges::lower_bound(candidates_.begin(), sent_end, index_, {}, &Candidate::index);
  if (answer == sent_end) return;
  if (answer->index == index_) histogram_->add_sample(answer->send_time - start_time_);
  end_sample();
}

void AnswerSampler::end_sample() {
  sequence_ = index_ = sent_count_ = 0;
  candidates_.clear();
}

}  // namespace slotlog::gateway
