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

// True from `init` until the first state with `is_recovering`, installation or backfill. Meanwhile
// this replica has written each batch of its log exactly once.
[[nodiscard]] bool has_original_log(const std::filesystem::path& data_directory);
void clear_original_log(const std::filesystem::path& data_directory);

// A peer's key from before `replace-node`, which cluster.toml must not have again.
struct FormerKey {
  std::uint64_t generation = 0;
  crypto::PublicKey key{};

  bool operator==(const FormerKey&) const = default;
};

[[nodiscard]] bool has_former_key(const std::filesystem::path& data_directory,
                                  const FormerKey& key);
// One thread at a time.
void add_former_key(const std::filesystem::path& data_directory, const FormerKey& key);

std::filesystem::path get_shutdown_record_path(const std::filesystem::path& data_directory);
std::optional<ShutdownRecord> decode_shutdown_record(ByteSpan bytes);
std::optional<ShutdownRecord> read_shutdown_record(const std::filesystem::path& data_directory);
void write_shutdown_record(const std::filesystem::path& data_directory,
                           const ShutdownRecord& record);

}  // namespace slotlog::storage
