#pragma once

#include <optional>
#include <span>

#include "base/file_io.h"
#include "protocol/certificates.h"
#include "protocol/session_table.h"
#include "storage/format/aligned_buffer.h"
#include "storage/format/options.h"

// A data directory keeps a few session tables, and a journal with one fixed-size entry for every
// checkpoint and every certificate.
namespace slotlog::storage {

std::filesystem::path get_checkpoint_directory(const std::filesystem::path& data_directory);
std::filesystem::path get_checkpoint_journal_path(const std::filesystem::path& data_directory);
std::filesystem::path get_table_path(const std::filesystem::path& data_directory,
                                     std::uint64_t batch_number);

// Oldest first.
std::vector<std::filesystem::path> list_table_files(const std::filesystem::path& data_directory);
// The size of the largest of those files, as far as they can be listed.
std::uint64_t find_largest_table_size(const std::filesystem::path& data_directory);
// These return nothing if the file is damaged, and throw InputError if it belongs to another
// cluster or is not understood.
std::optional<ByteSpan> get_encoded_table(ByteSpan file_bytes, const Options& options);
std::optional<protocol::SessionTable> decode_table_file(ByteSpan bytes, const Options& options);
// Reads the encoded table of `file` from `offset` on, without checking it.
ByteSpan read_encoded_table(const File& file, std::uint64_t offset, MutableByteSpan output);
// The newest undamaged table up to `last_batch_number`, or that of the empty log.
protocol::SessionTable load_newest_table(const Options& options,
                                         std::uint64_t last_batch_number = UINT64_MAX);

// Writes a table's file in steps, between which its thread can write segments.
class TableFileWriter {
 public:
  static constexpr std::size_t kStepSize = kMebibyte;

  // `table` is an encoded SessionTable, and must outlive this object.
  TableFileWriter(const Options& options, std::filesystem::path path, ByteSpan table);

  // Returns true once the file has appeared, atomically and durably. Must not be called after that,
  // or after an exception.
  bool write_step();

 private:
  std::filesystem::path path_;
  File file_;
  ByteSpan remaining_;
  std::uint64_t offset_ = 0;
  AlignedBuffer step_;
};

// Runs all steps of a TableFileWriter.
void write_table_file(const Options& options, const std::filesystem::path& path, ByteSpan table);

struct JournalEntry {
  protocol::ClusterId cluster;
  // Otherwise only `certificate.checkpoint` is set.
  bool is_certified = false;
  protocol::CheckpointCertificate certificate;
};

struct CheckpointJournal {
  std::vector<protocol::Checkpoint> checkpoints;
  // Only those of the current generation, in which their signatures are valid.
  std::vector<protocol::CheckpointCertificate> certificates;
  std::vector<std::uint64_t> damaged_offsets;
};

// Ignores an incomplete last entry.
CheckpointJournal decode_checkpoint_journal(ByteSpan bytes, const protocol::ClusterId& cluster);
CheckpointJournal load_checkpoint_journal(const Options& options);

// Durable. `size` is the end of the synced entries, or nothing if the file's size shows it.
void append_to_checkpoint_journal(const std::filesystem::path& data_directory,
                                  std::span<const JournalEntry> entries,
                                  std::optional<std::uint64_t>& size);

// Two entries for each of protocol::kMinKeptCheckpointCount checkpoints.
inline constexpr std::uint64_t kMinKeptJournalSize = 512 * 1024;
// Durably removes the entries below `batch_number` that precede the last kMinKeptJournalSize bytes.
// Returns the new size.
std::uint64_t compact_checkpoint_journal(const std::filesystem::path& data_directory,
                                         std::uint64_t batch_number);

// Durably removes the entries above `last_batch_number`, and damaged ones.
void truncate_checkpoint_journal(const std::filesystem::path& data_directory,
                                 std::uint64_t last_batch_number);

// Durably removes damaged journal entries, and tables that are damaged or precede `log_start`.
// `loaded_table` is written again instead, because it may be the only valid one. Returns the tips
// of the remaining tables.
std::vector<protocol::LogTip> remove_unusable_checkpoints(
    const Options& options, const protocol::LogTip& log_start,
    const protocol::SessionTable& loaded_table);
// Durably renames to *.void the tables that cover an entry which is void by `indexes`, and removes
// the journal entries after the remaining tables. Returns false if there is no such table.
bool exclude_void_tables(const Options& options, const FirstVoidIndexes& indexes);
// Durable.
void copy_checkpoints(const std::filesystem::path& source_data_directory,
                      const std::filesystem::path& target_data_directory,
                      ZeroedPages zeroed_pages = ZeroedPages::kIsolated);

}  // namespace slotlog::storage
