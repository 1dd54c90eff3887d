#pragma once

#include <mutex>
#include <optional>
#include <string>

#include "base/time.h"
#include "link/identity.h"
#include "protocol/service_messages.h"
#include "replica/runtime/channels.h"
#include "replica/status/source_counts.h"

namespace slotlog::replica {

struct EngineSummary {
  // Its `error` is empty.
  protocol::EngineReport report;
  std::string error;
  // The latest in the log.
  std::optional<protocol::EngineDeclaration> declaration;
  SourceCounts refused_slots;
  SourceCounts refused_messages;
};

// Handles what the replica's own engine sends besides its subscription.
class EngineMonitor {
 public:
  // The references must outlive this object.
  EngineMonitor(protocol::ReplicaId id, Channels& channels)
      : engine_{link::Role::kEngine, get_value(id)},
        ordering_(&channels.ordering),
        command_lane_(channels.lanes.front().get()),
        registry_(&channels.registry),
        catch_up_(&channels.catch_up) {}

  // A delivery stage. They ignore any other `peer`.
  void handle_request(const link::PeerIdentity& peer, const protocol::TimerDue& request);
  void handle_request(const link::PeerIdentity& peer, const protocol::RecordSubmission& submission);
  void handle_request(const link::PeerIdentity& peer, const protocol::EngineReport& report);
  void handle_request(const link::PeerIdentity& peer, const protocol::EngineRefusals& refusals);
  // The replica has refused a subscription, because it has trimmed `next_index`.
  void handle_trimmed_index(const link::PeerIdentity& peer, protocol::LogIndex next_index);
  void handle_closed_link(const link::PeerIdentity& peer);

  // Any thread.
  [[nodiscard]] protocol::ProgressAnswer answer_query(const protocol::ProgressQuery& query) const;
  // Any thread. Nothing if no engine reports and none `has_files`.
  [[nodiscard]] std::optional<EngineSummary> get_summary(bool has_files) const;

 private:
  link::PeerIdentity engine_;
  OrderingChannel* ordering_;
  LaneChannel* command_lane_;
  const SharedRegistry* registry_;
  const CatchUpMonitor* catch_up_;
  mutable std::mutex mutex_;
  EngineSummary summary_;
  MonotonicTime expiry_time_ = MonotonicTime::min();
  // An engine without its next entry has no link to report on, but repeats its subscription.
  MonotonicTime refusal_expiry_time_ = MonotonicTime::min();
  protocol::LogIndex refused_index_{};
};

}  // namespace slotlog::replica
