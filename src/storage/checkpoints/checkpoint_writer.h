#pragma once

#include <deque>
#include <mutex>

#include "protocol/checkpoint_store.h"
#include "storage/checkpoints/checkpoint_files.h"
#include "storage/checkpoints/table_index.h"

namespace slotlog::storage {

// Queues checkpoints on one thread and writes them on another.
class CheckpointWriter final : public protocol::CheckpointStore {
 public:
  // Records in `index` what it has made durable. The references must outlive this object.
  CheckpointWriter(const Options& options, TableIndex& index)
      : options_(&options), index_(&index) {}

  void save_checkpoint(const protocol::Checkpoint& checkpoint, protocol::LogIndex last_index,
                       ByteVector table) override;
  void save_certificate(const protocol::CheckpointCertificate& certificate) override;

  // Writes what is queued, up to `durable_batch_number`, and removes what that makes obsolete.
  // Stops after one step of a larger table. Returns whether work may remain. After an exception, it
  // can be called again.
  bool write_queued(std::uint64_t durable_batch_number);

 private:
  struct Item {
    JournalEntry entry;
    protocol::LogIndex last_index{};
    // Empty for a certificate. At most three queued items have one.
    ByteVector table;

    [[nodiscard]] std::uint64_t get_batch_number() const {
      return entry.certificate.checkpoint.position.batch_number;
    }
  };

  void take_queued(std::uint64_t durable_batch_number);
  void write_entries();
  // Returns whether the table of `item` is complete.
  bool continue_table(const Item& item);

  const Options* options_;
  TableIndex* index_;
  std::mutex mutex_;
  std::deque<Item> queue_;

  // The writing thread's: what it took from the queue and has not yet made durable.
  std::vector<JournalEntry> unwritten_entries_;
  std::deque<Item> unwritten_tables_;
  // Of the first of those, between its steps.
  std::optional<TableFileWriter> table_writer_;
  std::optional<std::uint64_t> journal_size_;
  std::uint64_t compacted_journal_size_ = 0;
};

}  // namespace slotlog::storage
