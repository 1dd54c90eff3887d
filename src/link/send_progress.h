#pragma once

#include <cstdint>

namespace slotlog::link {

// Two positions in a link's outbound ring. The output between them waits for its first
// transmission. A faulty peer can stop `transmitted_end` on its own link.
struct SendProgress {
  std::uint64_t transmitted_end = 0;
  std::uint64_t written_end = 0;
};

}  // namespace slotlog::link
