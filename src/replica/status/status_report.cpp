#include "replica/status/status_report.h"

#include <algorithm>

namespace slotlog::replica {
namespace {

using link::Role;

void add_source(SourceCounts& table, const link::PeerIdentity& source,
                SourceCounts::mapped_type counts) {
  if (std::ranges::any_of(counts, [](const auto& count) { return count.second != 0; })) {
    table.emplace(source, std::move(counts));
  }
}

SourceCounts collect_refused_slots(const RefusalTable& refusals) {
  SourceCounts table;
  for (const auto& [source, counts] : refusals) {
    add_source(table, source,
               {{"torn", counts.torn},
                {"stale", counts.stale},
                {"overrun", counts.overrun},
                {"malformed", counts.malformed},
                {"rate_limited", counts.rate_limited}});
  }
  return table;
}

SourceCounts collect_refused_messages(const consensus::Status& core,
                                      const SharedStatus& shared_status,
                                      const RefusalTable& refusals) {
  SourceCounts table;
  // Subscribers, engines and operators.
  for (const auto& [source, counts] : refusals) {
    add_source(table, source, {{"malformed", counts.malformed_messages}});
  }
  for (const protocol::ReplicaId peer : protocol::kReplicaIds) {
    add_source(table, {Role::kReplica, get_value(peer)},
               {{"malformed", core.peers[peer].malformed_messages},
                {"invalid", core.peers[peer].invalid_messages}});
  }
  for (const protocol::MemnodeId node : protocol::kMemnodeIds) {
    add_source(table, {Role::kMemnode, get_value(node)},
               {{"malformed", core.malformed_memnode_messages[node]}});
  }
  for (std::uint32_t id = 0; id < shared_status.get_firm_count(); ++id) {
    const protocol::FirmId firm{id};
    add_source(table, {Role::kFirm, id},
               {{"malformed", shared_status.get_drop_count(firm, DropReason::kMalformed)},
                {"unattached", shared_status.get_drop_count(firm, DropReason::kUnattached)},
                {"rate_limited", shared_status.get_drop_count(firm, DropReason::kRateLimited)}});
  }
  return table;
}

}  // namespace

StatusReport collect_report(protocol::ReplicaId id, const SharedStatus& shared_status,
                            const LinkRegistry& links, const storage::ReplicaStorage& storage) {
  consensus::Status core = shared_status.get_core_status(std::chrono::steady_clock::now());
  const storage::StorageStatus storage_status = storage.get_status();
  // An operator who sees a member may restart it, or another replica.
  if (storage_status.has_obsolete_mark) {
    core.membership = consensus::Membership::kRecovering;
    core.path = consensus::Path::kNone;
  }
  const RefusalTable refusals = links.get_refusals();
  return {.id = id,
          .core = core,
          .storage = storage_status,
          .commit_latency = shared_status.get_latency_counts(),
          .refused_slots = collect_refused_slots(refusals),
          .refused_messages = collect_refused_messages(core, shared_status, refusals)};
}

std::string_view get_membership_name(consensus::Membership membership) {
  constexpr std::array kNames{"member", "non_member", "recovering"};
  return kNames.at(protocol::get_value(membership));
}

std::string_view get_path_name(consensus::Path path) {
  constexpr std::array kNames{"fast", "fast_pair", "signed", "view_change", "none"};
  return kNames.at(protocol::get_value(path));
}

std::string_view get_disk_level_name(storage::DiskLevel level) {
  constexpr std::array kNames{"normal", "low", "full"};
  return kNames.at(protocol::get_value(level));
}

}  // namespace slotlog::replica
