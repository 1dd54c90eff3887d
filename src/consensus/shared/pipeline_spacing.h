#pragma once

#include <algorithm>

#include "base/time.h"
#include "protocol/limits.h"

namespace slotlog::consensus {

// The least time between two cuts, and between two blocks or echoes of a lane. Closer ones only
// queue behind each other, and a busier cluster needs the time for orders.
constexpr Duration get_message_spacing(Duration commit_latency) {
  return std::clamp<Duration>(commit_latency / 4, std::chrono::microseconds(2),
                              std::chrono::microseconds(8));
}

// Over a long round trip, spreads half of the pipeline evenly over one commit latency while `depth`
// cuts or blocks are uncommitted.
constexpr Duration get_pipeline_spacing(std::size_t depth, Duration commit_latency) {
  constexpr std::size_t kUnpacedDepth = 16;
  return std::max(get_message_spacing(commit_latency),
                  depth < kUnpacedDepth
                      ? Duration{}
                      : commit_latency / std::int64_t{protocol::kPipelineDepth / 2});
}

}  // namespace slotlog::consensus
