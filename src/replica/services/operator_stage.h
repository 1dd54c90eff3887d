#pragma once

#include <functional>

#include "replica/runtime/channels.h"
#include "replica/runtime/stage_thread.h"
#include "replica/services/key_store.h"
#include "replica/status/status_report.h"

namespace slotlog::replica {

// Answers operators and gateways, passes on commands, and writes the ordering stage's events to the
// process's log. It has no deadline, and relies on the periodic passes of a LinkStage on the same
// thread.
class OperatorStage final : public Stage {
 public:
  // The references must outlive this object.
  OperatorStage(Channels& channels, const KeyStore& keys, const SharedStatus& status,
                std::uint64_t halted_generation, std::function<StatusReport()> collect_report)
      : channel_(&channels.control),
        command_lane_(channels.lanes.front().get()),
        registry_(&channels.registry),
        catch_up_(&channels.catch_up),
        standby_(&channels.standby),
        keys_(&keys),
        status_(&status),
        halted_generation_(halted_generation),
        collect_report_(std::move(collect_report)) {}

  std::size_t run_pass(MonotonicTime now) override;

 private:
  struct Connection {
    LinkLease link;
    // As of its opening, or of the arrival of the first GatewayUserQuery with `round`.
    FreshnessTracker freshness;
    std::uint64_t round = 0;
  };

  std::size_t answer_request(Connection& connection);
  void handle_request(Connection& connection, const protocol::StatusRequest& request);
  void handle_request(Connection& connection, const protocol::CommandRequest& request);
  void handle_request(Connection& connection, const protocol::GatewayReport& report);
  void handle_request(Connection& connection, const protocol::RouteQuery& query);
  template <class Query>
  void handle_request(Connection& connection, const Query& query);
  std::size_t log_events();

  ControlChannel* channel_;
  LaneChannel* command_lane_;
  const SharedRegistry* registry_;
  const CatchUpMonitor* catch_up_;
  const StandbyProgress* standby_;
  const KeyStore* keys_;
  const SharedStatus* status_;
  std::uint64_t halted_generation_;
  std::function<StatusReport()> collect_report_;
  std::vector<Connection> connections_;
  // The most recently heard comes last.
  std::vector<GatewaySummary> gateways_;
  ring::ReadBuffer read_buffer_{2 * kMaxOperatorMessageSize};
  ByteVector buffer_;
};

}  // namespace slotlog::replica
