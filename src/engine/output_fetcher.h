#pragma once

#include <set>

#include "base/file_io.h"
#include "engine/output_copier.h"
#include "engine/snapshot_peer.h"

namespace slotlog::engine {

// Fills the gaps in the stored output below a restored snapshot, newest first. An attempt has three
// passes over the gaps. The first stores the segments that both peers confirm. Each other one
// stores those of one peer that another engine has signed. A fourth pass stores the rest as slices,
// or with a damaged block that it leaves to the OutputRepairer.
class OutputFetcher {
 public:
  // `context` and the two `peers` must outlive this object.
  OutputFetcher(Context& context, std::span<SnapshotPeer> peers)
      : context_(&context), peers_(peers), blocks_path_(context.directory / "incomplete-output") {}

  // Precedes the Restore.
  void restart_fetch(std::uint64_t restored_index);
  // Starts an attempt that also covers the gaps up to `last_index`.
  void fetch_lost_segment(std::uint64_t last_index);
  // Requires that the output service has applied that Restore. It blocks on the disk.
  // Returns the first indexes of the segments that it has stored.
  std::vector<std::uint64_t> poll_fetch(MonotonicTime now);
  // Whether a peer may still supply output. False while a peer is unreachable.
  [[nodiscard]] bool is_fetching(MonotonicTime now) const;

 private:
  struct Gap {
    std::uint64_t first_index = 0;
    std::uint64_t last_index = 0;
    // The size of the later segments when the attempt started.
    std::uint64_t newer_bytes = 0;
  };

  void advance_attempt(MonotonicTime now);
  void start_pass();
  void end_attempt(MonotonicTime now);
  [[nodiscard]] bool is_only_source_pending(MonotonicTime now) const;
  [[nodiscard]] bool have_sources_reached_gap(MonotonicTime now) const;
  [[nodiscard]] std::deque<Gap> list_gaps() const;
  [[nodiscard]] protocol::OutputBlockRead make_request(std::uint64_t block_number) const;
  void request_blocks(MonotonicTime now);
  bool take_copies();
  void compare_copies(ByteSpan first_bytes, ByteSpan second_bytes);
  void check_single_copy(ByteSpan bytes);
  void start_slice(std::uint64_t first_index, std::uint64_t last_index);
  void store_block(const CopiedBlock& block);
  // Ends the current segment, and continues with the part of its gap below `end_index`.
  void shorten_gap(std::uint64_t end_index);
  void discard_segment();

  Context* context_;
  std::span<SnapshotPeer> peers_;
  std::filesystem::path blocks_path_;
  // Or the last index of a later segment that was lost.
  std::uint64_t restored_index_ = 0;
  MonotonicTime attempt_time_ = MonotonicTime::max();
  Backoff attempt_interval_{std::chrono::seconds(1), std::chrono::minutes(10)};
  // From a restore or a stored block until an attempt ends without an error or a timeout.
  bool is_incomplete_ = false;
  // The peers whose own pass has ended in that way since the restore and their last stored block.
  std::set<protocol::ReplicaId> exhausted_peers_;
  std::vector<std::uint64_t> stored_indexes_;

  // The sources of the current pass, and of the attempt's later ones.
  std::span<SnapshotPeer> sources_;
  std::deque<std::span<SnapshotPeer>> later_sources_;
  // Each stored block extends it, so that a faulty peer cannot prevent the later passes.
  MonotonicTime pass_deadline_{};
  Backoff pass_timeout_{kPeerConnectTimeout, std::chrono::minutes(10)};
  bool has_pass_response_ = false;
  bool has_attempt_timed_out_ = false;
  // Of the current pass, newest first.
  std::deque<Gap> gaps_;
  std::uint64_t fetched_bytes_ = 0;
  // Unless 0, the current segment is the OutputSlice from this index to the end of the gap.
  std::uint64_t slice_first_index_ = 0;
  // In a pass with one source, what the second engine has signed for the current segment.
  std::optional<protocol::OutputDescriptor> signed_segment_;
  // The blocks that `file_` has so far.
  OutputSegment segment_;
  std::vector<BlockDigest> block_digests_;
  std::vector<BlockLocation> missing_blocks_;
  std::optional<File> file_;
  std::uint64_t requested_count_ = 0;
  MonotonicTime resend_time_{};
};

}  // namespace slotlog::engine
