#include "gateway/session_name.h"

#include <fmt/format.h>

namespace slotlog::gateway {
namespace {

// Two bytes of the cluster id, plus the digits of the generation that the suffix has no room for.
std::string format_prefix(const config::ClusterConfig& config, std::uint64_t generation) {
  const auto id_prefix = std::to_integer<std::uint64_t>(config.cluster_id[0]) << 8U |
                         std::to_integer<std::uint64_t>(config.cluster_id[1]);
  return fmt::format("{:04x}", static_cast<std::uint16_t>(id_prefix + generation / 100));
}

std::string format_suffix(std::uint64_t generation) {
  return fmt::format("{:02}", generation % 100);
}

}  // namespace

SessionNames::SessionNames(const config::ClusterConfig& config)
    : prefix_(format_prefix(config, config.generation)), suffix_(format_suffix(config.generation)) {
  for (const std::uint64_t generation : config.predecessor_generations) {
    predecessors_.push_back({format_prefix(config, generation), format_suffix(generation),
                             config::find_first_reassigned_index(config, generation).value_or(0)});
  }
}

std::string SessionNames::get_name(std::uint32_t day_number,
                                   std::uint32_t output_generation) const {
  std::string name = fmt::format("{}{:04}{}", prefix_, (day_number - 1) % 10'000, suffix_);
  if (output_generation != 0) name[0] = static_cast<char>('A' + (output_generation - 1) % 26);
  return name;
}

std::string SessionNames::remove_output_generation(std::string name) const {
  if (!name.empty() && name[0] >= 'A' && name[0] <= 'Z') name[0] = prefix_[0];
  return name;
}

bool SessionNames::is_of_generation(std::string_view name) const {
  return remove_output_generation(std::string(name)).starts_with(prefix_) &&
         name.ends_with(suffix_);
}

// If two generations have one name, the older one has the lower void index.
std::optional<ContinuedSession> SessionNames::find_continued_session(std::string_view name) const {
  constexpr std::size_t kDayDigitCount = 4;
  if (name.size() != prefix_.size() + kDayDigitCount + suffix_.size() || is_of_generation(name)) {
    return std::nullopt;
  }
  for (const Predecessor& predecessor : predecessors_) {
    if (!name.starts_with(predecessor.prefix) || !name.ends_with(predecessor.suffix)) continue;
    return ContinuedSession{
        fmt::format("{}{}{}", prefix_, name.substr(prefix_.size(), kDayDigitCount), suffix_),
        predecessor.first_void_index};
  }
  return std::nullopt;
}

}  // namespace slotlog::gateway
