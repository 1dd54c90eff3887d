#pragma once

#include "consensus/log/lane_blocks.h"
#include "consensus/state/batch_tree.h"
#include "consensus/state/position_ring.h"

namespace slotlog::consensus {

// This replica's log: it stores batches, commits them and tells the lanes, and applies the rule
// that what both peers report committed is committed.
class Ledger {
 public:
  Ledger(Context& context, LaneBlocks& lanes, const SessionTable& table);

  [[nodiscard]] const LogTip& get_tip() const { return tree_.get_root(); }
  [[nodiscard]] const Position& get_committed() const { return tree_.get_root().position; }
  // The total size of the committed batch records.
  [[nodiscard]] std::uint64_t get_log_size() const { return log_size_; }
  [[nodiscard]] const Registry& get_registry() const { return registry_; }
  [[nodiscard]] bool is_store_full() const;
  [[nodiscard]] const BatchTree& get_tree() const { return tree_; }
  BatchTree& get_tree() { return tree_; }

  // Makes the lanes' blocks extend `base`, which the tree contains. See LaneBlocks::resume_lanes().
  void rebase_lanes(const Position& base, ByteSpan ranges = {});
  // Whether the log up to `position` has an operator's command above the committed position.
  [[nodiscard]] bool has_uncommitted_command(const Position& position);
  // Stores the batch of `cut`, which LaneBlocks::collect_blocks() has just found complete and whose
  // parent the tree contains. Returns nothing if the store is full.
  std::optional<LogTip> append_cut(const Propose& cut);
  // Stores a verified batch after `parent`, which the tree contains. False if the store is full.
  bool append_batch(const Position& parent, const DigestedBatch& batch);

  // Commits up to `position`. False if it is above the committed position and not in the tree.
  bool commit_position(const Position& position);

  void add_commit_report(ReplicaId source, const Position& position);
  [[nodiscard]] const Position& get_highest_report(ReplicaId source) const {
    return highest_reports_[source];
  }
  [[nodiscard]] bool has_report(ReplicaId source, const Position& position) const {
    return reports_[source].contains(position);
  }
  [[nodiscard]] std::uint64_t count_missing_batches() const {
    const std::uint64_t reported = std::max(highest_reports_[context_.peers[0]].batch_number,
                                            highest_reports_[context_.peers[1]].batch_number);
    return reported - std::min(reported, get_committed().batch_number);
  }
  // Forgets the highest reports, which a liar may have inflated. Heartbeats repeat the true ones.
  void reset_view() { highest_reports_ = {}; }
  // Forgets each report that the other peer has not matched.
  void clear_reports();
  void commit_reported() { commit_position(reported_by_both_); }

 private:
  void add_node(const Position& parent, const BatchHeader& header, BatchHandle handle);
  void mark_reported(ReplicaId source, const Position& position);
  void commit_batch(const BatchTree::Node& node);
  void collect_commands(const DigestedBatch& batch);
  void apply_commands();

  Context& context_;
  LaneBlocks& lanes_;
  BatchTree tree_;
  std::uint64_t log_size_;
  Registry registry_;
  bool has_failed_append_ = false;

  PerReplica<PositionRing> reports_;
  PerReplica<Position> highest_reports_;
  Position reported_by_both_;

  std::vector<const BatchTree::Node*> path_;
  std::vector<BatchTree::Node> committing_nodes_;
  // The encoded CommitCommands of the batch that is being committed.
  ByteVector commands_;
};

}  // namespace slotlog::consensus
