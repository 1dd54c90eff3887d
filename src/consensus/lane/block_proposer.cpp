#include "consensus/lane/block_proposer.h"

#include "base/assertion.h"
#include "consensus/shared/pipeline_spacing.h"

namespace slotlog::consensus {
namespace {

constexpr std::size_t kMaxBlocksPerPass = 4;
// Both cover the blocks of several cuts.
constexpr std::size_t kMaxRepeatedBlocks = kMaxBatchBlockCount;
constexpr std::size_t kMaxRepeatedOrders = 8 * kMaxBatchOrderCount;

}  // namespace

void BlockProposer::propose_blocks() {
  SLOTLOG_ASSERT(context_.is_leader());
  for (std::size_t count = 0; admission_.has_ready_orders(); ++count) {
    if (count == kMaxBlocksPerPass) return context_.clock.request_pass();
    const std::size_t depth = log_.get_blocks().size();
    const Duration spacing = get_pipeline_spacing(depth, log_.get_commit_latency());
    if (depth >= kPipelineDepth || !log_.can_append_block() ||
        !context_.clock.is_due(last_proposal_time_ + spacing) || !propose_block()) {
      return;
    }
  }
}

// The report to the core goes first, because the cut has further to go than the block.
bool BlockProposer::propose_block() {
  const Admission::OrderList orders = admission_.take_ready_orders();
  if (orders.empty()) return false;
  const std::uint64_t number = log_.get_next_number();
  const auto is_echoed = [this](const PendingOrder* order) { return admission_.is_echoed(*order); };
  if (!log_.append_block(orders, /*is_direct=*/!std::ranges::all_of(orders, is_echoed))) {
    admission_.revert_block();
    return false;
  }
  last_proposal_time_ = context_.get_time();
  slots_.clear();
  descriptors_.clear();
  for (const PendingOrder* order : orders) {
    const SessionSlot slot = get_slot(order->descriptor.session);
    if (!is_echoed(order)) {
      slots_.push_back(slot);
    } else if (admission_.is_first_everywhere(*order)) {
      slots_.push_back(slot);
      // The followers defer a retraction until the attempt has committed something.
      if (log_.get_first_number() > 0) direct_firms_.note_echoed_order(get_firm(slot));
    } else {
      add_described_entry(order->descriptor);
    }
  }
  context_.send_to_peers(make_block(number));
  return true;
}

void BlockProposer::add_described_entry(const OrderDescriptor& descriptor) {
  slots_.push_back(kDescribedEntry);
  append_value(descriptors_, descriptor);
}

ProposeBlock BlockProposer::make_block(std::uint64_t number) const {
  return {context_.get_view(),
          number,
          std::as_bytes(std::span(slots_)),
          descriptors_,
          context_.get_command_count(),
          context_.attempt,
          log_.get_blocks()[number - log_.get_first_number()].is_direct};
}

void BlockProposer::repeat_stalled_blocks() {
  SLOTLOG_ASSERT(context_.is_leader());
  const std::deque<LaneLog::Block>& blocks = log_.get_blocks();
  if (blocks.empty()) return;
  last_repeat_time_ = std::max(last_repeat_time_, blocks.front().store_time);
  if (std::exchange(stalled_number_, log_.get_first_number()) != log_.get_first_number()) {
    last_repeat_time_ = context_.get_time();
  }
  if (!context_.clock.fire_timer(last_repeat_time_, context_.timeout / 3)) return;
  for (const ReplicaId peer : context_.peers) {
    if (is_member(context_.get_view(), peer) && !context_.environment.has_send_backlog(peer)) {
      repeat_blocks(peer);
    }
  }
}

void BlockProposer::repeat_blocks(ReplicaId peer) {
  const std::deque<LaneLog::Block>& blocks = log_.get_blocks();
  std::size_t offset = 0;
  for (std::size_t index = 0;
       index < std::min(blocks.size(), kMaxRepeatedBlocks) && offset < kMaxRepeatedOrders;
       ++index) {
    slots_.clear();
    descriptors_.clear();
    for (const std::size_t end = offset + blocks[index].order_count; offset < end; ++offset) {
      add_described_entry(log_.get_entries()[offset].descriptor);
    }
    context_.send_message(peer, make_block(log_.get_first_number() + index));
  }
}

}  // namespace slotlog::consensus
