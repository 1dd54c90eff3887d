#include "membership/change_planner.h"

#include <algorithm>

#include "config/membership.h"
#include "protocol/view.h"

namespace slotlog::membership {
namespace {

using namespace protocol;
using link::Role;

std::uint64_t get_number(const Observation& observation) {
  return observation.config->membership_changes.size();
}

// Null unless `peer` has the same membership.
const MembershipAnswer* find_peer_answer(const Observation& observation, ReplicaId peer) {
  const std::optional<MembershipAnswer>& answer = observation.replicas[peer];
  const std::uint64_t number = get_number(observation);
  return answer && answer->number == number && answer->replica.number == number ? &*answer
                                                                                : nullptr;
}

// Whether two memory nodes enforce this membership and satisfy `predicate`. One that has lost its
// state since its answer may have lost the fence too, which the other's node epochs show.
template <class Predicate>
bool has_memnode_quorum(const Observation& observation, const Predicate& predicate) {
  const auto find_report = [&](MemnodeId node) -> const MemnodeReport* {
    const std::optional<MembershipAnswer>& answer = observation.memnodes[node];
    const std::uint64_t number = get_number(observation);
    return answer && answer->number == number && answer->memnode.number == number &&
                   answer->memnode.is_ready && predicate(*answer)
               ? &answer->memnode
               : nullptr;
  };
  return std::ranges::any_of(kMemnodeIds, [&](MemnodeId node) {
    const MemnodeId next = kMemnodeIds[(get_value(node) + 1) % kMemnodeCount];
    const MemnodeReport* first = find_report(node);
    const MemnodeReport* second = find_report(next);
    return first != nullptr && second != nullptr &&
           second->node_epochs[node] <= first->node_epochs[node] &&
           first->node_epochs[next] <= second->node_epochs[next];
  });
}

// Whether the reporter has lost `node` and reaches `spare`.
bool permits_promotion(const Reachability& reachability, const link::PeerIdentity& node,
                       std::size_t spare) {
  const auto& flags = node.role == Role::kReplica ? reachability.is_replica_lost.values
                                                  : reachability.is_memnode_lost.values;
  return flags.at(node.id) && (reachability.reached_spares >> spare & 1) != 0;
}

}  // namespace

Plan ChangePlanner::make_plan(const Observation& observation, const Registry& registry,
                              const LogState& log, MonotonicTime now) {
  const config::ClusterConfig& config = *observation.config;
  const std::uint64_t number = get_number(observation);
  Plan plan{.report = {.number = number}};
  const std::uint64_t logged_count = registry.count_changes(config.generation);
  if (logged_count > number) certify_change(observation, registry.get_change(number + 1), plan);
  if (logged_count != number) return plan;
  if (config::find_pending_change(config) == nullptr) {
    plan.derived = derive_promotion(observation);
  } else if (log.committed.next_index > registry.get_last_index()) {
    plan.derived = derive_finish(observation, log, plan);
  }
  if (plan.derived) plan.report.proposal = crypto::compute_digest({encode_change(*plan.derived)});
  plan.is_agreed = check_agreement(observation, log, plan.report.proposal, now);
  return plan;
}

void ChangePlanner::certify_change(const Observation& observation, const MembershipChange& change,
                                   Plan& plan) const {
  const config::ClusterConfig& config = *observation.config;
  plan.report.signature =
      keyring_->sign_statement(make_change_statement(config.get_cluster_id(), change));
  for (const ReplicaId peer : list_peers(id_)) {
    const MembershipAnswer* answer = find_peer_answer(observation, peer);
    if (answer == nullptr) continue;
    const CertifiedChange certified{
        change, {id_, peer}, {plan.report.signature, answer->replica.signature}};
    if (config::verify_change(config, certified)) plan.certified = certified;
  }
}

// The former key must have started no view above `last_view`, and never start one, because the
// nodes will ignore such a view. Its holder may be correct, partitioned, and paired with a liar. It
// starts a view only after two memory nodes have stored the seal, so one of any two that have since
// fenced it shows that seal.
//
// Its checkpoints end at the higher of the two members' committed batches. The other member may
// lie, so that number counts only once this replica has reached it.
std::optional<MembershipChange> ChangePlanner::derive_finish(const Observation& observation,
                                                             const LogState& log, Plan& plan) {
  const config::ClusterConfig& config = *observation.config;
  const auto fenced = static_cast<ReplicaId>(config::find_pending_change(config)->id);
  const auto has_no_later_seal = [&](const MembershipAnswer& answer) {
    return answer.memnode.fenced_seal_view <= log.view;
  };
  if (!log.is_working || fenced == id_ || is_member(log.view, fenced) ||
      !has_memnode_quorum(observation, has_no_later_seal)) {
    return std::nullopt;
  }
  const std::uint64_t committed_number = log.committed.position.batch_number;
  if (exclusion_.number != plan.report.number || exclusion_.exclusion_view != log.view) {
    exclusion_ = {.number = plan.report.number,
                  .exclusion_view = log.view,
                  .exclusion_batch_number = committed_number};
  }
  plan.report = exclusion_;
  const MembershipAnswer* partner = find_peer_answer(observation, get_third_replica(id_, fenced));
  if (partner == nullptr || partner->replica.exclusion_view != log.view ||
      partner->replica.exclusion_batch_number > committed_number) {
    return std::nullopt;
  }
  MembershipChange change =
      config::make_change(config, ChangeKind::kFinishReplica, get_value(fenced));
  change.last_view = log.view;
  change.last_batch_number =
      std::max(exclusion_.exclusion_batch_number, partner->replica.exclusion_batch_number);
  return change;
}

// The replica of a lost host goes first, because its successor needs longer to join.
std::optional<MembershipChange> ChangePlanner::derive_promotion(
    const Observation& observation) const {
  const config::ClusterConfig& config = *observation.config;
  if (config::is_in_maintenance(config)) return std::nullopt;
  std::vector<link::PeerIdentity> nodes = config::list_nodes();
  std::ranges::sort(nodes);
  for (const link::PeerIdentity& node : nodes) {
    for (std::size_t rank = 0; rank < config.spares.size(); ++rank) {
      // The partitions of a lost host prefer different spares.
      const std::size_t spare = (config.settings.partition + rank) % config.spares.size();
      const config::SeatHolder* holder =
          config::find_unused_node(config, config.spares[spare], node.role);
      const auto permits = [&](const MembershipAnswer& answer) {
        return permits_promotion(answer.reachability, node, spare);
      };
      const auto has_permitted = [&](ReplicaId peer) {
        const MembershipAnswer* answer = find_peer_answer(observation, peer);
        return answer != nullptr && permits(*answer);
      };
      if (holder != nullptr && permits_promotion(observation.reachability, node, spare) &&
          has_memnode_quorum(observation, permits) &&
          std::ranges::any_of(list_peers(id_), has_permitted)) {
        return config::make_replacement(config, node, *holder);
      }
    }
  }
  return std::nullopt;
}

// A command that a member refuses makes its submitter suspect that member.
bool ChangePlanner::check_agreement(const Observation& observation, const LogState& log,
                                    const crypto::Digest& proposal, MonotonicTime now) {
  const auto agrees = [&](ReplicaId peer) {
    const MembershipAnswer* answer = find_peer_answer(observation, peer);
    return answer != nullptr && answer->replica.proposal == proposal;
  };
  if (proposal == crypto::Digest{} || std::ranges::none_of(list_peers(id_), agrees)) {
    agreed_proposal_ = {};
    return false;
  }
  if (std::exchange(agreed_proposal_, proposal) != proposal) agreement_time_ = now;
  return log.is_working && (now >= agreement_time_ + kAgreementTimeout ||
                            std::ranges::all_of(list_peers(id_), [&](ReplicaId peer) {
                              return !is_member(log.view, peer) || agrees(peer);
                            }));
}

}  // namespace slotlog::membership
