#include "client/resumption.h"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/limits.h"

namespace slotlog::client {

std::optional<Recovery> find_recovery(const config::ClusterConfig& config,
                                      std::uint64_t from_generation) {
  const auto index = config::find_first_reassigned_index(config, from_generation);
  if (!index) return std::nullopt;
  const bool is_disputed =
      std::ranges::any_of(config.disputed_generations,
                          [&](std::uint64_t generation) { return generation > from_generation; });
  return Recovery{config.generation, *index,
                  !is_disputed && !config::is_skipped_generation(config, from_generation)};
}

void check_resumption(const config::ClusterConfig& config,
                      std::optional<std::uint64_t> from_generation,
                      std::optional<std::uint64_t> last_index, std::string_view subject) {
  const auto recovery = find_recovery(config, from_generation.value_or(1));
  if (!recovery || (last_index && *last_index < recovery->first_void_index)) return;
  throw RecoveryError(
      fmt::format(
          "{} does not continue generation {}{}: `slotlog recover` has assigned the indexes "
          "from {} on again, and the cluster generation is {}",
          subject, from_generation.value_or(1),
          from_generation ? "" : " (the default of from_generation)", recovery->first_void_index,
          recovery->cluster_generation),
      *recovery);
}

OrderResolution resolve_order(const StoredOrder& order, std::span<const CommittedOrder> history,
                              std::uint64_t session_generation,
                              const std::optional<Recovery>& recovery) {
  if (order.generation == 0 || order.sequence == 0) {
    throw InputError(fmt::format("the order has generation {} and sequence {}, expected at least 1",
                                 order.generation, order.sequence));
  }
  if (!recovery && order.generation >= session_generation) {
    throw InputError(
        fmt::format("the order has generation {}, expected one below the session's first, {}",
                    order.generation, session_generation));
  }
  const bool is_complete = history.size() < protocol::kSessionWindow;
  if (recovery) {
    // Later orders belong to new sessions, whose generations may equal those of lost ones.
    history = {history.begin(), std::ranges::lower_bound(history, recovery->first_void_index, {},
                                                         &CommittedOrder::index)};
  }
  const auto next = std::ranges::lower_bound(
      history, std::pair(order.generation, order.sequence), {},
      [](const CommittedOrder& listed) { return std::pair(listed.generation, listed.sequence); });
  // The committed orders of a session are a prefix of its orders.
  if (next != history.end() && next->generation == order.generation) {
    return {OrderState::kCommitted, next->sequence == order.sequence ? next->index : 0};
  }
  const bool is_covered = is_complete || next != history.begin();
  const bool is_exact = !recovery || recovery->is_exact;
  return {is_covered && is_exact ? OrderState::kNotCommitted : OrderState::kUnknown};
}

}  // namespace slotlog::client
