#pragma once

#include "protocol/command.h"

namespace slotlog::protocol {

// The latest AdminAction::kCorrectTime of a log. The default value is that of a log without one.
struct TimeCorrection {
  LogIndex index{};
  // Log time runs this far ahead of the wall clocks.
  std::uint32_t offset_seconds = 0;
  // The operator's clock, in nanoseconds since the Unix epoch. It confirms a step to that time.
  std::uint64_t wall_time_ns = 0;

  bool operator==(const TimeCorrection&) const = default;
};

inline AdminCommand make_correction_command(std::uint32_t offset_seconds,
                                            std::uint64_t wall_time_ns) {
  AdminCommand command{AdminAction::kCorrectTime, offset_seconds};
  write_value(command.key.data(), wall_time_ns);
  return command;
}

inline TimeCorrection decode_correction(const AdminCommand& command, LogIndex index) {
  const ByteSpan wall_time = ByteSpan(command.key).first(sizeof(std::uint64_t));
  return {index, command.subject, decode_value<std::uint64_t>(wall_time).value_or(0)};
}

}  // namespace slotlog::protocol
