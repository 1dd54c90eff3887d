#include "storage/checkpoints/checkpoint_files.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/numeric/conversion/cast.hpp>

#include "base/errors.h"
#include "base/whole_file.h"
#include "protocol/checkpoint_store.h"
#include "storage/format/envelope.h"
#include "storage/format/ownership.h"

namespace slotlog::storage {
namespace {

using protocol::SessionTable;

struct TableFile {
  protocol::ClusterId cluster;
  ByteSpan table;
};

// What precedes the table's bytes in an encoded TableFile.
struct TableFilePrefix {
  protocol::ClusterId cluster;
  std::uint32_t table_size = 0;
};

constexpr std::size_t kTablePrefixSize = get_envelope_size(TableFilePrefix{});
static_assert(kTablePrefixSize == get_envelope_size(TableFile{}));

constexpr std::size_t kJournalEntrySize = get_envelope_size(JournalEntry{});
static_assert(kMinKeptJournalSize >= 2 * protocol::kMinKeptCheckpointCount * kJournalEntrySize);

std::optional<JournalEntry> decode_journal_entry(ByteSpan bytes) {
  return decode_leading_envelope<JournalEntry>(EnvelopeType::kCheckpoint, bytes);
}

std::optional<SessionTable> read_table_file(const std::filesystem::path& path,
                                            const Options& options) {
  const auto bytes = read_checksummed_file(path);
  return bytes ? decode_table_file(*bytes, options) : std::nullopt;
}

// Keeps the entries for which `predicate(bytes to the end of the journal)` is true. Returns the
// size.
template <class Predicate>
std::uint64_t filter_journal(const std::filesystem::path& data_directory,
                             const Predicate& predicate) {
  const std::filesystem::path path = get_checkpoint_journal_path(data_directory);
  const ByteVector bytes = read_checksummed_file(path).value_or(ByteVector{});
  ByteVector kept;
  for (ByteSpan remaining = bytes; remaining.size() >= kJournalEntrySize;
       remaining = remaining.subspan(kJournalEntrySize)) {
    if (!predicate(remaining)) continue;
    kept.insert(kept.end(), remaining.begin(), remaining.begin() + kJournalEntrySize);
  }
  if (kept.size() != align_down(bytes.size(), kJournalEntrySize)) replace_file_durably(path, kept);
  return kept.size();
}

}  // namespace

std::filesystem::path get_checkpoint_directory(const std::filesystem::path& data_directory) {
  return data_directory / "checkpoints";
}

std::filesystem::path get_checkpoint_journal_path(const std::filesystem::path& data_directory) {
  return get_checkpoint_directory(data_directory) / "journal";
}

std::filesystem::path get_table_path(const std::filesystem::path& data_directory,
                                     std::uint64_t batch_number) {
  return get_checkpoint_directory(data_directory) / fmt::format("{:020}.table", batch_number);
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

std::uint64_t find_largest_table_size(const std::filesystem::path& data_directory) {
  std::uint64_t size = 0;
  try {
    for (const std::filesystem::path& path : list_table_files(data_directory)) {
      size = std::max<std::uint64_t>(size, std::filesystem::file_size(path));
    }
  } catch (const std::filesystem::filesystem_error&) {
    // Opening the storage reports the error.
  }
  return size;
}

std::optional<ByteSpan> get_encoded_table(ByteSpan file_bytes, const Options& options) {
  const auto file = decode_envelope<TableFile>(EnvelopeType::kTable, file_bytes);
  if (!file) return std::nullopt;
  check_cluster_name(file->cluster.name, options.owner.cluster.name,
                     "a table in " + get_checkpoint_directory(options.data_directory).string());
  return file->table;
}

std::optional<SessionTable> decode_table_file(ByteSpan bytes, const Options& options) {
  const auto table = get_encoded_table(bytes, options);
  if (!table) return std::nullopt;
  if (auto decoded = SessionTable::decode_trusted_table(*table, options.firm_count)) return decoded;
  throw InputError(fmt::format("a table in {} has a valid checksum, but is of a later release",
                               get_checkpoint_directory(options.data_directory).string()));
}

ByteSpan read_encoded_table(const File& file, std::uint64_t offset, MutableByteSpan output) {
  if (offset >= file.get_size()) return {};
  return file.read_at(kTablePrefixSize + offset, output);
}

SessionTable load_newest_table(const Options& options, std::uint64_t last_batch_number) {
  const auto paths = list_table_files(options.data_directory);
  for (auto path = paths.rbegin(); path != paths.rend(); ++path) {
    if (*path > get_table_path(options.data_directory, last_batch_number)) continue;
    if (auto table = read_table_file(*path, options)) return std::move(*table);
  }
  return SessionTable(options.firm_count);
}

// Direct I/O: a buffered write of a large table would hold up the segments five times as long.
TableFileWriter::TableFileWriter(const Options& options, std::filesystem::path path, ByteSpan table)
    : path_(std::move(path)),
      file_(path_.parent_path() / "table.tmp", O_WRONLY | O_CREAT | O_TRUNC | O_DIRECT),
      remaining_(table),
      step_(align_up(std::min(get_envelope_size(TableFile{{}, table}), kStepSize),
                     kDirectIoAlignment)) {
  protocol::write_value(
      step_.data() + kEnvelopeHeaderSize,
      TableFilePrefix{options.owner.cluster, boost::numeric_cast<std::uint32_t>(table.size())});
  write_envelope_header(EnvelopeType::kTable, MutableByteSpan(step_).first(kTablePrefixSize),
                        table);
}

bool TableFileWriter::write_step() {
  const std::size_t prefix_size = offset_ == 0 ? kTablePrefixSize : 0;
  const ByteSpan part = remaining_.first(std::min(remaining_.size(), step_.size() - prefix_size));
  copy_bytes(part, step_.data() + prefix_size);
  const std::size_t size = prefix_size + part.size();
  file_.write_at(offset_, ByteSpan(step_).first(align_up(size, kDirectIoAlignment)));
  offset_ += size;
  remaining_ = remaining_.subspan(part.size());
  if (!remaining_.empty()) return false;
  file_.set_size(offset_);
  file_.sync_data();
  std::filesystem::rename(file_.get_path(), path_);
  sync_path(path_.parent_path());
  return true;
}

void write_table_file(const Options& options, const std::filesystem::path& path, ByteSpan table) {
  for (TableFileWriter writer(options, path, table); !writer.write_step();) {
  }
}

CheckpointJournal decode_checkpoint_journal(ByteSpan bytes, const protocol::ClusterId& cluster) {
  CheckpointJournal journal;
  for (std::size_t offset = 0; offset + kJournalEntrySize <= bytes.size();
       offset += kJournalEntrySize) {
    const auto entry = decode_journal_entry(bytes.subspan(offset));
    if (entry) check_cluster_name(entry->cluster.name, cluster.name, "the checkpoint journal");
    if (!entry) {
      journal.damaged_offsets.push_back(offset);
    } else if (entry->is_certified && entry->cluster == cluster) {
      journal.certificates.push_back(entry->certificate);
    } else {
      journal.checkpoints.push_back(entry->certificate.checkpoint);
    }
  }
  return journal;
}

CheckpointJournal load_checkpoint_journal(const Options& options) {
  const auto bytes = read_checksummed_file(get_checkpoint_journal_path(options.data_directory));
  return bytes ? decode_checkpoint_journal(*bytes, options.owner.cluster) : CheckpointJournal{};
}

void append_to_checkpoint_journal(const std::filesystem::path& data_directory,
                                  std::span<const JournalEntry> entries,
                                  std::optional<std::uint64_t>& size) {
  const std::filesystem::path path = get_checkpoint_journal_path(data_directory);
  create_directories_durably(path.parent_path());
  const File file(path, O_WRONLY | O_CREAT);
  if (!size) {
    sync_path(path.parent_path());
    size = align_down(file.get_size(), kJournalEntrySize);
  }
  ByteVector bytes(entries.size() * kJournalEntrySize);
  for (std::size_t index = 0; index < entries.size(); ++index) {
    write_envelope(EnvelopeType::kCheckpoint, entries[index],
                   std::span(bytes).subspan(index * kJournalEntrySize));
  }
  file.write_at(*size, bytes);
  file.sync_data();
  *size += bytes.size();
}

std::uint64_t compact_checkpoint_journal(const std::filesystem::path& data_directory,
                                         std::uint64_t batch_number) {
  return filter_journal(data_directory, [&](ByteSpan remaining) {
    const auto entry = decode_journal_entry(remaining);
    return entry && (entry->certificate.checkpoint.position.batch_number >= batch_number ||
                     remaining.size() <= kMinKeptJournalSize);
  });
}

void truncate_checkpoint_journal(const std::filesystem::path& data_directory,
                                 std::uint64_t last_batch_number) {
  filter_journal(data_directory, [&](ByteSpan remaining) {
    const auto entry = decode_journal_entry(remaining);
    return entry && entry->certificate.checkpoint.position.batch_number <= last_batch_number;
  });
}

std::vector<protocol::LogTip> remove_unusable_checkpoints(const Options& options,
                                                          const protocol::LogTip& log_start,
                                                          const SessionTable& loaded_table) {
  std::vector<protocol::LogTip> tips;
  for (const std::filesystem::path& path : list_table_files(options.data_directory)) {
    const auto table = read_table_file(path, options);
    if (table && table->get_tip().next_index >= log_start.next_index) {
      tips.push_back(table->get_tip());
    } else if (path == get_table_path(options.data_directory,
                                      loaded_table.get_tip().position.batch_number)) {
      write_table_file(options, path, loaded_table.encode_table());
      tips.push_back(loaded_table.get_tip());
    } else {
      remove_file_durably(path);
    }
  }
  filter_journal(options.data_directory, [&](ByteSpan remaining) {
    const auto entry = decode_journal_entry(remaining);
    if (entry) {
      check_cluster_name(entry->cluster.name, options.owner.cluster.name, "the checkpoint journal");
    }
    return entry.has_value();
  });
  return tips;
}

bool exclude_void_tables(const Options& options, const FirstVoidIndexes& indexes) {
  std::vector<std::filesystem::path> void_paths;
  std::uint64_t last_batch_number = 0;
  for (const std::filesystem::path& path : list_table_files(options.data_directory)) {
    const ByteVector bytes = read_checksummed_file(path).value_or(ByteVector{});
    const auto file = decode_envelope<TableFile>(EnvelopeType::kTable, bytes);
    if (!file) continue;
    const protocol::LogTip tip = decode_table_file(bytes, options).value().get_tip();
    if (find_first_void_index(indexes, file->cluster.generation) < tip.next_index) {
      void_paths.push_back(path);
    } else {
      last_batch_number = tip.position.batch_number;
    }
  }
  if (void_paths.empty()) return false;
  truncate_checkpoint_journal(options.data_directory, last_batch_number);
  for (const std::filesystem::path& path : void_paths) {
    std::filesystem::rename(path, path.string() + ".void");
    options.report_event(fmt::format("ignoring {}, which a recovery made void", path.string()));
  }
  sync_path(get_checkpoint_directory(options.data_directory));
  return true;
}

void copy_checkpoints(const std::filesystem::path& source_data_directory,
                      const std::filesystem::path& target_data_directory,
                      ZeroedPages zeroed_pages) {
  const std::filesystem::path directory = get_checkpoint_directory(target_data_directory);
  create_directories_durably(directory);
  auto paths = list_table_files(source_data_directory);
  paths.insert(paths.begin(), get_checkpoint_journal_path(source_data_directory));
  for (const std::filesystem::path& path : paths) {
    if (const auto file = File::open_existing(path, O_RDONLY)) {
      ByteVector buffer(file->get_size());
      replace_file_durably(directory / path.filename(),
                           file->read_for_copy_at(0, buffer, zeroed_pages));
    }
  }
}

}  // namespace slotlog::storage
