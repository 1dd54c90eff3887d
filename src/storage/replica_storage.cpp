#include "storage/replica_storage.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "storage/checkpoints/checkpoint_writer.h"
#include "storage/checkpoints/installation.h"
#include "storage/checkpoints/served_objects.h"
#include "storage/checkpoints/transfer_files.h"
#include "storage/format/replica_lock.h"
#include "storage/maintenance/log_backfiller.h"
#include "storage/maintenance/segment_repairer.h"
#include "storage/queued_store.h"
#include "storage/segments/committed_log_reader.h"
#include "storage/startup.h"

namespace slotlog::storage {
namespace {

// Bounds both the log that only the buffer holds and the padding that small flushes write.
constexpr Duration kFlushInterval = std::chrono::milliseconds(5);
constexpr Duration kDiskRetryInterval = std::chrono::milliseconds(100);

File lock_data_directory(const Options& options, const std::function<void()>& on_locked) {
  if (options.buffer_bytes < kMinBufferBytes) {
    throw InputError(fmt::format("write_ahead_buffer_bytes is {}, below the minimum of {}",
                                 options.buffer_bytes, kMinBufferBytes));
  }
  File lock = acquire_replica_lock(options);
  if (on_locked) on_locked();
  return lock;
}

// Once a backfill has lowered the log's start, only this explains a log that is ahead of the
// buffer.
void record_installed_log(const Inspection& inspection) {
  BufferHeader& header = inspection.buffer->get_memory().get_header();
  const BufferTail tail = header.tail.get_value();
  header.set_tail({tail.offset, std::max(tail.durable_batch_number,
                                         inspection.log_start.position.batch_number)});
}

// Its predecessor is closed and may be archived, so it must not grow.
void keep_empty_last_segment(const SegmentCatalog& catalog, Inspection& inspection) {
  const SegmentId id = make_segment_id(inspection.durable_tip);
  SegmentReader reader;
  reader.open_segment(catalog.get_path(id));
  if (const auto block = reader.read_block(0);
      block && block->header.tip == inspection.durable_tip) {
    inspection.segment_end = {id, block->get_end_offset()};
  }
}

Inspection open_replica_files(const Options& options, SegmentCatalog& catalog) {
  Inspection inspection = inspect_replica(options, catalog);
  prepare_replica_files(options, inspection);
  record_installed_log(inspection);
  keep_empty_last_segment(catalog, inspection);
  catalog.set_durable_point({inspection.durable_tip, inspection.pending_begin});
  return inspection;
}

}  // namespace

class ReplicaStorage::Components {
 public:
  Components(Options storage_options, const std::function<void()>& on_locked)
      : options(std::move(storage_options)),
        lock(lock_data_directory(options, on_locked)),
        links(options, catalog, select_log(options)),
        catalog(options.data_directory),
        files(open_replica_files(options, catalog)),
        writer(options, files.buffer->get_memory(), cursors, catalog, files.segment_end),
        store(options, files.disk_state.value(), *files.buffer, cursors, files.table.get_tip()),
        checkpoints(options, tables),
        disk(options),
        own_segments(options.data_directory, catalog),
        fetcher(fetch::make_replica_sources(
                    options.owner.replica,
                    [this](protocol::ReplicaId peer, ByteSpan message) { send(peer, message); },
                    own_segments),
                std::chrono::steady_clock::now(), fetch::kReplicaSettings),
        repairer(options, catalog, writer, disk, fetcher),
        trimmer(options, catalog, tables, disk),
        backfiller(options, catalog, trimmer, disk, fetcher),
        transfer(options, catalog, tables, disk, trimmer.get_policy()) {
    load_checkpoints();
    for (const SegmentId id : links.find_damaged_segments()) catalog.mark_damaged(id);
    if (files.shutdown_record) restore_uncommitted_batches(*files.shutdown_record, store);
    // After the restore, because the buffer refuses batches while the disk is full.
    check_disk_space();
    if (!files.damage.empty()) {
      for (const auto handle : store.list_uncommitted_batches()) store.discard_batch(handle);
    }
    if (options.is_buffer_on_disk) queued_store = std::make_unique<QueuedStore>(store, cursors);
  }

  void sync_buffer() const {
    if (!queued_store) return;
    queued_store->submit_group();
    queued_store->sync_groups();
  }

  void load_checkpoints() {
    for (const protocol::LogTip& tip :
         remove_unusable_checkpoints(options, files.log_start, files.checkpoint_table)) {
      tables.add_table(tip.position.batch_number, get_last_index(tip));
    }
    journal = load_checkpoint_journal(options);
    for (const auto& certificate : journal.certificates) tables.add_certificate(certificate);
  }

  // New batches stop while the disk still has room for all that the buffer holds.
  void check_disk_space() {
    const std::uint64_t unwritten_bytes = cursors.count_unwritten_bytes();
    disk.measure_space(unwritten_bytes);
    std::atomic<bool>& is_requested = cursors.is_reserve_requested;
    const bool is_full = disk.is_exhausted(
        unwritten_bytes, is_requested && is_requested.exchange(false), MonotonicTime::clock::now());
    if (is_full != cursors.is_disk_full) cursors.is_disk_full = is_full;
  }

  void drain_buffer() {
    sync_buffer();
    while (write_to_disk()) {
    }
  }

  std::unique_ptr<LogReader> create_reader() {
    return std::make_unique<CommittedLogReader>(files.buffer->get_memory(), cursors, catalog);
  }

  // Returns whether there is a backlog.
  bool write_to_disk() {
    const bool has_backlog = writer.write_batches();
    store.remove_recovering_mark();
    return checkpoints.write_queued(cursors.durable_batch_number.load(std::memory_order_relaxed)) ||
           has_backlog;
  }

  void set_disk_error(const std::string& error) {
    {
      const std::scoped_lock guard(disk_error_mutex);
      if (std::exchange(disk_error, error) == error) return;
    }
    options.report_event(error.empty()
                             ? "the disk accepts writes again"
                             : "writing to the disk failed and will be retried: " + error);
  }

  BufferCursors cursors;
  Options options;
  File lock;
  LinkRecorder links;
  SegmentCatalog catalog;
  Inspection files;
  SegmentWriter writer;
  ReplicaStore store;
  // Null unless the buffer is on a disk.
  std::unique_ptr<QueuedStore> queued_store;
  TableIndex tables;
  CheckpointJournal journal;
  CheckpointWriter checkpoints;
  DiskMonitor disk;
  fetch::SendToPeer send = [](protocol::ReplicaId /*peer*/, ByteSpan /*message*/) {};
  OwnSegmentObjects own_segments;
  fetch::Fetcher fetcher;
  SegmentRepairer repairer;
  LogTrimmer trimmer;
  LogBackfiller backfiller;
  TransferFiles transfer;
  // The repairs that the trimmer knows of.
  std::uint64_t repaired_count = 0;
  protocol::LogIndex close_index{};
  std::mutex disk_error_mutex;
  std::string disk_error;
};

ReplicaStorage::ReplicaStorage(Options options, const std::function<void()>& on_locked)
    : components_(std::make_unique<Components>(options, on_locked)) {
  const RegionLayout& regions = components_->files.buffer->get_memory().get_header().regions;
  if (options.is_buffer_on_disk || regions.lane_count >= options.lane_count) return;
  // A buffer that outlived its process lacks a region for some lane, so it is replaced.
  shut_down();
  components_.reset();
  components_ = std::make_unique<Components>(std::move(options), on_locked);
}

ReplicaStorage::~ReplicaStorage() = default;

protocol::StoredState ReplicaStorage::take_stored_state() {
  Inspection& files = components_->files;
  const BufferHeader& header = files.buffer->get_memory().get_header();
  return {.damage = files.damage,
          .disk_epoch = files.disk_state.value().epoch,
          .buffer_epoch = header.epochs.get_value().current,
          .view_record = header.view_record.get_value(),
          .vote_record = header.vote_record.get_value(),
          .table = std::move(files.table),
          .uncommitted_batches = components_->store.list_uncommitted_batches()};
}

protocol::StoredCheckpoints ReplicaStorage::take_stored_checkpoints() {
  CheckpointJournal& journal = components_->journal;
  return {std::move(components_->files.checkpoint_table), std::move(journal.checkpoints),
          std::move(journal.certificates)};
}

protocol::Store& ReplicaStorage::get_store() {
  if (components_->queued_store) return *components_->queued_store;
  return components_->store;
}

protocol::BlockStore& ReplicaStorage::get_block_store(protocol::LaneId lane) {
  return components_->store.get_block_store(lane);
}

void ReplicaStorage::sync_buffer() { components_->sync_buffer(); }

void ReplicaStorage::set_sync_listener(std::function<void()> listener) {
  components_->queued_store->set_submit_listener(std::move(listener));
}

bool ReplicaStorage::poll_sync() { return components_->queued_store->sync_groups(); }

Duration ReplicaStorage::poll_writer() {
  try {
    components_->check_disk_space();
    const bool has_backlog = components_->write_to_disk();
    components_->set_disk_error({});
    return has_backlog ? Duration::zero() : kFlushInterval;
  } catch (const std::system_error& error) {
    components_->set_disk_error(error.what());
    return kDiskRetryInterval;
  }
}

void ReplicaStorage::connect_peers(fetch::SendToPeer send) { components_->send = std::move(send); }

// The trimmer comes first, so that the others abandon a range that was just trimmed.
bool ReplicaStorage::poll_maintenance(MonotonicTime now, bool defers_backfill) {
  LogTrimmer& trimmer = components_->trimmer;
  const std::uint64_t repaired_count = components_->repairer.get_repaired_count();
  if (std::exchange(components_->repaired_count, repaired_count) != repaired_count) {
    trimmer.invalidate_segments(components_->catalog.get_first_segment());
  }
  trimmer.get_policy().set_backfill_hold(components_->backfiller.is_advancing(now));
  const bool has_backlog = trimmer.poll_retention(now);
  components_->links.poll_links();
  components_->repairer.poll_repair(now);
  if (!defers_backfill) components_->backfiller.poll_backfill(now);
  return components_->fetcher.poll_downloads(now) || has_backlog;
}

bool ReplicaStorage::is_archiving() const { return components_->trimmer.has_archive_command(); }

void ReplicaStorage::observe_log(const protocol::SessionTable& table) {
  components_->trimmer.observe_log(table);
}

void ReplicaStorage::close_day(protocol::LogIndex index, protocol::LogIndex build_index) {
  components_->trimmer.set_build_index(build_index);
  if (index <= get_durable_index()) components_->trimmer.set_close_index(index);
  index = components_->trimmer.get_day_end_index();
  if (index == components_->close_index || index > get_durable_index()) return;
  components_->close_index = index;
  const SegmentId last_segment = components_->catalog.find_segment({UINT64_MAX});
  if (last_segment.first_index <= index) components_->writer.request_roll();
}

fetch::Fetcher& ReplicaStorage::get_fetcher() { return components_->fetcher; }

protocol::TransferStore& ReplicaStorage::get_transfer_store() { return components_->transfer; }

bool ReplicaStorage::is_disk_full() const { return components_->disk.is_full(); }

bool ReplicaStorage::is_backfilling() const { return components_->backfiller.is_pending(); }

// The start is read second, because a backfill lowers it before it ends.
std::optional<protocol::LogIndex> ReplicaStorage::find_start_after_trim(
    protocol::LogIndex index) const {
  if (components_->backfiller.may_lower_start()) return std::nullopt;
  const protocol::LogIndex first_index = components_->catalog.get_log_start().next_index;
  return index < first_index ? std::optional(first_index) : std::nullopt;
}

bool ReplicaStorage::is_installation_requested() const {
  return components_->transfer.find_installation() != nullptr;
}

std::unique_ptr<LogReader> ReplicaStorage::create_reader() const {
  return components_->create_reader();
}

std::unique_ptr<fetch::ObjectStore> ReplicaStorage::create_object_store() const {
  return std::make_unique<ServedObjects>(components_->options.data_directory, components_->catalog);
}

protocol::CheckpointStore& ReplicaStorage::get_checkpoint_store() {
  return components_->checkpoints;
}

protocol::LogIndex ReplicaStorage::get_durable_index() const {
  return get_last_index(components_->catalog.get_durable_point().tip);
}

protocol::LogIndex ReplicaStorage::get_readable_index() const {
  return components_->cursors.committed_index;
}

StorageStatus ReplicaStorage::get_status() const {
  const protocol::LogIndex durable_index = get_durable_index();
  const std::scoped_lock guard(components_->disk_error_mutex);
  return {.committed_index = std::max(durable_index, get_readable_index()),
          .durable_index = durable_index,
          .disk_error = components_->disk_error,
          .damaged_segment_count = components_->catalog.list_damaged_segments().size(),
          .repaired_segment_count = components_->repairer.get_repaired_count(),
          .first_index = components_->catalog.get_log_start().next_index,
          .disk_space = components_->disk.get_space(),
          .retention = components_->trimmer.get_status(),
          .has_obsolete_mark = components_->store.has_obsolete_mark(),
          .certified_index = components_->tables.get_certified_index(),
          .is_backfilling = is_backfilling(),
          .backfill_source = components_->backfiller.find_only_source()};
}

bool ReplicaStorage::restore_buffer_file(const std::function<void()>& stop_writers) {
  return components_->files.buffer->restore_file(stop_writers);
}

std::optional<protocol::Epoch> ReplicaStorage::get_begun_epoch() const {
  return components_->store.get_begun_epoch();
}

void ReplicaStorage::install_requested_checkpoint() {
  const protocol::CertifiedTable& checkpoint = *components_->transfer.find_installation();
  components_->drain_buffer();
  if (components_->cursors.durable_batch_number <
      checkpoint.certificate.checkpoint.position.batch_number) {
    install_checkpoint(components_->options, checkpoint);
  }
}

void ReplicaStorage::shut_down() {
  components_->drain_buffer();
  components_->store.retire_buffer(components_->cursors.durable_batch_number);
}

}  // namespace slotlog::storage
