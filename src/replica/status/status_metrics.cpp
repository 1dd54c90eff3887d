#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>

#include "base/metrics_text.h"
#include "link/rdma/host.h"
#include "protocol/view.h"
#include "replica/status/market_digests.h"
#include "replica/status/status_report.h"

namespace slotlog::replica {
namespace {

void add_sources(MetricsText& metrics, std::string_view name, std::string_view help,
                 const SourceCounts& table) {
  metrics.start_family(name, help);
  for (const auto& [source, counts] : table) {
    for (const auto& [reason, count] : counts) {
      metrics.add_sample(fmt::format(R"(source="{}",reason="{}")", format_identity(source), reason),
                         count);
    }
  }
}

void add_core_metrics(const StatusReport& report, MetricsText& metrics) {
  const consensus::Status& core = report.core;
  metrics.add_metric("live", "Whether the replica acknowledges commits.", core.is_live ? 1 : 0);
  metrics.add_states("state", "The replica's part in the view.", core.membership,
                     consensus::Membership::kRecovering, get_membership_name);
  metrics.add_states("path", "How the view commits.", core.path, consensus::Path::kNone,
                     get_path_name);
  metrics.add_metric("view", "The view number.", get_value(core.view));
  metrics.add_metric("leader", "The leader's id.", get_value(get_leader(core.view)));
  metrics.add_metric("view_changes_total", "View changes since the start.", core.view_change_count);
  metrics.add_metric("retractions_total", "Retractions of unprepared votes since the start.",
                     core.retraction_count);
  metrics.add_metric("failure_timeout_seconds", "The adaptive failure timeout.",
                     Seconds(core.timeout).count());
  metrics.add_metric("invalid_client_signatures_total", "Signed resends that failed verification.",
                     core.invalid_client_signatures);
  metrics.add_metric("lag_batches", "Batches that a peer reports committed and this replica lacks.",
                     core.lag_batch_count);
  metrics.start_family("memnode_up", "Whether a memory node answers this replica.");
  for (const protocol::MemnodeId node : protocol::kMemnodeIds) {
    const bool is_linked =
        !report.health.missing_links.contains({link::Role::kMemnode, get_value(node)});
    metrics.add_sample(fmt::format(R"(memnode="{}")", get_value(node)),
                       core.is_memnode_answering[node] && is_linked ? 1 : 0);
  }
  metrics.start_family("suspicions_total", "Timeouts and persistent slowness of a peer.");
  for (const protocol::ReplicaId peer : protocol::kReplicaIds) {
    if (peer == report.id) continue;
    metrics.add_sample(fmt::format(R"(source="replica-{}")", get_value(peer)),
                       core.peers[peer].suspicions);
  }
}

void add_clock_metrics(const StatusReport& report, MetricsText& metrics) {
  const consensus::ClockStatus& clock = report.core.clock;
  metrics.start_family("clock_offset_seconds", "A peer's wall clock minus this replica's.");
  for (const protocol::ReplicaId peer : protocol::kReplicaIds) {
    if (peer == report.id) continue;
    metrics.add_sample(fmt::format(R"(source="replica-{}")", get_value(peer)),
                       Seconds(clock.peer_offsets[peer]).count());
  }
  metrics.add_metric("clock_deferred_step_seconds",
                     "A forward step of the system clock that is not applied yet.",
                     Seconds(clock.deferred_step).count());
  metrics.add_metric("log_time_lead_seconds",
                     "How far log time is ahead of this replica's clock, if over a second.",
                     Seconds(clock.log_time_lead).count());
}

void add_storage_metrics(const storage::StorageStatus& storage, MetricsText& metrics) {
  metrics.add_metric("first_index", "The index of the oldest retained entry.",
                     get_value(storage.first_index));
  metrics.add_metric("committed_index", "The index of the last committed entry.",
                     get_value(storage.committed_index));
  metrics.add_metric("durable_index", "The index of the last entry in a synced segment.",
                     get_value(storage.durable_index));
  metrics.add_metric("damaged_segments", "Segments that await repair.",
                     storage.damaged_segment_count);
  metrics.add_metric("repaired_segments_total", "Segments repaired from peers since the start.",
                     storage.repaired_segment_count);
  metrics.add_metric("backfilling", "Whether the replica fetches entries before its log's start.",
                     storage.is_backfilling ? 1 : 0);
}

void add_disk_metrics(const storage::StorageStatus& storage, MetricsText& metrics) {
  metrics.add_metric("disk_error", "Whether writes to the disk fail.",
                     storage.disk_error.empty() ? 0 : 1);
  metrics.add_metric("disk_headroom_bytes", "What the log may grow by before orders are refused.",
                     storage.disk_space.headroom_bytes);
  metrics.add_states("disk_level",
                     "The disk's space against the warning threshold and the reserve.",
                     storage.disk_space.level, storage::DiskLevel::kFull, get_disk_level_name);
}

void add_retention_metrics(const storage::RetentionStatus& retention, MetricsText& metrics) {
  metrics.add_metric("segment_bytes", "The size of the closed segments.", retention.segment_bytes);
  metrics.add_metric("trimmed_segments_total", "Segments removed by retention since the start.",
                     retention.trimmed_segment_count);
  metrics.add_metric("retention_error", "Whether archiving or removing a segment fails.",
                     retention.error.empty() ? 0 : 1);
  if (retention.limit != storage::kNoRetentionLimit) {
    metrics.add_metric("retention_limit_index",
                       "The last entry that the engine's snapshots allow to be trimmed.",
                       get_value(retention.limit));
  }
}

void add_day_metrics(const StatusReport& report, MetricsText& metrics) {
  const protocol::TradingDay day =
      get_effective_day(report.health.initial_config, *report.registry);
  metrics.add_metric("rules_version", "The engines' rules version.",
                     report.registry->get_engine_ledger().rules_version);
  metrics.add_metric("day", "The number of the trading day.", day.number);
  metrics.add_states("trading", "Whether an operator has halted trading.", day.state,
                     protocol::TradingState::kHalted, protocol::get_state_name);
  metrics.add_metric("certified_index", "The last entry of the newest certified checkpoint.",
                     get_value(report.storage.certified_index));
  if (const auto range = report.storage.retention.archived_range) {
    metrics.add_metric("archived_index", "The last entry that archive_command has stored.",
                       get_value(range->last));
  }
}

void add_engine_metrics(const protocol::EngineReport& engine, MetricsText& metrics) {
  metrics.add_states("engine_state", "The state of this replica's engine.", engine.state,
                     protocol::EngineState::kUnreachable, protocol::get_engine_state_name);
  metrics.add_metric("engine_applied_index", "The last entry that the engine has applied.",
                     get_value(engine.applied_index));
  metrics.add_metric("engine_snapshot_index", "The engine's newest accepted snapshot.",
                     get_value(engine.snapshot_index));
  metrics.add_metric("engine_snapshot_bytes", "The size of the engine's stored snapshots.",
                     engine.snapshot_bytes);
  metrics.add_metric("engine_output_bytes", "The size of the engine's stored output.",
                     engine.output_bytes);
  metrics.add_metric("engine_state_version", "The application's version of its state.",
                     engine.state_version);
  metrics.add_metric("engine_peers", "The other engines that the engine hears from.",
                     unsigned{engine.peer_count});
  metrics.add_metric("engine_divergences_total",
                     "How often the other two engines accepted another snapshot.",
                     engine.divergence_count);
}

// The text format escapes only these three characters of a label value.
std::string escape_label_value(std::string text) {
  boost::replace_all(text, "\\", R"(\\)");
  boost::replace_all(text, "\"", R"(\")");
  boost::replace_all(text, "\n", R"(\n)");
  return text;
}

void add_health_metrics(const HealthReport& health, MetricsText& metrics) {
  metrics.add_metric("missing_links", "Nodes that this replica dials and has no link to.",
                     health.missing_links.size());
  metrics.add_metric("lost_paths", "Files that a restart needs and that were removed or replaced.",
                     health.files.lost_paths.size());
  metrics.add_metric("disk_stalled", "Whether the disk has stopped syncing committed entries.",
                     health.is_disk_stalled ? 1 : 0);
  metrics.add_metric("sessions", "Sessions that are attached and not silent.",
                     health.active_slot_count);
  metrics.start_family("setting", "A setting that must be equal on all nodes.");
  for (const auto& [key, value] : health.shared_settings) {
    metrics.add_sample(fmt::format(R"(key="{}",value="{}")", key, escape_label_value(value)), 1);
  }
}

void add_market_metrics(const StatusReport& report, MetricsText& metrics) {
  if (report.health.initial_config == nullptr) return;
  auto values = compute_market_digests(*report.health.initial_config, *report.registry);
  values["day"] = report.registry->get_day().number;
  values["trading"] =
      get_value(get_effective_day(report.health.initial_config, *report.registry).state);
  metrics.start_family("market_state", "A value that must be equal in all partitions of a market.");
  for (const auto& [topic, value] : values) {
    metrics.add_sample(fmt::format(R"(topic="{}")", topic), value);
  }
}

void add_rdma_metrics(const link::RdmaCounts& counts, MetricsText& metrics) {
  if (counts.post_count == 0) return;
  metrics.add_metric("rdma_posts_total", "RDMA writes posted.", counts.post_count);
  metrics.add_metric("rdma_completions_total", "RDMA completions collected.",
                     counts.completion_count);
  metrics.add_metric("rdma_written_bytes_total", "Ring bytes written by RDMA.", counts.byte_count);
}

}  // namespace

std::string format_metrics(const StatusReport& report) {
  MetricsText metrics;
  add_core_metrics(report, metrics);
  add_clock_metrics(report, metrics);
  metrics.add_histogram("commit_latency_seconds",
                        "From reading an order to acknowledging it, for one order in 64.",
                        report.commit_latency);
  add_storage_metrics(report.storage, metrics);
  add_disk_metrics(report.storage, metrics);
  add_retention_metrics(report.storage.retention, metrics);
  add_health_metrics(report.health, metrics);
  add_rdma_metrics(link::get_rdma_counts(), metrics);
  add_day_metrics(report, metrics);
  add_market_metrics(report, metrics);
  if (report.engine) add_engine_metrics(report.engine->report, metrics);
  add_sources(metrics, "refused_slots_total", "Ring records that failed validation.",
              report.refused_slots);
  add_sources(metrics, "refused_messages_total", "Valid records whose message was refused.",
              report.refused_messages);
  if (report.engine) {
    add_sources(metrics, "engine_refused_slots_total",
                "Ring records that the engine found invalid.", report.engine->refused_slots);
    add_sources(metrics, "engine_refused_messages_total",
                "Valid records whose message the engine refused.", report.engine->refused_messages);
  }
  return metrics.get_text();
}

}  // namespace slotlog::replica
