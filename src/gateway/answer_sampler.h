#pragma once

#include <vector>

#include "base/latency_histogram.h"

namespace slotlog::gateway {

// Times one in 64 orders of a connection, one at a time, from its read until the socket has taken
// its first message. Payloads are opaque, so the log index pairs the two. The commit's report and
// the message can arrive in either order. An order without a message yields no sample.
class AnswerSampler {
 public:
  // A connection's orders have the sequences 1, 2, 3, ... of its session.
  static bool is_sampled(std::uint64_t sequence) { return sequence % 64 == 1; }

  void set_histogram(LatencyHistogram& histogram) { histogram_ = &histogram; }

  void record_order(MonotonicTime now) {
    if (!is_sampled(++order_count_) || sequence_ != 0) return;
    sequence_ = order_count_;
    start_time_ = now;
  }
  void record_commit(std::uint64_t sequence, std::uint64_t index);
  // The indexes of a connection's messages never decrease.
  void record_message(std::uint64_t index) {
    if (sequence_ != 0 && index >= index_) add_candidate(index);
  }
  // The socket has taken every recorded message.
  void record_send() {
    if (sent_count_ < candidates_.size()) time_candidates(MonotonicTime::clock::now());
  }
  void time_candidates(MonotonicTime send_time);

 private:
  struct Candidate {
    std::uint64_t index = 0;
    MonotonicTime send_time;
  };

  void add_candidate(std::uint64_t index);
  void try_finish_sample();
  void end_sample();

  LatencyHistogram* histogram_ = nullptr;
  std::uint64_t order_count_ = 0;
  // Of the sampled order; 0 if there is none.
  std::uint64_t sequence_ = 0;
  // 0 until its commit is reported.
  std::uint64_t index_ = 0;
  MonotonicTime start_time_;
  // The messages since then that may answer it. The first `sent_count_` have been sent.
  std::vector<Candidate> candidates_;
  std::size_t sent_count_ = 0;
};

}  // namespace slotlog::gateway
