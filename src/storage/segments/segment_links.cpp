#include "storage/segments/segment_links.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/errors.h"
#include "base/parallel.h"
#include "base/read_error_guard.h"
#include "storage/checkpoints/checkpoint_files.h"
#include "storage/format/checksum.h"
#include "storage/format/manifest.h"
#include "storage/format/ownership.h"
#include "storage/segments/log_start.h"
#include "storage/segments/segment_chain.h"
#include "storage/segments/segment_reader.h"

namespace slotlog::storage {
namespace {

namespace fs = std::filesystem;
using protocol::LogTip;

// The reads are small, so their time is the disk's latency.
constexpr std::size_t kReadThreadCount = 16;
// A start after a crash checks about this many links, or 1/64 of a longer list.
constexpr std::size_t kMinUnstoredCount = 8;
constexpr std::string_view kRemedy =
    "no file was changed. Move it to another directory, and pass that to `slotlog restore "
    "--archive`";

struct SegmentEnds {
  SegmentId id;
  fs::path path;
  // Of the first block. Nothing if that is damaged, or belongs to another id.
  std::optional<BlockHeader> first_header;
  std::uint64_t first_checksum = 0;
  std::uint64_t last_checksum = 0;
};

enum class Link : std::uint8_t { kLinked, kOverlap, kDamaged, kGap, kOtherHistory };

// An unreadable file counts as damaged.
SegmentEnds read_segment_ends(const fs::path& data_directory, SegmentId id) {
  SegmentEnds ends{id, get_segment_path(data_directory, id)};
  try {
    const File file(ends.path, O_RDONLY | O_DIRECT);
    const std::uint64_t size = file.get_size();
    if (size == 0) return ends;
    AlignedBuffer sector(kBlockAlignment);
    const ByteSpan first_sector = file.read_pages_at(0, sector);
    ends.first_header = decode_block_header(first_sector, 0);
    if (ends.first_header && make_segment_id(ends.first_header->parent) != id) {
      ends.first_header.reset();
    }
    ends.first_checksum = compute_checksum(first_sector);
    ends.last_checksum =
        compute_checksum(file.read_pages_at(align_down(size - 1, kBlockAlignment), sector), size);
  } catch (const std::system_error&) {
    ends.first_header.reset();
  }
  return ends;
}

std::uint64_t compute_fingerprint(const SegmentEnds& segment, const SegmentEnds& next) {
  const std::array words{segment.first_checksum, segment.last_checksum, next.first_checksum};
  return compute_checksum(std::as_bytes(std::span(words)));
}

// `next` is null for the last segment. Throws InputError for another cluster or a later generation.
Link check_link(const Options& options, const SegmentEnds& segment, const SegmentEnds* next) try {
  SegmentReader reader;
  reader.open_segment(segment.path);
  const std::optional<BlockHeader> last = reader.find_last_header();
  if (!last) return Link::kDamaged;
  check_cluster(last->cluster, options.owner.cluster, segment.path.string());
  if (next != nullptr && next->first_header) {
    const LogTip& parent = next->first_header->parent;
    if (is_same_prefix(last->tip, parent)) return Link::kLinked;
    if (const auto tip = read_segment_tip(segment.path, parent.position.batch_number)) {
      return is_same_prefix(*tip, parent) ? Link::kOverlap : Link::kOtherHistory;
    }
  }
  if (find_first_void_index(options.first_void_indexes, last->cluster.generation) <
      last->tip.next_index) {
    return Link::kOtherHistory;
  }
  const bool is_whole = last->offset + last->block_size == reader.get_file_size();
  return is_whole && next != nullptr && last->tip.next_index < next->id.first_index
             ? Link::kGap
             : Link::kDamaged;
} catch (const std::system_error&) {
  return Link::kDamaged;
}

// The log starts after the last missing segment, but not after a table, which a start may replay
// from. Damage is no such gap, because a peer can repair it.
LogTip find_log_start(const fs::path& data_directory, std::span<const SegmentEnds> segments,
                      std::span<const Link> links) {
  const std::vector<fs::path> tables = list_table_files(data_directory);
  const auto find_table = [&](const LogTip& tip) {
    return std::ranges::lower_bound(tables,
                                    get_table_path(data_directory, tip.position.batch_number));
  };
  std::optional<LogTip> start;
  for (std::size_t index = 0; index < segments.size(); ++index) {
    const std::optional<BlockHeader>& header = segments[index].first_header;
    if (header && find_table(header->parent) != tables.end() &&
        (!start ||
         (links[index - 1] == Link::kGap && find_table(header->parent) == find_table(*start)))) {
      start = header->parent;
    }
  }
  return start.value_or(LogTip{});
}

std::set<std::uint64_t> read_listed_fingerprints(const fs::path& data_directory) {
  std::set<std::uint64_t> fingerprints;
  if (const auto list = read_manifest_section(data_directory, ManifestSection::kSegmentLinks)) {
    protocol::visit_list<std::uint64_t>(*list,
                                        [&](std::uint64_t value) { fingerprints.insert(value); });
  }
  return fingerprints;
}

}  // namespace

LinkFingerprints check_segments(const Options& options) {
  const fs::path& directory = options.data_directory;
  const bool is_start_damaged = is_log_start_damaged(directory);
  const bool has_start = fs::exists(get_log_start_path(directory)) && !is_start_damaged;
  const SegmentId first = has_start ? make_segment_id(read_log_start(directory)) : SegmentId{};
  const std::set<std::uint64_t> listed = read_listed_fingerprints(directory);
  const std::vector<SegmentId> ids = list_segments(directory);

  const ReadErrorGuard guard;
  std::vector<SegmentEnds> segments(ids.size());
  run_in_parallel(ids.size(), kReadThreadCount, [&](std::size_t index) {
    segments[index] = read_segment_ends(directory, ids[index]);
  });
  for (const SegmentEnds& segment : segments) {
    if (!segment.first_header) continue;
    check_cluster(segment.first_header->cluster, options.owner.cluster, segment.path.string());
  }
  // A backfill checks the segments before the log's start against the chain.
  std::vector<Link> links(ids.size(), Link::kDamaged);
  run_in_parallel(ids.size(), kReadThreadCount, [&](std::size_t index) {
    if (ids[index] < first) return;
    const SegmentEnds* next = index + 1 < ids.size() ? &segments[index + 1] : nullptr;
    links[index] = next != nullptr && listed.contains(compute_fingerprint(segments[index], *next))
                       ? Link::kLinked
                       : check_link(options, segments[index], next);
  });

  LinkFingerprints fingerprints;
  for (std::size_t index = 0; index < ids.size(); ++index) {
    if (links[index] == Link::kOtherHistory) {
      throw InputError(fmt::format(
          "{} has entries that a recovery replaced, or is of another history than the next "
          "segment; {}",
          segments[index].path.string(), kRemedy));
    }
    if (links[index] != Link::kLinked) continue;
    fingerprints[ids[index]] = compute_fingerprint(segments[index], segments[index + 1]);
  }
  if (has_start) return fingerprints;
  // Only the whole chain may replace a start that could become readable again.
  if (is_start_damaged) guard.check_reads(get_segment_directory(directory));
  const LogTip start = find_log_start(directory, segments, links);
  if (start != LogTip{} || is_start_damaged) {
    write_log_start(directory, start);
    options.report_event(
        fmt::format("the segments form a log from index {}", get_value(start.next_index)));
  }
  return fingerprints;
}

LinkRecorder::LinkRecorder(const Options& options, const SegmentCatalog& catalog,
                           LinkFingerprints fingerprints)
    : options_(&options),
      catalog_(&catalog),
      fingerprints_(std::move(fingerprints)),
      unstored_count_(fingerprints_.size()) {}

std::vector<SegmentId> LinkRecorder::find_damaged_segments() const {
  std::vector<SegmentId> damaged_ids;
  SegmentId next_id = catalog_->get_first_segment();
  while (const std::optional<SegmentId> following_id = catalog_->find_next_segment(next_id)) {
    const SegmentId id = std::exchange(next_id, *following_id);
    if (fingerprints_.contains(id)) continue;
    const SegmentEnds next = read_segment_ends(options_->data_directory, next_id);
    const Link link = check_link(*options_, read_segment_ends(options_->data_directory, id), &next);
    // A damaged first header of `next` shows nothing about its predecessor.
    if (link == Link::kGap || (link == Link::kDamaged && next.first_header))
      damaged_ids.push_back(id);
  }
  return damaged_ids;
}

void LinkRecorder::poll_links() try {
  check_next_link();
  if (unstored_count_ < std::max(kMinUnstoredCount, fingerprints_.size() / 64)) return;
  unstored_count_ = 0;
  ByteVector list;
  for (const auto& [id, fingerprint] : fingerprints_) protocol::append_value(list, fingerprint);
  write_manifest_section(options_->data_directory, ManifestSection::kSegmentLinks, list);
} catch (const std::runtime_error&) {
  // The next start checks the unlisted links, and reports a manifest or segment that it refuses.
}

void LinkRecorder::check_next_link() {
  const SegmentId first_id = catalog_->get_first_segment();
  fingerprints_.erase(fingerprints_.begin(), fingerprints_.lower_bound(first_id));
  // A backfill lowers the first segment.
  next_id_ = first_id < first_id_ ? first_id : std::max(next_id_, first_id);
  first_id_ = first_id;
  while (const std::optional<SegmentId> following_id = catalog_->find_next_segment(next_id_)) {
    const SegmentId id = std::exchange(next_id_, *following_id);
    if (fingerprints_.contains(id)) continue;
    const SegmentEnds segment = read_segment_ends(options_->data_directory, id);
    const SegmentEnds next = read_segment_ends(options_->data_directory, *following_id);
    if (check_link(*options_, segment, &next) != Link::kLinked) return;
    fingerprints_[id] = compute_fingerprint(segment, next);
    ++unstored_count_;
    return;
  }
}

}  // namespace slotlog::storage
