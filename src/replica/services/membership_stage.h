#pragma once

#include "membership/agent.h"
#include "membership/change_planner.h"
#include "replica/runtime/channels.h"
#include "replica/runtime/stage_thread.h"
#include "replica/services/key_store.h"
#include "replica/status/shared_status.h"

namespace slotlog::replica {

// Signs the committed changes of the membership, and submits those that the replica derives. It
// shares its thread with the OperatorStage, because one thread writes the queue of commands.
class MembershipStage final : public Stage {
 public:
  // The references must outlive this object.
  MembershipStage(protocol::ReplicaId id, membership::Agent& agent, KeyStore& keys,
                  Channels& channels, const SharedStatus& status)
      : agent_(&agent), keys_(&keys), channels_(&channels), status_(&status), planner_(id, keys) {}
  ~MembershipStage() override { agent_->set_report(protocol::ReplicaReport{}); }

  std::size_t run_pass(MonotonicTime now) override;
  [[nodiscard]] MonotonicTime get_next_deadline() const override { return plan_time_; }

 private:
  membership::Agent* agent_;
  KeyStore* keys_;
  Channels* channels_;
  const SharedStatus* status_;
  membership::ChangePlanner planner_;
  MonotonicTime plan_time_{};
};

}  // namespace slotlog::replica
