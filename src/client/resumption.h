#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "config/cluster_config.h"
#include "slotlog/client.h"
#include "slotlog/output_reader.h"

// Decides what a caller that resumes from stored state may still rely on.
namespace slotlog::client {

// A reader that starts here receives nothing, and only learns where the data ends.
inline constexpr std::uint64_t kUnreachedPosition = INT64_MAX;

// The index of the message before the stream's first one: 0 without one, and nothing if unknown.
[[nodiscard]] inline std::optional<std::uint64_t> find_previous_index(
    const OutputStreamOptions& options) {
  const bool follows_message =
      options.from_sequence > 1 && options.from_sequence < kUnreachedPosition;
  return follows_message ? options.previous_index : 0;
}

// All recoveries since `from_generation` as one. Throws InputError for an unknown generation.
[[nodiscard]] std::optional<Recovery> find_recovery(const config::ClusterConfig& config,
                                                    std::uint64_t from_generation);

// Throws RecoveryError unless the log through `last_index` is unchanged since `from_generation`.
// What the caller does not state is assumed to be affected. `subject` starts the message.
void check_resumption(const config::ClusterConfig& config,
                      std::optional<std::uint64_t> from_generation,
                      std::optional<std::uint64_t> last_index, std::string_view subject);

// `history` was fetched by the session of generation `session_generation`. `recovery` is the result
// of find_recovery() for the order's cluster generation.
[[nodiscard]] OrderResolution resolve_order(const StoredOrder& order,
                                            std::span<const CommittedOrder> history,
                                            std::uint64_t session_generation,
                                            const std::optional<Recovery>& recovery);

}  // namespace slotlog::client
