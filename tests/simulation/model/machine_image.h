#pragma once

#include <deque>
#include <map>

#include "protocol/store.h"
#include "simulation/model/stored_batch.h"

// What outlives a replica's process. The default value of MachineImage is genesis.
namespace slotlog::simulation {

struct BufferEntry {
  enum class State : std::uint8_t { kUncommitted, kCommitted, kDiscarded };

  BatchPointer batch;
  State state = State::kUncommitted;
};

// The circular write-ahead buffer. Only its oldest entry can be freed.
struct Buffer {
  protocol::Epoch epoch{};
  bool is_recovering = false;
  protocol::ViewRecord view_record;
  protocol::VoteRecord vote_record;
  // The disk had this many batches when the buffer last freed any.
  std::uint64_t synced_batch_count = 0;
  // The handle of the first entry. Handles are consecutive.
  std::uint64_t first_handle = 0;
  std::deque<BufferEntry> entries;
};

struct StoredTable {
  protocol::LogIndex last_index{};
  ByteVector bytes;
};

struct Disk {
  protocol::Epoch epoch{};
  bool is_recovering = false;
  // The first `trimmed_batch_count` are null.
  std::vector<BatchPointer> log;
  std::uint64_t trimmed_batch_count = 0;
  std::optional<Buffer> shutdown_record;
  std::vector<protocol::Checkpoint> checkpoints;
  std::vector<protocol::CheckpointCertificate> certificates;
  // By batch number. At least one follows the trimmed batches.
  std::map<std::uint64_t, StoredTable> tables;
};

struct MachineImage {
  Disk disk{.shutdown_record = Buffer{}};
  std::optional<Buffer> buffer;
};

}  // namespace slotlog::simulation
