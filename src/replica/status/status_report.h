#pragma once

#include <map>
#include <string>

#include "protocol/service_messages.h"
#include "replica/runtime/link_registry.h"
#include "replica/services/engine_monitor.h"
#include "replica/status/health_probe.h"
#include "replica/status/shared_status.h"
#include "storage/replica_storage.h"

namespace slotlog::replica {

struct GatewaySummary {
  protocol::GatewayReport report;
  MonotonicTime report_time;
};

// Everything that a replica tells an operator.
struct StatusReport {
  protocol::ReplicaId id{};
  // Its operator keys may be outdated, so `slotlog status` gets only the minimal status.
  bool is_catching_up = false;
  consensus::Status core;
  storage::StorageStatus storage;
  LatencyCounts commit_latency;
  std::string metrics_url;
  // Ring records that failed validation.
  SourceCounts refused_slots;
  // Valid records whose message was refused.
  SourceCounts refused_messages;
  HealthReport health;
  RegistryPointer registry = std::make_shared<const protocol::Registry>();
  // More recent than that of `registry`.
  protocol::EngineLedger engine_ledger;
  std::optional<EngineSummary> engine;
  std::vector<GatewaySummary> gateways;
};

// Any thread may call it. It waits for neither the ordering stage nor the disk.
StatusReport collect_report(protocol::ReplicaId id, const SharedStatus& shared_status,
                            const LinkRegistry& links, const storage::ReplicaStorage& storage);

// The replica's element of `slotlog status --json`. To fit `max_size`, it omits the firms with the
// lowest counts and says how many, and as a last resort the bitmaps of the sessions.
std::string format_status_json(const StatusReport& report, std::size_t max_size);

// The same for a replica that does not serve. It says nothing about the log, the firms or the
// peers.
std::string format_minimal_status(consensus::Membership membership, storage::DiskLevel disk_level,
                                  std::string_view reason, bool lacks_certified_batches = false);

// The Prometheus text format.
std::string format_metrics(const StatusReport& report);

std::string_view get_membership_name(consensus::Membership membership);
std::string_view get_path_name(consensus::Path path);
std::string_view get_disk_level_name(storage::DiskLevel level);

}  // namespace slotlog::replica
