#pragma once

#include <vector>

#include "adversary/behaviors/random.h"

namespace slotlog::adversary {

// A bounded sample of earlier messages, for replay. It favors recent ones and keeps some old ones.
class SamplePool {
 public:
  void offer_sample(ByteSpan bytes, Random& random) {
    const std::size_t index = random.draw_below(4 * kCapacity);
    if (samples_.size() < kCapacity) {
      samples_.emplace_back(bytes.begin(), bytes.end());
    } else if (index < kCapacity) {
      samples_[std::min(index, random.draw_below(kCapacity))].assign(bytes.begin(), bytes.end());
    }
  }

  // Empty if there is no sample. Valid until the next offer.
  ByteSpan draw_sample(Random& random) const {
    return samples_.empty() ? ByteSpan{} : samples_[random.draw_below(samples_.size())];
  }

 private:
  static constexpr std::size_t kCapacity = 64;

  std::vector<ByteVector> samples_;
};

}  // namespace slotlog::adversary
