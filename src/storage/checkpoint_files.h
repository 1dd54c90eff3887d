#pragma once

#include <deque>
#include <mutex>

#include "base/file_io.h"
#include "protocol/checkpoint_store.h"
#include "storage/options.h"

// A data directory keeps its two newest session tables, and a journal with one fixed-size record
// for every checkpoint and every certificate.
namespace slotlog::storage {

std::filesystem::path get_checkpoint_directory(const std::filesystem::path& data_directory);
std::filesystem::path get_checkpoint_journal_path(const std::filesystem::path& data_directory);

// Oldest first.
std::vector<std::filesystem::path> list_table_files(const std::filesystem::path& data_directory);
// Returns nothing if the file is damaged or belongs to another cluster.
std::optional<protocol::SessionTable> decode_table_file(ByteSpan bytes, const Options& options);
// The newest undamaged table, or that of the empty log.
protocol::SessionTable load_newest_table(const Options& options);

struct CheckpointJournal {
  std::vector<protocol::Checkpoint> checkpoints;
  // Only those of the current generation, in which their signatures are valid.
  std::vector<protocol::CheckpointCertificate> certificates;
  std::vector<std::uint64_t> damaged_offsets;
};

// Ignores an incomplete last record.
CheckpointJournal decode_checkpoint_journal(ByteSpan bytes, const protocol::ClusterId& cluster);
CheckpointJournal load_checkpoint_journal(const Options& options);

// Both are durable.
void remove_damaged_checkpoints(const Options& options);
void copy_checkpoints(const std::filesystem::path& source_data_directory,
                      const std::filesystem::path& target_data_directory);

// Queues checkpoints on one thread and writes them on another.
class CheckpointWriter final : public protocol::CheckpointStore {
 public:
  // `options` must outlive this object.
  explicit CheckpointWriter(const Options& options) : options_(&options) {}

  void save_checkpoint(const protocol::Checkpoint& checkpoint, ByteVector table) override;
  void save_certificate(const protocol::CheckpointCertificate& certificate) override;

  // Writes what is queued, up to `durable_batch_number`. After an exception, it can be called
  // again.
  void write_queued(std::uint64_t durable_batch_number);

 private:
  struct Item {
    std::uint64_t batch_number = 0;
    ByteVector journal_record;
    // Empty for a certificate. At most two queued items have one.
    ByteVector table;
  };

  void take_queued(std::uint64_t durable_batch_number);
  void append_to_journal(ByteSpan records);
  void write_table(const Item& item) const;

  const Options* options_;
  std::mutex mutex_;
  std::deque<Item> queue_;

  // The writing thread's: what it took from the queue and has not yet made durable.
  ByteVector unwritten_records_;
  std::optional<Item> unwritten_table_;
  std::optional<std::uint64_t> journal_size_;
};

}  // namespace slotlog::storage
