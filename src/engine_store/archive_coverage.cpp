#include "engine_store/archive_coverage.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/icl/interval_set.hpp>
#include <set>
#include <thread>

#include "base/errors.h"
#include "engine_store/archive_source.h"
#include "engine_store/copied_files.h"
#include "engine_store/engine_history.h"

namespace slotlog::engine {
namespace {

namespace fs = std::filesystem;
namespace icl = boost::icl;
using namespace protocol;
using Interval = icl::discrete_interval<std::uint64_t>;

// Finds the segments that a history certifies, and the entries of those that are missing.
class OutputSearch {
 public:
  OutputSearch(const CopiedFiles& files, const EngineHistory& history, bool has_whole_log)
      : files_(&files) {
    const std::uint64_t import_index = get_value(history.ledger.import_index);
    // The output at the start of a partial log may be in the archive of an earlier day.
    std::optional<EngineDigest> previous;
    if (has_whole_log) previous.emplace();
    for (const EngineCertificate& certificate : history.certificates) {
      const EngineDigest& digest = certificate.digest;
      const bool is_new = previous && previous->output != digest.output;
      add_chain(digest.output,
                is_new ? std::max(get_value(previous->index), import_index) + 1 : UINT64_MAX,
                get_value(digest.index));
      previous = digest;
    }
    const ObjectDigest& list_digest = history.ledger.imported_output;
    if (const auto list = files.read_file(FileKind::kList, list_digest.digest)) {
      for (const SegmentName& name : decode_segment_list(*list)) {
        add_chain(name.index, name.first_index, name.last_index);
      }
    } else if (list_digest != ObjectDigest{}) {
      missing_indexes_.add(Interval::closed(1, import_index));
    }
  }

  // By first index.
  [[nodiscard]] const std::map<std::uint64_t, WrittenSegment>& get_segments() const {
    return segments_;
  }
  [[nodiscard]] const icl::interval_set<std::uint64_t>& get_missing_indexes() const {
    return missing_indexes_;
  }

 private:
  // The segments that no earlier call has added are within `first_index` to `last_index`.
  void add_chain(ObjectDigest digest, std::uint64_t first_index, std::uint64_t last_index) {
    while (digest != ObjectDigest{} && visited_digests_.insert(digest.digest).second) {
      const std::optional<SegmentIndex> index = files_->read_index(digest.digest);
      if (!index) {
        missing_indexes_.add(Interval::closed(first_index, last_index));
        return;
      }
      const SegmentName& name = index->name;
      if (const fs::path path = files_->find_path(FileKind::kOutput, digest.digest); path.empty()) {
        missing_indexes_.add(Interval::closed(name.first_index, name.last_index));
      } else {
        segments_[name.first_index] = {*index, path};
      }
      digest = index->previous;
      last_index = name.first_index - 1;
    }
  }

  const CopiedFiles* files_;
  std::set<crypto::Digest> visited_digests_;
  std::map<std::uint64_t, WrittenSegment> segments_;
  icl::interval_set<std::uint64_t> missing_indexes_;
};

// The entries of the generations in which the archive's replica wrote nothing. A promotion gives a
// site the log of another, whose own archives have the snapshots of those closes.
icl::interval_set<std::uint64_t> find_inherited_indexes(const storage::Archive& archive) {
  icl::interval_set<std::uint64_t> indexes;
  const std::vector<storage::ManifestPart>& parts = archive.get_manifest().parts;
  if (parts.empty()) return indexes;
  std::set<std::uint64_t> generations;
  for (const storage::ManifestPart& part : parts)
    generations.insert(part.writer.cluster.generation);
  std::uint64_t first_index = 1;
  const storage::FirstVoidIndexes& void_indexes = parts.back().first_void_indexes;
  for (auto element = void_indexes.rbegin(); element != void_indexes.rend(); ++element) {
    const std::uint64_t end_index = std::max(first_index, get_value(element->second));
    if (!generations.contains(element->first)) {
      indexes.add(Interval::right_open(first_index, end_index));
    }
    first_index = end_index;
  }
  return indexes;
}

void add_snapshots(const CopiedFiles& files, const EngineHistory& history,
                   const icl::interval_set<std::uint64_t>& uncovered_indexes,
                   ArchiveCoverage& coverage) {
  // By close, whether the archive has one of the snapshots up to the next close.
  std::map<LogIndex, bool> has_snapshot;
  for (const EngineCertificate& certificate : history.certificates) {
    const EngineDigest& digest = certificate.digest;
    const fs::path path = files.find_path(FileKind::kSnapshot, digest.snapshot.digest);
    if (!path.empty()) coverage.files.snapshots.push_back({digest, path});
    const auto next_close = std::ranges::upper_bound(history.close_indexes, digest.index);
    if (next_close != history.close_indexes.begin()) {
      has_snapshot[*std::prev(next_close)] |= !path.empty();
    }
  }
  for (const auto& [close_index, is_archived] : has_snapshot) {
    if (!is_archived && !icl::contains(uncovered_indexes, get_value(close_index))) {
      coverage.closes_without_snapshot.push_back(close_index);
    }
  }
  coverage.has_uncertified_close =
      !history.close_indexes.empty() && !has_snapshot.contains(history.close_indexes.back()) &&
      (!history.certificates.empty() || find_build_index(history.ledger) != LogIndex{});
}

// An engine deletes the output that an acceptance has made void only at its next start.
std::uint64_t find_first_void_index(const fs::path& path, const Manifest& manifest) {
  const std::uint64_t certified_index = manifest.certified_index;
  if (manifest.segments.empty() || manifest.segments.back().name.last_index <= certified_index ||
      !storage::find_segment_directory(path)) {
    return UINT64_MAX;
  }
  const EngineHistory history = read_engine_history(
      storage::Archive(path), LogIndex{certified_index + 1}, std::thread::hardware_concurrency());
  // Only an engine that has started since an acceptance stores anything from its index on.
  std::uint64_t last_index = manifest.segments.back().name.last_index;
  if (!manifest.snapshots.empty()) {
    last_index = std::max(last_index, manifest.snapshots.back().get_index());
  }
  const auto acceptance = history.void_output.upper_bound(LogIndex{last_index});
  return acceptance == history.void_output.end()
             ? UINT64_MAX
             : std::max(certified_index + 1, get_value(acceptance->second));
}

}  // namespace

ArchiveCoverage derive_archive_coverage(const storage::Archive& archive, std::size_t thread_count) {
  const EngineHistory history = read_engine_history(archive, LogIndex{1}, thread_count);
  const CopiedFiles files(archive.get_directory());
  icl::interval_set<std::uint64_t> uncovered_indexes = find_inherited_indexes(archive);
  uncovered_indexes.add(Interval::right_open(0, get_value(archive.get_start().next_index)));
  const std::uint64_t first_index = icl::last(*uncovered_indexes.begin()) + 1;
  ArchiveCoverage coverage{
      .files = {.cluster = archive.get_cluster(),
                .partition_settings = files.read_partition_settings()},
  };
  ListedFiles& listed = coverage.files;
  listed.ledger = history.ledger;
  add_snapshots(files, history, uncovered_indexes, coverage);
  const OutputSearch search(files, history, archive.get_start().next_index == LogIndex{1});
  for (const auto& [index, segment] : search.get_segments()) listed.segments.push_back(segment);

  // A replica archives output in log order, and each snapshot after its output.
  std::uint64_t last_index =
      listed.segments.empty() ? 0 : listed.segments.back().index.name.last_index;
  if (!listed.snapshots.empty()) {
    last_index = std::max(last_index, get_value(listed.snapshots.back().digest.index));
  }
  if (!listed.segments.empty())
    listed.first_complete_index = listed.segments.front().index.name.first_index;
  for (const Interval& missing : search.get_missing_indexes() & Interval::closed(1, last_index)) {
    listed.first_complete_index = std::max(listed.first_complete_index, icl::last(missing) + 1);
    if (icl::last(missing) >= first_index) listed.last_missing_index = icl::last(missing);
    icl::interval_set<std::uint64_t> covered(missing);
    covered -= uncovered_indexes;
    for (const Interval& range : covered) {
      coverage.missing_output.push_back({LogIndex{icl::first(range)}, LogIndex{icl::last(range)}});
    }
  }
  return coverage;
}

ListedFiles list_engine_files(const fs::path& path, const storage::FirstVoidIndexes& void_indexes) {
  const fs::path directory = get_copied_engine_directory(path);
  if (const std::optional<Manifest> manifest = read_manifest(directory)) {
    ListedFiles files = list_directory_files(directory);
    files.first_void_index = find_first_void_index(path, *manifest);
    return files;
  }
  if (storage::find_segment_directory(path) != path) return list_directory_files(directory);
  const storage::Archive archive(path, void_indexes);
  ListedFiles files = derive_archive_coverage(archive, std::thread::hardware_concurrency()).files;
  if (files.segments.empty() && files.snapshots.empty()) {
    throw InputError(fmt::format("{} has no engine files that its log certifies", path.string()));
  }
  return files;
}

}  // namespace slotlog::engine
