#include "storage/startup.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "storage/checkpoints/installation.h"
#include "storage/format/ownership.h"
#include "storage/maintenance/archive_writer_location.h"
#include "storage/offline/generation.h"
#include "storage/segments/log_start.h"

namespace slotlog::storage {
namespace {

DiskState mark_recovering(const Options& options, const std::optional<DiskState>& stored) {
  DiskState state = stored.value_or(DiskState{options.owner});
  state.is_recovering = true;
  write_disk_state(options.data_directory, state);
  return state;
}

void create_buffer(const Options& options, Inspection& inspection) {
  inspection.buffer = BufferFile::create_empty(options);
  BufferHeader& header = inspection.buffer->get_memory().get_header();
  header.set_tail({0, inspection.durable_tip.position.batch_number});
  if (const auto& record = inspection.shutdown_record) {
    header.set_epochs({.current = record->epoch});
    header.set_view_record(record->view_record);
    header.set_vote_record(record->vote_record);
  }
}

// Keeps only the committed entries that continue the segments.
void clear_protocol_state(const Inspection& inspection) {
  BufferHeader& header = inspection.buffer->get_memory().get_header();
  BufferEpochs epochs = header.epochs.get_value();
  epochs.is_recovering = 1;
  header.set_epochs(epochs);
  header.set_view_record({});
  header.set_vote_record({});
  header.set_tail({inspection.pending_begin, inspection.durable_tip.position.batch_number});
  header.set_head(inspection.pending_end);
}

}  // namespace

LinkFingerprints select_log(const Options& options) {
  refuse_incomplete_import(options);
  if (!is_current_generation(options)) {
    // Refuses a foreign or newer buffer before the log moves.
    BufferFile::open_existing(options);
    move_log_aside(options,
                   fmt::format("is not of generation {}", options.owner.cluster.generation));
    return {};
  }
  finish_installation(options.data_directory);
  LinkFingerprints fingerprints = check_segments(options);
  if (can_replay_log(options)) return fingerprints;
  mark_recovering(options, read_disk_state(options.data_directory));
  move_log_aside(options, "is trimmed and has no valid session table");
  return {};
}

void prepare_replica_files(const Options& options, Inspection& inspection) {
  check_generation_start(options, inspection);
  const bool is_damaged = !inspection.damage.empty();
  if (is_damaged) {
    inspection.disk_state = mark_recovering(options, inspection.disk_state);
    inspection.shutdown_record.reset();
  }
  record_directory_owner(options.data_directory, make_directory_owner(options.owner));
  record_archive_writer_location(options);
  if (!inspection.buffer) create_buffer(options, inspection);
  detach_suffix(options, inspection);
  inspection.buffered_suffix = ByteVector();
  if (is_damaged) clear_protocol_state(inspection);
  write_log_start(options.data_directory, inspection.log_start);
}

void restore_uncommitted_batches(const ShutdownRecord& record, protocol::Store& store) {
  std::vector<protocol::Digest> digests;
  for (const ByteVector& bytes : record.uncommitted_batches) {
    ByteSpan input = bytes;
    const auto batch = protocol::read_batch_record(input);
    if (!batch || !protocol::compute_batch_digests(batch->bytes, digests)) {
      throw std::runtime_error("the shutdown record holds a malformed batch");
    }
    const auto space = store.reserve_batch(batch->header);
    if (!space) {
      throw InputError(
          "the uncommitted batches of the shutdown record exceed write_ahead_buffer_bytes");
    }
    copy_bytes(bytes, space->record.data());
    std::ranges::copy(digests, space->digests.begin());
    store.publish_batch();
  }
}

}  // namespace slotlog::storage
