#include <fmt/format.h>

#include "protocol/view.h"
#include "replica/status_report.h"

namespace slotlog::replica {
namespace {

// Each sample belongs to the family that was started last. No label value needs escaping.
class MetricsText {
 public:
  void start_family(std::string_view name, std::string_view help) {
    name_ = name;
    const std::string_view type = name.ends_with("_total") ? "counter" : "gauge";
    text_ += fmt::format("# HELP slotlog_{0} {1}\n# TYPE slotlog_{0} {2}\n", name, help, type);
  }

  template <class Value>
  void add_sample(const std::string& labels, Value value) {
    text_ += fmt::format("slotlog_{}{{{}}} {}\n", name_, labels, value);
  }

  template <class Value>
  void add_metric(std::string_view name, std::string_view help, Value value) {
    start_family(name, help);
    text_ += fmt::format("slotlog_{} {}\n", name, value);
  }

  void add_sources(std::string_view name, std::string_view help, const SourceCounts& table) {
    start_family(name, help);
    for (const auto& [source, counts] : table) {
      for (const auto& [reason, count] : counts) {
        add_sample(fmt::format(R"(source="{}",reason="{}")", format_identity(source), reason),
                   count);
      }
    }
  }

  // One sample per enumerator up to `last`, of which that of `current` is 1.
  template <class Enum>
  void add_states(std::string_view name, std::string_view help, Enum current, Enum last,
                  std::string_view (*get_name)(Enum)) {
    start_family(name, help);
    for (int number = 0; number <= static_cast<int>(last); ++number) {
      const auto state = static_cast<Enum>(number);
      add_sample(fmt::format(R"({}="{}")", name, get_name(state)), state == current ? 1 : 0);
    }
  }

  [[nodiscard]] const std::string& get_text() const { return text_; }

 private:
  std::string_view name_;
  std::string text_;
};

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
  metrics.add_metric("failure_timeout_seconds", "The adaptive failure timeout.",
                     std::chrono::duration<double>(core.timeout).count());
  metrics.add_metric("invalid_client_signatures_total", "Signed resends that failed verification.",
                     core.invalid_client_signatures);
  metrics.start_family("suspicions_total", "Timeouts and persistent slowness of a peer.");
  for (const protocol::ReplicaId peer : protocol::kReplicaIds) {
    if (peer == report.id) continue;
    metrics.add_sample(fmt::format(R"(source="replica-{}")", get_value(peer)),
                       core.peers[peer].suspicions);
  }
}

void add_storage_metrics(const storage::StorageStatus& storage, MetricsText& metrics) {
  metrics.add_metric("committed_index", "The index of the last committed entry.",
                     get_value(storage.committed_index));
  metrics.add_metric("durable_index", "The index of the last entry in a synced segment.",
                     get_value(storage.durable_index));
  metrics.add_metric("disk_error", "Whether writes to the disk fail.",
                     storage.disk_error.empty() ? 0 : 1);
  metrics.add_metric("damaged_segments", "Segments that await repair.",
                     storage.damaged_segment_count);
  metrics.add_metric("repaired_segments_total", "Segments repaired from peers since the start.",
                     storage.repaired_segment_count);
}

}  // namespace

std::string format_metrics(const StatusReport& report) {
  MetricsText metrics;
  add_core_metrics(report, metrics);
  add_storage_metrics(report.storage, metrics);
  metrics.add_sources("refused_slots_total", "Ring records that failed validation.",
                      report.refused_slots);
  metrics.add_sources("refused_messages_total", "Valid records whose message was refused.",
                      report.refused_messages);
  return metrics.get_text();
}

}  // namespace slotlog::replica
