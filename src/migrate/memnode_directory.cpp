#include <xxhash.h>

#include "base/node_file.h"
#include "base/whole_file.h"
#include "config/layout.h"
#include "memnode/state_record.h"
#include "migrate/node_migration.h"
#include "migrate/owner_file.h"

namespace slotlog::migrate {
namespace {

namespace fs = std::filesystem;
using namespace protocol;

// The shutdown record, and each slot of the live file, in formats 1 and 2. A checksum follows.
struct OldRecord {
  std::uint32_t format_version = 0;
  memnode::StateOwner owner;
  std::uint64_t sequence = 0;
  PerMemnode<Epoch> node_epochs;
  PerReplica<Register> registers;
  RankedPosition matched;
};

constexpr std::size_t kRecordSize = get_encoded_size(OldRecord{});
constexpr std::size_t kWordSize = sizeof(std::uint64_t);
static_assert(kRecordSize + kWordSize == memnode::kVersionMarkerSize);
// The live file has the sequence of its last complete save and two slots, each in a page.
constexpr std::size_t kPageSize = 4096;

// Nothing unless `bytes` starts with an undamaged old record. Throws InputError for a foreign one.
std::optional<OldRecord> decode_record(ByteSpan bytes, const memnode::StateOwner& owner,
                                       const fs::path& path) {
  if (bytes.size() < kRecordSize + kWordSize ||
      decode_value<std::uint64_t>(bytes.subspan(kRecordSize, kWordSize)) !=
          XXH3_64bits(bytes.data(), kRecordSize)) {
    return std::nullopt;
  }
  const auto record = decode_value<OldRecord>(bytes.first(kRecordSize));
  if (!record) return std::nullopt;
  storage::check_format_version(record->format_version, path.string());
  // That is the version marker of a current live file.
  if (record->format_version >= storage::kFileLayoutVersion) return std::nullopt;
  storage::check_cluster(record->owner.cluster, owner.cluster, path.string());
  storage::check_node_id(storage::OwnerRole::kMemnode, get_value(record->owner.node),
                         get_value(owner.node), path.string());
  return record;
}

std::optional<OldRecord> select_newer(const std::optional<OldRecord>& left,
                                      const std::optional<OldRecord>& right) {
  const auto get_version = [](const OldRecord& record) {
    return std::tuple(record.owner.cluster.generation, record.node_epochs[record.owner.node],
                      record.sequence);
  };
  return !left || (right && get_version(*right) > get_version(*left)) ? right : left;
}

std::optional<OldRecord> read_live_record(const fs::path& path, const memnode::StateOwner& owner) {
  ByteVector buffer(3 * kPageSize);
  const auto file = File::open_existing(path, O_RDONLY | O_NOFOLLOW);
  const ByteSpan bytes = file ? file->try_read_at(0, buffer).value_or(ByteSpan{}) : ByteSpan{};
  if (bytes.size() < buffer.size()) return std::nullopt;
  std::optional<OldRecord> newest;
  for (const std::size_t offset : {kPageSize, 2 * kPageSize}) {
    const auto record = decode_record(bytes.subspan(offset), owner, path);
    if (record && record->sequence >= decode_value<std::uint64_t>(bytes.first(kWordSize))) {
      check_file_owner(*file);
      newest = select_newer(newest, record);
    }
  }
  return newest;
}

// No process holds a claim, and no owner's start is known.
memnode::StateRecord convert_record(const OldRecord& old) {
  memnode::NodeState state{old.node_epochs, old.registers, old.matched};
  for (const ReplicaId id : kReplicaIds) state.claims[id].counter = old.registers[id].epoch;
  return {.owner = old.owner, .sequence = old.sequence, .state = state};
}

}  // namespace

// The newest old record becomes the shutdown record, and then the old live file is removed.
Conversion prepare_memnode_conversion(const config::ClusterConfig& config, MemnodeId id) {
  const link::PeerIdentity node{link::Role::kMemnode, get_value(id)};
  const fs::path directory = config::get_data_directory(config, node);
  const fs::path record_path = memnode::get_shutdown_record_path(directory);
  const fs::path live_path = config::get_live_state_path(config, node);
  const memnode::StateOwner owner{config.get_cluster_id(), id};
  const bool has_owner_file = check_owner_file(directory, memnode::make_directory_owner(owner));
  const auto shutdown_record =
      decode_record(read_checksummed_file(record_path).value_or(ByteVector{}), owner, record_path);
  const bool has_new_record = !shutdown_record && memnode::read_shutdown_record(directory, owner);
  const auto live_record = read_live_record(live_path, owner);
  const auto record = select_newer(live_record, shutdown_record);
  if (!has_owner_file && !record) return {};
  return [=] {
    if (record && !has_new_record)
      memnode::write_shutdown_record(directory, convert_record(*record));
    if (live_record) remove_file_durably(live_path);
    convert_owner_file(directory, memnode::make_directory_owner(owner));
  };
}

}  // namespace slotlog::migrate
