#pragma once

#include <memory>

#include "protocol/batch_record.h"

namespace slotlog::simulation {

struct StoredBatch {
  protocol::BatchHeader header;
  ByteVector bytes;
  std::vector<protocol::Digest> digests;

  [[nodiscard]] protocol::DigestedBatch get_digested_batch() const {
    return {{header, bytes}, digests};
  }
};

// Batches are immutable, so disks, buffers and their backups share them.
using BatchPointer = std::shared_ptr<const StoredBatch>;

}  // namespace slotlog::simulation
