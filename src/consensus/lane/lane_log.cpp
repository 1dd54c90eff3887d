#include "consensus/lane/lane_log.h"

#include "base/assertion.h"

namespace slotlog::consensus {

void LaneLog::suspend_blocks(const SuspendBlocks& input) {
  is_running_ = false;
  run_number_ = input.run_number;
  first_number_ = 0;
  blocks_.clear();
  entries_.clear();
  prepared_block_count_ = prepared_entry_count_ = 0;
  store_.discard_blocks_after(input.last_kept);
}

void LaneLog::resume_blocks(std::uint64_t next_number) {
  SLOTLOG_ASSERT(!is_running_);
  is_running_ = true;
  first_number_ = next_number;
}

[[gnu::flatten]] bool LaneLog::append_block(Admission::OrderList orders, bool is_direct) {
  SLOTLOG_ASSERT(is_running_ && !orders.empty() && orders.size() <= kMaxBlockOrderCount);
  std::size_t byte_count = 0;
  for (const PendingOrder* order : orders) byte_count += kOrderHeaderSize + order->payload_size;
  SLOTLOG_ASSERT(byte_count <= kMaxBlockSize);
  const std::optional<MutableByteSpan> space = store_.reserve_block(byte_count);
  context_.status.has_failed_append = !space;
  if (!space) {
    retry_time_ = context_.get_time() + context_.timeout / 8;
    context_.clock.request_pass_at(retry_time_);
    return false;
  }
  std::byte* end = space->data();
  bool has_command = false;
  for (const PendingOrder* order : orders) {
    end = write_value(end, order->get_order());
    has_command |= order->descriptor.session == kCommandSession;
  }
  const Digest block_digest = compute_block_digest(*space);
  const StoredBlock block{store_.publish_block(block_digest),
                          static_cast<std::uint32_t>(byte_count),
                          static_cast<std::uint16_t>(orders.size()), context_.lane};
  const bool ends_batch = orders.back()->type == EntryType::kAdministration;
  context_.send_to_core(
      BlockReport{run_number_, block, has_command, ends_batch, block_digest, is_direct});
  if (entries_.reserve() < orders.size()) entries_.set_capacity(2 * entries_.capacity());
  for (const PendingOrder* order : orders)
    entries_.push_back({order->descriptor, order->type, order->payload_size});
  blocks_.push_back({orders.size(), context_.get_time(), is_direct});
  return true;
}

std::size_t LaneLog::count_entries(std::size_t first_offset, std::size_t block_count) const {
  SLOTLOG_ASSERT(block_count > 0 && first_offset + block_count <= blocks_.size());
  std::size_t entry_count = 0;
  for (std::size_t count = 0; count < block_count; ++count) {
    entry_count += blocks_[first_offset + count].order_count;
  }
  return entry_count;
}

template <class Visitor>
void LaneLog::visit_indexed_entries(std::size_t offset, std::size_t count, LogIndex first_index,
                                    const Visitor& visitor) {
  auto entry = entries_.begin() + static_cast<std::ptrdiff_t>(offset);
  for (std::size_t step = 0; step < count; ++step, ++entry) {
    const auto& [session, sequence, digest] = entry->descriptor;
    visitor(*entry,
            Acknowledgment{session, sequence, digest, LogIndex{get_value(first_index) + step}});
  }
}

// A client that resends may not reach every replica, so it gets only committed acknowledgments.
[[gnu::flatten]] void LaneLog::prepare_blocks(const PrepareBlocks& input) {
  const std::size_t entry_count = count_entries(prepared_block_count_, input.block_count);
  visit_indexed_entries(
      prepared_entry_count_, context_.environment.has_few_links() ? entry_count : 0,
      input.first_index, [this](Entry& entry, const Acknowledgment& acknowledgment) {
        if (entry.type != EntryType::kOrder || admission_.is_resent(entry.descriptor)) return;
        entry.has_prepared_acknowledgment = true;
        admission_.note_prepared_order(entry.descriptor);
        acknowledger_.acknowledge_order(acknowledgment);
      });
  prepared_block_count_ += input.block_count;
  prepared_entry_count_ += entry_count;
}

// The acknowledgments come first, because clients wait for them.
[[gnu::flatten]] void LaneLog::commit_blocks(const CommitBlocks& input) {
  const std::size_t entry_count = count_entries(0, input.block_count);
  latest_commit_latency_ = context_.get_time() - blocks_.front().store_time;
  commit_latency_ += (latest_commit_latency_ - commit_latency_) / 8;
  blocks_.erase(blocks_.begin(), blocks_.begin() + input.block_count);
  first_number_ += input.block_count;
  if (prepared_block_count_ > 0) {
    prepared_block_count_ -= input.block_count;
    prepared_entry_count_ -= entry_count;
    acknowledger_.record_commit(LogIndex{get_value(input.first_index) + entry_count - 1},
                                commit_latency_);
  }
  visit_indexed_entries(
      0, entry_count, input.first_index,
      [this](const Entry& entry, const Acknowledgment& acknowledgment) {
        if (pending_.has_backlog()) {
          pending_.prefetch_version(acknowledgment.session, acknowledgment.sequence);
        }
        if (entry.has_prepared_acknowledgment && !admission_.is_resent(entry.descriptor)) return;
        if (context_.may_report_commits()) context_.environment.send_acknowledgment(acknowledgment);
      });
  visit_indexed_entries(
      0, entry_count, input.first_index,
      [this](const Entry& entry, const Acknowledgment& acknowledgment) {
        context_.table.apply_digested_entry(acknowledgment, entry.type, entry.payload_size);
        release_entry({acknowledgment.session, acknowledgment.sequence, entry.type});
      });
  entries_.erase_begin(entry_count);
}

// No client waits for the old orders that a replica fetches, and a resend gets an answer.
void LaneLog::commit_entries(const CommitEntries& input) {
  visit_list<LaneRun>(input.runs, [this](const LaneRun& run) {
    std::uint64_t index = get_value(run.first_index);
    visit_list<Order>(run.entries, [&](const Order& entry) {
      context_.table.apply_entry(entry, LogIndex{index}, run.has_order_digests);
      const bool was_held = release_entry({entry.session, entry.sequence, entry.type});
      if (context_.phase == Phase::kActive || (was_held && context_.may_report_commits())) {
        context_.environment.send_acknowledgment(
            {entry.session, entry.sequence, compute_order_digest(entry), LogIndex{index}});
      }
      ++index;
    });
  });
}

bool LaneLog::release_entry(const LaneEntry& entry) {
  if (entry.type != EntryType::kOrder && entry.session != kCommandSession) [[unlikely]] {
    context_.firms_with_session_changes.push_back(get_firm(entry.session));
  }
  const bool was_held = pending_.remove_resolved(context_.table.get_cursor(get_slot(entry.session)),
                                                 entry.session, entry.sequence);
  ++context_.status.committed_count;
  context_.status.unheld_count += !was_held;
  return was_held;
}

}  // namespace slotlog::consensus
