#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "slotlog/engine.h"

namespace slotlog {

struct ReplayOptions {
  // The log: an archive, a standby's copy, or the directory replica-N.
  std::filesystem::path archive;
  // An engine's snapshots and output. By default the subdirectory `engine` of `archive`.
  std::filesystem::path engine_directory;
  // The replay starts at the newest snapshot below this index whose next entry is in `archive`, or
  // else at the oldest such snapshot. The initial state counts as snapshot 0.
  std::uint64_t from_index = 1;
};

// The first message in which a replay departs from the stored output.
struct OutputDifference {
  struct Message {
    // The entry that produced it.
    std::uint64_t index = 0;
    std::vector<std::byte> payload;
  };

  // 65,536 or more for the output of a session number and for a public stream.
  std::uint32_t firm = 0;
  std::uint64_t sequence = 0;
  // One is missing if only the other side has a message with that sequence so far.
  std::optional<Message> stored;
  std::optional<Message> replayed;
};

struct ReplayResult {
  // The entries that were applied.
  std::uint64_t first_index = 0;
  std::uint64_t last_index = 0;
  std::uint64_t equal_message_count = 0;
  // Those without a stored copy, as after the newest snapshot.
  std::uint64_t unchecked_message_count = 0;
  std::optional<OutputDifference> difference;
};

// Applies the log to `state_machine`, which is in its initial state, up to the first difference. It
// needs no cluster or key, and changes no file. Throws InputError if the files allow no replay, and
// std::runtime_error with the entry's index if the log is damaged or the state machine throws.
[[nodiscard]] ReplayResult replay_archive(const ReplayOptions& options,
                                          StateMachine& state_machine);

// One line for a user, with the first bytes of both messages.
[[nodiscard]] std::string describe_difference(const OutputDifference& difference);

}  // namespace slotlog
