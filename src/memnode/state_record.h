#pragma once

#include <filesystem>
#include <optional>

#include "memnode/node_state.h"
#include "protocol/codec.h"
#include "storage/format/format_version.h"
#include "storage/format/ownership.h"

// The format of a shutdown record, and of each slot of the live file.
namespace slotlog::memnode {

struct StateOwner {
  protocol::ClusterId cluster;
  protocol::MemnodeId node{};

  bool operator==(const StateOwner&) const = default;
};

struct StateRecord {
  std::uint32_t format_version = storage::kFormatVersion;
  StateOwner owner;
  // Counts the saves since the node's last rejoin.
  std::uint64_t sequence = 0;
  NodeState state;
};

// The encoded record and its checksum.
inline constexpr std::size_t kStateRecordSize =
    protocol::get_encoded_size(StateRecord{}) + sizeof(std::uint64_t);

void write_state_record(const StateRecord& record, std::span<std::byte, kStateRecordSize> output);

// Releases with formats 1 and 2 read a record of this size at the start of each slot's page, and
// take one without a valid checksum for a blank node's.
inline constexpr std::size_t kVersionMarkerSize = 1461;

// Writes such a record with only the current format version, which those releases refuse.
void write_version_marker(std::span<std::byte, kVersionMarkerSize> output);

// Returns nothing if `bytes` is damaged or of an earlier generation. Throws InputError, which
// names `path`, for an undamaged record that is foreign, newer or not understood.
std::optional<StateRecord> read_state_record(ByteSpan bytes, const StateOwner& owner,
                                             const std::filesystem::path& path);

storage::DirectoryOwner make_directory_owner(const StateOwner& owner);

std::filesystem::path get_shutdown_record_path(const std::filesystem::path& data_directory);
// As read_state_record(). It also refuses the directory of another owner.
std::optional<StateRecord> read_shutdown_record(const std::filesystem::path& data_directory,
                                                const StateOwner& owner);
// Atomic and durable.
void write_shutdown_record(const std::filesystem::path& data_directory, const StateRecord& record);

}  // namespace slotlog::memnode
