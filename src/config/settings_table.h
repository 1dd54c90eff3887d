#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <string_view>

#include "config/settings.h"
#include "protocol/ids.h"

namespace slotlog::config {

// How one member of Settings appears in cluster.toml. The bounds apply to integers, and to
// durations, which the file gives in microseconds.
struct SettingSpec {
  std::string_view key;
  std::string_view comment;
  std::uint64_t minimum = 0;
  std::uint64_t maximum = std::numeric_limits<std::int64_t>::max();
  // Applies to text.
  bool may_be_empty = false;
};

// The spelling of each enumerator, in order of value.
constexpr std::array<std::string_view, 4> get_value_names(Transport /*value*/) {
  return {"shm", "network", "rdma", "xdp"};
}
constexpr std::array<std::string_view, 2> get_value_names(NetworkPath /*value*/) {
  return {"datagrams", "tcp"};
}
constexpr std::array<std::string_view, 2> get_value_names(Durability /*value*/) {
  return {"memory", "disk"};
}
constexpr std::array<std::string_view, 2> get_value_names(PairPath /*value*/) {
  return {"unsigned", "signed"};
}
constexpr std::array<std::string_view, 3> get_value_names(link::IdleMode /*value*/) {
  return {"adaptive", "spin", "sleep"};
}

// As in cluster.toml, without quotes.
template <class Value>
std::string format_setting_value(const Value& value) {
  if constexpr (std::is_enum_v<Value>) {
    return std::string(get_value_names(value).at(static_cast<std::size_t>(value)));
  } else if constexpr (std::is_convertible_v<Value, std::string>) {
    return value;
  } else if constexpr (std::is_same_v<Value, Duration>) {
    return std::to_string(value / std::chrono::microseconds(1));
  } else {
    return std::to_string(value);
  }
}

// Calls visit(spec, member) for each setting, in file order. Parsing, formatting and range checks
// all derive from this list.
template <class SettingsType, class Visitor>
void visit_settings(SettingsType& settings, const Visitor& visit) {
  constexpr std::uint64_t kTebibyte = kMebibyte * kMebibyte;
  constexpr std::uint64_t kMinuteUs = 60'000'000;
  visit(
      {"partition", "This log's number in its market; never change it", 0, kMaxPartitionCount - 1},
      settings.partition);
  visit({"hash_partition_count", "The market's partitions at its creation; never change it", 1,
         kMaxPartitionCount},
        settings.hash_partition_count);
  visit({"partitions_per_host", "How many partitions divide a host's cores", 1, 1024},
        settings.partitions_per_host);
  visit({"node_transport", "Links among replicas and memory nodes"}, settings.node_transport);
  visit({"firm_transport", "Links from firms"}, settings.firm_transport);
  visit({"subscriber_transport", "Links from subscribers"}, settings.subscriber_transport);
  visit({"operator_transport", "Links from `slotlog status`"}, settings.operator_transport);
  visit({"network_path", "Whether busy network links use UDP beside TCP"}, settings.network_path);
  visit({"cores_per_sender_thread",
         "Limits the threads that send for busy network links; 0 for none"},
        settings.cores_per_sender_thread);
  visit({"engine_port_offset", "An engine listens on its replica's port plus this", 1, 65534},
        settings.engine_port_offset);
  visit({"socket_directory", "Unix sockets and lock files; relative to this file"},
        settings.socket_directory);
  visit({"durability", "With \"disk\", every vote waits for fdatasync"}, settings.durability);
  visit({"write_ahead_buffer_bytes", "Preallocated by each replica", kMebibyte, kTebibyte},
        settings.write_ahead_buffer_bytes);
  visit({"shared_memory_directory", "A tmpfs for write-ahead buffers and memory-node state"},
        settings.shared_memory_directory);
  visit({"segment_bytes", "The size at which a segment file is closed", 4 * kKibibyte, kTebibyte},
        settings.segment_bytes);
  visit({"checkpoint_interval_bytes",
         "At most a quarter of write_ahead_buffer_bytes; equal on all replicas", 4 * kKibibyte},
        settings.checkpoint_interval_bytes);
  visit(
      {"retention_bytes", "Delete the segments before the newest this many bytes; 0 for no limit"},
      settings.retention_bytes);
  visit({"retention_seconds", "Delete segments older than this; 0 for no limit", 0, UINT32_MAX},
        settings.retention_seconds);
  visit({.key = "archive_command",
         .comment = "Must succeed for segment $1 of replica $2 before it is deleted",
         .may_be_empty = true},
        settings.archive_command);
  visit({"disk_reserve_bytes", "A replica refuses orders when its disk has only this left"},
        settings.disk_reserve_bytes);
  visit({"disk_warning_percent", "A replica warns at this share of its disk above the reserve", 0,
         100},
        settings.disk_warning_percent);
  visit({"pair_path", "How two replicas commit without the third"}, settings.pair_path);
  visit({"minimum_failure_timeout_us", "The floor of the adaptive failure timeout", 50, kMinuteUs},
        settings.minimum_failure_timeout);
  visit({"spare_timeout_us", "A spare takes the seat of a node that is unreachable for this long",
         1'000'000, 1440 * kMinuteUs},
        settings.spare_timeout);
  visit({.key = "spare_engine_command",
         .comment = "The engine that a spare runs, which gets `DIR --replica N` appended",
         .may_be_empty = true},
        settings.spare_engine_command);
  visit({"idle_mode", "What a polling thread does without work"}, settings.idle_mode);
  visit({"lane_count", "Firm N belongs to lane N modulo this; equal on all replicas and clients", 1,
         protocol::kMaxLaneCount},
        settings.lane_count);
  visit({"ingress_thread_count", "Threads for a replica's lanes; 0 chooses from the core count", 0,
         64},
        settings.ingress_thread_count);
  visit({"metrics_host", "Where each replica serves unauthenticated metrics"},
        settings.metrics_host);
  visit({"metrics_base_port", "Replica N adds N; 0 takes any free port", 0, 65533},
        settings.metrics_base_port);
  visit({"spare_firm_count", "How many firms can be added before a replica must restart", 0, 65536},
        settings.spare_firm_count);
  visit({"firm_link_memory_bytes", "A replica refuses firms' links beyond this much memory",
         kMebibyte, 1024 * 1024 * kMebibyte},
        settings.firm_link_memory_bytes);
  visit({"disconnect_timeout_us",
         "A session that is silent this long gets a disconnect entry; 0 for never", 0,
         60 * kMinuteUs},
        settings.disconnect_timeout);
  visit({"client_resend_timeout_us", "A client resends unacknowledged orders, signed, after this",
         100, kMinuteUs},
        settings.client_resend_timeout);
  visit({"client_grace_period_us", "A client refuses orders once two replicas are down for this",
         1000, kMinuteUs},
        settings.client_grace_period);
}

// `text` as a TOML string.
std::string quote_string(const std::string& text);

}  // namespace slotlog::config
