#pragma once

#include "engine/output_files.h"
#include "engine/snapshot_peer.h"

namespace slotlog::engine {

// Replaces each of Context::damaged_blocks by a peer's copy that has the stored digest, or by the
// copy that both peers send.
class OutputRepairer {
 public:
  // `context` and the two `peers` must outlive this object.
  OutputRepairer(Context& context, std::span<SnapshotPeer> peers)
      : context_(&context), peers_(peers) {}

  // It blocks on the disk. A failed repair is repeated after those of the other blocks.
  void poll_repair(MonotonicTime now);

 private:
  // A block's segment and offset.
  using BlockKey = std::pair<std::uint64_t, std::uint64_t>;

  void start_repair(MonotonicTime now);
  void advance_repair(MonotonicTime now);
  [[nodiscard]] std::optional<ByteVector> take_verified_copy(const BlockLocation& location);

  Context* context_;
  std::span<SnapshotPeer> peers_;
  std::map<BlockKey, BlockLocation> unrepaired_blocks_;
  BlockKey latest_key_;
  MonotonicTime start_time_{};
  // The block that the peers have been asked for.
  std::optional<BlockLocation> location_;
  // One peer's copy of it, which no stored digest confirms.
  ByteVector unverified_copy_;
  MonotonicTime response_deadline_{};
};

}  // namespace slotlog::engine
