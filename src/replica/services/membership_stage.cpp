#include "replica/services/membership_stage.h"

namespace slotlog::replica {

using namespace protocol;

constexpr Duration kPlanInterval = membership::Agent::kQueryInterval / 2;

std::size_t MembershipStage::run_pass(MonotonicTime now) {
  if (now < plan_time_) return 0;
  plan_time_ = now + kPlanInterval;
  const membership::Observation observation = agent_->get_observation();
  // This replica must verify the keys of every change that it reports on.
  if (!keys_->load_changes(observation.config->membership_changes.size())) return 0;
  const RegistryPointer registry = channels_->registry.get_registry();
  const consensus::Status status = status_->get_core_status(now);
  const membership::Plan plan =
      planner_.make_plan(observation, *registry,
                         {status.is_live && status.membership == consensus::Membership::kMember,
                          status.view, status.committed},
                         now);
  const AdminCommand command{.action = AdminAction::kChangeMembership,
                             .subject = kDiscardsEngineRecords,
                             .key = plan.report.proposal};
  keys_->set_derived_command(plan.derived ? std::optional(command) : std::nullopt);
  agent_->set_report(plan.report);
  if (plan.certified) agent_->add_change(*plan.certified);
  if (!plan.derived || !plan.is_agreed) return 0;
  const ByteVector message = encode_change(*plan.derived);
  LaneChannel& lane = *channels_->lanes.front();
  if (lane.commands.push_value(CommandRequest{
          {registry->get_command_count() + 1, kDerivedCommandSigner, command}, message})) {
    lane.poller->wake();
  }
  return 0;
}

}  // namespace slotlog::replica
