#pragma once

#include "engine/output_files.h"
#include "engine/snapshot_peer.h"

namespace slotlog::engine {

// Replaces each of Context::damaged_blocks by the copy that both peers send.
class OutputRepairer {
 public:
  // `context` and the two `peers` must outlive this object.
  OutputRepairer(Context& context, std::span<SnapshotPeer> peers)
      : context_(&context), peers_(peers) {}

  // It blocks on the disk. A failed repair is repeated when the block is read again.
  void poll_repair(MonotonicTime now);

 private:
  void start_repair(const BlockLocation& location);
  void finish_repair(const BlockLocation& location);

  Context* context_;
  std::span<SnapshotPeer> peers_;
  // The block that the peers have been asked for.
  std::optional<BlockLocation> location_;
  MonotonicTime response_deadline_{};
};

}  // namespace slotlog::engine
