#pragma once

#include "consensus/lane/lane_log.h"

namespace slotlog::consensus {

// The leader's side of a lane: it sends its ready orders as blocks, and repeats a block that does
// not commit.
class BlockProposer {
 public:
  BlockProposer(LaneContext& context, Admission& admission, DirectFirms& direct_firms, LaneLog& log)
      : context_(context), admission_(admission), direct_firms_(direct_firms), log_(log) {}

  // Both require the leader.
  void propose_blocks();
  void repeat_stalled_blocks();

 private:
  bool propose_block();
  void repeat_blocks(ReplicaId peer);
  void name_entries(const BlockDraft& draft);
  void add_described_entry(const OrderDescriptor& descriptor);
  [[nodiscard]] ProposeBlock make_block(std::uint64_t number, bool is_direct) const;

  LaneContext& context_;
  Admission& admission_;
  DirectFirms& direct_firms_;
  LaneLog& log_;
  MonotonicTime last_proposal_time_;
  // The oldest uncommitted block has been `stalled_number_` since `last_repeat_time_` at least.
  std::uint64_t stalled_number_ = 0;
  MonotonicTime last_repeat_time_;
  // The entries of the block being sent.
  std::vector<SessionSlot> slots_;
  ByteVector descriptors_;
};

}  // namespace slotlog::consensus
