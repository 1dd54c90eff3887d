#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>

#include "base/time.h"

namespace slotlog {

inline constexpr std::array<std::uint32_t, 18> kLatencyBoundsUs{
    5,    10,   15,   20,     30,     50,     100,     200,       500,
    1000, 2000, 5000, 10'000, 20'000, 50'000, 200'000, 1'000'000, 10'000'000};

struct LatencyCounts {
  // The samples up to each of kLatencyBoundsUs and above the previous one, then the rest.
  std::array<std::uint64_t, kLatencyBoundsUs.size() + 1> buckets{};
  Duration sum{};
};

// With one writer, no locked instruction is needed.
template <class Value>
void add_to_counter(std::atomic<Value>& counter, std::type_identity_t<Value> amount) {
  counter.store(counter.load(std::memory_order_relaxed) + amount, std::memory_order_relaxed);
}

// One thread adds samples, and any thread reads.
class LatencyHistogram {
 public:
  void add_sample(Duration latency) {
    const auto* bound = std::ranges::lower_bound(
        kLatencyBoundsUs, std::chrono::ceil<std::chrono::microseconds>(latency).count());
    add_to_counter(buckets_[bound - kLatencyBoundsUs.begin()], 1);
    add_to_counter(sum_, latency.count());
  }

  void add_counts(LatencyCounts& total) const {
    for (std::size_t index = 0; index < buckets_.size(); ++index) {
      total.buckets[index] += buckets_[index].load(std::memory_order_relaxed);
    }
    total.sum += Duration(sum_.load(std::memory_order_relaxed));
  }

 private:
  std::array<std::atomic<std::uint64_t>, kLatencyBoundsUs.size() + 1> buckets_{};
  std::atomic<Duration::rep> sum_ = 0;
};

}  // namespace slotlog
