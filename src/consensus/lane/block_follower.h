#pragma once

#include <deque>
#include <memory_resource>

#include "consensus/lane/order_waiter.h"

namespace slotlog::consensus {

// The other replicas' side of a lane: it builds the leader's blocks in number order, from the
// orders that it holds.
//
// A member suspects a leader whose block of echoed entries it cannot build. For a direct block it
// waits briefly, and then has the core retract. The non-member waits for the order, or for the core
// to fetch the batch and resume the lane after it.
class BlockFollower {
 public:
  BlockFollower(LaneContext& context, Admission& admission, LaneLog& log)
      : context_(context), admission_(admission), log_(log), waiter_(context, log) {}

  void reset_view();
  // Call when the lane resumes.
  void reset_wait() { waiter_.cancel_wait(); }
  void handle_block(ReplicaId source, const ProposeBlock& block);
  // Builds the blocks that had to wait.
  void build_blocks();
  // Suspects a leader that leaves a built block with a withdrawn disconnect out of its cuts.
  void check_uncommitted_disconnects();

 private:
  struct ReceivedBlock {
    std::uint64_t number = 0;
    std::pmr::vector<std::byte> slots;
    std::pmr::vector<std::byte> descriptors;
    bool is_direct = false;
    // Nothing for a block of a later series, which a liar could send at any time in advance.
    std::optional<MonotonicTime> arrival_time;
    // See OrderWaiter::wait_for_order().
    Duration empty_time_at_arrival{};

    [[nodiscard]] std::size_t get_size() const {
      return sizeof(ReceivedBlock) + slots.size() + descriptors.size();
    }
  };

  // Blocks are numbered from 0 in each attempt, and for each number of commands.
  using Series = std::pair<std::uint64_t, std::uint64_t>;

  void restart_numbers(const Series& series);
  [[nodiscard]] bool is_series_current() const;
  [[nodiscard]] bool can_build_block();
  // False if the block has to wait.
  bool build_block(ByteSpan slots, ByteSpan descriptors, bool is_direct, MonotonicTime arrival_time,
                   Duration empty_time_at_arrival);
  void drop_oldest_block();

  LaneContext& context_;
  Admission& admission_;
  LaneLog& log_;
  OrderWaiter waiter_;
  // That of the received blocks. The leader may reach it before this lane does.
  Series series_;
  // One block is accepted per number, series and view, and a member accepts no gap.
  std::uint64_t next_number_ = 0;
  // In number order. The non-member may have to build a block again, so it keeps each until it has
  // committed.
  // A non-member stores every block, and the heap has one lock for all threads.
  std::pmr::unsynchronized_pool_resource pool_;
  std::pmr::deque<ReceivedBlock> received_{&pool_};
  std::size_t received_bytes_ = 0;
  // When a block last lacked an entry. A liar can prolong that wait, so it counts as the arrival of
  // all received blocks.
  MonotonicTime missing_entry_time_;
  // Since the lane last had no uncommitted block.
  bool has_built_disconnect_ = false;
  MonotonicTime disconnect_check_time_;
  // Set until the end of the view once the leader has sent this member an invalid block.
  bool has_refused_block_ = false;
};

}  // namespace slotlog::consensus
