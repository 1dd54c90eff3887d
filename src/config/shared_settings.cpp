#include "config/shared_settings.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/hex.h"
#include "config/settings_table.h"

namespace slotlog::config {
namespace {

// Each host may have its own value, so a rolling restart can change these.
constexpr auto kLocalKeys = std::to_array<std::string_view>({
    "partitions_per_host",      "node_transport",
    "firm_transport",           "subscriber_transport",
    "operator_transport",       "network_path",
    "cores_per_sender_thread",  "firm_link_memory_bytes",
    "socket_directory",         "write_ahead_buffer_bytes",
    "shared_memory_directory",  "segment_bytes",
    "retention_bytes",          "retention_seconds",
    "archive_command",          "disk_reserve_bytes",
    "disk_warning_percent",     "minimum_failure_timeout_us",
    "spare_engine_command",     "idle_mode",
    "ingress_thread_count",     "metrics_host",
    "metrics_base_port",        "spare_firm_count",
    "client_resend_timeout_us", "client_grace_period_us",
});

}  // namespace

SettingTexts list_shared_settings(const ClusterConfig& config,
                                  std::span<const crypto::PublicKey> replica_keys) {
  SettingTexts texts;
  visit_settings(config.settings, [&texts](const SettingSpec& spec, const auto& value) {
    if (std::ranges::find(kLocalKeys, spec.key) != kLocalKeys.end()) return;
    texts.emplace(spec.key, format_setting_value(value));
  });
  std::vector<std::string> key_prefixes;
  for (const crypto::PublicKey& key : replica_keys) {
    key_prefixes.push_back(encode_hex(ByteSpan(key).first(4)));
  }
  texts.emplace("replica_keys", fmt::to_string(fmt::join(key_prefixes, "/")));
  if (!config.membership_changes.empty()) {
    texts.emplace("membership_changes", fmt::to_string(config.membership_changes.size()));
  }
  if (!config.generation_first_indexes.empty()) {
    texts.emplace("generation_first_indexes",
                  fmt::to_string(config.generation_first_indexes.back()));
  }
  return texts;
}

}  // namespace slotlog::config
