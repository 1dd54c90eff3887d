#include "gateway/session_name.h"

#include <fmt/format.h>

namespace slotlog::gateway {
namespace {

// Two bytes of the cluster id, plus the digits of the generation that the suffix has no room for.
std::string format_prefix(const config::ClusterConfig& config) {
  const auto id_prefix = std::to_integer<std::uint64_t>(config.cluster_id[0]) << 8U |
                         std::to_integer<std::uint64_t>(config.cluster_id[1]);
  return fmt::format("{:04x}", static_cast<std::uint16_t>(id_prefix + config.generation / 100));
}

}  // namespace

SessionNames::SessionNames(const config::ClusterConfig& config)
    : prefix_(format_prefix(config)), suffix_(fmt::format("{:02}", config.generation % 100)) {}

std::string SessionNames::get_name(std::uint32_t day_number) const {
  return fmt::format("{}{:04}{}", prefix_, (day_number - 1) % 10'000, suffix_);
}

bool SessionNames::is_of_generation(std::string_view name) const {
  return name.starts_with(prefix_) && name.ends_with(suffix_);
}

}  // namespace slotlog::gateway
