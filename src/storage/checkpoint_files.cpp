#include "storage/checkpoint_files.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/whole_file.h"
#include "storage/aligned_buffer.h"
#include "storage/envelope.h"

namespace slotlog::storage {
namespace {

using protocol::Checkpoint;
using protocol::CheckpointCertificate;
using protocol::SessionTable;

constexpr std::size_t kKeptTableCount = 2;

struct TableFile {
  protocol::ClusterId cluster;
  ByteSpan table;
};

struct JournalRecord {
  protocol::ClusterId cluster;
  // Otherwise only `certificate.checkpoint` is set.
  bool is_certified = false;
  CheckpointCertificate certificate;
};

constexpr std::size_t kJournalRecordSize = get_envelope_size(JournalRecord{});

ByteVector encode_journal_record(const JournalRecord& record) {
  return encode_envelope(EnvelopeType::kCheckpoint, record);
}

std::filesystem::path get_table_path(const Options& options, std::uint64_t batch_number) {
  return get_checkpoint_directory(options.data_directory) /
         fmt::format("{:020}.table", batch_number);
}

std::optional<SessionTable> read_table_file(const std::filesystem::path& path,
                                            const Options& options) {
  const auto bytes = read_whole_file(path);
  return bytes ? decode_table_file(*bytes, options) : std::nullopt;
}

void remove_damaged_records(const Options& options) {
  const std::filesystem::path path = get_checkpoint_journal_path(options.data_directory);
  ByteVector bytes = read_whole_file(path).value_or(ByteVector{});
  const auto offsets = decode_checkpoint_journal(bytes, options.owner.cluster).damaged_offsets;
  for (auto offset = offsets.rbegin(); offset != offsets.rend(); ++offset) {
    const auto record = bytes.begin() + static_cast<std::ptrdiff_t>(*offset);
    bytes.erase(record, record + kJournalRecordSize);
  }
  if (!offsets.empty()) replace_file_durably(path, bytes);
}

}  // namespace

std::filesystem::path get_checkpoint_directory(const std::filesystem::path& data_directory) {
  return data_directory / "checkpoints";
}

std::filesystem::path get_checkpoint_journal_path(const std::filesystem::path& data_directory) {
  return get_checkpoint_directory(data_directory) / "journal";
}

std::vector<std::filesystem::path> list_table_files(const std::filesystem::path& data_directory) {
  std::vector<std::filesystem::path> paths;
  const std::filesystem::path directory = get_checkpoint_directory(data_directory);
  if (!std::filesystem::exists(directory)) return paths;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.path().extension() == ".table") paths.push_back(entry.path());
  }
  std::sort(paths.begin(), paths.end());
  return paths;
}

std::optional<SessionTable> decode_table_file(ByteSpan bytes, const Options& options) {
  const auto file = decode_envelope<TableFile>(EnvelopeType::kTable, bytes);
  if (!file || file->cluster.name != options.owner.cluster.name) return std::nullopt;
  return SessionTable::decode_table(file->table, options.firm_count);
}

SessionTable load_newest_table(const Options& options) {
  const auto paths = list_table_files(options.data_directory);
  for (auto path = paths.rbegin(); path != paths.rend(); ++path) {
    if (auto table = read_table_file(*path, options)) return std::move(*table);
  }
  return SessionTable(options.firm_count);
}

CheckpointJournal decode_checkpoint_journal(ByteSpan bytes, const protocol::ClusterId& cluster) {
  CheckpointJournal journal;
  for (std::size_t offset = 0; offset + kJournalRecordSize <= bytes.size();
       offset += kJournalRecordSize) {
    const auto record =
        decode_leading_envelope<JournalRecord>(EnvelopeType::kCheckpoint, bytes.subspan(offset));
    if (!record || record->cluster.name != cluster.name) {
      journal.damaged_offsets.push_back(offset);
    } else if (record->is_certified && record->cluster == cluster) {
      journal.certificates.push_back(record->certificate);
    } else {
      journal.checkpoints.push_back(record->certificate.checkpoint);
    }
  }
  return journal;
}

CheckpointJournal load_checkpoint_journal(const Options& options) {
  const auto bytes = read_whole_file(get_checkpoint_journal_path(options.data_directory));
  return bytes ? decode_checkpoint_journal(*bytes, options.owner.cluster) : CheckpointJournal{};
}

void remove_damaged_checkpoints(const Options& options) {
  for (const std::filesystem::path& path : list_table_files(options.data_directory)) {
    if (!read_table_file(path, options)) remove_file_durably(path);
  }
  remove_damaged_records(options);
}

void copy_checkpoints(const std::filesystem::path& source_data_directory,
                      const std::filesystem::path& target_data_directory) {
  const std::filesystem::path directory = get_checkpoint_directory(target_data_directory);
  create_directories_durably(directory);
  auto paths = list_table_files(source_data_directory);
  paths.insert(paths.begin(), get_checkpoint_journal_path(source_data_directory));
  for (const std::filesystem::path& path : paths) {
    if (const auto bytes = read_whole_file(path)) {
      replace_file_durably(directory / path.filename(), *bytes);
    }
  }
}

void CheckpointWriter::save_checkpoint(const Checkpoint& checkpoint, ByteVector table) {
  Item item{checkpoint.position.batch_number,
            encode_journal_record({options_->owner.cluster, false, {checkpoint}}),
            std::move(table)};
  const std::scoped_lock lock(mutex_);
  // Bounds the memory while the disk is behind. The oldest table stays, so that one is written.
  std::size_t table_count = 0;
  for (Item& queued : queue_) {
    if (!queued.table.empty() && ++table_count > 1) queued.table = ByteVector();
  }
  queue_.push_back(std::move(item));
}

void CheckpointWriter::save_certificate(const CheckpointCertificate& certificate) {
  Item item{certificate.checkpoint.position.batch_number,
            encode_journal_record({options_->owner.cluster, true, certificate})};
  const std::scoped_lock lock(mutex_);
  queue_.push_back(std::move(item));
}

void CheckpointWriter::write_queued(std::uint64_t durable_batch_number) {
  take_queued(durable_batch_number);
  // The journal comes first: a restart recomputes only the checkpoints after the newest table.
  if (!unwritten_records_.empty()) append_to_journal(unwritten_records_);
  unwritten_records_.clear();
  if (unwritten_table_) write_table(*unwritten_table_);
  unwritten_table_.reset();
}

void CheckpointWriter::take_queued(std::uint64_t durable_batch_number) {
  const std::scoped_lock lock(mutex_);
  for (; !queue_.empty() && queue_.front().batch_number <= durable_batch_number;
       queue_.pop_front()) {
    Item& item = queue_.front();
    unwritten_records_.insert(unwritten_records_.end(), item.journal_record.begin(),
                              item.journal_record.end());
    if (!item.table.empty()) unwritten_table_ = std::move(item);
  }
}

void CheckpointWriter::append_to_journal(ByteSpan records) {
  const std::filesystem::path path = get_checkpoint_journal_path(options_->data_directory);
  create_directories_durably(path.parent_path());
  const File file(path, O_WRONLY | O_CREAT);
  if (!journal_size_) {
    sync_path(path.parent_path());
    journal_size_ = align_down(file.get_size(), kJournalRecordSize);
  }
  file.write_at(*journal_size_, records);
  file.sync_data();
  *journal_size_ += records.size();
}

void CheckpointWriter::write_table(const Item& item) const {
  const std::filesystem::path temporary_path =
      get_checkpoint_directory(options_->data_directory) / "table.tmp";
  const TableFile contents{options_->owner.cluster, item.table};
  const std::uint64_t size = get_envelope_size(contents);
  // Direct I/O: a buffered write of a large table would hold up the segments five times as long.
  AlignedBuffer bytes(align_up(size, kDirectIoAlignment));
  write_envelope(EnvelopeType::kTable, contents, bytes);
  const File file(temporary_path, O_WRONLY | O_CREAT | O_TRUNC | O_DIRECT);
  file.write_at(0, bytes);
  file.set_size(size);
  file.sync_data();
  std::filesystem::rename(temporary_path, get_table_path(*options_, item.batch_number));
  sync_path(temporary_path.parent_path());

  const auto paths = list_table_files(options_->data_directory);
  for (std::size_t index = 0; index + kKeptTableCount < paths.size(); ++index) {
    std::filesystem::remove(paths[index]);
  }
}

}  // namespace slotlog::storage
