#pragma once

#include "consensus/checkpoint/checkpoint_fetcher.h"
#include "consensus/checkpoint/checkpoint_server.h"

namespace slotlog::consensus {

// Both sides of checkpoint installation. Like the Checkpointer, it has no I/O, thread or clock and
// runs off the ordering thread.
class CheckpointTransfer {
 public:
  // `slot_count` is that of the session table. The references must outlive this object.
  CheckpointTransfer(protocol::ReplicaId id, const TransferSettings& settings,
                     std::size_t slot_count, const protocol::Authenticator& authenticator,
                     protocol::TransferStore& store, const SendToPeer& send);

  // Handles an encoded LogProgress, CheckpointOffer, TableRequest or TableChunk. Returns false for
  // any other message.
  bool handle_message(protocol::ReplicaId source, ByteSpan message);
  // Call at least once per tick. `next_batch_number` follows this replica's committed log.
  void run_timers(MonotonicTime now, std::uint64_t next_batch_number,
                  const FetchProgress& progress);

 private:
  Duration tick_interval_;
  MonotonicTime next_tick_time_{};
  CheckpointServer server_;
  CheckpointFetcher fetcher_;
};

}  // namespace slotlog::consensus
