#include "engine_store/archive_source.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/file_owner.h"
#include "base/hex.h"
#include "base/read_error_guard.h"
#include "base/whole_file.h"
#include "engine_store/stored_output.h"
#include "storage/maintenance/retention_limit.h"

namespace slotlog::engine {
namespace {

namespace fs = std::filesystem;
using protocol::LogIndex;
using storage::ArchivedEngineState;
using storage::EngineFiles;

constexpr std::string_view kKeptExtension = ".close";
constexpr Duration kIdlePollInterval = std::chrono::seconds(1);

fs::path get_trim_limit_path(const fs::path& directory) { return directory / "archive-from-index"; }

fs::path get_partition_path(const fs::path& directory) { return directory / "partition"; }

ByteVector encode_settings(const PartitionSettings& settings) {
  ByteVector bytes;
  protocol::append_value(bytes, settings);
  return bytes;
}

// The engine keeps the last archived segment, which shows that no other precedes the next one. Only
// the first call needs free space.
void write_trim_limit(const fs::path& directory, const ArchivedEngineState& state) {
  const fs::path path = get_trim_limit_path(directory);
  const std::uint64_t first_index = std::max<std::uint64_t>(get_value(state.output_index), 1);
  if (exists(path) && read_output_trim_limit(directory) == first_index - 1) return;
  const std::string text = fmt::format("{:020}\n", first_index);
  const File file(path, O_WRONLY | O_CREAT | O_NOFOLLOW, 0666);
  file.write_at(0, std::as_bytes(std::span(text)));
  file.sync_data();
}

// The first listed segment that ends after `index`, or the end of the list.
auto find_segment_after(const Manifest& manifest, std::uint64_t index) {
  return std::ranges::partition_point(
      manifest.segments, [&](const StoredSegment& held) { return held.name.last_index <= index; });
}

// Whether `digest` names no segment, or the last listed one that ends by `index`.
bool is_listed_up_to(const Manifest& manifest, const ObjectDigest& digest, std::uint64_t index) {
  const auto next = find_segment_after(manifest, index);
  return digest == ObjectDigest{} ||
         (next != manifest.segments.begin() && std::prev(next)->name.index == digest);
}

void record_gap(ArchivedEngineState& state, std::uint64_t last_missing_index) {
  state.first_index = std::max(state.first_index, LogIndex{last_missing_index + 1});
}

[[noreturn]] void throw_damage(const fs::path& path) {
  throw std::runtime_error(path.string() + " is damaged, and the engine has not repaired it yet");
}

}  // namespace

std::string make_archived_name(FileKind kind, std::uint64_t index, const crypto::Digest& digest) {
  return fmt::format("engine-{:020}-{}{}", index, encode_hex(digest), get_extension(kind));
}

LogIndex find_build_index(const protocol::EngineLedger& ledger) {
  std::array<LogIndex, protocol::kReplicaCount> indexes{};
  std::ranges::transform(ledger.engines.values, indexes.begin(),
                         &protocol::EngineLedger::Engine::declaration_index);
  std::ranges::sort(indexes);
  return indexes[1];
}

std::uint64_t find_min_snapshot_index(const protocol::EngineLedger& ledger, LogIndex first_index) {
  const LogIndex build_index = find_build_index(ledger);
  if (build_index == LogIndex{}) return 0;
  const std::uint64_t start_index = get_value(first_index) - 1;
  if (ledger.certificates[0].log_index == LogIndex{}) return start_index;
  LogIndex index = build_index;
  for (const protocol::EngineCertificate& certificate : ledger.certificates) {
    if (certificate.log_index != LogIndex{} && certificate.digest.index < build_index) {
      index = certificate.digest.index;
      break;
    }
  }
  return std::max({start_index, get_value(index), std::uint64_t{1}});
}

std::uint64_t read_output_trim_limit(const fs::path& directory) {
  // A read during an update may mix the digits of two values.
  const fs::path path = get_trim_limit_path(directory);
  const LogIndex limit =
      std::min(storage::read_retention_limit(path), storage::read_retention_limit(path));
  return limit == storage::kNoRetentionLimit ? 0 : get_value(limit);
}

void ArchiveSource::observe_log(const protocol::SessionTable& table) {
  const protocol::Registry& registry = table.get_registry();
  last_index_ = get_last_index(table.get_tip());
  import_index_ = registry.get_engine_ledger().import_index;
  if (!close_indexes_.insert(registry.get_day().previous_close_index).second) return;
  for (const auto& [day, close] : registry.get_history().closes) close_indexes_.insert(close.index);
}

LogIndex ArchiveSource::find_close_index(LogIndex index) const {
  return *std::prev(close_indexes_.upper_bound(index));
}

fs::path ArchiveSource::get_kept_path(const KeptSnapshot& snapshot) const {
  ByteVector bytes;
  protocol::append_value(bytes, snapshot);
  return (link_directory_ / encode_hex(bytes)) += kKeptExtension;
}

std::vector<ArchiveSource::KeptSnapshot> ArchiveSource::list_kept_snapshots() const {
  std::vector<KeptSnapshot> snapshots;
  if (!exists(link_directory_)) return snapshots;
  for (const fs::path& path : fs::directory_iterator(link_directory_)) {
    if (path.extension() != kKeptExtension) continue;
    const ByteVector bytes = decode_hex(path.stem().string()).value_or(ByteVector());
    if (const auto kept = protocol::decode_value<KeptSnapshot>(bytes)) snapshots.push_back(*kept);
  }
  std::ranges::sort(snapshots, {}, &KeptSnapshot::get_index);
  return snapshots;
}

void ArchiveSource::keep_snapshots(const ArchivedEngineState& state,
                                   const storage::FirstVoidIndexes& void_indexes) {
  // By close.
  std::map<LogIndex, KeptSnapshot> kept_snapshots;
  for (const KeptSnapshot& kept : list_kept_snapshots()) {
    if (kept.get_index() <= state.snapshot_index ||
        kept.certificate.log_index >=
            storage::find_first_void_index(void_indexes, kept.generation)) {
      fs::remove(get_kept_path(kept));
    } else {
      kept_snapshots.emplace(find_close_index(kept.get_index()), kept);
    }
  }
  const std::optional<Manifest> manifest =
      *close_indexes_.rbegin() > state.snapshot_index ? read_manifest(directory_) : std::nullopt;
  // An engine that has not started since a recovery may have void files.
  const bool is_valid = manifest && manifest->cluster == cluster_;
  for (const StoredSnapshot& held :
       is_valid ? manifest->snapshots : std::vector<StoredSnapshot>()) {
    const LogIndex close_index = find_close_index(held.digest.index);
    // The log has no certificate of a snapshot that an earlier release took.
    if (held.certificate_index <= held.digest.index || !held.is_complete ||
        held.digest.index > last_index_ || close_index <= state.snapshot_index) {
      continue;
    }
    const KeptSnapshot candidate{cluster_.generation, {held.digest, held.certificate_index}};
    const KeptSnapshot& kept = kept_snapshots.emplace(close_index, candidate).first->second;
    const fs::path path = get_file_path(directory_, FileKind::kSnapshot, held.get_index());
    const fs::path kept_path = get_kept_path(kept);
    // The engine's repair is a new file. The verifying thread may be using `kept_path`.
    if (kept.certificate.digest == held.digest && exists(path) &&
        (!exists(kept_path) || (!files_.valid() && !equivalent(path, kept_path)))) {
      static_cast<void>(link_file(path, kept_path.filename()));
    }
  }
}

std::optional<EngineFiles> ArchiveSource::poll_files(const ArchivedEngineState& state) {
  if (files_.valid()) {
    if (files_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return std::nullopt;
    return files_.get();
  }
  const MonotonicTime now = MonotonicTime::clock::now();
  if (now < poll_time_ && *close_indexes_.rbegin() <= state.snapshot_index) return std::nullopt;
  poll_time_ = now + kIdlePollInterval;
  const std::optional<Manifest> manifest = read_manifest(directory_);
  if (!manifest) return std::nullopt;
  // Only archiving frees the engine's disk once it is full, so nothing is allocated later.
  write_trim_limit(directory_, state);
  create_directory_with_inherited_owner(link_directory_);
  if (const ByteVector bytes = encode_settings(manifest->partition_settings);
      manifest->partition_settings != PartitionSettings{} &&
      read_checksummed_file(get_partition_path(directory_)) != bytes) {
    replace_file_durably(get_partition_path(directory_), bytes);
  }
  if (manifest->cluster != cluster_) return std::nullopt;
  std::optional<EngineFiles> files = select_files(*manifest, state);
  if (files || files_.valid()) poll_time_ = now;
  return files;
}

// The engine lists and fetches output from its newest segment on. So whatever is not known to
// continue the archive waits until the engine has all that it can obtain.
std::optional<EngineFiles> ArchiveSource::select_files(const Manifest& manifest,
                                                       ArchivedEngineState state) {
  if (state.first_index == LogIndex{}) {
    if (last_index_ < state.snapshot_index) return std::nullopt;
    // Release 0.4.0 waited only for the output of the latest day, and not for trimmed output.
    const std::uint64_t close_index = get_value(find_close_index(state.snapshot_index));
    const LogIndex earlier_index =
        find_close_index(LogIndex{std::max<std::uint64_t>(close_index, 1) - 1});
    record_gap(state,
               std::max(get_value(earlier_index), std::min(manifest.trimmed_index, close_index)));
    return EngineFiles{{}, state};
  }
  const ArchivingState& progress = manifest.archiving;
  const std::uint64_t output_index = get_value(state.output_index);
  if (state.output_index < import_index_) {
    if (progress.settled_index < get_value(import_index_)) return std::nullopt;
    if (progress.last_missing_index > output_index) {
      record_gap(state, std::min(progress.last_missing_index, get_value(import_index_)));
    }
  }
  const std::vector<KeptSnapshot> kept_snapshots = list_kept_snapshots();
  const auto kept =
      std::ranges::upper_bound(kept_snapshots, state.snapshot_index, {}, &KeptSnapshot::get_index);
  const bool has_snapshot = kept != kept_snapshots.end() && kept->get_index() <= last_index_;
  const std::uint64_t last_index = has_snapshot
                                       ? get_value(kept->get_index())
                                       : std::min(progress.expired_index, get_value(last_index_));
  const auto segment = find_segment_after(manifest, output_index);
  if (segment != manifest.segments.end() && segment->name.last_index <= last_index) {
    if (segment->name.last_index > manifest.certified_index) return std::nullopt;
    return select_segment(manifest, *segment, state);
  }
  if (has_snapshot) select_snapshot(manifest, *kept, state);
  return std::nullopt;
}

std::optional<EngineFiles> ArchiveSource::select_segment(const Manifest& manifest,
                                                         const StoredSegment& segment,
                                                         ArchivedEngineState state) {
  const SegmentName& name = segment.name;
  const auto index =
      read_segment_index(get_file_path(directory_, FileKind::kIndex, name.first_index));
  const bool is_chained = segment.is_complete && index && !index->is_imported;
  const bool is_adjacent =
      is_chained && (name.first_index <= get_value(state.output_index) + 1 ||
                     is_listed_up_to(manifest, index->previous, name.first_index - 1));
  if (!is_adjacent && manifest.archiving.settled_index < name.last_index) return std::nullopt;
  if (!segment.is_complete) {
    record_gap(state, name.last_index);
    state.output_index = LogIndex{name.last_index};
    return EngineFiles{{}, state};
  }
  if (is_chained && !is_adjacent) record_gap(state, name.first_index - 1);
  files_ = std::async(std::launch::async, &ArchiveSource::link_segment, this, name, state);
  return std::nullopt;
}

void ArchiveSource::select_snapshot(const Manifest& manifest, const KeptSnapshot& snapshot,
                                    ArchivedEngineState state) {
  const std::uint64_t index = get_value(snapshot.get_index());
  if (snapshot.get_index() > state.output_index &&
      !is_listed_up_to(manifest, snapshot.certificate.digest.output, index)) {
    if (manifest.archiving.settled_index < index) return;
    record_gap(state, index);
  }
  const std::uint64_t close_index = get_value(find_close_index(snapshot.get_index()));
  const LogIndex earlier_close_index = find_close_index(LogIndex{close_index - 1});
  if (earlier_close_index > state.snapshot_index) record_gap(state, get_value(earlier_close_index));
  files_ = std::async(std::launch::async, &ArchiveSource::link_snapshot, this, snapshot,
                      manifest.partition_settings, state);
}

void ArchiveSource::release_files() {
  if (!exists(link_directory_)) return;
  for (const fs::path& path : fs::directory_iterator(link_directory_)) {
    if (path.extension() != kKeptExtension) fs::remove_all(path);
  }
}

fs::path ArchiveSource::link_file(const fs::path& path, const std::string& name) const {
  create_directory_with_inherited_owner(link_directory_);
  fs::remove(link_directory_ / name);
  fs::create_hard_link(path, link_directory_ / name);
  return link_directory_ / name;
}

EngineFiles ArchiveSource::link_segment(const SegmentName& name, ArchivedEngineState state) const {
  const auto link_segment_file = [&](FileKind kind) {
    return link_file(get_file_path(directory_, kind, name.first_index),
                     make_archived_name(kind, name.first_index, name.index.digest));
  };
  const fs::path output_path = link_segment_file(FileKind::kOutput);
  const fs::path index_path = link_segment_file(FileKind::kIndex);
  const std::optional<SegmentIndex> index = read_segment_index(index_path);
  if (!index || index->name != name || !is_output_intact(output_path, *index)) {
    throw_damage(get_file_path(directory_, FileKind::kOutput, name.first_index));
  }
  state.output_index = LogIndex{name.last_index};
  return {{output_path, index_path}, state};
}

EngineFiles ArchiveSource::link_snapshot(const KeptSnapshot& snapshot,
                                         const PartitionSettings& settings,
                                         ArchivedEngineState state) const {
  const std::uint64_t index = get_value(snapshot.get_index());
  const ObjectDigest& object = snapshot.certificate.digest.snapshot;
  const fs::path kept_path = get_kept_path(snapshot);
  std::vector paths{
      link_file(kept_path, make_archived_name(FileKind::kSnapshot, index, object.digest))};
  if (const ReadErrorGuard guard; !read_object(paths.front(), 0, object)) {
    guard.check_reads(kept_path);
    fs::remove(kept_path);
    throw_damage(get_file_path(directory_, FileKind::kSnapshot, index));
  }
  // The log names one of them, for the output of earlier releases.
  for (const fs::path& list_path : find_list_files(directory_)) {
    crypto::Digest digest{};
    if (!decode_hex(list_path.stem().string(), digest)) continue;
    paths.push_back(link_file(list_path, make_archived_name(FileKind::kList, index, digest)));
  }
  if (settings != PartitionSettings{}) {
    const crypto::Digest digest = compute_object_digest(encode_settings(settings)).digest;
    paths.push_back(link_file(get_partition_path(directory_),
                              make_archived_name(FileKind::kPartition, index, digest)));
  }
  state.snapshot_index = snapshot.get_index();
  state.certificate_index = snapshot.certificate.log_index;
  return {paths, state};
}

}  // namespace slotlog::engine
