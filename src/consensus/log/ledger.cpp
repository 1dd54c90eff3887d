#include "consensus/log/ledger.h"
#include "base/assertion.h"

namespace slotlog::consensus {

Ledger::Ledger(Context& context, LaneBlocks& lanes, const SessionTable& table)
    : context_(context),
      lanes_(lanes),
      tree_(context.store, table.get_tip()),
      log_size_(table.get_log_size()),
      registry_(table.get_registry()) {
  context_.environment.publish_registry(registry_);
  context_.log_clock.follow_correction(registry_.get_time_correction());
  lanes_.set_halted(registry_.is_halted());
}

bool Ledger::is_store_full() const {
  return (has_failed_append_ || context_.sum_lane_statuses(&LaneStatus::has_failed_append) > 0) &&
         !context_.store.has_headroom();
}

void Ledger::rebase_lanes(const Position& base, ByteSpan ranges) {
  SLOTLOG_ASSERT(tree_.contains(base));
  lanes_.suspend_lanes();
  tree_.collect_path(base, path_);
  for (const BatchTree::Node* node : path_) {
    lanes_.add_voted_batch(context_.store.get_batch(node->handle).record);
  }
  lanes_.resume_lanes(base, ranges);
}

bool Ledger::has_uncommitted_command(const Position& position) {
  tree_.collect_path(position, path_);
  bool has_command = false;
  for (const BatchTree::Node* node : path_) {
    visit_list<Order>(
        context_.store.get_batch(node->handle).record.get_orders(),
        [&](const Order& entry) { has_command |= entry.type == EntryType::kAdministration; });
  }
  return has_command;
}

std::optional<LogTip> Ledger::append_cut(const Propose& cut) {
  const LogTip* parent = tree_.find_tip(cut.parent);
  SLOTLOG_ASSERT(parent != nullptr);
  const LogIndex first_index = parent->next_index;
  const LaneBlocks::Cut& content = lanes_.get_cut();
  const Position position = compute_position(
      cut.parent, cut.timestamp_ns, crypto::cast_to_digests(cut.block_digests), cut.is_halted);
  const BatchHeader header =
      make_batch_header(*parent, position, cut.timestamp_ns, content.order_count,
                        content.blocks.size(), content.record_size, cut.is_halted);
  const bool is_new = !tree_.contains(position);
  if (is_new) {
    const auto handle =
        context_.store.publish_cut(header, {content.blocks.data(), content.blocks.size()});
    has_failed_append_ = !handle;
    if (!handle) return std::nullopt;
    add_node(cut.parent, header, *handle);
  }
  lanes_.take_cut(position, first_index, is_new);
  return protocol::get_tip(header);
}

bool Ledger::append_batch(const Position& parent, const DigestedBatch& batch) {
  if (tree_.contains(batch.record.header.position)) return true;
  const auto space = context_.store.reserve_batch(batch.record.header);
  if (!space) return false;
  copy_bytes(batch.record.bytes, space->record.data());
  copy_bytes(std::as_bytes(batch.digests), space->digests.data());
  add_node(parent, batch.record.header, context_.store.publish_batch());
  return true;
}

void Ledger::add_node(const Position& parent, const BatchHeader& header, BatchHandle handle) {
  tree_.add_node(parent, protocol::get_tip(header), handle, header.record_size);
  for (const ReplicaId peer : context_.peers) {
    if (has_report(peer, header.position)) mark_reported(peer, header.position);
  }
}

bool Ledger::commit_position(const Position& position) {
  if (position.batch_number <= get_committed().batch_number) return true;
  tree_.collect_path(position, path_);
  committing_nodes_.clear();
  for (const BatchTree::Node* node : path_) committing_nodes_.push_back(*node);
  for (const BatchTree::Node& node : committing_nodes_) commit_batch(node);
  lanes_.send_committed_entries();
  return !committing_nodes_.empty();
}

// A lane hears of a commit only once the store has it.
void Ledger::commit_batch(const BatchTree::Node& node) {
  const Position& position = node.tip.position;
  const bool is_cut = lanes_.is_oldest_cut(position);
  if (!is_cut || lanes_.has_command_in_oldest_cut()) [[unlikely]] {
    // A suspension forgets the cuts, so it must not precede the commit of one.
    const Position* lane_tip = is_cut ? nullptr : lanes_.find_tip();
    if (lane_tip != nullptr && !tree_.extends(*lane_tip, position)) lanes_.suspend_lanes();
    const DigestedBatch batch = context_.store.get_batch(node.handle);
    if (!is_cut) lanes_.add_committed_batch(batch.record);
    collect_commands(batch);
  }
  log_size_ += tree_.count_bytes(position);
  tree_.advance_root(node.tip);
  if (is_cut) lanes_.commit_oldest_cut();
  if (!commands_.empty()) apply_commands();
}

void Ledger::collect_commands(const DigestedBatch& batch) {
  std::uint64_t index = get_value(batch.record.header.first_index);
  visit_list<Order>(batch.record.get_orders(), [&](const Order& entry) {
    if (entry.session == kCommandSession)
      append_value(commands_, CommitCommand{entry, LogIndex{index}});
    ++index;
  });
}

// The keys change before any lane applies the command, so no lane accepts a void key's signature
// under the new revision.
void Ledger::apply_commands() {
  const std::uint64_t command_count = registry_.get_command_count();
  bool has_record = false;
  visit_list<CommitCommand>(commands_, [&](const CommitCommand& command) {
    registry_.apply_entry(command.entry, command.index);
    has_record |= !command.entry.payload.empty();
  });
  if (registry_.get_command_count() != command_count) {
    context_.environment.publish_registry(registry_);
    context_.log_clock.follow_correction(registry_.get_time_correction());
    lanes_.suspend_lanes();
    lanes_.set_halted(registry_.is_halted());
  } else if (has_record) {
    context_.environment.publish_engine_ledger(registry_.get_engine_ledger());
  }
  lanes_.send_committed_entries();
  visit_list<CommitCommand>(commands_,
                            [this](const auto& command) { context_.send_to_lanes(command); });
  commands_.clear();
}

void Ledger::add_commit_report(ReplicaId source, const Position& position) {
  if (position.batch_number > highest_reports_[source].batch_number) {
    highest_reports_[source] = position;
  }
  if (position.batch_number <= get_committed().batch_number) return;
  reports_[source].put_position(position);
  mark_reported(source, position);
}

void Ledger::clear_reports() {
  highest_reports_ = {};
  for (PositionRing& reports : reports_.values) reports.clear();
  tree_.clear_reporters();
}

void Ledger::mark_reported(ReplicaId source, const Position& position) {
  const auto source_bit = static_cast<std::uint8_t>(1U << get_value(source));
  for (BatchTree::Node* node = tree_.find_node(position);
       node != nullptr && (node->reporter_mask & source_bit) == 0;
       node = tree_.find_node(node->parent)) {
    if (node->reporter_mask != 0 &&
        node->tip.position.batch_number > reported_by_both_.batch_number) {
      reported_by_both_ = node->tip.position;
    }
    node->reporter_mask |= source_bit;
  }
}

}  // namespace slotlog::consensus
