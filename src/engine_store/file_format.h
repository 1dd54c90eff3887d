#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/file_io.h"
#include "protocol/engine_ledger.h"
#include "protocol/output_id.h"
#include "storage/format/manifest.h"

// The files of an engine's directory. A certificate names a snapshot and the newest SegmentIndex by
// their SHA-256. That index names the previous one and a table for each OutputId, and a table names
// its blocks. All of these bytes depend only on the log, so any source can supply them.
namespace slotlog::engine {

using protocol::ObjectDigest;
using protocol::OutputId;

// A block is consecutive OutputRecords of one OutputId. It is sent as one chunk.
inline constexpr std::size_t kMaxBlockBytes = 32 * 1024;

enum class FileKind : std::uint8_t {
  // The bytes of ReplicatedState::save_snapshot().
  kSnapshot,
  // An encoded SegmentIndex.
  kIndex,
  // A segment's blocks, then its tables, then padding.
  kOutput,
  // An encoded SegmentList. Its file is named after its digest.
  kList,
  // Encoded PartitionSettings. Only the archive of a market's partition has such a file.
  kPartition,
};

// A block, or a table, which is a list of the Extents of one output's blocks in order of sequence.
struct Extent {
  OutputId output_id = 0;
  std::uint64_t first_sequence = 0;
  std::uint64_t end_sequence = 0;
  // In the segment's kOutput file.
  std::uint64_t offset = 0;
  ObjectDigest object;
};

// A segment is the output of the entries between two snapshots. Without output there is none.
struct SegmentName {
  std::uint64_t first_index = 0;
  std::uint64_t last_index = 0;
  std::uint64_t output_size = 0;
  // Of its encoded SegmentIndex.
  ObjectDigest index;

  bool operator==(const SegmentName&) const = default;
};

struct SegmentIndex {
  SegmentName name;
  // An imported segment is in no chain, and has its blocks in order of firm and sequence.
  bool is_imported = false;
  // The previous segment's index. Empty at the start of the chain.
  ObjectDigest previous;
  // In order of output id.
  std::vector<Extent> tables;
};

// Imported segments in ascending order, which do not overlap. An EngineImport names such lists.
using SegmentList = std::vector<SegmentName>;

struct StoredSnapshot {
  protocol::EngineDigest digest;
  // The entry that certified it; 0 while none has.
  protocol::LogIndex certificate_index{};
  // False while its file is being fetched.
  bool is_complete = false;

  [[nodiscard]] std::uint64_t get_index() const { return get_value(digest.index); }
  [[nodiscard]] bool is_certified() const { return certificate_index != protocol::LogIndex{}; }
};

struct StoredSegment {
  SegmentName name;
  // False while its files are being fetched or repaired.
  bool is_complete = false;
};

// The settings that, besides the log, determine OutputWriter::owns_key().
struct PartitionSettings {
  std::uint64_t partition = 0;
  std::uint64_t hash_partition_count = 1;

  bool operator==(const PartitionSettings&) const = default;
};

// What the engine tells the replica that archives its output.
struct ArchivingState {
  // The directory has all output up to this index that a peer or a replay can supply.
  std::uint64_t settled_index = 0;
  // Of that output, it may lack some up to this index.
  std::uint64_t last_missing_index = 0;
  // Retention waits until the output up to this index is archived.
  std::uint64_t expired_index = 0;
};

// What a directory holds. A file that it does not list is used only if its digest is certified.
struct Manifest {
  protocol::ClusterId cluster;
  // The listed segments that end at or below this index are certified.
  std::uint64_t certified_index = 0;
  // Retention has deleted the output up to this index.
  std::uint64_t trimmed_index = 0;
  // The directory is from an earlier release, so its chain does not start at index 1.
  bool is_migrated = false;
  // Both are in ascending order. Segments do not overlap.
  std::vector<StoredSnapshot> snapshots;
  std::vector<StoredSegment> segments;
  // For an offline replay, which has no cluster.toml.
  PartitionSettings partition_settings;
  ArchivingState archiving;
};

[[nodiscard]] std::string_view get_extension(FileKind kind);
[[nodiscard]] ObjectDigest compute_object_digest(ByteSpan bytes);

template <class Value>
[[nodiscard]] ByteVector encode_list(const std::vector<Value>& values) {
  ByteVector bytes;
  for (const Value& value : values) protocol::append_value(bytes, value);
  return bytes;
}

// Ends at the first malformed value.
template <class Value>
[[nodiscard]] std::vector<Value> decode_list(ByteSpan bytes) {
  std::vector<Value> values;
  protocol::visit_list<Value>(bytes, [&](const Value& value) { values.push_back(value); });
  return values;
}

// It does not read `index.name.index`, which is the digest of the result.
[[nodiscard]] ByteVector encode_segment_index(const SegmentIndex& index);
[[nodiscard]] std::optional<SegmentIndex> decode_segment_index(ByteSpan bytes);
[[nodiscard]] ByteVector encode_segment_list(const SegmentList& list);
// Empty unless `bytes` is a valid list.
[[nodiscard]] SegmentList decode_segment_list(ByteSpan bytes);

// The functions below block. They return nothing for a missing or damaged file, and throw
// std::system_error for any other failure. `directory` is an engine's directory.

// `index` is that of the snapshot, or the first of the segment.
[[nodiscard]] std::filesystem::path get_file_path(const std::filesystem::path& directory,
                                                  FileKind kind, std::uint64_t index);
[[nodiscard]] std::filesystem::path get_list_path(const std::filesystem::path& directory,
                                                  const crypto::Digest& digest);
[[nodiscard]] std::vector<std::filesystem::path> find_list_files(
    const std::filesystem::path& directory);
// In ascending order. It includes the files that the manifest does not list.
[[nodiscard]] std::vector<std::uint64_t> list_files(const std::filesystem::path& directory,
                                                    FileKind kind);
[[nodiscard]] std::optional<ByteVector> read_object(const File& file, std::uint64_t offset,
                                                    const ObjectDigest& object);
[[nodiscard]] std::optional<ByteVector> read_object(const std::filesystem::path& path,
                                                    std::uint64_t offset,
                                                    const ObjectDigest& object);
[[nodiscard]] std::optional<ByteVector> read_snapshot(const std::filesystem::path& directory,
                                                      const protocol::EngineDigest& digest);
// The caller compares the result's name with the expected one.
[[nodiscard]] std::optional<SegmentIndex> read_segment_index(const std::filesystem::path& path);

// A section of the directory's node manifest. They throw as the functions for that do.
[[nodiscard]] std::optional<Manifest> read_manifest(const std::filesystem::path& directory);
void write_manifest(const std::filesystem::path& directory, const Manifest& manifest);

// Earlier releases read a header of this size from each snapshot, and delete a file without one.
inline constexpr std::size_t kOldSnapshotHeaderSize = 218;
// Writes such a header as snapshot 0. They read it first, and stop at its format version.
void write_format_marker(const std::filesystem::path& directory);

}  // namespace slotlog::engine
