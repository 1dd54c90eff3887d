#include "engine_store/engine_store.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/range/adaptor/reversed.hpp>

#include "base/read_error_guard.h"
#include "base/whole_file.h"
#include "storage/format/ownership.h"

namespace slotlog::engine {
namespace {

namespace fs = std::filesystem;
using namespace protocol;

constexpr std::size_t kKeptCertifiedCount = 2;
constexpr std::size_t kKeptUncertifiedCount = 3;
constexpr std::string_view kStagedExtension = ".new";

fs::path get_staged_path(const fs::path& directory, FileKind kind, std::uint64_t index) {
  return get_file_path(directory, kind, index) += kStagedExtension;
}

// A missing file is found, and fetched, like any other damage.
void rename_existing_file(const fs::path& source, const fs::path& target) {
  if (fs::exists(source)) fs::rename(source, target);
}

// They may fill the disk. A staged file has the extension of its kind before kStagedExtension.
void remove_partial_files(const fs::path& directory) {
  for (const FileKind kind : {FileKind::kSnapshot, FileKind::kOutput}) {
    const fs::path subdirectory = get_file_path(directory, kind, 0).parent_path();
    if (!fs::exists(subdirectory)) continue;
    for (const fs::path& path : fs::directory_iterator(subdirectory)) {
      const fs::path inner_extension = path.stem().extension();
      const bool is_staged = inner_extension == get_extension(FileKind::kOutput) ||
                             inner_extension == get_extension(FileKind::kIndex);
      if (path.extension() == ".tmp" || (path.extension() == kStagedExtension && !is_staged)) {
        fs::remove(path);
      }
    }
  }
}

}  // namespace

EngineStore::EngineStore(fs::path directory, const config::ClusterConfig& config,
                         ReportEvent report_event)
    : directory_(std::move(directory)),
      disk_reserve_bytes_(config.settings.disk_reserve_bytes),
      report_event_(std::move(report_event)) {
  manifest_ = read_manifest(directory_).value_or(Manifest{config.get_cluster_id()});
  storage::check_cluster(manifest_.cluster, config.get_cluster_id(),
                         storage::get_manifest_path(directory_).string());
  manifest_.partition_settings = {config.settings.partition, config.settings.hash_partition_count};
  create_directories_durably(directory_);
  remove_partial_files(directory_);
  create_missing_directories();
  load_indexes();
  discard_void_data(config);
  save_manifest();
}

// An output directory without the marker would count as that of release 0.2.0.
void EngineStore::create_missing_directories() const {
  // Without `directory_`, another process could take the lock that this one holds.
  if (!fs::exists(directory_)) return;
  create_directories_durably(get_file_path(directory_, FileKind::kSnapshot, 0).parent_path());
  write_format_marker(directory_);
  create_directories_durably(get_file_path(directory_, FileKind::kOutput, 0).parent_path());
}

void EngineStore::load_indexes() {
  for (StoredSegment& segment : manifest_.segments) {
    const std::uint64_t first_index = segment.name.first_index;
    const fs::path staged_path = get_staged_path(directory_, FileKind::kIndex, first_index);
    const ReadErrorGuard guard;
    const auto staged = read_segment_index(staged_path);
    // The staged files that remain are deleted below.
    guard.check_reads(staged_path);
    if (staged && staged->name == segment.name) install_staged_files(first_index);
    segment.is_complete &= fs::exists(get_file_path(directory_, FileKind::kOutput, first_index));
  }
  for (const auto& entry :
       fs::directory_iterator(get_file_path(directory_, FileKind::kOutput, 0).parent_path())) {
    if (entry.path().extension() == kStagedExtension) fs::remove(entry.path());
  }
  for (const std::uint64_t first_index : list_files(directory_, FileKind::kIndex)) {
    auto index = read_segment_index(get_file_path(directory_, FileKind::kIndex, first_index));
    if (!index) continue;
    if (const StoredSegment* segment = find_segment(first_index); segment == nullptr) {
      unlisted_segments_[first_index] = index->name;
    } else if (segment->name == index->name) {
      output_.add_index(std::make_shared<SegmentIndex>(std::move(*index)));
    }
  }
  for (StoredSegment& segment : manifest_.segments) {
    segment.is_complete &= output_.find_index(segment.name.first_index) != nullptr;
    publish_state(segment);
  }
}

void EngineStore::publish_state(const StoredSegment& segment) {
  using enum StoredOutput::State;
  output_.set_state(segment.name.first_index, segment.is_complete ? kComplete : kFetching);
  if (segment.is_complete) return;
  std::uint64_t& settled_index = manifest_.archiving.settled_index;
  settled_index = std::min(settled_index, segment.name.first_index - 1);
}

void EngineStore::discard_void_data(const config::ClusterConfig& config) {
  const auto void_index = config::find_first_reassigned_index(config, manifest_.cluster.generation);
  manifest_.cluster = config.get_cluster_id();
  if (!void_index) return;
  manifest_.archiving = {};
  remove_snapshots([&](const StoredSnapshot& snapshot) {
    if (snapshot.get_index() < *void_index) return false;
    report_event_(
        fmt::format("deleting {}: operator recovery replaced some of its entries",
                    get_file_path(directory_, FileKind::kSnapshot, snapshot.get_index()).string()));
    return true;
  });
  // Two engines agreed on these, but the log must say so again before it is trimmed.
  for (StoredSnapshot& snapshot : manifest_.snapshots) {
    if (get_value(snapshot.certificate_index) >= *void_index) snapshot.certificate_index = {};
  }
  remove_snapshots([](const auto& held) { return !held.is_certified() && !held.is_complete; });
  unlist_segments(*void_index, UINT64_MAX);
  remove_segment_files(*void_index, UINT64_MAX);
  const auto is_above_certificates = [&](const StoredSnapshot& snapshot) {
    return !snapshot.is_certified() || snapshot.get_index() > manifest_.certified_index;
  };
  const auto end = std::ranges::find_if(manifest_.snapshots, is_above_certificates);
  manifest_.certified_index = end == manifest_.snapshots.begin() ? 0 : std::prev(end)->get_index();
  manifest_.trimmed_index = std::min(manifest_.trimmed_index, manifest_.certified_index);
}

void EngineStore::save_manifest() {
  if (saved_version_ == version_) return;
  write_manifest(directory_, manifest_);
  for (; !staged_indexes_.empty(); staged_indexes_.pop_back()) {
    const SegmentName& name = staged_indexes_.back()->name;
    const StoredSegment* listed = find_segment(name.first_index);
    if (listed == nullptr || listed->name != name) continue;
    install_staged_files(name.first_index);
    output_.add_index(staged_indexes_.back());
  }
  saved_version_ = version_;
  for (const auto& [kind, index] : std::exchange(obsolete_files_, {})) {
    const bool is_listed = kind == FileKind::kSnapshot ? find_snapshot(index) != nullptr
                                                       : find_segment(index) != nullptr;
    if (!is_listed) fs::remove(get_file_path(directory_, kind, index));
  }
}

void EngineStore::mark_migrated(std::uint64_t certified_index) {
  manifest_.is_migrated = true;
  manifest_.certified_index = std::max(manifest_.certified_index, certified_index);
  ++version_;
}

const StoredSnapshot* EngineStore::find_snapshot(std::uint64_t index) const {
  const auto found = std::ranges::find(manifest_.snapshots, index, &StoredSnapshot::get_index);
  return found == manifest_.snapshots.end() ? nullptr : &*found;
}

StoredSnapshot EngineStore::get_certified_snapshot() const {
  StoredSnapshot newest;
  for (const StoredSnapshot& snapshot : manifest_.snapshots) {
    if (snapshot.is_certified() && snapshot.is_complete) newest = snapshot;
  }
  return newest;
}

void EngineStore::list_snapshot(const StoredSnapshot& snapshot) {
  std::vector<StoredSnapshot>& snapshots = manifest_.snapshots;
  const std::uint64_t index = snapshot.get_index();
  std::erase_if(snapshots, [&](const StoredSnapshot& held) { return held.get_index() == index; });
  snapshots.insert(std::ranges::upper_bound(snapshots, index, {}, &StoredSnapshot::get_index),
                   snapshot);
  ++version_;
}

template <class Predicate>
void EngineStore::remove_snapshots(const Predicate& should_remove) {
  std::erase_if(manifest_.snapshots, [&](const StoredSnapshot& snapshot) {
    if (!should_remove(snapshot)) return false;
    obsolete_files_.emplace_back(FileKind::kSnapshot, snapshot.get_index());
    ++version_;
    return true;
  });
}

void EngineStore::remove_snapshot(std::uint64_t index) {
  remove_snapshots([&](const StoredSnapshot& snapshot) { return snapshot.get_index() == index; });
}

void EngineStore::add_snapshot(const EngineDigest& digest, ByteSpan bytes) {
  const std::uint64_t index = get_value(digest.index);
  StoredSnapshot snapshot{.digest = digest, .is_complete = true};
  const StoredSnapshot* listed = find_snapshot(index);
  if (listed != nullptr && listed->is_certified()) {
    if (listed->digest != digest || listed->is_complete) return;
    snapshot.certificate_index = listed->certificate_index;
    manifest_.certified_index = std::max(manifest_.certified_index, index);
  } else if (index <= manifest_.certified_index && index <= get_certified_snapshot().get_index()) {
    return;
  } else if (listed == nullptr || listed->digest != digest) {
    remove_snapshots([&](const StoredSnapshot& later) {
      return !later.is_certified() && later.get_index() >= index;
    });
  }
  replace_file_durably(get_file_path(directory_, FileKind::kSnapshot, index), bytes);
  list_snapshot(snapshot);
}

void EngineStore::confirm_snapshot(const EngineCertificate& certificate) {
  const std::uint64_t index = get_value(certificate.digest.index);
  const StoredSnapshot* listed = find_snapshot(index);
  if (listed != nullptr && listed->digest == certificate.digest && !listed->is_certified()) {
    list_snapshot({certificate.digest, certificate.log_index, true});
  }
  if (index <= manifest_.certified_index) return;
  manifest_.certified_index = index;
  ++version_;
}

void EngineStore::expect_snapshot(const EngineCertificate& certificate) {
  list_snapshot({certificate.digest, certificate.log_index, false});
}

void EngineStore::complete_snapshot(std::uint64_t index, ByteSpan bytes) {
  StoredSnapshot snapshot = *find_snapshot(index);
  replace_file_durably(get_file_path(directory_, FileKind::kSnapshot, index), bytes);
  snapshot.is_complete = true;
  list_snapshot(snapshot);
  if (index <= manifest_.certified_index) return;
  remove_snapshots(std::not_fn(&StoredSnapshot::is_certified));
  unlist_segments(manifest_.certified_index + 1, UINT64_MAX);
  manifest_.certified_index = index;
}

void EngineStore::remove_uncertified_files() {
  remove_snapshots(std::not_fn(&StoredSnapshot::is_certified));
  unlist_segments(manifest_.certified_index + 1, UINT64_MAX);
  remove_segment_files(manifest_.certified_index + 1, UINT64_MAX);
}

std::optional<ByteVector> EngineStore::load_snapshot(std::uint64_t index) {
  const StoredSnapshot* listed = find_snapshot(index);
  if (listed == nullptr || !listed->is_complete) return std::nullopt;
  const ReadErrorGuard guard;
  std::optional<ByteVector> bytes = read_snapshot(directory_, listed->digest);
  if (bytes) return bytes;
  ++damaged_count_;
  const fs::path path = get_file_path(directory_, FileKind::kSnapshot, index);
  const std::string_view cause = guard.has_read_error() ? "unreadable"
                                 : fs::exists(path)     ? "damaged"
                                                        : "missing";
  report_event_(fmt::format("{} {}: it is {}", listed->is_certified() ? "repairing" : "deleting",
                            path.string(), cause));
  if (listed->is_certified()) {
    expect_snapshot({listed->digest, listed->certificate_index});
  } else {
    remove_snapshot(index);
  }
  return std::nullopt;
}

// The successor stays too, so the oldest snapshot advances however far `durable_index` lags.
std::uint64_t EngineStore::trim_snapshots(std::optional<LogIndex> durable_index,
                                          std::uint64_t last_removable_index) {
  std::vector<std::uint64_t> certified;
  std::vector<std::uint64_t> uncertified;
  std::size_t durable_count = 0;
  for (const StoredSnapshot& snapshot : manifest_.snapshots) {
    if (!snapshot.is_complete) continue;
    (snapshot.is_certified() ? certified : uncertified).push_back(snapshot.get_index());
    if (snapshot.is_certified() && snapshot.certificate_index <= durable_index) {
      durable_count = certified.size();
    }
  }
  for (std::size_t number = 0; number < uncertified.size(); ++number) {
    if (number + kKeptUncertifiedCount < uncertified.size() ||
        (!certified.empty() && uncertified[number] < certified.back())) {
      remove_snapshot(uncertified[number]);
    }
  }
  if (!durable_index) return 1;
  for (std::size_t number = 0; number + kKeptCertifiedCount < certified.size(); ++number) {
    if (certified[number] > last_removable_index) break;
    if (number + 1 != durable_count && number != durable_count) remove_snapshot(certified[number]);
  }
  if (durable_count == 0) return 1;
  if (certified.size() >= kKeptCertifiedCount) {
    const std::uint64_t oldest_index =
        std::min(last_removable_index,
                 certified[std::min(durable_count - 1, certified.size() - kKeptCertifiedCount)]);
    remove_snapshots([&](const StoredSnapshot& held) { return held.get_index() < oldest_index; });
    // Such files remain after a crash, or after the loss of the manifest.
    if (saved_version_ != version_) {
      for (const std::uint64_t index : list_files(directory_, FileKind::kSnapshot)) {
        if (index < oldest_index) obsolete_files_.emplace_back(FileKind::kSnapshot, index);
      }
    }
  }
  return manifest_.snapshots.front().get_index();
}

const StoredSegment* EngineStore::find_segment(std::uint64_t first_index) const {
  const std::span<const StoredSegment> found = find_segments(first_index, first_index);
  return !found.empty() && found.front().name.first_index == first_index ? found.data() : nullptr;
}

std::span<const StoredSegment> EngineStore::find_segments(std::uint64_t first_index,
                                                          std::uint64_t last_index) const {
  const std::vector<StoredSegment>& segments = manifest_.segments;
  const auto first = std::ranges::partition_point(
      segments, [&](const StoredSegment& held) { return held.name.last_index < first_index; });
  return {first, std::partition_point(first, segments.end(), [&](const StoredSegment& held) {
            return held.name.first_index <= last_index;
          })};
}

void EngineStore::list_segment(const StoredSegment& segment) {
  const SegmentName& name = segment.name;
  unlist_segments(name.first_index, name.last_index);
  unlisted_segments_.erase(name.first_index);
  remove_segment_files(name.first_index + 1, name.last_index);
  std::vector<StoredSegment>& segments = manifest_.segments;
  segments.insert(
      std::ranges::partition_point(
          segments, [&](const auto& held) { return held.name.first_index < name.first_index; }),
      segment);
  publish_state(segment);
  ++version_;
}

void EngineStore::unlist_segments(std::uint64_t first_index, std::uint64_t last_index) {
  const std::span<const StoredSegment> found = find_segments(first_index, last_index);
  for (const StoredSegment& segment : found) {
    unlisted_segments_[segment.name.first_index] = segment.name;
    output_.remove_index(segment.name.first_index);
    ++version_;
  }
  const auto first = manifest_.segments.begin() + (found.data() - manifest_.segments.data());
  manifest_.segments.erase(first, first + std::ssize(found));
}

void EngineStore::remove_segment_files(std::uint64_t first_index, std::uint64_t last_index) {
  std::erase_if(unlisted_segments_, [&](const auto& entry) {
    if (entry.first > last_index || entry.second.last_index < first_index) return false;
    obsolete_files_.emplace_back(FileKind::kOutput, entry.first);
    obsolete_files_.emplace_back(FileKind::kIndex, entry.first);
    return true;
  });
}

void EngineStore::stage_segment(const WrittenSegment& segment) {
  const std::uint64_t first_index = segment.index.name.first_index;
  rename_existing_file(segment.path, get_staged_path(directory_, FileKind::kOutput, first_index));
  replace_file_durably(get_staged_path(directory_, FileKind::kIndex, first_index),
                       encode_segment_index(segment.index));
}

// The staged index tells a start that the staged output belongs to the manifest, so it goes last.
void EngineStore::install_staged_files(std::uint64_t first_index) {
  for (const FileKind kind : {FileKind::kOutput, FileKind::kIndex}) {
    rename_existing_file(get_staged_path(directory_, kind, first_index),
                         get_file_path(directory_, kind, first_index));
  }
}

void EngineStore::add_segments(std::span<const WrittenSegment> segments) {
  for (const WrittenSegment& segment : segments) {
    if (!segment.index.tables.empty()) stage_segment(segment);
  }
  for (const WrittenSegment& segment : segments) {
    const SegmentName& name = segment.index.name;
    // Until the manifest is saved, these messages have no index, and readers must not skip them.
    // EngineMirror::poll_mirror() clears the flag.
    if (!find_segments(name.first_index, name.last_index).empty()) output_.set_awaits_index(true);
    unlist_segments(name.first_index, name.last_index);
    remove_segment_files(name.first_index, name.last_index);
  }
  for (const WrittenSegment& segment : segments) {
    if (segment.index.tables.empty()) continue;
    list_segment({segment.index.name, true});
    staged_indexes_.push_back(std::make_shared<SegmentIndex>(segment.index));
  }
  save_manifest();
}

void EngineStore::add_computed_segment(const WrittenSegment& segment) {
  const SegmentName& name = segment.index.name;
  const std::span<const StoredSegment> listed = find_segments(name.first_index, name.last_index);
  if (!listed.empty() && listed.front().name == name) return add_segments({&segment, 1});
  const bool overlaps_certified_output =
      !listed.empty() && listed.front().name.last_index <= manifest_.certified_index;
  if (overlaps_certified_output && manifest_.is_migrated &&
      name.last_index > manifest_.certified_index) {
    add_uncertified_suffix(segment);
  }
  if (overlaps_certified_output || name.last_index <= manifest_.trimmed_index) {
    fs::remove(segment.path);
  } else if (name.last_index > manifest_.certified_index) {
    // The later ones followed other output.
    if (!listed.empty()) unlist_segments(name.first_index, UINT64_MAX);
    add_segments({&segment, 1});
  } else if (!segment.index.tables.empty()) {
    stage_segment(segment);
    install_staged_files(name.first_index);
    unlisted_segments_[name.first_index] = name;
    ++version_;
  }
}

// The earlier release took snapshots at other indexes, so a replay of its entries ends no segment
// where the converted ones end.
void EngineStore::add_uncertified_suffix(const WrittenSegment& segment) {
  const SegmentName& name = segment.index.name;
  // A call that is repeated after an error has added it.
  if (!segment.index.tables.empty() && !fs::exists(segment.path)) return;
  std::uint64_t first_index = name.first_index;
  for (const StoredSegment& listed : find_segments(name.first_index, name.last_index)) {
    if (listed.name.last_index <= manifest_.certified_index) {
      first_index = listed.name.last_index + 1;
    }
  }
  const WrittenSegment suffix =
      rewrite_imported_segments(directory_, first_index, name.last_index, {&segment, 1});
  unlist_segments(first_index, UINT64_MAX);
  add_segments({&suffix, 1});
}

void EngineStore::keep_surplus_output(const SegmentName& name) {
  const StoredSegment* listed = find_segment(name.first_index);
  const auto index = output_.find_index(name.first_index);
  if (!index || !index->is_imported || !listed->is_complete ||
      index->name.output_size <= name.output_size) {
    return;
  }
  const fs::path directory = directory_ / "uncertified";
  create_directories_durably(directory);
  for (const FileKind kind : {FileKind::kOutput, FileKind::kIndex}) {
    const fs::path path = get_file_path(directory_, kind, name.first_index);
    fs::copy_file(path, directory / path.filename(), fs::copy_options::overwrite_existing);
    sync_path(directory / path.filename());
  }
  sync_path(directory);
  report_event_(
      fmt::format("keeping the entries {} to {} in {}: no other engine has some of their messages",
                  name.first_index, name.last_index, directory.string()));
}

void EngineStore::expect_segment(const SegmentName& name) {
  const StoredSegment* listed = find_segment(name.first_index);
  if (name.last_index <= manifest_.trimmed_index || (listed != nullptr && listed->name == name)) {
    return;
  }
  list_segment({name, false});
}

void EngineStore::add_index(const SegmentIndex& index) {
  expect_segment(index.name);
  if (index.name.last_index <= manifest_.trimmed_index) return;
  replace_file_durably(get_file_path(directory_, FileKind::kIndex, index.name.first_index),
                       encode_segment_index(index));
  output_.add_index(std::make_shared<SegmentIndex>(index));
  ++version_;
}

std::optional<SegmentIndex> EngineStore::find_index_file(const ObjectDigest& digest) const {
  const auto read_index = [&](std::uint64_t first_index) {
    auto index = read_segment_index(get_file_path(directory_, FileKind::kIndex, first_index));
    return index && index->name.index == digest ? index : std::nullopt;
  };
  for (const auto& [first_index, name] : unlisted_segments_) {
    if (name.index == digest) return read_index(first_index);
  }
  for (const StoredSegment& segment : manifest_.segments) {
    if (segment.name.index == digest) return read_index(segment.name.first_index);
  }
  return std::nullopt;
}

void EngineStore::set_segment_complete(std::uint64_t first_index, bool is_complete) {
  const StoredSegment* listed = find_segment(first_index);
  if (listed == nullptr || listed->is_complete == is_complete) return;
  manifest_.segments[listed - manifest_.segments.data()].is_complete = is_complete;
  publish_state(*listed);
  if (!is_complete) {
    report_event_(fmt::format("repairing {}",
                              get_file_path(directory_, FileKind::kOutput, first_index).string()));
  }
  ++version_;
}

void EngineStore::mark_settled(std::uint64_t last_missing_index) {
  if (manifest_.archiving.settled_index == manifest_.certified_index) return;
  manifest_.archiving.settled_index = manifest_.certified_index;
  manifest_.archiving.last_missing_index = last_missing_index;
  ++version_;
}

void EngineStore::trim_output(std::uint64_t max_bytes, std::uint64_t first_kept_index,
                              std::uint64_t trim_limit) {
  std::uint64_t newer_bytes = 0;
  std::uint64_t successor_index = UINT64_MAX;
  for (const auto& [name, is_complete] : boost::adaptors::reverse(manifest_.segments)) {
    const std::uint64_t next_last_index = std::exchange(successor_index, name.last_index);
    newer_bytes += name.output_size;
    if (next_last_index > manifest_.certified_index || newer_bytes <= max_bytes ||
        name.last_index >= first_kept_index) {
      continue;
    }
    if (name.last_index > trim_limit) {
      // The limit passes a segment once its successor is archived.
      if (next_last_index > manifest_.archiving.expired_index) {
        manifest_.archiving.expired_index = next_last_index;
        ++version_;
      }
      continue;
    }
    manifest_.trimmed_index = name.last_index;
    unlist_segments(0, manifest_.trimmed_index);
    return remove_segment_files(0, manifest_.trimmed_index);
  }
}

// The size of a segment that no source has is unknown, so that of the largest one stands for it.
void EngineStore::trim_missing_output(const OutputLimit& limit) {
  if (manifest_.segments.empty() || output_.awaits_index()) return;
  const SegmentName& oldest = manifest_.segments.front().name;
  const std::uint64_t last_index = oldest.first_index - 1;
  if (last_index <= manifest_.trimmed_index || last_index > limit.last_expirable_index ||
      oldest.last_index > manifest_.certified_index) {
    return;
  }
  std::uint64_t stored_bytes = 0;
  std::uint64_t largest_size = 0;
  for (const StoredSegment& segment : manifest_.segments) {
    stored_bytes += segment.name.output_size;
    largest_size = std::max(largest_size, segment.name.output_size);
  }
  const auto index = output_.find_index(oldest.first_index);
  if (!index || index->previous == ObjectDigest{} || stored_bytes + largest_size <= limit.max_bytes)
    return;
  manifest_.trimmed_index = last_index;
  ++version_;
}

}  // namespace slotlog::engine
