#pragma once

#include <optional>
#include <vector>

#include "protocol/store.h"
#include "storage/format/options.h"

// The small files of a data directory. Writes are atomic and durable. A read returns nothing
// if the file is missing or damaged.
namespace slotlog::storage {

struct DiskState {
  Owner owner;
  protocol::Epoch epoch{};
  bool is_recovering = false;
};

// The write-ahead buffer of a replica that stopped cleanly, with every committed batch in segments.
struct ShutdownRecord {
  Owner owner;
  // Possibly unconfirmed. Every later start exceeds it before it votes.
  protocol::Epoch epoch{};
  std::uint64_t committed_batch_number = 0;
  protocol::ViewRecord view_record;
  protocol::VoteRecord vote_record;
  // Batch records, in the order of publication.
  std::vector<ByteVector> uncommitted_batches;
};

std::filesystem::path get_disk_state_path(const std::filesystem::path& data_directory);
std::optional<DiskState> read_disk_state(const std::filesystem::path& data_directory);
void write_disk_state(const std::filesystem::path& data_directory, const DiskState& state);

// An empty file that exists from `init` until the first state with `is_recovering`, installation or
// backfill. While it does, this replica has written each batch of its log exactly once.
std::filesystem::path get_original_log_marker_path(const std::filesystem::path& data_directory);

std::filesystem::path get_shutdown_record_path(const std::filesystem::path& data_directory);
std::optional<ShutdownRecord> decode_shutdown_record(ByteSpan bytes);
std::optional<ShutdownRecord> read_shutdown_record(const std::filesystem::path& data_directory);
void write_shutdown_record(const std::filesystem::path& data_directory,
                           const ShutdownRecord& record);

}  // namespace slotlog::storage
