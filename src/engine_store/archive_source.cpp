#include "engine_store/archive_source.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/file_owner.h"
#include "base/hex.h"
#include "engine_store/stored_output.h"

namespace slotlog::engine {
namespace {

namespace fs = std::filesystem;
using protocol::LogIndex;

// The engine lists a chain of output from its newest segment on, before it fetches them. So
// poll_files() also checks that no earlier one is unlisted.
bool has_output_of_day(const Manifest& manifest, const StoredSnapshot& snapshot,
                       LogIndex day_first_index) {
  bool has_newest = snapshot.digest.output == ObjectDigest{};
  for (const auto& [name, is_complete] : manifest.segments) {
    if (name.last_index > snapshot.get_index()) break;
    if (!is_complete && name.last_index >= get_value(day_first_index)) return false;
    has_newest |= name.index == snapshot.digest.output;
  }
  return has_newest;
}

const StoredSnapshot* find_close_snapshot(const Manifest& manifest, LogIndex close_index) {
  const auto snapshot = std::ranges::find_if(manifest.snapshots, [&](const StoredSnapshot& held) {
    // The log has no certificate of a snapshot that an earlier release took.
    return held.certificate_index > held.digest.index && held.is_complete &&
           held.digest.index >= close_index;
  });
  return snapshot == manifest.snapshots.end() ? nullptr : &*snapshot;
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

bool ArchiveSource::has_kept_snapshot(LogIndex close_index) const {
  return kept_snapshot_ && kept_snapshot_->digest.index >= close_index && exists(kept_path_);
}

void ArchiveSource::keep_snapshot(LogIndex close_index) try {
  // The verifying thread may be using `kept_path_`.
  if (files_.valid() || has_kept_snapshot(close_index)) return;
  kept_snapshot_.reset();
  const std::optional<Manifest> manifest = read_manifest(directory_);
  if (!manifest || manifest->cluster != cluster_) return;
  const StoredSnapshot* snapshot = find_close_snapshot(*manifest, close_index);
  if (snapshot == nullptr) return;
  static_cast<void>(link_file(get_file_path(directory_, FileKind::kSnapshot, snapshot->get_index()),
                              kept_path_.filename()));
  kept_snapshot_ = *snapshot;
} catch (const std::runtime_error&) {
  // poll_files() reports an error that lasts.
}

std::optional<storage::EngineFiles> ArchiveSource::poll_files(
    const storage::ArchivedEngineState& state, LogIndex day_first_index, LogIndex close_index) {
  if (files_.valid()) {
    if (files_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return std::nullopt;
    return files_.get();
  }
  const std::optional<Manifest> manifest = read_manifest(directory_);
  // An engine that has not started since a recovery may have void files.
  if (!manifest || manifest->cluster != cluster_) return std::nullopt;
  const StoredSnapshot* snapshot = find_close_snapshot(*manifest, close_index);
  if (snapshot == nullptr) return std::nullopt;
  const bool uses_kept_snapshot = has_kept_snapshot(close_index) &&
                                  kept_snapshot_->get_index() < snapshot->get_index() &&
                                  has_output_of_day(*manifest, *kept_snapshot_, day_first_index);
  if (uses_kept_snapshot) snapshot = &*kept_snapshot_;
  if (!has_output_of_day(*manifest, *snapshot, day_first_index)) return std::nullopt;
  const auto segment = std::ranges::find_if(manifest->segments, [&](const StoredSegment& held) {
    return held.is_complete && held.name.last_index > get_value(state.output_index) &&
           held.name.last_index <= snapshot->get_index();
  });
  if (segment == manifest->segments.end()) {
    const fs::path path =
        uses_kept_snapshot ? kept_path_
                           : get_file_path(directory_, FileKind::kSnapshot, snapshot->get_index());
    linked_snapshot_index_ = snapshot->digest.index;
    files_ =
        std::async(std::launch::async, &ArchiveSource::link_snapshot, this, *snapshot, path, state);
    return std::nullopt;
  }
  const SegmentName& name = segment->name;
  const auto index =
      read_segment_index(get_file_path(directory_, FileKind::kIndex, name.first_index));
  if (index && !index->is_imported) {
    // The snapshot starts a new chain, so the engine is about to import this segment.
    if (snapshot->digest.output == ObjectDigest{}) return std::nullopt;
    const bool needs_previous =
        index->previous != ObjectDigest{} &&
        name.first_index > std::max({get_value(day_first_index), get_value(state.output_index) + 1,
                                     manifest->trimmed_index + 1});
    if (needs_previous && (segment == manifest->segments.begin() ||
                           std::prev(segment)->name.index != index->previous)) {
      return std::nullopt;
    }
  }
  files_ = std::async(std::launch::async, &ArchiveSource::link_segment, this, name, state);
  return std::nullopt;
}

void ArchiveSource::release_files() {
  if (!kept_snapshot_ || kept_snapshot_->digest.index <= linked_snapshot_index_ ||
      !exists(kept_path_)) {
    kept_snapshot_.reset();
    fs::remove_all(link_directory_);
    return;
  }
  for (const auto& entry : fs::directory_iterator(link_directory_)) {
    if (entry.path() != kept_path_) fs::remove_all(entry.path());
  }
}

fs::path ArchiveSource::link_file(const fs::path& path, const std::string& name) const {
  create_directory_with_inherited_owner(link_directory_);
  fs::remove(link_directory_ / name);
  fs::create_hard_link(path, link_directory_ / name);
  return link_directory_ / name;
}

storage::EngineFiles ArchiveSource::link_segment(const SegmentName& name,
                                                 storage::ArchivedEngineState state) const {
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

storage::EngineFiles ArchiveSource::link_snapshot(const StoredSnapshot& snapshot,
                                                  const fs::path& path,
                                                  storage::ArchivedEngineState state) const {
  const std::uint64_t index = snapshot.get_index();
  const ObjectDigest& object = snapshot.digest.snapshot;
  std::vector paths{link_file(path, make_archived_name(FileKind::kSnapshot, index, object.digest))};
  if (!read_object(paths.front(), 0, object)) {
    // The engine's repair is a new file.
    fs::remove(kept_path_);
    throw_damage(path);
  }
  // The log names one of them, for the output of earlier releases.
  for (const fs::path& list_path : find_list_files(directory_)) {
    crypto::Digest digest{};
    if (!decode_hex(list_path.stem().string(), digest)) continue;
    paths.push_back(link_file(list_path, make_archived_name(FileKind::kList, index, digest)));
  }
  state.snapshot_index = snapshot.digest.index;
  state.certificate_index = snapshot.certificate_index;
  return {paths, state};
}

}  // namespace slotlog::engine
