#pragma once

#include "base/time.h"
#include "fetch/messages.h"

namespace slotlog::fetch {

struct Settings {
  // The channel must be able to carry a message of this size plus kMessageOverhead.
  std::uint32_t max_chunk_size = kMaxChunkSize;
  // Of the requested bytes at one source. At most half of what the channel buffers.
  std::size_t max_window_bytes = 4 * kMebibyte;
  // The window shrinks while responses take this much longer than on an empty link. So that is
  // about the delay that a fetch adds to other traffic.
  Duration target_queue_delay = std::chrono::milliseconds(5);
  // A source's rate is measured over this time. Without a response in it, the source is silent.
  Duration measurement_interval = std::chrono::milliseconds(500);
  // A source that is slower than another one is tried again after this time.
  Duration probe_interval = std::chrono::seconds(8);
  // A download without a new byte for this long is unavailable.
  Duration stall_timeout = std::chrono::seconds(10);
  // Further downloads wait, in the order in which they were added. Those with `has_single_source`
  // do not count.
  std::size_t max_active_downloads = 64;
};

}  // namespace slotlog::fetch
