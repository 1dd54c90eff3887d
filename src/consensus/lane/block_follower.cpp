#include "consensus/lane/block_follower.h"

namespace slotlog::consensus {
namespace {

// A follower may learn of commits later than the leader.
constexpr std::size_t kMaxUncommittedBlocks = 3 * kPipelineDepth;
constexpr std::size_t kMaxReceivedBytes = std::size_t{4} << 20;
// Covers about as many cuts as Standby keeps.
constexpr std::size_t kMaxStandbyBytes = std::size_t{1} << 20;
// As long as a follower waits for the commit of a signed order.
constexpr int kDisconnectCommitTimeouts = 3;

}  // namespace

void BlockFollower::reset_view() {
  restart_numbers({});
  has_refused_block_ = false;
}

void BlockFollower::restart_numbers(const Series& series) {
  series_ = series;
  next_number_ = 0;
  received_.clear();
  received_bytes_ = 0;
}

void BlockFollower::handle_block(ReplicaId source, const ProposeBlock& block) {
  const bool is_member = context_.is_sealed_member();
  if (block.view != context_.get_view() || !(is_member || context_.phase == Phase::kNonMember)) {
    return;
  }
  if (source != get_leader(block.view) || has_refused_block_ ||
      (block.is_direct && !is_full_view(block.view))) {
    return context_.report_invalid(source);
  }
  const Series series{block.attempt, block.command_count};
  if (series > series_) restart_numbers(series);
  if (series < series_ || block.number < next_number_ || block.number == UINT64_MAX ||
      (is_member && (block.number > next_number_ || received_bytes_ > kMaxReceivedBytes))) {
    return;
  }
  next_number_ = block.number + 1;
  const Duration empty_time = waiter_.get_total_empty_time();
  if (is_member && received_.empty() && can_build_block() &&
      build_block(block.slots, block.descriptors, block.is_direct, context_.get_time(),
                  empty_time)) {
    return;
  }
  received_.push_back({block.number,
                       {block.slots.begin(), block.slots.end(), &pool_},
                       {block.descriptors.begin(), block.descriptors.end(), &pool_},
                       block.is_direct,
                       is_series_current() ? std::optional(context_.get_time()) : std::nullopt,
                       empty_time});
  received_bytes_ += received_.back().get_size();
  while (!is_member && received_bytes_ > kMaxStandbyBytes) drop_oldest_block();
}

void BlockFollower::build_blocks() {
  while (!received_.empty() && can_build_block()) {
    const std::uint64_t number = log_.get_next_number();
    const std::uint64_t first_kept = context_.is_sealed_member() ? number : log_.get_first_number();
    while (!received_.empty() && received_.front().number < first_kept) drop_oldest_block();
    const auto block = std::ranges::lower_bound(received_, number, {}, &ReceivedBlock::number);
    if (block == received_.end() || block->number != number ||
        !build_block(
            block->slots, block->descriptors, block->is_direct,
            std::max(block->arrival_time.value_or(context_.get_time()), missing_entry_time_),
            block->empty_time_at_arrival)) {
      return;
    }
  }
}

void BlockFollower::check_uncommitted_disconnects() {
  has_built_disconnect_ &= !log_.get_blocks().empty();
  if (!has_built_disconnect_ || context_.phase != Phase::kActive ||
      !context_.clock.fire_timer(disconnect_check_time_, context_.failure_timeout)) {
    return;
  }
  std::size_t offset = 0;
  for (const LaneLog::Block& block : log_.get_blocks()) {
    if (context_.get_time() <=
        context_.get_wait_deadline(block.store_time, kDisconnectCommitTimeouts)) {
      return;
    }
    for (const std::size_t end = offset + block.entry_count; offset < end; ++offset) {
      const LaneLog::Entry& entry = log_.get_entries()[offset];
      if (entry.type == EntryType::kSessionDisconnect && !admission_.is_derived(entry.descriptor)) {
        return context_.raise_suspicion(get_leader(context_.get_view()),
                                        "a withdrawn disconnect did not commit in time");
      }
    }
  }
}

bool BlockFollower::is_series_current() const {
  return series_ == Series{context_.attempt, context_.get_command_count()};
}

bool BlockFollower::can_build_block() {
  return !has_refused_block_ && is_series_current() &&
         log_.get_blocks().size() < kMaxUncommittedBlocks && log_.can_append_block();
}

// After a retraction a liar may have made this replica's voted log differ from the leader's.
bool BlockFollower::build_block(ByteSpan slots, ByteSpan descriptors, bool is_direct,
                                MonotonicTime arrival_time, Duration empty_time_at_arrival) {
  if (admission_.has_withdrawn_entry(descriptors, arrival_time)) {
    context_.raise_suspicion(get_leader(context_.get_view()), "it proposed a withdrawn disconnect");
    return false;
  }
  const BlockDraft& draft = admission_.take_named_orders(slots, descriptors);
  if (draft.items.empty()) missing_entry_time_ = context_.get_time();
  if (draft.items.empty() && is_direct) {
    waiter_.wait_for_order(admission_.get_refused_slot(), slots, empty_time_at_arrival);
    return false;
  }
  if (draft.items.empty()) {
    has_refused_block_ = context_.is_sealed_member() && context_.attempt == 0;
    if (has_refused_block_) context_.report_invalid(get_leader(context_.get_view()));
    return false;
  }
  waiter_.finish_wait();
  has_built_disconnect_ |=
      !descriptors.empty() && std::ranges::any_of(draft.items, [](const BlockDraft::Item& item) {
        return item.order != nullptr && item.order->type == EntryType::kSessionDisconnect;
      });
  if (const auto space = log_.reserve_block(draft)) {
    log_.append_block(draft, *space, is_direct);
    return true;
  }
  admission_.revert_block();
  return false;
}

void BlockFollower::drop_oldest_block() {
  received_bytes_ -= received_.front().get_size();
  received_.pop_front();
}

}  // namespace slotlog::consensus
