#pragma once

#include <limits>
#include <variant>

#include "base/bytes.h"
#include "crypto/digest.h"
#include "crypto/signature.h"
#include "protocol/engine_state.h"
#include "protocol/ids.h"
#include "protocol/output_id.h"
#include "slotlog/types.h"

// Messages on an engine's links. A firm reads its output, and a peer engine its snapshots.
namespace slotlog::protocol {

inline constexpr std::size_t kMaxOutputPayloadSize = 4096;
// Keeps a lying engine's sequences from wrapping around.
inline constexpr std::uint64_t kMaxOutputSequence = std::numeric_limits<std::int64_t>::max();
// An engine sends a stream's records while they are less than this ahead of the reader's credit.
inline constexpr std::uint64_t kOutputWindowBytes = 256 * 1024;
inline constexpr std::size_t kMaxOutputChunkBytes = 40 * 1024;
inline constexpr std::size_t kMaxOutputStreamsPerLink = 16384;

// One message of a firm's output. Its sequence follows from its position.
struct OutputRecord {
  LogIndex index{};
  ByteSpan payload;
};

constexpr bool is_valid(const OutputRecord& record) {
  return !record.payload.empty() && record.payload.size() <= kMaxOutputPayloadSize;
}

inline constexpr LogIndex kUnknownMessageIndex{std::numeric_limits<std::uint64_t>::max()};

// `signature` is that of `reader`, over make_output_statement(). So one link can carry many firms.
struct OpenOutput {
  std::uint64_t stream_id = 0;
  OutputId output_id = 0;
  KeyOwner reader;
  std::uint64_t from_sequence = 1;
  crypto::Signature signature{};
  // The reader waits for OutputHeartbeat::durable_index.
  bool is_durable = false;
  // The index of the message before `from_sequence`, 0 without one, and the output generation in
  // which the reader received it.
  LogIndex previous_index{};
  std::uint32_t output_generation = 0;
  // Of a public stream, because another name may have the same id.
  ByteSpan stream_name;
};

// The reader has delivered the stream's messages below `next_sequence`, and needs none of them.
struct OutputCredit {
  std::uint64_t stream_id = 0;
  std::uint64_t next_sequence = 0;
};

struct CloseOutput {
  std::uint64_t stream_id = 0;
};

// The total ring footprint of the responses read so far. It keeps the ring from overrunning.
struct RingCredit {
  std::uint64_t consumed_bytes = 0;
};

using OutputRequest = std::variant<OpenOutput, OutputCredit, CloseOutput, RingCredit>;

// Consecutive OutputRecords. A stream's first chunk may have none. If `first_sequence` does not
// continue the previous chunk, the engine will not send the messages in between.
struct OutputChunk {
  std::uint64_t stream_id = 0;
  std::uint64_t first_sequence = 0;
  // The newest message that the engine has produced for the firm.
  std::uint64_t last_sequence = 0;
  ByteSpan records;
  // The trading day of the records.
  std::uint32_t day = 1;
  OutputDay current_day;
  // The close that began `current_day`; 0 on day 1.
  LogIndex day_start_index{};
  // The number of AdminAction::kAcceptBuild in the log.
  std::uint32_t output_generation = 0;
};

// Ends a stream: the signature is wrong, the reader may not read that output or has too many
// streams, or the public stream is unknown.
struct OutputRefusal {
  std::uint64_t stream_id = 0;
  // Unless 0, the cause is that the reader's previous message may be void, from this index on.
  LogIndex first_void_index{};
};

// Sent periodically, when `state` changes, and when `durable_index` passes more of what the link's
// durable streams have sent.
struct OutputHeartbeat {
  EngineState state = EngineState::kUnreachable;
  // The last entry on the disk of the engine's replica.
  LogIndex durable_index{};
};

// The next message of a stream, directly after its latest chunk or record. It counts against the
// stream's window. All correct engines encode a message alike.
struct MergedRecord {
  std::uint64_t stream_id = 0;
  std::uint64_t sequence = 0;
  std::uint32_t day = 1;
  OutputRecord record;
};

// A list of MergedRecords: the new output of the link's streams that have caught up, in log order.
struct MergedOutput {
  ByteSpan records;
};

// A ring record is a list of these, each as a ByteSpan.
using OutputResponse = std::variant<OutputChunk, OutputRefusal, OutputHeartbeat, MergedOutput>;

// The checksum of all output up to an entry. Engines compare these between snapshots.
struct OutputMark {
  LogIndex index{};
  std::uint64_t checksum = 0;
};

// A list of an engine's latest OutputMarks, oldest first. It is also the link's heartbeat.
struct PeerMarks {
  ByteSpan marks;
};

// An encoded fetch::Message.
struct PeerFetch {
  ByteSpan message;
};

// Between an engine and a peer or standby that has dialed it.
using EnginePeerMessage = std::variant<PeerMarks, PeerFetch>;

ByteVector make_output_statement(OutputId output_id, ByteSpan channel_binding);

}  // namespace slotlog::protocol
