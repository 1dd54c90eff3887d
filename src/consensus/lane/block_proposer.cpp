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

// The block leaves before it is hashed, so that all three replicas hash it at the same time.
bool BlockProposer::propose_block() {
  const BlockDraft& draft = admission_.take_ready_orders();
  if (draft.items.empty()) return false;
  const std::optional<MutableByteSpan> space = log_.reserve_block(draft);
  if (!space) {
    admission_.revert_block();
    return false;
  }
  last_proposal_time_ = context_.get_time();
  const bool is_direct = !std::ranges::all_of(draft.items, &BlockDraft::Item::is_echoed);
  name_entries(draft);
  context_.send_to_peers(make_block(log_.get_next_number(), is_direct));
  context_.environment.release_messages();
  log_.append_block(draft, *space, is_direct);
  return true;
}

void BlockProposer::name_entries(const BlockDraft& draft) {
  slots_.assign(draft.slots.begin(),
                draft.slots.begin() + static_cast<std::ptrdiff_t>(draft.order_count));
  descriptors_.clear();
  std::span<SessionSlot> rest = slots_;
  for (const auto& [order, batch, is_echoed] : draft.items) {
    const std::span<SessionSlot> slots =
        rest.first(batch != nullptr ? batch->source.order_count : 1);
    rest = rest.subspan(slots.size());
    if (!is_echoed) continue;
    if (order != nullptr && !admission_.is_first_everywhere(*order)) {
      slots.front() = kDescribedEntry;
      append_value(descriptors_, order->descriptor);
    } else if (log_.get_first_number() > 0 && is_full_view(context_.get_view())) {
      // The followers defer a retraction until the attempt has committed something.
      for (const SessionSlot slot : slots) direct_firms_.note_echoed_order(get_firm(slot));
    }
  }
}

void BlockProposer::add_described_entry(const OrderDescriptor& descriptor) {
  slots_.push_back(kDescribedEntry);
  append_value(descriptors_, descriptor);
}

ProposeBlock BlockProposer::make_block(std::uint64_t number, bool is_direct) const {
  return {context_.get_view(),
          number,
          std::as_bytes(std::span(slots_)),
          descriptors_,
          context_.get_command_count(),
          context_.attempt,
          is_direct};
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
  std::size_t order_count = 0;
  for (std::size_t index = 0;
       index < std::min(blocks.size(), kMaxRepeatedBlocks) && order_count < kMaxRepeatedOrders;
       ++index) {
    slots_.clear();
    descriptors_.clear();
    for (const std::size_t end = offset + blocks[index].entry_count; offset < end; ++offset) {
      const LaneLog::Entry& entry = log_.get_entries()[offset];
      if (entry.batch == nullptr) {
        add_described_entry(entry.descriptor);
      } else {
        visit_list<Order>(entry.batch->get_orders(), [this](const Order& order) {
          slots_.push_back(get_slot(order.session));
        });
      }
    }
    order_count += slots_.size();
    context_.send_message(peer,
                          make_block(log_.get_first_number() + index, blocks[index].is_direct));
  }
}

}  // namespace slotlog::consensus
