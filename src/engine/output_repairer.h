#pragma once

#include <set>

#include "engine/output_files.h"
#include "engine/snapshot_peer.h"

namespace slotlog::engine {

// Replaces each of Context::damaged_blocks by a peer's copy that has the stored digest, or by the
// copy that both peers send.
class OutputRepairer {
 public:
  // `context` and the two `peers` must outlive this object.
  OutputRepairer(Context& context, std::span<SnapshotPeer> peers)
      : context_(&context), peers_(peers), list_path_(context.directory / "damaged-output") {}

  // It blocks on the disk. A failed repair is repeated after those of the other blocks.
  // A block of the open segment, which starts above `finished_index`, waits for that segment's end.
  void poll_repair(MonotonicTime now, std::uint64_t finished_index);

 private:
  // A block's segment and offset.
  using BlockKey = std::pair<std::uint64_t, std::uint64_t>;
  struct DamagedBlock {
    BlockLocation location;
    // The peers that have answered without a verifiable copy.
    std::set<protocol::ReplicaId> exhausted_peers;
  };

  void load_block_list();
  void add_block(const BlockLocation& location);
  bool retry_read(const BlockLocation& location);
  [[nodiscard]] bool is_repairing(MonotonicTime now, std::uint64_t finished_index) const;
  void start_repair(MonotonicTime now, std::uint64_t finished_index);
  [[nodiscard]] bool has_finished_block(std::uint64_t finished_index) const;
  void advance_repair(MonotonicTime now);
  [[nodiscard]] std::optional<ByteVector> take_verified_copy(const BlockLocation& location);

  Context* context_;
  std::span<SnapshotPeer> peers_;
  // A list of BlockLocations for the next start. It is not synced, because the OutputScrubber finds
  // them again, and has no checksum, because each one is compared with its segment's index.
  std::filesystem::path list_path_;
  bool is_list_loaded_ = false;
  std::uint64_t listed_count_ = 0;
  std::map<BlockKey, DamagedBlock> unrepaired_blocks_;
  BlockKey latest_key_;
  MonotonicTime start_time_{};
  // The block that the peers have been asked for.
  std::optional<BlockLocation> location_;
  std::set<protocol::ReplicaId> requested_peers_;
  // One peer's copy of it, which no stored digest confirms.
  ByteVector unverified_copy_;
  MonotonicTime response_deadline_{};
};

}  // namespace slotlog::engine
