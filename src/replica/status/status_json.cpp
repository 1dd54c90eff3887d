#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/hex.h"
#include "protocol/view.h"
#include "replica/status/market_digests.h"
#include "replica/status/status_report.h"

namespace slotlog::replica {
namespace {

using Json = nlohmann::ordered_json;
using Source = SourceCounts::value_type;

// Of one table. Json takes quadratic time for an object's keys, and `status` refuses more.
constexpr std::size_t kMaxSourceCount = 1024;

// Nodes first, then the firms with the most counts that prove a fault, then the highest totals.
auto get_priority(const Source* source) {
  std::uint64_t fault_count = 0;
  std::uint64_t total_count = 0;
  for (const auto& [kind, count] : source->second) {
    total_count += count;
    if (kind == "malformed" || kind == "stale") fault_count += count;
  }
  return std::tuple(source->first.role != link::Role::kFirm, fault_count, total_count);
}

Json make_source_json(const SourceCounts& table, std::size_t max_source_count) {
  std::vector<const Source*> sources;
  for (const Source& source : table) sources.push_back(&source);
  if (sources.size() > max_source_count) {
    std::ranges::stable_sort(sources, std::greater(), get_priority);
    sources.resize(max_source_count);
  }
  Json json = Json::object();
  for (const Source* source : sources) {
    Json& counts = json[link::format_identity(source->first)];
    for (const auto& [kind, count] : source->second) counts[std::string(kind)] = count;
  }
  return json;
}

template <class Report>
std::size_t count_sources(const Report& report) {
  return report.refused_slots.size() + report.refused_messages.size();
}

// Returns how many sources it has omitted.
template <class Report>
std::size_t add_refusals(const Report& report, std::size_t max_source_count, Json& json) {
  const Json slots = make_source_json(report.refused_slots, max_source_count);
  const Json messages = make_source_json(report.refused_messages, max_source_count);
  json["refused_slots"] = slots;
  json["refused_messages"] = messages;
  return count_sources(report) - slots.size() - messages.size();
}

// Empty while the clocks and the log agree.
std::string describe_clock_problems(const consensus::ClockStatus& clock) {
  std::vector<std::string> problems;
  for (const protocol::ReplicaId peer : protocol::kReplicaIds) {
    if (!clock.is_peer_skewed[peer]) continue;
    problems.push_back(fmt::format("the clock of replica-{} differs from this one's by {:+.1f} s",
                                   get_value(peer), Seconds(clock.peer_offsets[peer]).count()));
  }
  if (clock.deferred_step != Duration{}) {
    problems.push_back(
        fmt::format("the system clock stepped by {:+.1f} s, which is not applied yet",
                    Seconds(clock.deferred_step).count()));
  }
  if (clock.log_time_lead != Duration{}) {
    problems.push_back(fmt::format("log time is {:.1f} s ahead of this replica's clock",
                                   Seconds(clock.log_time_lead).count()));
  }
  return fmt::to_string(fmt::join(problems, "; "));
}

Json make_summary_json(const StatusReport& report) {
  const consensus::Status& core = report.core;
  const storage::RetentionStatus& retention = report.storage.retention;
  Json members = Json::array();
  Json suspicions = Json::object();
  for (const protocol::ReplicaId replica : protocol::kReplicaIds) {
    if (is_member(core.view, replica)) members.push_back(get_value(replica));
    if (replica == report.id) continue;
    suspicions[link::format_identity({link::Role::kReplica, get_value(replica)})] =
        core.peers[replica].suspicions;
  }
  return {
      {"id", get_value(report.id)},
      {"state", get_membership_name(core.membership)},
      {"view", get_value(core.view)},
      {"leader", get_value(get_leader(core.view))},
      {"members", members},
      {"path", get_path_name(core.path)},
      {"live", core.is_live},
      {"reason", core.unavailable_reason},
      {"lacks_certified_batches", core.lacks_certified_batches},
      {"first_index", get_value(report.storage.first_index)},
      {"committed_index", get_value(report.storage.committed_index)},
      {"durable_index", get_value(report.storage.durable_index)},
      {"committed_batch_count", core.committed.position.batch_number},
      {"lag_batch_count", core.lag_batch_count},
      {"view_change_count", core.view_change_count},
      {"retraction_count", core.retraction_count},
      {"failure_timeout_us", core.timeout / std::chrono::microseconds(1)},
      {"suspicions", suspicions},
      {"clock_warning", describe_clock_problems(core.clock)},
      {"system_time_seconds", Seconds(core.clock.system_time).count()},
      {"log_time_offset_seconds", Seconds(core.clock.log_time_offset).count()},
      {"time_correction_seconds", core.clock.correction.offset_seconds},
      {"time_correction_index", get_value(core.clock.correction.index)},
      {"invalid_client_signatures", core.invalid_client_signatures},
      {"disk_error", report.storage.disk_error},
      {"disk_level", get_disk_level_name(report.storage.disk_space.level)},
      {"disk_headroom_bytes", report.storage.disk_space.headroom_bytes},
      {"segment_bytes", retention.segment_bytes},
      {"retention_limit_index",
       retention.limit == storage::kNoRetentionLimit ? Json() : Json(get_value(retention.limit))},
      {"retention_error", retention.error},
      {"damaged_segment_count", report.storage.damaged_segment_count},
      {"repaired_segment_count", report.storage.repaired_segment_count},
      {"metrics_url", report.metrics_url}};
}

Json make_day_json(const StatusReport& report) {
  const storage::RetentionStatus& retention = report.storage.retention;
  const std::optional<storage::ArchivedRange>& archived = retention.archived_range;
  const config::ClusterConfig* config = report.health.initial_config;
  const protocol::TradingDay day = get_effective_day(config, *report.registry);
  return {{"day", day.number},
          {"trading", get_state_name(day.state)},
          {"terminal_halt",
           config != nullptr &&
               config->generation <
                   protocol::get_successor_generation(report.registry->get_last_command().command)},
          {"routing_digest", format_routing_digest(config, report.registry->get_routes())},
          {"partition_count", report.registry->count_partitions()},
          {"certified_index", get_value(report.storage.certified_index)},
          {"sealed_index", get_value(retention.sealed_index)},
          {"archived_first_index", archived ? Json(get_value(archived->first)) : Json()},
          {"archived_index", archived ? Json(get_value(archived->last)) : Json()},
          {"archived_engine_first_index",
           archived ? Json(get_value(retention.archived_engine_first_index)) : Json()},
          {"archived_output_index",
           archived ? Json(get_value(retention.archived_output_index)) : Json()},
          {"archived_snapshot_index",
           archived ? Json(get_value(retention.archived_snapshot_index)) : Json()},
          {"closed_day_first_index", get_value(retention.closed_day_first_index)}};
}

Json make_rules_json(const protocol::Registry& registry, const protocol::EngineLedger& ledger) {
  Json json{{"rules_version", registry.get_engine_ledger().rules_version}};
  for (const protocol::EngineLedger::Engine& engine : ledger.engines.values) {
    json["declared_rules_versions"].push_back(
        engine.declaration_index == protocol::LogIndex{}
            ? Json::array()
            : Json::array({engine.declaration.lowest_rules_version,
                           engine.declaration.highest_rules_version}));
  }
  if (const auto& voids = registry.get_void_output(); !voids.empty()) {
    json["build_acceptance_index"] = get_value(voids.rbegin()->first);
    json["first_void_output_index"] = get_value(voids.rbegin()->second);
    json["output_generation"] = voids.size();
    json["accepted_build_hash"] = encode_hex(registry.get_engine_ledger().accepted_build_hash);
  }
  return json;
}

Json make_declaration_json(const protocol::EngineDeclaration& declaration) {
  return {{"build_hash", encode_hex(declaration.build_hash)},
          {"lowest_rules_version", declaration.lowest_rules_version},
          {"highest_rules_version", declaration.highest_rules_version},
          {"answers_halted_orders", declaration.answers_halted_orders},
          {"snapshot_interval", declaration.snapshot_interval},
          {"snapshot_interval_bytes", declaration.snapshot_interval_bytes},
          {"last_legacy_index", declaration.has_last_legacy_index
                                    ? Json(get_value(declaration.last_legacy_index))
                                    : Json()}};
}

Json make_engine_json(const EngineSummary& engine) {
  const protocol::EngineReport& report = engine.report;
  Json json{{"state", get_engine_state_name(report.state)},
            {"reason", engine.error},
            {"applied_index", get_value(report.applied_index)},
            {"snapshot_index", get_value(report.snapshot_index)},
            {"state_version", report.state_version},
            {"peer_count", report.peer_count},
            {"divergence_count", report.divergence_count},
            {"snapshot_bytes", report.snapshot_bytes},
            {"output_bytes", report.output_bytes},
            {"backfilling", report.is_backfilling},
            {"checks_routing_keys", report.checks_routing_keys}};
  if (engine.declaration) json.update(make_declaration_json(*engine.declaration));
  return json;
}

// By name.
Json make_gateways_json(const std::vector<GatewaySummary>& gateways) {
  constexpr Duration kSilenceTimeout = std::chrono::seconds(3);
  Json json = Json::object();
  for (const auto& [report, report_time] : gateways) {
    const std::string name(reinterpret_cast<const char*>(report.name.data()),
                           std::ranges::find(report.name, std::byte{}) - report.name.begin());
    const Duration silence = MonotonicTime::clock::now() - report_time;
    const bool is_running = report.state == protocol::GatewayState::kRunning;
    json[name] = {{"state", silence > kSilenceTimeout ? "unreachable"
                            : is_running              ? "running"
                                                      : "output_stalled"},
                  {"report_age_ms", silence / std::chrono::milliseconds(1)},
                  {"user_count", report.user_count},
                  {"order_count", report.order_count},
                  {"message_count", report.message_count},
                  {"disconnection_index", get_value(report.disconnection_index)}};
  }
  return json;
}

Json make_health_json(const StatusReport& report) {
  const HealthReport& health = report.health;
  const std::optional<protocol::ReplicaId>& source = report.storage.backfill_source;
  Json missing_links = Json::array();
  for (const link::PeerIdentity& node : health.missing_links) {
    missing_links.push_back(link::format_identity(node));
  }
  return {
      {"settings", health.shared_settings},
      {"missing_links", missing_links},
      {"memnodes_up", report.core.is_memnode_answering.values},
      {"lost_paths", health.files.lost_paths},
      {"files_stalled", health.files.is_stalled},
      {"clock_skewed",
       std::ranges::any_of(report.core.clock.is_peer_skewed.values, std::identity{})},
      {"disk_stalled", health.is_disk_stalled},
      {"backfilling", report.storage.is_backfilling},
      {"backfill_source", source ? Json(fmt::format("replica-{}", get_value(*source))) : Json()},
      {"session_count", health.active_slot_count},
      {"session_bitmaps", health.active_slots.encode_texts()}};
}

}  // namespace

std::string format_minimal_status(consensus::Membership membership, storage::DiskLevel disk_level,
                                  std::string_view reason, bool lacks_certified_batches) {
  Json json{{"state", get_membership_name(membership)},
            {"minimal", true},
            {"live", false},
            {"reason", reason},
            {"disk_level", get_disk_level_name(disk_level)}};
  if (lacks_certified_batches) json["lacks_certified_batches"] = true;
  return json.dump();
}

std::string format_status_json(const StatusReport& report, std::size_t max_size) {
  if (report.is_catching_up) {
    std::string_view reason = report.core.unavailable_reason;
    if (reason.empty()) reason = "catching up";
    if (!report.storage.disk_error.empty()) reason = "catching up, but writes to the disk fail";
    return format_minimal_status(report.core.membership, report.storage.disk_space.level, reason,
                                 report.core.lacks_certified_batches);
  }
  const std::size_t source_count =
      count_sources(report) + (report.engine ? count_sources(*report.engine) : 0);
  Json json = make_summary_json(report);
  json.update(make_health_json(report));
  json.update(make_day_json(report));
  json.update(make_rules_json(*report.registry, report.engine_ledger));
  if (const config::ClusterConfig* config = report.health.initial_config) {
    for (const auto& [topic, digest] : compute_market_digests(*config, *report.registry)) {
      json[topic + "_digest"] = digest;
    }
  }
  if (!report.gateways.empty()) json["gateways"] = make_gateways_json(report.gateways);
  if (report.engine) json["engine"] = make_engine_json(*report.engine);
  for (std::size_t limit = std::min(source_count, kMaxSourceCount);; limit /= 2) {
    std::size_t omitted_count = add_refusals(report, limit, json);
    if (report.engine) omitted_count += add_refusals(*report.engine, limit, json["engine"]);
    json["omitted_source_count"] = omitted_count;
    std::string text = json.dump(-1, ' ', false, Json::error_handler_t::replace);
    if (text.size() <= max_size || (limit == 0 && json.erase("session_bitmaps") == 0)) return text;
  }
}

}  // namespace slotlog::replica
