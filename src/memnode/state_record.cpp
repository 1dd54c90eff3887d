#include "memnode/state_record.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

#include "base/errors.h"
#include "base/file_io.h"
#include "base/whole_file.h"
#include "memnode/genesis.h"

namespace slotlog::memnode {
namespace {

constexpr std::size_t kVersionSize = sizeof(StateRecord::format_version);
constexpr std::size_t kChecksumSize = sizeof(std::uint64_t);

std::uint64_t compute_checksum(ByteSpan bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace

void write_state_record(const StateRecord& record, std::span<std::byte, kStateRecordSize> output) {
  std::byte* end = protocol::write_value(output.data(), record);
  protocol::write_value(end, compute_checksum({output.data(), end}));
}

void write_version_marker(std::span<std::byte, kVersionMarkerSize> output) {
  const MutableByteSpan body = output.first(output.size() - kChecksumSize);
  std::ranges::fill(body, std::byte{});
  protocol::write_value(body.data(), storage::kFormatVersion);
  protocol::write_value(output.last(kChecksumSize).data(), compute_checksum(body));
}

std::optional<StateRecord> read_state_record(ByteSpan bytes, const StateOwner& owner,
                                             const std::filesystem::path& path) {
  if (bytes.size() < kVersionSize + kChecksumSize) return std::nullopt;
  const ByteSpan body = bytes.first(bytes.size() - kChecksumSize);
  if (protocol::decode_value<std::uint64_t>(bytes.last(kChecksumSize)) != compute_checksum(body)) {
    return std::nullopt;
  }
  const auto version = protocol::decode_value<std::uint32_t>(body.first(kVersionSize)).value_or(0);
  storage::check_format_version(version, path.string());
  auto record = protocol::decode_value<StateRecord>(body);
  if (!record) {
    throw InputError(
        fmt::format("{} has a valid checksum and contents that this program does not understand",
                    path.string()));
  }
  storage::check_cluster(record->owner.cluster, owner.cluster, path.string());
  storage::check_node_id(storage::OwnerRole::kMemnode, get_value(record->owner.node),
                         get_value(owner.node), path.string());
  // The next save stores the record with it.
  record->format_version = storage::kFormatVersion;
  return record->owner == owner ? record : std::nullopt;
}

std::filesystem::path get_shutdown_record_path(const std::filesystem::path& data_directory) {
  return data_directory / "shutdown-record";
}

storage::DirectoryOwner make_directory_owner(const StateOwner& owner) {
  return {owner.cluster.name, storage::OwnerRole::kMemnode, get_value(owner.node)};
}

std::optional<StateRecord> read_shutdown_record(const std::filesystem::path& data_directory,
                                                const StateOwner& owner) {
  storage::check_directory_owner(data_directory, make_directory_owner(owner));
  const std::filesystem::path path = get_shutdown_record_path(data_directory);
  const auto bytes = read_checksummed_file(path);
  return bytes ? read_state_record(*bytes, owner, path) : std::nullopt;
}

void write_shutdown_record(const std::filesystem::path& data_directory, const StateRecord& record) {
  std::array<std::byte, kStateRecordSize> bytes{};
  write_state_record(record, bytes);
  create_directories_durably(data_directory);
  replace_file_durably(get_shutdown_record_path(data_directory), bytes);
}

void write_genesis_record(const std::filesystem::path& data_directory,
                          const protocol::ClusterId& cluster, protocol::MemnodeId id) {
  write_shutdown_record(data_directory, {.owner = {cluster, id}});
}

}  // namespace slotlog::memnode
