#include "engine_store/file_format.h"

#include "base/hex.h"
#include "base/whole_file.h"
#include "engine_store/indexed_files.h"
#include "storage/format/envelope.h"

namespace slotlog::engine {
namespace {

using storage::EnvelopeType;
using storage::ManifestSection;

struct IndexFile {
  std::uint64_t first_index = 0;
  std::uint64_t last_index = 0;
  std::uint64_t output_size = 0;
  bool is_imported = false;
  ObjectDigest previous;
  ByteSpan tables;
};

struct ManifestFile {
  protocol::ClusterId cluster;
  std::uint64_t certified_index = 0;
  std::uint64_t trimmed_index = 0;
  bool is_migrated = false;
  ByteSpan snapshots;
  ByteSpan segments;
  PartitionSettings partition_settings;
};

std::filesystem::path get_subdirectory(const std::filesystem::path& directory, FileKind kind) {
  return directory / (kind == FileKind::kSnapshot ? "snapshots" : "output");
}

}  // namespace

std::string_view get_extension(FileKind kind) {
  constexpr std::array<std::string_view, 5> kExtensions{".snapshot", ".index", ".output", ".list",
                                                        ".partition"};
  return kExtensions.at(static_cast<std::size_t>(kind));
}

ObjectDigest compute_object_digest(ByteSpan bytes) {
  return {bytes.size(), crypto::compute_digest({bytes})};
}

ByteVector encode_segment_index(const SegmentIndex& index) {
  const ByteVector tables = encode_list(index.tables);
  ByteVector bytes;
  protocol::append_value(
      bytes, IndexFile{index.name.first_index, index.name.last_index, index.name.output_size,
                       index.is_imported, index.previous, tables});
  return bytes;
}

std::optional<SegmentIndex> decode_segment_index(ByteSpan bytes) {
  const auto file = protocol::decode_value<IndexFile>(bytes);
  if (!file) return std::nullopt;
  return SegmentIndex{
      {file->first_index, file->last_index, file->output_size, compute_object_digest(bytes)},
      file->is_imported,
      file->previous,
      decode_list<Extent>(file->tables)};
}

// The length prefix distinguishes an empty list from none.
ByteVector encode_segment_list(const SegmentList& list) {
  ByteVector bytes;
  protocol::append_value(bytes, ByteSpan(encode_list(list)));
  return bytes;
}

SegmentList decode_segment_list(ByteSpan bytes) {
  SegmentList list =
      decode_list<SegmentName>(protocol::decode_value<ByteSpan>(bytes).value_or(ByteSpan()));
  std::uint64_t previous_index = 0;
  for (const SegmentName& name : list) {
    if (name.first_index <= previous_index || name.last_index < name.first_index) return {};
    previous_index = name.last_index;
  }
  return list;
}

std::filesystem::path get_list_path(const std::filesystem::path& directory,
                                    const crypto::Digest& digest) {
  return (get_subdirectory(directory, FileKind::kList) / encode_hex(digest)) +=
         get_extension(FileKind::kList);
}

std::vector<std::filesystem::path> find_list_files(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths;
  for (const auto& entry :
       std::filesystem::directory_iterator(get_subdirectory(directory, FileKind::kList))) {
    if (entry.path().extension() == get_extension(FileKind::kList)) paths.push_back(entry.path());
  }
  return paths;
}

std::filesystem::path get_file_path(const std::filesystem::path& directory, FileKind kind,
                                    std::uint64_t index) {
  return make_indexed_path(get_subdirectory(directory, kind), index, get_extension(kind));
}

std::vector<std::uint64_t> list_files(const std::filesystem::path& directory, FileKind kind) {
  std::vector<std::uint64_t> indexes =
      list_file_indexes(get_subdirectory(directory, kind), get_extension(kind));
  std::erase(indexes, 0);
  return indexes;
}

std::optional<ByteVector> read_object(const std::filesystem::path& path, std::uint64_t offset,
                                      const ObjectDigest& object) {
  const std::optional<File> file = File::open_existing(path, O_RDONLY);
  return file ? read_object(*file, offset, object) : std::nullopt;
}

std::optional<ByteVector> read_object(const File& file, std::uint64_t offset,
                                      const ObjectDigest& object) {
  ByteVector bytes(object.size);
  const std::optional<ByteSpan> read_bytes = file.try_read_at(offset, bytes);
  if (!read_bytes || compute_object_digest(*read_bytes) != object) return std::nullopt;
  return bytes;
}

std::optional<ByteVector> read_snapshot(const std::filesystem::path& directory,
                                        const protocol::EngineDigest& digest) {
  return read_object(get_file_path(directory, FileKind::kSnapshot, get_value(digest.index)), 0,
                     digest.snapshot);
}

std::optional<SegmentIndex> read_segment_index(const std::filesystem::path& path) {
  return decode_segment_index(read_checksummed_file(path).value_or(ByteVector()));
}

std::optional<Manifest> read_manifest(const std::filesystem::path& directory) {
  const auto bytes = storage::read_manifest_section(directory, ManifestSection::kEngineFiles);
  if (!bytes) return std::nullopt;
  ByteSpan input = *bytes;
  ManifestFile file;
  ArchivingState archiving;
  // Format 3 ends with the ManifestFile.
  if (!protocol::read_value(input, file) ||
      (!input.empty() && !protocol::read_value(input, archiving)) || !input.empty()) {
    storage::refuse_envelope_body(EnvelopeType::kManifest);
  }
  return Manifest{file.cluster,
                  file.certified_index,
                  file.trimmed_index,
                  file.is_migrated,
                  decode_list<StoredSnapshot>(file.snapshots),
                  decode_list<StoredSegment>(file.segments),
                  file.partition_settings,
                  archiving};
}

void write_manifest(const std::filesystem::path& directory, const Manifest& manifest) {
  const ByteVector snapshots = encode_list(manifest.snapshots);
  const ByteVector segments = encode_list(manifest.segments);
  ByteVector bytes;
  protocol::append_value(
      bytes, ManifestFile{manifest.cluster, manifest.certified_index, manifest.trimmed_index,
                          manifest.is_migrated, snapshots, segments, manifest.partition_settings});
  protocol::append_value(bytes, manifest.archiving);
  storage::write_manifest_section(directory, ManifestSection::kEngineFiles, bytes);
}

void write_format_marker(const std::filesystem::path& directory) {
  using Body = std::array<std::byte, kOldSnapshotHeaderSize - storage::kEnvelopeHeaderSize>;
  const std::filesystem::path path = get_file_path(directory, FileKind::kSnapshot, 0);
  const ByteVector marker = storage::encode_envelope(EnvelopeType::kSnapshotHeader, Body{});
  // The disk may be full.
  if (read_checksummed_file(path) != marker) replace_file_durably(path, marker);
}

}  // namespace slotlog::engine
