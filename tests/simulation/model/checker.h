#pragma once

#include <map>
#include <set>

#include "protocol/certificates.h"
#include "protocol/client_messages.h"
#include "simulation/model/event_checker.h"
#include "simulation/model/stored_batch.h"

namespace slotlog::simulation {

// Checks the four promises at every commit and acknowledgment, against the one log that correct
// replicas have committed so far. Each check_*() call throws Violation.
class Checker {
 public:
  struct Entry {
    protocol::Acknowledgment acknowledgment;
    ByteSpan payload;
    protocol::EntryType type{};
  };
  // The last entry of a session slot.
  struct SlotState {
    std::uint64_t generation = 0;
    std::uint64_t sequence = 0;
    bool is_open = false;
  };

  explicit Checker(EventChecker& events) : events_(events) {}

  // The session's own client, or the operator, sent `order` to some replica.
  void record_submission(const protocol::Order& order);
  void record_publication(protocol::ReplicaId replica, const BatchPointer& batch);
  void record_prepared_order(protocol::ReplicaId replica, protocol::View view,
                             const protocol::Acknowledgment& order);
  // A Byzantine replica counts as a holder of every batch.
  void record_byzantine_replica(protocol::ReplicaId replica) { byzantine_replica_ = replica; }

  // These take the actions of correct replicas and correct clients.
  void check_commit(protocol::ReplicaId replica, const BatchPointer& batch);
  void check_acknowledgment(protocol::ReplicaId replica,
                            const protocol::Acknowledgment& acknowledgment) const;
  void check_committed_through(protocol::ReplicaId replica,
                               const protocol::CommittedThrough& committed);
  // An acceptance is final, also if no replica has committed the order yet.
  void check_accepted_commit(const protocol::Order& order, protocol::LogIndex index);
  // A correct replica supports one chain per attempt, and prepares one per view. Returns false if
  // the vote is a repeat.
  static constexpr std::uint64_t kEveryAttempt = UINT64_MAX;
  bool check_vote(protocol::ReplicaId replica, const protocol::RankedPosition& subject,
                  std::uint64_t attempt);
  void check_checkpoint(protocol::ReplicaId replica, const protocol::Checkpoint& checkpoint);

  [[nodiscard]] std::uint64_t get_batch_count() const { return batches_.size(); }
  [[nodiscard]] bool has_uncommitted_acceptance() const { return !accepted_digests_.empty(); }
  // The index that follows a published batch, or else the first.
  [[nodiscard]] protocol::LogIndex get_next_index(const protocol::Position& position) const;
  // Whether `replica` has ever stored the batch at `position` durably.
  [[nodiscard]] bool has_published(protocol::ReplicaId replica,
                                   const protocol::Position& position) const;
  // Whether published batches lead from `ancestor` to `position`, or the two are equal.
  [[nodiscard]] bool is_ancestor(const protocol::Position& ancestor,
                                 const protocol::Position& position) const;
  // The number of views in which a correct replica voted or signed.
  [[nodiscard]] std::uint64_t get_view_count() const { return views_.size(); }
  // The number of later attempts in which a correct replica voted.
  [[nodiscard]] std::uint64_t get_retraction_count() const { return later_attempts_.size(); }
  [[nodiscard]] const std::vector<Entry>& get_entries() const { return entries_; }
  [[nodiscard]] SlotState get_slot_state(protocol::SessionSlot slot) const;

 private:
  void append_batch(const BatchPointer& batch);
  void append_entry(const protocol::Order& order, const protocol::Digest& digest);
  void check_command_sequence(const protocol::Order& entry);
  void check_origin(const protocol::Order& order, const protocol::Digest& digest);
  void check_sequence(const protocol::Order& order);
  [[nodiscard]] const Entry* find_entry(protocol::LogIndex index) const;

  EventChecker& events_;
  std::set<protocol::Digest> submitted_;
  std::map<protocol::Digest, std::set<protocol::ReplicaId>> holders_;
  std::map<protocol::Digest, protocol::LogIndex> next_indexes_;
  // By batch number and chain digest.
  std::map<std::uint64_t, std::map<protocol::Digest, BatchPointer>> published_batches_;
  // The prepared acknowledgments that no CommittedThrough has covered, by their view and index.
  protocol::PerReplica<std::map<protocol::CommittedThrough, protocol::Acknowledgment>>
      prepared_orders_;
  // The orders that clients have accepted beyond `entries_`.
  std::map<protocol::LogIndex, protocol::Digest> accepted_digests_;
  std::optional<protocol::ReplicaId> byzantine_replica_;
  std::vector<BatchPointer> batches_;
  std::vector<Entry> entries_;
  std::uint64_t command_and_tick_count_ = 0;
  std::map<protocol::SessionSlot, SlotState> slots_;
  protocol::PerReplica<std::map<std::pair<protocol::Rank, std::uint64_t>, protocol::Digest>> votes_;
  std::set<protocol::View> views_;
  std::set<std::pair<protocol::View, std::uint64_t>> later_attempts_;
  std::map<std::uint64_t, protocol::Checkpoint> checkpoints_;
};

}  // namespace slotlog::simulation
