#pragma once

#include <boost/intrusive/list.hpp>
#include <memory>

#include "engine/output_history.h"
#include "engine/output_window.h"
#include "engine/stream_gate.h"

namespace slotlog::engine {

class FirmLink;

// One stream of a reader's link. A *merged* stream has sent all of its output so far, and its link
// sends each new record as it arrives. A *pending* one is served from the history, in chunks. Any
// other waits for credit or for new output.
struct ServedStream {
  // It leaves its list when the stream is destroyed.
  using Hook = boost::intrusive::list_member_hook<
      boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  Hook output_hook;
  Hook pending_hook;
  FirmLink* link = nullptr;
  std::uint64_t id = 0;
  bool is_merged = false;
  std::uint32_t sent_day_number = 0;
  // The next sequence that the reader expects; 0 before the first chunk.
  std::uint64_t sent_sequence = 0;
  OutputWindow window;
  // This and `cursor.next_sequence` are outdated while the stream is merged.
  std::uint64_t sent_last_sequence = 0;
  OutputCursor cursor;
  protocol::KeyOwner reader;
  // Null for a stream whose refusal has not been sent yet.
  StreamGate::Permit permit;
  // A request that was not admitted is refused only once the keys are as recent as its arrival.
  std::unique_ptr<protocol::OpenOutput> deferred_request;
  MonotonicTime refusal_time{};
  // For its OutputChunks and its OutputRefusal.
  std::uint32_t output_generation = 0;
  protocol::LogIndex first_void_index{};
};

template <ServedStream::Hook ServedStream::*Hook>
using ServedStreamList =
    boost::intrusive::list<ServedStream,
                           boost::intrusive::member_hook<ServedStream, ServedStream::Hook, Hook>,
                           boost::intrusive::constant_time_size<false>>;

// The admitted streams of all links, by the output that they read.
using StreamsByOutput = OutputMap<ServedStreamList<&ServedStream::output_hook>>;

}  // namespace slotlog::engine
