#pragma once

#include "client/availability.h"
#include "client/replica_set.h"
#include "protocol/client_messages.h"

namespace slotlog::client {

// The highest CommittedThrough from each replica.
using CommitReports = protocol::PerReplica<protocol::CommittedThrough>;

// The index that each replica has acknowledged for one order, or for the last order of one batch.
// A prepared acknowledgment is of the view in that replica's entry of `reports`.
class AcknowledgmentSet {
 public:
  // Links may reorder, so a prepared acknowledgment replaces no other.
  void add_acknowledgment(protocol::ReplicaId replica, protocol::LogIndex index,
                          bool is_only_prepared) {
    if (is_only_prepared && has_acknowledgment(replica)) return;
    indexes_[replica] = index;
    only_prepared_.set_replica(replica, is_only_prepared);
  }
  void forget_replica(protocol::ReplicaId replica) { indexes_[replica] = {}; }
  // Call before the replica's view in `reports` changes.
  void forget_uncommitted(protocol::ReplicaId replica, const CommitReports& reports) {
    if (!is_committed_by(replica, reports)) forget_replica(replica);
    only_prepared_.set_replica(replica, false);
  }

  // 0 if the replica has acknowledged nothing.
  [[nodiscard]] protocol::LogIndex get_index(protocol::ReplicaId replica) const {
    return indexes_[replica];
  }
  [[nodiscard]] bool has_acknowledgment(protocol::ReplicaId replica) const {
    return indexes_[replica] != protocol::LogIndex{};
  }
  [[nodiscard]] bool is_empty() const {
    const auto& [first, second, third] = indexes_.values;
    return (get_value(first) | get_value(second) | get_value(third)) == 0;
  }
  [[nodiscard]] bool has_agreement() const {
    return find_agreed_value(indexes_) != protocol::LogIndex{};
  }
  [[nodiscard]] bool is_committed_by(protocol::ReplicaId replica,
                                     const CommitReports& reports) const {
    return !only_prepared_.contains(replica) || indexes_[replica] <= reports[replica].index;
  }
  // A correct replica may have prepared the order at another index in an earlier view.
  [[nodiscard]] bool is_false(protocol::ReplicaId replica, protocol::LogIndex accepted_index,
                              const CommitReports& reports) const {
    return has_acknowledgment(replica) && indexes_[replica] != accepted_index &&
           is_committed_by(replica, reports);
  }

  // The index that two replicas have committed, or all three have prepared in one view; otherwise
  // 0. A committed acknowledgment also counts as a prepared one of any view.
  [[nodiscard]] protocol::LogIndex find_accepted_index(const CommitReports& reports) const {
    const protocol::LogIndex index = find_agreed_value(indexes_);
    if (index == protocol::LogIndex{}) return {};
    unsigned committed_count = 0;
    unsigned prepared_count = 0;
    protocol::View prepared_view{};
    for (const protocol::ReplicaId replica : protocol::kReplicaIds) {
      if (indexes_[replica] != index) continue;
      if (is_committed_by(replica, reports)) {
        ++committed_count;
      } else if (prepared_count == 0 || reports[replica].view == prepared_view) {
        prepared_view = reports[replica].view;
        ++prepared_count;
      }
    }
    const bool is_accepted =
        committed_count >= 2 || committed_count + prepared_count == protocol::kReplicaCount;
    return is_accepted ? index : protocol::LogIndex{};
  }

 private:
  protocol::PerReplica<protocol::LogIndex> indexes_;
  ReplicaSet only_prepared_;
};

}  // namespace slotlog::client
