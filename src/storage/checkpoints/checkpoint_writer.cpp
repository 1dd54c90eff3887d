#include "storage/checkpoints/checkpoint_writer.h"

#include "storage/segments/log_start.h"

namespace slotlog::storage {

void CheckpointWriter::save_checkpoint(const protocol::Checkpoint& checkpoint,
                                       protocol::LogIndex last_index, ByteVector table) {
  const std::scoped_lock lock(mutex_);
  queue_.push_back({{options_->owner.cluster, false, {checkpoint}}, last_index, std::move(table)});
  // Bounds the memory while the disk is behind. The oldest table stays, so that one is written.
  std::vector<Item*> tables;
  for (Item& queued : queue_) {
    if (!queued.table.empty()) tables.push_back(&queued);
  }
  if (tables.size() > 1 + TableIndex::kNewestTableCount) tables[1]->table = ByteVector();
}

void CheckpointWriter::save_certificate(const protocol::CheckpointCertificate& certificate) {
  const std::scoped_lock lock(mutex_);
  queue_.push_back({{options_->owner.cluster, true, certificate}});
}

bool CheckpointWriter::write_queued(std::uint64_t durable_batch_number) {
  // Newer tables must not displace one that is partly written, or none might ever be finished.
  const bool defers_queue = table_writer_.has_value();
  if (!defers_queue) take_queued(durable_batch_number);
  // The journal comes first: a restart recomputes only the checkpoints after the newest table.
  if (!unwritten_entries_.empty()) write_entries();
  for (; !unwritten_tables_.empty(); unwritten_tables_.pop_front()) {
    if (!continue_table(unwritten_tables_.front())) return true;
  }
  for (const std::uint64_t batch_number : index_->take_obsolete_tables()) {
    std::filesystem::remove(get_table_path(options_->data_directory, batch_number));
  }
  return defers_queue;
}

void CheckpointWriter::take_queued(std::uint64_t durable_batch_number) {
  const std::scoped_lock lock(mutex_);
  for (; !queue_.empty() && queue_.front().get_batch_number() <= durable_batch_number;
       queue_.pop_front()) {
    Item& item = queue_.front();
    unwritten_entries_.push_back(item.entry);
    if (!item.table.empty()) unwritten_tables_.push_back(std::move(item));
    if (unwritten_tables_.size() > TableIndex::kNewestTableCount) unwritten_tables_.pop_front();
  }
}

void CheckpointWriter::write_entries() {
  const std::filesystem::path& directory = options_->data_directory;
  if (journal_size_ > 2 * std::max(compacted_journal_size_, kMinKeptJournalSize) &&
      !is_log_start_damaged(directory)) {
    journal_size_.reset();
    compacted_journal_size_ =
        compact_checkpoint_journal(directory, read_log_start(directory).position.batch_number);
  }
  append_to_checkpoint_journal(directory, unwritten_entries_, journal_size_);
  for (const JournalEntry& entry : std::exchange(unwritten_entries_, {})) {
    if (entry.is_certified) index_->add_certificate(entry.certificate);
  }
}

// An exception destroys the writer, so the next call starts the file again.
bool CheckpointWriter::continue_table(const Item& item) {
  std::optional<TableFileWriter> writer = std::exchange(table_writer_, std::nullopt);
  if (!writer) {
    writer.emplace(*options_, get_table_path(options_->data_directory, item.get_batch_number()),
                   item.table);
  }
  if (!writer->write_step()) {
    table_writer_ = std::move(writer);
    return false;
  }
  index_->add_table(item.get_batch_number(), item.last_index);
  return true;
}

}  // namespace slotlog::storage
