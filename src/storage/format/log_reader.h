#pragma once

#include "protocol/store.h"

namespace slotlog::storage {

// Reads the committed log from segments and from the write-ahead buffer, without delaying their
// writers. Each reader belongs to one thread, caches about 1 MiB, and is fastest when it reads
// sequentially: use one per subscriber or peer. A read of a segment blocks on the disk.
//
// A read that finds damage returns nothing and schedules a repair, so the caller retries later. A
// read below get_first_index() may return nothing too, and then never succeeds.
class LogReader : public protocol::CommittedLog {
 public:
  // The index of the last committed entry; 0 for an empty log. One atomic load.
  [[nodiscard]] virtual protocol::LogIndex get_committed_index() const = 0;
  // The first entry that is not trimmed. It only grows. Takes a lock.
  [[nodiscard]] virtual protocol::LogIndex get_first_index() const = 0;

  // Like read_batches() from the batch that holds `index`, but never reads the disk. Empty if the
  // buffer does not hold that batch.
  virtual ByteSpan read_buffered_batches(protocol::LogIndex index, std::size_t max_bytes) = 0;

  // The number of the batch that holds `index`. Nothing if it is not committed or is damaged.
  virtual std::optional<std::uint64_t> find_batch_number(protocol::LogIndex index) = 0;
};

}  // namespace slotlog::storage
