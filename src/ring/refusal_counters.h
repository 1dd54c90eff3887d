#pragma once

#include <atomic>
#include <cstdint>

namespace slotlog::ring {

enum class Refusal : std::uint8_t {
  kTorn,       // Some words were not the record's. Happens to correct writers.
  kStale,      // The slot held a lap older than the previous one.
  kOverrun,    // The writer lapped the reader. Happens to correct writers.
  kMalformed,  // The length, checksum or tag was invalid.
  // The layers above the ring count these.
  kRateLimited,       // A link paused input that yielded no records. Happens to correct writers.
  kMalformedMessage,  // A valid record held no valid message.
};

struct RefusalCounts {
  std::uint64_t torn = 0;
  std::uint64_t stale = 0;
  std::uint64_t overrun = 0;
  std::uint64_t malformed = 0;
  std::uint64_t lost_slots = 0;  // Slots that readers skipped, for any of the reasons above.
  std::uint64_t rate_limited = 0;
  std::uint64_t malformed_messages = 0;

  friend bool operator==(const RefusalCounts&, const RefusalCounts&) = default;
};

// The refusals attributed to one source. Any thread may use it. It is separate from RingReader so
// that it outlives reconnections and covers all of the source's rings.
class RefusalCounters {
 public:
  void count_refusal(Refusal refusal) { add_count(refusals_[static_cast<int>(refusal)], 1); }
  void count_lost_slots(std::uint64_t slot_count) { add_count(lost_slots_, slot_count); }

  [[nodiscard]] RefusalCounts get_counts() const {
    return {.torn = get_count(Refusal::kTorn),
            .stale = get_count(Refusal::kStale),
            .overrun = get_count(Refusal::kOverrun),
            .malformed = get_count(Refusal::kMalformed),
            .lost_slots = lost_slots_.load(std::memory_order_relaxed),
            .rate_limited = get_count(Refusal::kRateLimited),
            .malformed_messages = get_count(Refusal::kMalformedMessage)};
  }

 private:
  using Counter = std::atomic<std::uint64_t>;

  static void add_count(Counter& counter, std::uint64_t amount) {
    counter.fetch_add(amount, std::memory_order_relaxed);
  }
  [[nodiscard]] std::uint64_t get_count(Refusal refusal) const {
    return refusals_[static_cast<int>(refusal)].load(std::memory_order_relaxed);
  }

  Counter refusals_[static_cast<int>(Refusal::kMalformedMessage) + 1]{};
  Counter lost_slots_{};
};

}  // namespace slotlog::ring
