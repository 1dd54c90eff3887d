#include "storage/offline/recovery_plan.h"

#include <algorithm>
#include <numeric>

#include "protocol/view.h"

namespace slotlog::storage {
namespace {

using namespace protocol;

// Makes the plan for one source.
class PlanBuilder {
 public:
  PlanBuilder(const StoppedReplicas& replicas, const PerReplica<std::string>& damage,
              const RecoveryEvidence& evidence, ReplicaId source)
      : replicas_(replicas), evidence_(evidence), source_(*replicas[source]) {
    plan_.source = source;
    plan_.start = source_.get_log_start();
    for (const ReplicaId id : kReplicaIds)
      plan_.replicas[id] = {damage[id], replicas[id]->get_committed_tip()};
  }

  RecoveryPlan build_plan() {
    compare_committed_logs();
    find_proved_prefix();
    compare_votes();
    find_disputes();
    return plan_;
  }

 private:
  // The source's log after a batch. Where that is damaged, a replica with the same prefix has it.
  std::optional<LogTip> find_source_tip(std::uint64_t batch_number) {
    if (const auto tip = source_.find_tip(batch_number)) return tip;
    for (const ReplicaId id : prefix_replicas_) {
      if (batch_number > plan_.replicas[id].committed.position.batch_number) continue;
      if (const auto tip = replicas_[id]->find_tip(batch_number)) return tip;
    }
    return std::nullopt;
  }

  bool is_in_source(const Position& position) {
    const auto tip = find_source_tip(position.batch_number);
    return tip && tip->position == position;
  }

  // A log that ends within the source's damage is neither a prefix nor divergent yet. The search
  // for a missing batch verifies the chain through it.
  void compare_committed_logs() {
    auto order = kReplicaIds;
    std::ranges::stable_sort(order, std::greater(),
                             [&](ReplicaId id) { return plan_.replicas[id].committed.next_index; });
    for (const ReplicaId id : order) {
      RecoveryPlan::Replica& replica = plan_.replicas[id];
      const std::uint64_t batch_number = replica.committed.position.batch_number;
      replica.is_behind_source = source_.has_trimmed(replica.committed.position);
      if (replica.is_behind_source) continue;
      const auto tip = find_source_tip(batch_number);
      if (tip == replica.committed) {
        prefix_replicas_.push_back(id);
      } else {
        replica.is_divergent =
            tip || batch_number > source_.get_claimed_tip().position.batch_number;
      }
    }
    plan_.committed = prefix_replicas_.empty() ? source_.get_committed_tip()
                                               : plan_.replicas[prefix_replicas_.front()].committed;
  }

  void find_proved_prefix() {
    // The log of a converted replica is a copy of the source's.
    std::vector<ReplicaId> witnesses = prefix_replicas_;
    std::erase_if(witnesses, [&](ReplicaId id) { return replicas_[id]->is_converted(); });
    if (witnesses.size() >= 2) proved_ = plan_.replicas[witnesses[1]].committed;
    plan_.committed_twice = witnesses.size() >= 2 ? proved_ : plan_.start;
    const auto& checkpoints = evidence_.get_checkpoints();
    for (auto item = checkpoints.rbegin();
         item != checkpoints.rend() && item->first > proved_.position.batch_number; ++item) {
      const auto tip = find_source_tip(item->first);
      if (tip && tip->position == item->second.position) proved_ = *tip;
    }
    plan_.is_start_proved = !source_.has_trimmed(proved_.position);
    for (RecoveryPlan::Replica& replica : plan_.replicas.values) {
      replica.is_divergent |=
          replica.is_behind_source && !plan_.is_start_proved && replica.committed != LogTip{};
    }
  }

  [[nodiscard]] bool is_voter(ReplicaId id) const {
    return plan_.replicas[id].damage.empty() && !plan_.replicas[id].is_divergent;
  }

  // Whether the source's log holds all of `position` that can have been acknowledged.
  bool is_covered(const Position& position) {
    return position.batch_number <= proved_.position.batch_number || is_in_source(position);
  }

  // Whether the source's log holds every acknowledged order that replica `id` voted for, even if
  // one replica lies. A rank alone proves nothing, because votes are unsigned.
  bool has_acknowledged_votes(ReplicaId id) {
    const RankedPosition claim = replicas_[id]->get_binding_claim();
    if (is_covered(claim.position)) return true;
    // A certificate extends all that was acknowledged in lower views.
    if (std::ranges::any_of(evidence_.get_certified_positions(),
                            [&](const RankedPosition& subject) {
                              return subject.view > claim.view && is_covered(subject.position);
                            })) {
      return true;
    }
    // One of the two peers is correct. Its claim extends all that was acknowledged in lower views,
    // and in its own view if it is a member. A claim in a view without a seal is a lie.
    const bool is_sealed = evidence_.has_sealed_claim(*replicas_[id]);
    return std::ranges::all_of(kReplicaIds, [&](ReplicaId peer) {
      if (peer == id) return true;
      const RankedPosition peer_claim = replicas_[peer]->get_binding_claim();
      return is_voter(peer) && is_covered(peer_claim.position) &&
             (!is_sealed || peer_claim.view > claim.view ||
              (peer_claim.view == claim.view && is_member(claim.view, peer)));
    });
  }

  void compare_votes() {
    std::size_t voter_count = 0;
    std::size_t contradicting_count = 0;
    bool has_all_batches = true;
    bool has_vote_for_tip = false;
    for (const ReplicaId id : kReplicaIds) {
      if (!is_voter(id)) continue;
      ++voter_count;
      StoppedReplica& replica = *replicas_[id];
      const bool has_vote = std::max(replica.get_claim().position.batch_number,
                                     replica.get_committed_tip().position.batch_number) >=
                            plan_.committed.position.batch_number;
      has_vote_for_tip |= has_vote;
      if (!has_vote && id != plan_.source) ++contradicting_count;
      if (has_acknowledged_votes(id)) continue;
      uncovered_replicas_.push_back(id);
      has_all_batches &= replica.has_position(replica.get_binding_claim().position);
    }
    plan_.kept = voter_count >= 2 && has_all_batches ? source_.get_claimed_tip() : plan_.committed;
    plan_.is_contradicted = contradicting_count == 2;
    // Two replicas voted for each committed batch. If no intact one did, one is an old copy.
    plan_.is_lossless = voter_count >= 2 && has_vote_for_tip && uncovered_replicas_.empty() &&
                        !plan_.has_divergence();
  }

  void find_disputes() {
    plan_.undisputed = plan_.kept;
    for (const ReplicaId id : kReplicaIds) {
      RecoveryPlan::Replica& replica = plan_.replicas[id];
      const bool has_other_votes = std::ranges::count(uncovered_replicas_, id) > 0 &&
                                   !is_covered(replicas_[id]->get_claimed_tip().position);
      if (!replica.is_divergent && !has_other_votes) continue;
      const LogTip tip = find_undisputed_tip(id);
      replica.has_conflicting_votes = has_other_votes && tip.next_index < plan_.kept.next_index;
      plan_.undisputed = std::ranges::min(plan_.undisputed, tip, {}, &LogTip::next_index);
    }
  }

  // A binary search, because a position names its whole prefix. A damaged batch lowers the result.
  LogTip find_undisputed_tip(ReplicaId id) {
    LogTip common = proved_;
    for (std::uint64_t last = plan_.kept.position.batch_number;
         common.position.batch_number < last;) {
      const std::uint64_t middle = std::midpoint(last, common.position.batch_number);
      const auto tip = replicas_[id]->find_tip(middle);
      if (tip && tip == find_source_tip(middle)) {
        common = *tip;
      } else {
        last = middle - 1;
      }
    }
    return common;
  }

  const StoppedReplicas& replicas_;
  const RecoveryEvidence& evidence_;
  StoppedReplica& source_;
  RecoveryPlan plan_;
  // Their committed logs are prefixes of the source's log. The longest is first.
  std::vector<ReplicaId> prefix_replicas_;
  // Intact replicas for which has_acknowledged_votes() is false.
  std::vector<ReplicaId> uncovered_replicas_;
  // The prefix of the source's log that two replicas' logs or signatures prove to be committed.
  LogTip proved_;
};

}  // namespace

bool RecoveryPlan::has_divergence() const {
  return std::ranges::any_of(replicas.values, &Replica::is_divergent);
}

bool RecoveryPlan::has_conflicting_votes() const {
  return std::ranges::any_of(replicas.values, &Replica::has_conflicting_votes);
}

std::size_t RecoveryPlan::count_intact_replicas() const {
  return static_cast<std::size_t>(
      std::ranges::count(replicas.values, std::string(), &Replica::damage));
}

RecoveryPlan make_recovery_plan(const StoppedReplicas& replicas,
                                const PerReplica<std::string>& damage,
                                const RecoveryEvidence& evidence, std::optional<ReplicaId> source) {
  std::vector<RecoveryPlan> plans;
  for (const ReplicaId id : kReplicaIds) {
    if (source.value_or(id) == id)
      plans.push_back(PlanBuilder(replicas, damage, evidence, id).build_plan());
  }
  return std::ranges::max(plans, {}, [&](const RecoveryPlan& plan) {
    const StoppedReplica& replica = *replicas[plan.source];
    // Of equal logs, the one that starts first gives the most to a replica that has none.
    return std::tuple(
        plan.is_lossless, plan.committed.next_index,
        plan.is_lossless && evidence.has_sealed_claim(replica) ? get_rank(replica.get_claim())
                                                               : Rank{},
        plan.kept.next_index, replica.has_log(), UINT64_MAX - plan.start.position.batch_number);
  });
}

}  // namespace slotlog::storage
