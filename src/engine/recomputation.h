#pragma once

#include "engine/mailbox.h"
#include "engine_store/segment_writer.h"

namespace slotlog::engine {

// Asks the applying thread to recompute output that no engine can supply. The snapshot thread owns
// the request, and cancels it by destroying it.
struct Recomputation {
  enum class State : std::uint8_t {
    kAwaitingEntries,
    kReplaying,
    // The log, the last legacy index or the disk may become available.
    kPostponed,
    // Another replay would give the same result.
    kEnded,
  };

  // The replay starts here. Both are empty for the initial state.
  ByteVector snapshot;
  ObjectDigest output;
  // At the time of the request.
  Manifest manifest;
  std::uint64_t import_index = 0;
  OutputLimit output_limit;

  // Written by the applying thread. Each segment has been verified, and precedes the last state.
  Mailbox<WrittenSegment> segments;
  std::atomic<State> state = State::kAwaitingEntries;
};

}  // namespace slotlog::engine
