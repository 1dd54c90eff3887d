#pragma once

#include <array>

#include "base/latency_histogram.h"
#include "protocol/client_messages.h"

namespace slotlog::replica {

// Times one order in kSampleInterval, from the lane's read to its acknowledgment. The
// sequence selects the samples, so a stall counts in proportion to the orders that it delays, and
// every other order costs one comparison. The ordering thread takes no part.
class LatencySampler {
 public:
  static constexpr std::uint64_t kSampleInterval = 64;

  // These three belong to one thread.
  void record_order(const protocol::Order& order, MonotonicTime now) {
    if (is_sampled(order.sequence)) [[unlikely]] {
      start_sample(order, now);
    }
  }
  void record_acknowledgment(const protocol::Acknowledgment& acknowledgment, MonotonicTime now) {
    if (is_sampled(acknowledgment.sequence)) [[unlikely]] {
      finish_sample(acknowledgment, now);
    }
  }

  void record_batch(std::size_t order_count, Duration latency) {
    for (batched_count_ += order_count; batched_count_ >= kSampleInterval;
         batched_count_ -= kSampleInterval) {
      histogram_.add_sample(latency);
    }
  }

  // Any thread.
  void add_counts(LatencyCounts& total) const { histogram_.add_counts(total); }

 private:
  struct Sample {
    protocol::SessionId session{};
    // 0 if the sample is unused.
    std::uint64_t sequence = 0;
    MonotonicTime start_time;
  };

  static bool is_sampled(std::uint64_t sequence) { return sequence % kSampleInterval == 1; }
  Sample& find_sample(protocol::SessionId session, std::uint64_t sequence);
  void start_sample(const protocol::Order& order, MonotonicTime now);
  void finish_sample(const protocol::Acknowledgment& acknowledgment, MonotonicTime now);

  // Since the last sample of a batch. The first order is one.
  std::size_t batched_count_ = kSampleInterval - 1;
  // Direct-mapped. A collision loses the older sample.
  std::array<Sample, 1024> samples_{};
  LatencyHistogram histogram_;
};

}  // namespace slotlog::replica
