#pragma once

#include "consensus/agreement/stored_cut.h"
#include "consensus/log/ledger.h"
#include "consensus/peers/register_client.h"

namespace slotlog::consensus {

// The tail broadcast of a view: the leader proposes cuts of its lanes' blocks, and each member
// votes for them. In a full view it also prepares and commits them, or retracts its unprepared
// votes.
class Voting {
 public:
  Voting(Context& context, Ledger& ledger, LaneBlocks& lanes, RegisterClient& registers)
      : context_(context), ledger_(ledger), lanes_(lanes), registers_(registers) {}

  void reset_view();
  // Votes for the start position, whose certificate is stored.
  void start_view(const Position& start);

  void handle_proposal(ReplicaId source, const Propose& cut);
  void handle_vote(ReplicaId source, const Vote& vote);
  void handle_prepared(ReplicaId source, const Prepared& prepared);
  void handle_retract(ReplicaId source, const Retract& retract);
  // Requests a retraction, unless one is deferred.
  void handle_missing_order(const MissingOrder& report);

  // The rest requires Phase::kActive.

  // Sends and repeats Retract, and enters the next attempt when both peers have sent theirs.
  void advance_retraction();
  // It has sent Retract in this attempt.
  [[nodiscard]] bool is_retracting() const {
    return retract_ && retract_->attempt == context_.attempt;
  }

  // The lanes are suspended while the voted log has an uncommitted operator's command, so that
  // every later entry is admitted under that command. This resumes them once that log has
  // committed.
  void resume_after_command();
  // `commit_latency` paces batches over a long round trip.
  void propose_batches(Duration commit_latency);
  // Votes for the proposals whose blocks the lanes have now reported.
  void vote_for_waiting_cuts();
  // Sends the newest vote and prepared position, and has the lanes acknowledge what is prepared.
  void send_positions();
  // Commits what all three replicas have prepared.
  void commit_prepared();
  // Repairs the loss of this replica's newest vote or prepared position.
  void repeat_positions(ReplicaId peer);

  [[nodiscard]] const Position& get_start() const { return start_; }
  [[nodiscard]] const Position& get_voted() const { return tip_.position; }
  [[nodiscard]] bool has_voted_for(const Position& position) const {
    return voted_log_.contains(position);
  }
  // The one member that `batch_number` waits for, if there is exactly one.
  [[nodiscard]] std::optional<ReplicaId> find_late_member(std::uint64_t batch_number) const;

 private:
  struct Peer {
    PrefixTracker voted;
    PrefixTracker prepared;
    // In this attempt: whether it has sent a vote, and the position of its Retract.
    bool has_voted = false;
    std::optional<Position> retracted;
    // The leader resends proposals when `voted` has stayed at `stalled_end` since `stall_time`.
    std::uint64_t stalled_end = 0;
    MonotonicTime stall_time;
  };

  struct UnsyncedPrepare {
    std::uint64_t group_number = 0;
    std::uint64_t prepared_end = 0;
  };

  [[nodiscard]] bool is_from_member(ReplicaId source, View view) const;
  [[nodiscard]] bool uses_matching() const;
  [[nodiscard]] std::uint64_t count_uncommitted() const;
  [[nodiscard]] bool has_reached_byte_limit() const;
  bool propose_batch();
  // Stores a complete cut, and records the vote. False if the store is full.
  bool append_cut(const Propose& cut);
  // Votes for the cut or refuses it. False if it has to wait for a block or for space.
  bool vote_for_cut(const Propose& cut);
  void record_vote(const LogTip& tip);
  void prepare_voted();
  // One past the batch number that this replica has prepared durably; 0 if there is none.
  std::uint64_t find_durable_prepared_end();
  void resend_proposals(ReplicaId peer);
  // Continues the voted log from `start`, which the tree contains.
  void start_attempt(const Position& start);
  [[nodiscard]] Vote make_vote() const { return {context_.vote_record.voted, context_.attempt}; }

  // voting_retraction.cpp
  // No retraction removes this position.
  [[nodiscard]] const Position& get_retained_position() const;
  [[nodiscard]] bool may_retract();
  void cut_back_voted_log();

  Context& context_;
  Ledger& ledger_;
  LaneBlocks& lanes_;
  RegisterClient& registers_;

  Position start_;
  LogTip tip_;
  // The newest positions of this view's voted log, none below `start_`.
  PositionRing voted_log_;
  PerReplica<Peer> peers_;
  bool has_unsent_vote_ = false;
  // One past the prepared batch number; 0 if there is none in this view.
  std::uint64_t prepared_end_ = 0;
  // With a store on disk: the group that holds the view's start, the values of `prepared_end_` that
  // wait for their sync, and the last that is synced.
  std::uint64_t start_group_number_ = 0;
  std::deque<UnsyncedPrepare> unsynced_prepares_;
  std::uint64_t synced_prepared_end_ = 0;
  MonotonicTime last_proposal_time_;
  MonotonicTime store_retry_time_;
  MonotonicTime last_match_vote_time_;
  // On the leader, its uncommitted cuts. On a follower, those after `tip_`. Consecutive.
  std::deque<StoredCut> cuts_;

  // Set by the inputs of one pass: this replica cannot vote for the leader's next cut.
  bool needs_retraction_ = false;
  // The last one sent in this view.
  std::optional<Retract> retract_;
  MonotonicTime retract_time_;
  MonotonicTime attempt_time_;
  std::uint64_t attempt_start_number_ = 0;
};

}  // namespace slotlog::consensus
