#include "migrate/engine_directory.h"

#include <fmt/format.h>

#include <charconv>

#include "base/errors.h"
#include "base/read_error_guard.h"
#include "base/volumes.h"
#include "base/whole_file.h"
#include "engine_store/indexed_files.h"
#include "storage/format/checksum.h"
#include "storage/format/envelope.h"
#include "storage/format/ownership.h"

namespace slotlog::migrate {
namespace {

namespace fs = std::filesystem;
using namespace engine;
using namespace protocol;
using storage::EnvelopeType;

// The old `snapshots` and `output` are moved there, and deleted as they are converted. So a read
// error ends the conversion, and only a file that was read can count as damaged.
constexpr std::string_view kOldDirectoryName = "migrating";
constexpr std::string_view kLegacyIndexName = "last-legacy-index";
// They bound the disk space of a batch, and the work that a crash repeats.
constexpr std::uint64_t kMaxBatchBytes = 256 * kMebibyte;
constexpr std::size_t kMaxBatchSegmentCount = 256;

// In an envelope before the snapshot. `latest-certificate` is a copy of the highest one.
struct OldSnapshotHeader {
  ClusterName cluster{};
  std::uint64_t index = 0;
  ObjectDigest snapshot;
  std::uint64_t generation = 0;
  std::array<std::byte, 130> signatures{};
};

static_assert(storage::get_envelope_size(OldSnapshotHeader{}) == kOldSnapshotHeaderSize);

struct OldSnapshotStart {
  std::uint64_t index = 0;
  std::uint64_t output_checksum = 0;
  ByteSpan message_counts;
};

struct OldIndexFile {
  ClusterName cluster{};
  std::uint64_t last_index = 0;
  ByteSpan blocks;
};

struct OldBlock {
  std::uint32_t firm = 0;
  std::uint32_t size = 0;
  std::uint64_t first_sequence = 0;
  std::uint64_t end_sequence = 0;
  std::uint64_t segment = 0;
  std::uint64_t offset = 0;
  std::uint64_t checksum = 0;
};

struct OldSnapshot {
  fs::path path;
  OldSnapshotHeader header;
  std::uint32_t format_version = 0;
  // The last of its entries that operator recovery has kept.
  std::uint64_t last_kept_index = 0;
};

struct OldSegment {
  // Of its blocks.
  fs::path path;
  std::uint64_t first_index = 0;
  std::uint64_t last_index = 0;
  std::uint32_t format_version = 0;
  std::vector<OldBlock> blocks;
};

// Empty if the file is missing.
ByteVector read_header_bytes(const fs::path& path) {
  ByteVector bytes(kOldSnapshotHeaderSize);
  const std::optional<File> file = File::open_existing(path, O_RDONLY);
  bytes.resize(file ? file->read_pages_at(0, bytes).size() : 0);
  return bytes;
}

std::optional<OldSnapshot> read_old_snapshot(const fs::path& path,
                                             const config::ClusterConfig& config) {
  const ReadErrorGuard guard;
  const ByteVector bytes = read_header_bytes(path);
  guard.check_reads(path);
  const auto header =
      storage::decode_envelope<OldSnapshotHeader>(EnvelopeType::kSnapshotHeader, bytes);
  if (!header) return std::nullopt;
  storage::check_cluster({header->cluster, header->generation}, config.get_cluster_id(),
                         path.string());
  // That of snapshot 0 has no generation.
  const auto void_index =
      header->generation == 0 ? 1 : config::find_first_reassigned_index(config, header->generation);
  return OldSnapshot{path, *header, storage::get_envelope_version(bytes),
                     std::min(header->index, void_index.value_or(UINT64_MAX) - 1)};
}

std::vector<OldSnapshot> read_old_snapshots(const fs::path& directory,
                                            const config::ClusterConfig& config) {
  std::vector<OldSnapshot> snapshots;
  for (const std::uint64_t index : list_file_indexes(directory / "snapshots", ".snapshot")) {
    auto snapshot = read_old_snapshot(get_file_path(directory, FileKind::kSnapshot, index), config);
    if (snapshot && index != 0) snapshots.push_back(std::move(*snapshot));
  }
  return snapshots;
}

std::optional<ByteVector> read_snapshot_bytes(const OldSnapshot& snapshot) {
  const ReadErrorGuard guard;
  std::optional<ByteVector> bytes =
      read_object(snapshot.path, kOldSnapshotHeaderSize, snapshot.header.snapshot);
  if (!bytes) guard.check_reads(snapshot.path);
  return bytes;
}

// It omits the segments without a valid index file.
std::vector<OldSegment> read_old_segments(const fs::path& output_directory,
                                          const config::ClusterConfig& config) {
  std::vector<OldSegment> segments;
  for (const std::uint64_t first_index : list_file_indexes(output_directory, ".output")) {
    const ReadErrorGuard guard;
    for (const std::string_view extension : {".index", ".index-copy"}) {
      const fs::path path = make_indexed_path(output_directory, first_index, extension);
      const ByteVector bytes = read_checksummed_file(path).value_or(ByteVector());
      const auto file = storage::decode_envelope<OldIndexFile>(EnvelopeType::kOutputIndex, bytes);
      if (!file) continue;
      storage::check_cluster_name(file->cluster, config.cluster_id, path.string());
      segments.push_back({make_indexed_path(output_directory, first_index, ".output"), first_index,
                          file->last_index, storage::get_envelope_version(bytes),
                          decode_list<OldBlock>(file->blocks)});
      break;
    }
    if (segments.empty() || segments.back().first_index != first_index) {
      guard.check_reads(make_indexed_path(output_directory, first_index, ".index"));
    }
  }
  return segments;
}

bool has_all_output(const OldSnapshot& snapshot, std::span<const OldSegment> segments) {
  const ByteVector bytes = read_snapshot_bytes(snapshot).value_or(ByteVector());
  ByteSpan input = bytes;
  OldSnapshotStart start;
  if (!read_value(input, start)) return false;
  const std::vector<std::uint64_t> counts = decode_list<std::uint64_t>(start.message_counts);
  std::vector<std::uint64_t> last_sequences(counts.size());
  for (const OldSegment& segment : segments) {
    for (const OldBlock& block : segment.blocks) {
      if (block.firm < counts.size() && block.first_sequence == last_sequences[block.firm] + 1) {
        last_sequences[block.firm] = block.end_sequence - 1;
      }
    }
  }
  return std::ranges::equal(last_sequences, counts, std::greater_equal());
}

// Release 0.2.0 wrote no snapshot 0. Release 0.3.0 replayed the entries after its newest snapshot
// of format 1 by its own rules. The output of format 1 ends there too, and is retained for longer.
std::optional<std::uint64_t> infer_last_legacy_index(const fs::path& directory,
                                                     std::span<const OldSnapshot> snapshots,
                                                     std::span<const OldSegment> segments) {
  const std::vector<std::uint64_t> stored = list_file_indexes(directory / "snapshots", ".legacy");
  if (!stored.empty()) return stored.front();
  if (fs::exists(directory / "snapshots" / "unknown.legacy")) return std::nullopt;
  if (!fs::exists(get_file_path(directory, FileKind::kSnapshot, 0))) {
    return fs::exists(directory / "output") ? std::optional(UINT64_MAX) : std::nullopt;
  }
  std::uint64_t last_index = 0;
  for (const OldSegment& segment : segments) {
    if (segment.format_version == 1) last_index = segment.last_index;
  }
  for (const OldSnapshot& snapshot : snapshots) {
    if (snapshot.format_version == 1) last_index = std::max(last_index, snapshot.header.index);
  }
  // An engine that restored a peer's snapshot under 0.3.0 has no file of format 1 either.
  if (last_index == 0 && !list_files(directory, FileKind::kSnapshot).empty() &&
      (snapshots.empty() || !has_all_output(snapshots.back(), segments))) {
    return std::nullopt;
  }
  return last_index;
}

bool has_old_files(const fs::path& directory) {
  if (!fs::exists(directory / "snapshots")) return false;
  const ByteVector marker = read_header_bytes(get_file_path(directory, FileKind::kSnapshot, 0));
  const bool has_new_marker = storage::get_envelope_body(EnvelopeType::kSnapshotHeader, marker) &&
                              storage::get_envelope_version(marker) >= storage::kFileLayoutVersion;
  return !has_new_marker && !read_manifest(directory);
}

// The move of `snapshots` is last, so a later call moves nothing that the store has created.
void move_old_files(const fs::path& directory, const config::ClusterConfig& config) {
  const fs::path old_directory = directory / kOldDirectoryName;
  // A relative link would dangle after the move, and its files would count as absent.
  for (const std::string_view name : {"output", "snapshots"}) {
    if (const std::optional<fs::path> volume = find_separate_volume(directory / name)) {
      throw InputError(fmt::format(
          "{} is a mount point or a symbolic link, and the conversion moves {}. Put a directory "
          "with its files there; {} itself may be a volume",
          volume->string(), (directory / name).string(), directory.string()));
    }
  }
  if (!fs::exists(old_directory)) {
    const auto index = infer_last_legacy_index(directory, read_old_snapshots(directory, config),
                                               read_old_segments(directory / "output", config));
    if (index) {
      const std::string text = fmt::format("{}\n", *index);
      replace_file_durably(directory / kLegacyIndexName, std::as_bytes(std::span(text)));
    }
    create_directories_durably(old_directory);
  }
  for (const std::string_view name : {"output", "snapshots"}) {
    if (fs::exists(directory / name)) fs::rename(directory / name, old_directory / name);
    sync_path(old_directory);
    sync_path(directory);
  }
}

// Returns the last index of the output that an accepted snapshot has confirmed.
std::uint64_t convert_snapshots(const fs::path& old_directory, const config::ClusterConfig& config,
                                EngineStore& store) {
  const auto latest = read_old_snapshot(old_directory / "snapshots" / "latest-certificate", config);
  std::uint64_t certified_index = latest ? latest->last_kept_index : 0;
  for (const OldSnapshot& snapshot : read_old_snapshots(old_directory, config)) {
    certified_index = std::max(certified_index, snapshot.last_kept_index);
    const LogIndex index{snapshot.header.index};
    const std::optional<ByteVector> bytes = read_snapshot_bytes(snapshot);
    if (!bytes || snapshot.last_kept_index != snapshot.header.index) {
      store.report_event(
          fmt::format("deleting {}: {}", snapshot.path.string(),
                      bytes ? "operator recovery replaced some of its entries" : "it is damaged"));
      continue;
    }
    // Two engines have signed it, which no recovery below its index makes void.
    const EngineCertificate certificate{{index, snapshot.header.snapshot, {}}, index};
    store.add_snapshot(certificate.digest, *bytes);
    store.confirm_snapshot(certificate);
  }
  return certified_index;
}

// An engine deleted void output when it started in a generation, and signed its later snapshots in
// that generation. So the newest header shows which recoveries it has missed.
std::uint64_t find_last_valid_index(const fs::path& old_directory,
                                    const config::ClusterConfig& config) {
  const auto latest = read_old_snapshot(old_directory / "snapshots" / "latest-certificate", config);
  std::uint64_t generation = latest ? latest->header.generation : 0;
  for (const OldSnapshot& snapshot : read_old_snapshots(old_directory, config)) {
    generation = std::max(generation, snapshot.header.generation);
  }
  if (generation == 0) return UINT64_MAX;
  return config::find_first_reassigned_index(config, generation).value_or(UINT64_MAX) - 1;
}

WrittenSegment convert_segment(OldSegment& segment, const EngineStore& store) {
  std::ranges::sort(segment.blocks, {}, [](const OldBlock& block) {
    return std::pair(block.firm, block.first_sequence);
  });
  std::vector<Extent> extents;
  extents.reserve(segment.blocks.size());
  for (const OldBlock& block : segment.blocks) {
    extents.push_back({block.firm, block.first_sequence, block.end_sequence});
  }
  const File file(segment.path, O_RDONLY);
  const auto load_block = [&](std::size_t number) -> std::optional<ByteVector> {
    const OldBlock& block = segment.blocks[number];
    ByteVector records(block.size);
    if (storage::compute_checksum(file.read_at(block.offset, records)) == block.checksum) {
      return records;
    }
    store.report_event(fmt::format(
        "cannot read messages {} to {} of firm {} from {}: wrong checksum", block.first_sequence,
        block.end_sequence - 1, block.firm, segment.path.string()));
    return std::nullopt;
  };
  return write_imported_segment(store.get_directory(), segment.first_index, segment.last_index,
                                extents, load_block);
}

void convert_segments(std::vector<OldSegment> segments, EngineStore& store) {
  for (auto next = segments.begin(); next != segments.end();) {
    const auto first = next;
    std::vector<WrittenSegment> batch;
    for (std::uint64_t size = 0;
         next != segments.end() && size < kMaxBatchBytes && batch.size() < kMaxBatchSegmentCount &&
         (next == first || std::prev(next)->last_index < next->first_index);
         ++next) {
      size += batch.emplace_back(convert_segment(*next, store)).index.name.output_size;
    }
    store.add_segments(batch);
    for (const OldSegment& segment : std::span(first, next)) fs::remove(segment.path);
  }
}

void convert_old_files(const fs::path& directory, const config::ClusterConfig& config,
                       const ReportEvent& report_event) {
  const fs::path old_directory = directory / kOldDirectoryName;
  report_event(
      fmt::format("converting {} to format {}", directory.string(), storage::kFormatVersion));
  EngineStore store(directory, config, report_event);
  const std::uint64_t certified_index = convert_snapshots(old_directory, config, store);
  if (certified_index != 0) store.mark_migrated(certified_index);
  store.save_manifest();
  // The output above such a file's index may be wrong.
  const auto divergences = list_file_indexes(old_directory / "snapshots", ".diverged");
  const std::uint64_t last_valid_index = find_last_valid_index(old_directory, config);
  for (const fs::path& path : {old_directory / "output", old_directory / "output" / "pending"}) {
    std::vector<OldSegment> segments = read_old_segments(path, config);
    std::erase_if(segments, [&](const OldSegment& segment) {
      return segment.first_index > last_valid_index ||
             (!divergences.empty() && segment.last_index > divergences.front());
    });
    for (OldSegment& segment : segments) {
      segment.last_index = std::min(segment.last_index, last_valid_index);
    }
    convert_segments(std::move(segments), store);
  }
}

}  // namespace

void migrate_engine_directory(const fs::path& directory, const config::ClusterConfig& config,
                              const ReportEvent& report_event) {
  const fs::path old_directory = directory / kOldDirectoryName;
  if (!fs::exists(old_directory / "snapshots") && has_old_files(directory)) {
    move_old_files(directory, config);
  }
  if (fs::exists(old_directory)) {
    convert_old_files(directory, config, report_event);
    // A partial deletion could remove a `.diverged` file before the output that it makes void.
    fs::rename(old_directory, directory / "migrated");
    sync_path(directory);
  }
  for (const std::string_view name : {"damaged-output", "incomplete-output", "migrated"}) {
    fs::remove_all(directory / name);
  }
}

std::optional<LogIndex> read_last_legacy_index(const fs::path& directory) {
  const std::optional<ByteVector> bytes = read_whole_file(directory / kLegacyIndexName);
  if (!bytes) return std::nullopt;
  const auto* text = reinterpret_cast<const char*>(bytes->data());
  std::uint64_t index = 0;
  if (std::from_chars(text, text + bytes->size(), index).ec != std::errc()) return std::nullopt;
  return LogIndex{index};
}

}  // namespace slotlog::migrate
