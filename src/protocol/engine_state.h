#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <string_view>

#include "protocol/ids.h"

namespace slotlog::protocol {

// An engine that is silent, or behind the log, for this long does not count as running.
inline constexpr std::chrono::seconds kEngineStallTimeout{2};

enum class EngineState : std::uint8_t {
  kRunning,
  // It replays, is stuck in its state machine, or gets nothing from its replica.
  kLagging,
  // Its state or output differs from that of every engine that it reaches.
  kDiverged,
  // An exception ended it.
  kFailed,
  // What a replica or a reader concludes from silence.
  kUnreachable,
};

constexpr bool is_valid(EngineState state) { return state <= EngineState::kUnreachable; }

constexpr std::string_view get_engine_state_name(EngineState state) {
  constexpr std::array<std::string_view, 5> kNames{"running", "lagging", "diverged", "failed",
                                                   "unreachable"};
  return kNames.at(static_cast<std::size_t>(state));
}

}  // namespace slotlog::protocol
