#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "link/delivery_status.h"

namespace slotlog::link {

// Derives a DeliveryStatus from samples of a stream's byte counts. It times one offset of the
// stream until the peer has acknowledged it, so sending reads no clock.
class DeliveryTracker {
 public:
  // Both counts are totals since the start of the stream.
  DeliveryStatus add_sample(std::uint64_t written_bytes, std::uint64_t acknowledged_bytes,
                            MonotonicTime now) {
    if (!marker_ || acknowledged_bytes >= marker_->offset) {
      // The acknowledgment may have arrived right after the previous sample.
      status_ = marker_ ? DeliveryStatus{marker_->time, sample_time_ - marker_->time}
                        : DeliveryStatus{status_.delivered_time, {}};
      marker_ = Marker{written_bytes, now};
    }
    sample_time_ = now;
    status_.delay = std::max(status_.delay, now - marker_->time);
    if (acknowledged_bytes >= written_bytes) {
      status_.delivered_time = now;
      marker_.reset();
    }
    return status_;
  }

 private:
  struct Marker {
    std::uint64_t offset = 0;
    MonotonicTime time;
  };

  std::optional<Marker> marker_;
  MonotonicTime sample_time_;
  DeliveryStatus status_{MonotonicTime{}, {}};
};

}  // namespace slotlog::link
