#include "consensus/lane/lane_log.h"

#include "base/assertion.h"

namespace slotlog::consensus {
namespace {

Acknowledgment make_acknowledgment(const OrderDescriptor& order, LogIndex index) {
  return {order.session, order.sequence, order.digest, index};
}

// The slot of kCommandSession is also that of firm 0's first session.
void acknowledge_entry(LaneEnvironment& environment, const Acknowledgment& acknowledgment) {
  if (acknowledgment.session != kCommandSession) environment.send_acknowledgment(acknowledgment);
}

}  // namespace

void LaneLog::suspend_blocks(const SuspendBlocks& input) {
  is_running_ = false;
  run_number_ = input.run_number;
  first_number_ = 0;
  blocks_.clear();
  for (const Entry& entry : entries_) {
    if (entry.batch != nullptr) {
      mark_diverged_slots(entry.batch->get_orders());
    } else {
      admission_.mark_diverged_slot(get_slot(entry.descriptor.session));
    }
  }
  entries_.clear();
  while (!batches_.get_voted().empty()) batches_.return_voted();
  prepared_block_count_ = prepared_entry_count_ = 0;
  store_.discard_blocks_after(input.last_kept);
}

void LaneLog::mark_diverged_slots(ByteSpan entries) {
  visit_list<Order>(entries, [this](const Order& entry) {
    context_.table.require_slot(get_slot(entry.session));
    admission_.mark_diverged_slot(get_slot(entry.session));
  });
}

void LaneLog::resume_blocks(std::uint64_t next_number) {
  SLOTLOG_ASSERT(!is_running_);
  is_running_ = true;
  first_number_ = next_number;
}

std::optional<MutableByteSpan> LaneLog::reserve_block(const BlockDraft& draft) {
  SLOTLOG_ASSERT(is_running_ && !draft.items.empty() && draft.byte_count <= kMaxBlockSize);
  const std::optional<MutableByteSpan> space = store_.reserve_block(draft.byte_count);
  context_.status.has_failed_append = !space;
  if (!space) {
    retry_time_ = context_.get_time() + context_.timeout / 8;
    context_.clock.request_pass_at(retry_time_);
  }
  return space;
}

[[gnu::flatten]] void LaneLog::append_block(const BlockDraft& draft, MutableByteSpan space,
                                            bool is_direct) {
  std::byte* end = space.data();
  bool has_command = false;
  for (const BlockDraft::Item& item : draft.items) {
    if (item.batch != nullptr) {
      copy_bytes(item.batch->get_orders(), end);
      end += item.batch->byte_count;
    } else {
      end = write_value(end, item.order->get_order());
      has_command |= item.order->descriptor.session == kCommandSession;
    }
  }
  const bool needs_digest = context_.environment.reserve_core_hashing(space.size());
  const Digest block_digest = needs_digest ? Digest{} : compute_block_digest(space);
  const StoredBlock block{store_.publish_block(block_digest),
                          static_cast<std::uint32_t>(space.size()),
                          static_cast<std::uint16_t>(draft.order_count), context_.lane};
  context_.send_to_core(BlockReport{run_number_, block, has_command, draft.is_ended, block_digest,
                                    is_direct, needs_digest});
  if (entries_.reserve() < draft.items.size()) entries_.set_capacity(2 * entries_.capacity());
  for (const auto& [order, batch, is_echoed] : draft.items) {
    entries_.push_back(batch != nullptr
                           ? Entry{batch}
                           : Entry{nullptr, order->descriptor, order->type, order->payload_size});
  }
  blocks_.push_back({draft.items.size(), context_.get_time(), is_direct});
}

std::size_t LaneLog::count_entries(std::size_t first_offset, std::size_t block_count) const {
  SLOTLOG_ASSERT(block_count > 0 && first_offset + block_count <= blocks_.size());
  std::size_t entry_count = 0;
  for (std::size_t count = 0; count < block_count; ++count) {
    entry_count += blocks_[first_offset + count].entry_count;
  }
  return entry_count;
}

template <class Visitor>
LogIndex LaneLog::visit_indexed_entries(std::size_t offset, std::size_t count, LogIndex first_index,
                                        const Visitor& visitor) {
  std::uint64_t index = get_value(first_index);
  auto entry = entries_.begin() + static_cast<std::ptrdiff_t>(offset);
  for (std::size_t step = 0; step < count; ++step, ++entry) {
    const std::size_t order_count = entry->batch != nullptr ? entry->batch->source.order_count : 1;
    visitor(*entry, LogIndex{std::exchange(index, index + order_count)});
  }
  return LogIndex{index};
}

[[gnu::flatten]] void LaneLog::prepare_blocks(const PrepareBlocks& input) {
  const std::size_t entry_count = count_entries(prepared_block_count_, input.block_count);
  visit_indexed_entries(
      prepared_entry_count_,
      context_.environment.allows_prepared_acknowledgments() ? entry_count : 0, input.first_index,
      [this](Entry& entry, LogIndex index) { acknowledge_prepared(entry, index); });
  prepared_block_count_ += input.block_count;
  prepared_entry_count_ += entry_count;
}

// A resend unpacks its batch.
bool LaneLog::is_resent(const HeldBatch& batch) const {
  return batch.is_unpacked && !visit_orders(batch.get_orders(), [this](const Order& order) {
           return !admission_.is_resent({order.session, order.sequence});
         });
}

// A client that resends may not reach every replica, so it gets only committed acknowledgments.
void LaneLog::acknowledge_prepared(Entry& entry, LogIndex index) {
  if (HeldBatch* batch = entry.batch) {
    if (is_resent(*batch) || !acknowledger_.acknowledge_batch(*batch, index)) return;
    entry.has_prepared_acknowledgment = batch->was_prepared = true;
    if (!batch->is_unpacked) return;
    visit_list<Order>(batch->get_orders(), [this](const Order& order) {
      admission_.note_prepared_order({order.session, order.sequence});
    });
  } else if (entry.type == EntryType::kOrder && !admission_.is_resent(entry.descriptor)) {
    entry.has_prepared_acknowledgment = true;
    admission_.note_prepared_order(entry.descriptor);
    acknowledger_.acknowledge_order(make_acknowledgment(entry.descriptor, index));
  }
}

// The acknowledgments come first, because clients wait for them.
[[gnu::flatten]] void LaneLog::commit_blocks(const CommitBlocks& input) {
  const std::size_t entry_count = count_entries(0, input.block_count);
  latest_commit_latency_ = context_.get_time() - blocks_.front().store_time;
  commit_latency_ += (latest_commit_latency_ - commit_latency_) / 8;
  blocks_.erase(blocks_.begin(), blocks_.begin() + input.block_count);
  first_number_ += input.block_count;
  const LogIndex end_index = visit_indexed_entries(
      0, entry_count, input.first_index,
      [this](const Entry& entry, LogIndex index) { acknowledge_committed(entry, index); });
  if (prepared_block_count_ > 0) {
    prepared_block_count_ -= input.block_count;
    prepared_entry_count_ -= entry_count;
    acknowledger_.record_commit(LogIndex{get_value(end_index) - 1}, commit_latency_);
  }
  visit_indexed_entries(0, entry_count, input.first_index,
                        [this](const Entry& entry, LogIndex index) {
                          if (entry.batch != nullptr) {
                            batches_.pop_voted();
                            return apply_batch(*entry.batch, index);
                          }
                          const auto& [session, sequence, digest] = entry.descriptor;
                          if (is_open(entry.type) || entry.type == EntryType::kSessionClose)
                            admission_.unpack_slot(get_slot(session));
                          context_.table.apply_digested_entry({session, sequence, digest, index},
                                                              entry.type, entry.payload_size);
                          release_entry({session, sequence, entry.type});
                        });
  entries_.erase_begin(entry_count);
}

void LaneLog::acknowledge_committed(const Entry& entry, LogIndex index) {
  if (!context_.may_report_commits()) return;
  if (entry.batch != nullptr) {
    if (!entry.has_prepared_acknowledgment || is_resent(*entry.batch))
      acknowledge_batch(*entry.batch, index);
    return;
  }
  if (pending_.has_backlog())
    pending_.prefetch_version(entry.descriptor.session, entry.descriptor.sequence);
  if (entry.has_prepared_acknowledgment && !admission_.is_resent(entry.descriptor)) return;
  acknowledge_entry(context_.environment, make_acknowledgment(entry.descriptor, index));
}

// A resend may have come over a newer connection than its batch.
void LaneLog::acknowledge_batch(const HeldBatch& batch, LogIndex first_index) {
  LaneEnvironment& environment = context_.environment;
  const bool is_sent =
      environment.send_batch_acknowledgment(batch.source, {batch.number, first_index});
  if (is_sent && !batch.is_unpacked) [[likely]] {
    return;
  }
  std::uint64_t index = get_value(first_index);
  visit_list<Order>(batch.get_orders(), [&](const Order& order) {
    if (is_sent ? admission_.is_resent({order.session, order.sequence})
                : environment.has_link(get_slot(order.session))) {
      environment.send_acknowledgment(
          {order.session, order.sequence, compute_order_digest(order), LogIndex{index}});
    }
    ++index;
  });
}

void LaneLog::apply_batch(const HeldBatch& batch, LogIndex first_index) {
  std::uint64_t index = get_value(first_index);
  visit_orders(batch.get_orders(), [&](const Order& order) {
    context_.table.apply_entry(order, LogIndex{index++});
    if (!batch.is_unpacked) batches_.forget_committed_order(order);
    const SessionSlot slot = get_slot(order.session);
    if (pending_.get_version_count() != 0 && pending_.get_versions(slot).version_count != 0) {
      pending_.remove_resolved(context_.table.get_cursor(slot), order.session, order.sequence);
    }
    return true;
  });
  context_.status.committed_count += batch.source.order_count;
  batches_.free_batch(batch);
}

void LaneLog::commit_entries(const CommitEntries& input) {
  visit_list<LaneRun>(input.runs, [this](const LaneRun& run) { commit_run(run); });
}

// No client waits for the old orders that a replica fetches, and a resend gets an answer.
void LaneLog::commit_run(const LaneRun& run) {
  mark_diverged_slots(run.entries);
  std::uint64_t index = get_value(run.first_index);
  for (ByteSpan entries = run.entries; !entries.empty();) {
    Order entry;
    ByteSpan rest = entries;
    const bool is_decoded = read_value(rest, entry);
    SLOTLOG_ASSERT(is_decoded);
    if (run.has_order_digests) admission_.unpack_slot(get_slot(entry.session));
    if (const HeldBatch* batch = admission_.take_committed_batch(entry, entries)) {
      if (context_.may_report_commits()) acknowledge_batch(*batch, LogIndex{index});
      entries = entries.subspan(batch->byte_count);
      apply_batch(*batch, LogIndex{std::exchange(index, index + batch->source.order_count)});
      continue;
    }
    context_.table.apply_entry(entry, LogIndex{index}, run.has_order_digests);
    const bool was_held = release_entry({entry.session, entry.sequence, entry.type});
    if (was_held && context_.may_report_commits()) {
      acknowledge_entry(context_.environment, {entry.session, entry.sequence,
                                               compute_order_digest(entry), LogIndex{index}});
    }
    entries = rest;
    ++index;
  }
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
