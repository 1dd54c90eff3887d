#include "storage/offline/inspection.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "base/read_error_guard.h"
#include "storage/buffer/entry_reader.h"
#include "storage/checkpoints/checkpoint_files.h"
#include "storage/format/unknown_entries.h"
#include "storage/offline/generation.h"
#include "storage/segments/log_start.h"
#include "storage/segments/segment_cursor.h"

namespace slotlog::storage {
namespace {

using namespace protocol;

constexpr std::string_view kBufferName = "the write-ahead buffer";

std::uint64_t get_batch_count(const SessionTable& table) {
  return table.get_tip().position.batch_number;
}

// The first cause found is the most specific.
void add_damage(Inspection& inspection, std::string cause) {
  if (inspection.damage.empty()) inspection.damage = std::move(cause);
}

void inspect_disk_state(const Options& options, Inspection& inspection) {
  const auto state = read_disk_state(options.data_directory);
  const std::string path = get_disk_state_path(options.data_directory);
  if (!state) return add_damage(inspection, path + " is missing or damaged");
  if (state->owner != options.owner) {
    return add_damage(inspection, path + " is of an earlier generation");
  }
  inspection.disk_state = state;
  if (state->is_recovering) add_damage(inspection, "it lost state and has not caught up");
}

// `records` are the rest of an undamaged block, so a start must not cut the log at them. Throws
// InputError unless they continue `table`.
void apply_records(ByteSpan records, const std::string& path, SessionTable& table) {
  std::vector<Digest> digests;
  do {
    const auto record = read_batch_record(records);
    if (record) refuse_unknown_entries({*record}, path);
    if (!record || !verify_batch_record(*record, table.get_tip(), digests)) {
      throw InputError(fmt::format(
          "{} has a block with valid checksums whose batch {} does not continue the log; it is of "
          "another history or release, and no file was changed",
          path, get_batch_count(table) + 1));
    }
    table.apply_batch(*record);
  } while (!records.empty());
}

void replay_segments(const SegmentCatalog& catalog, Inspection& inspection) {
  SessionTable& table = inspection.table;
  SegmentCursor cursor(catalog, SegmentCursor::Validation::kChainByCaller);
  if (get_batch_count(table) > 0) {
    ByteSpan records = cursor.find_records({.batch_number = get_batch_count(table)});
    const auto record = read_batch_record(records);
    if (record && records.empty() && get_tip(record->header) == table.get_tip()) {
      inspection.segment_end = {cursor.get_segment(), cursor.get_block_end()};
    }
  }
  while (true) {
    const ByteSpan records = cursor.find_records({.batch_number = get_batch_count(table) + 1});
    if (cursor.get_block_end() == 0) break;
    apply_records(records, catalog.get_path(cursor.get_segment()), table);
    inspection.segment_end = {cursor.get_segment(), cursor.get_block_end()};
  }
  inspection.durable_tip = table.get_tip();
}

void check_log_length(Inspection& inspection, std::uint64_t committed_batch_number,
                      std::string_view source) {
  // An installed checkpoint is ahead of the buffer until the next commit.
  const std::uint64_t installed_batch_number = inspection.log_start.position.batch_number;
  if (get_batch_count(inspection.table) ==
      std::max(committed_batch_number, installed_batch_number)) {
    return;
  }
  add_damage(inspection,
             fmt::format("the valid log ends at batch {}, but the {} ends at batch {}",
                         get_batch_count(inspection.table), source, committed_batch_number));
}

bool has_valid_batch_header(Entry entry) {
  const BatchHeader header = entry.get_batch_header();
  return is_valid(header) && header.record_size == entry.get_header().record_size;
}

// Checks the entries of a surviving buffer in order, and applies those that extend the table.
class BufferReplay {
 public:
  BufferReplay(Inspection& inspection, const BufferTail& tail)
      : inspection_(&inspection),
        reader_(inspection.buffer->get_memory()),
        committed_batch_number_(tail.durable_batch_number) {
    inspection.pending_begin = inspection.pending_end = tail.offset;
  }

  [[nodiscard]] std::uint64_t get_committed_batch_number() const { return committed_batch_number_; }

  // Returns false if the entry is damaged.
  bool replay_entry(std::uint64_t offset, Entry entry) {
    if (!reader_.is_readable(entry)) return false;
    if (entry.get_state() == EntryState::kDiscarded) return true;
    if (!has_valid_batch_header(entry)) return false;
    if (entry.get_state() == EntryState::kCommitted) {
      return replay_committed(entry, entry.get_batch_header().position, offset + entry.get_size());
    }
    if (entry.get_state() != EntryState::kUncommitted) return false;
    const DigestedBatch batch = reader_.read_batch(entry);
    refuse_unknown_entries(batch, kBufferName);
    return compute_batch_digests(batch.record.bytes, digests_) && has_digests(batch);
  }

 private:
  // The blocks of a batch that the segments hold may have been overwritten.
  bool replay_committed(Entry entry, const Position& position, std::uint64_t end_offset) {
    const Position& durable = inspection_->durable_tip.position;
    committed_batch_number_ = std::max(committed_batch_number_, position.batch_number);
    SessionTable& table = inspection_->table;
    // A gap after the segments is the disk's damage, which the log's length shows.
    if (position.batch_number > get_batch_count(table) + 1) return true;
    if (position.batch_number <= durable.batch_number) {
      if (get_batch_count(table) > durable.batch_number) return false;
      inspection_->pending_begin = inspection_->pending_end = end_offset;
      return position.batch_number < durable.batch_number || position == durable;
    }
    const DigestedBatch batch = reader_.read_batch(entry);
    refuse_unknown_entries(batch, kBufferName);
    if (!verify_batch_record(batch.record, table.get_tip(), digests_) || !has_digests(batch)) {
      return false;
    }
    table.apply_batch(batch.record);
    inspection_->pending_end = end_offset;
    return true;
  }

  [[nodiscard]] bool has_digests(const DigestedBatch& batch) const {
    return std::ranges::equal(batch.digests, digests_);
  }

  Inspection* inspection_;
  EntryReader reader_;
  std::uint64_t committed_batch_number_;
  std::vector<Digest> digests_;
};

void inspect_buffer(Inspection& inspection) {
  const BufferMemory memory = inspection.buffer->get_memory();
  const BufferHeader& header = memory.get_header();
  const BufferEpochs& epochs = header.epochs.get_value();
  if (!header.has_valid_checksums()) {
    add_damage(inspection, "the header of the write-ahead buffer is damaged");
  }
  if (epochs.is_recovering != 0) add_damage(inspection, "it lost state and has not caught up");
  if (inspection.disk_state && inspection.disk_state->epoch < epochs.current) {
    add_damage(inspection,
               fmt::format("the disk (epoch {}) is older than the write-ahead buffer (epoch {})",
                           get_value(inspection.disk_state->epoch), get_value(epochs.current)));
  }
  BufferReplay replay(inspection, header.tail.get_value());
  const std::uint64_t end = memory.visit_entries(
      header.tail.get_value().offset, header.head,
      [&](std::uint64_t offset, Entry entry) { return replay.replay_entry(offset, entry); });
  if (end != header.head) {
    add_damage(inspection, fmt::format("the write-ahead buffer is damaged at offset {}",
                                       memory.get_file_offset(end)));
  }
  check_log_length(inspection, replay.get_committed_batch_number(), "write-ahead buffer");
}

ByteVector read_committed_records(const BufferMemory& memory, LogTip parent) {
  ByteVector records;
  std::vector<Digest> digests;
  EntryReader reader(memory);
  const BufferHeader& header = memory.get_header();
  memory.visit_entries(
      header.tail.get_value().offset, header.head, [&](std::uint64_t, Entry entry) {
        if (!reader.is_readable(entry)) return false;
        if (entry.get_state() != EntryState::kCommitted) return true;
        if (!has_valid_batch_header(entry)) return false;
        if (entry.get_batch_header().position.batch_number != parent.position.batch_number + 1)
          return true;
        const BatchRecord record = reader.read_batch(entry).record;
        if (!verify_batch_record(record, parent, digests)) return false;
        records.insert(records.end(), record.bytes.begin(), record.bytes.end());
        parent = get_tip(record.header);
        return true;
      });
  return records;
}

void inspect_suffix(const SegmentCatalog& catalog, Inspection& inspection) {
  inspection.suffix = scan_log_suffix(catalog, inspection.table.get_tip(), inspection.segment_end);
  inspection.first_cut_segment =
      catalog.find_segment({.batch_number = inspection.durable_tip.position.batch_number + 1});
  if (inspection.buffer && inspection.suffix.has_blocks) {
    inspection.buffered_suffix =
        read_committed_records(inspection.buffer->get_memory(), inspection.suffix.synced_tip);
  }
}

// Both exist after a crash during a start or a shutdown, and then hold the same state.
void select_buffer_or_record(const Options& options, Inspection& inspection) {
  auto& record = inspection.shutdown_record;
  record = read_shutdown_record(options.data_directory);
  if (record && record->owner != options.owner) record.reset();
  inspection.buffer = BufferFile::open_existing(options);
  if (!inspection.buffer || !record) return;
  if (inspection.buffer->get_memory().get_header().epochs.get_value().current >= record->epoch) {
    record.reset();
  } else {
    inspection.buffer.reset();
  }
}

}  // namespace

bool can_replay_log(const Options& options, std::uint64_t last_table_batch_number) {
  const LogTip start = read_log_start(options.data_directory);
  const ReadErrorGuard guard;
  if (start == LogTip{} ||
      load_newest_table(options, last_table_batch_number).get_tip().next_index >=
          start.next_index) {
    return true;
  }
  guard.check_reads(get_checkpoint_directory(options.data_directory));
  return false;
}

Inspection inspect_replica(const Options& options, const SegmentCatalog& catalog,
                           std::uint64_t last_table_batch_number) {
  SessionTable checkpoint_table = load_newest_table(options, last_table_batch_number);
  if (checkpoint_table.get_tip().next_index < catalog.get_log_start().next_index) {
    throw std::system_error(std::make_error_code(std::errc::io_error),
                            "reading again the session tables in " +
                                get_checkpoint_directory(options.data_directory).string());
  }
  Inspection inspection{.log_start = catalog.get_log_start(),
                        .checkpoint_table = std::move(checkpoint_table),
                        .table = SessionTable(0)};
  inspection.table = inspection.checkpoint_table;
  inspect_disk_state(options, inspection);
  select_buffer_or_record(options, inspection);
  check_segment_clusters(options, catalog,
                         catalog.find_segment({.batch_number = get_batch_count(inspection.table)}));
  replay_segments(catalog, inspection);
  if (inspection.buffer) {
    inspect_buffer(inspection);
  } else if (inspection.shutdown_record) {
    check_log_length(inspection, inspection.shutdown_record->committed_batch_number,
                     "shutdown record");
  } else {
    add_damage(inspection, fmt::format("there is no valid shutdown record, and the write-ahead "
                                       "buffer {} is missing or damaged",
                                       options.buffer_path.string()));
  }
  inspect_suffix(catalog, inspection);
  return inspection;
}

void detach_suffix(const Options& options, const Inspection& inspection) {
  // The records come first, because only the segments show which log they continue.
  if (!inspection.buffered_suffix.empty()) {
    detach_records(options, inspection.suffix.synced_tip, inspection.buffered_suffix);
  }
  if (inspection.suffix.has_blocks) detach_segments(options, inspection.first_cut_segment);
}

}  // namespace slotlog::storage
