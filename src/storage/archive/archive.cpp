#include "storage/archive/archive.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "storage/segments/log_start.h"

namespace slotlog::storage {
namespace {

using namespace protocol;
namespace fs = std::filesystem;

bool starts_after(const SegmentFile& segment, LogTarget target) {
  return target.is_within({{segment.id.first_batch_number - 1}, segment.id.first_index});
}

}  // namespace

std::optional<fs::path> find_segment_directory(const fs::path& path) {
  for (const fs::path& directory :
       {path, get_segment_directory(path), get_segment_directory(path / "data")}) {
    if (fs::is_directory(directory) && !list_archived_segments(directory).empty()) return directory;
  }
  return std::nullopt;
}

fs::path get_archive_directory(const fs::path& path) {
  if (const std::optional<fs::path> directory = find_segment_directory(path)) return *directory;
  throw InputError(fmt::format("{} {}", path.string(),
                               fs::is_directory(path) ? "has no segments" : "is not a directory"));
}

Archive::Archive(const fs::path& path, FirstVoidIndexes indexes)
    : directory_(get_archive_directory(path)), first_void_indexes_(std::move(indexes)) {
  may_grow_ = directory_ != path;
  // A part is written after its files, so it is read before them.
  read_manifest();
  segments_ = read_segment_files(directory_);
  std::erase_if(segments_, [this](const SegmentFile& segment) { return is_trimmed(segment); });
  link_segment_files(segments_, first_void_indexes_);
  find_end();
  for (const SegmentFile& segment : segments_) {
    if (segment.tip && segment.cluster.name != cluster_.name) {
      throw InputError(segment.path.string() + " belongs to another cluster than the last segment");
    }
    if (segment.is_conflicting && !conflicting_segment_) conflicting_segment_ = segment;
  }
  for (const ManifestPart& part : manifest_.parts) {
    if (part.writer.cluster.name == cluster_.name) continue;
    throw InputError(fmt::format("{} in {} belongs to another cluster than the segments",
                                 make_manifest_part_name(part), path.string()));
  }
  find_start();
}

void Archive::read_manifest() {
  manifest_ = read_archive_manifest(may_grow_ ? std::vector{directory_, directory_.parent_path()}
                                              : std::vector{directory_});
  if (manifest_.parts.empty()) return;
  const ManifestPart& newest = manifest_.parts.back();
  if (first_void_indexes_.empty() ||
      first_void_indexes_.begin()->first < newest.writer.cluster.generation) {
    first_void_indexes_ = newest.first_void_indexes;
  }
}

ArchivedRange Archive::get_valid_range(const ManifestPart& part, ArchivedRange range) const {
  const LogIndex index = find_first_void_index(first_void_indexes_, part.writer.cluster.generation);
  range.last = std::min(range.last, LogIndex{get_value(index) - 1});
  return range;
}

ArchivedRange Archive::find_listed_range() const {
  ArchivedRange listed;
  const auto add_range = [&](const ArchivedRange& range) {
    if (range.is_empty()) return;
    listed = {listed.is_empty() ? range.first : std::min(listed.first, range.first),
              std::max(listed.last, range.last)};
  };
  for (const ManifestPart& part : manifest_.parts) {
    if (part.files.empty()) add_range(get_valid_range(part, part.range));
    for (const ListedFile& file : part.files) add_range(get_valid_range(part, file.range));
  }
  return listed;
}

bool Archive::is_trimmed(const SegmentFile& segment) const {
  return may_grow_ && !fs::exists(fs::symlink_status(segment.path));
}

void Archive::find_start() {
  const auto first = std::ranges::find_if(segments_, &SegmentFile::is_selected);
  for (const SegmentFile& segment : segments_) {
    if (segment.id < first->id ? segment.tip && !segment.is_conflicting : !segment.is_selected) {
      continue;
    }
    if (!segment.parent)
      throw std::runtime_error(segment.path.string() + " is damaged at offset 0");
    start_ = *segment.parent;
    return;
  }
}

void Archive::find_end() {
  const auto last =
      std::ranges::find_if(segments_.rbegin(), segments_.rend(), &SegmentFile::is_selected);
  if (last == segments_.rend()) {
    throw std::runtime_error(directory_.string() + " has no segment with a valid block");
  }
  cluster_ = last->cluster;
  tip_ = *last->tip;
  if (!manifest_.damaged_paths.empty()) {
    end_damage_ = fmt::format(
        "{} is damaged, so the archive may lack later entries; remove it to accept that",
        manifest_.damaged_paths.front().string());
  }
  if (const LogIndex index = find_listed_range().last; index >= tip_.next_index) {
    end_damage_ = fmt::format("{} lacks the indexes {} to {}, which its manifest lists",
                              directory_.string(), get_value(tip_.next_index), get_value(index));
  }
  for (const SegmentFile& segment : segments_) {
    if (!segment.damage_offset || segment.has_other_history() || (segment.is_cut && may_grow_))
      continue;
    // Without a unique name, only a segment that starts after the damage bounds the lost part.
    const LogIndex damaged_index = segment.tip ? segment.tip->next_index : segment.id.first_index;
    if (segment.named_last_index == LogIndex{} ? damaged_index >= last->id.first_index
                                               : segment.named_last_index >= tip_.next_index) {
      end_damage_ =
          fmt::format("{} is damaged at offset {}", segment.path.string(), *segment.damage_offset);
    }
  }
}

void Archive::check_cluster_name(const ClusterName& name) const {
  if (cluster_.name != name) throw InputError(directory_.string() + " belongs to another cluster");
}

const SegmentFile* Archive::find_next_segment(LogTarget target) const {
  const auto found = std::ranges::find_if(segments_, [&](const SegmentFile& segment) {
    return segment.is_selected && starts_after(segment, target);
  });
  return found == segments_.end() ? nullptr : &*found;
}

std::optional<Block> Archive::find_block(LogTarget target) {
  // The order of the names is not that of the indexes if the files are of several histories.
  for (open_segment_index_ = segments_.size(); open_segment_index_ > 0;) {
    const SegmentFile& segment = segments_[--open_segment_index_];
    if (!segment.last_batch_number || starts_after(segment, target) ||
        !target.is_within(*segment.tip))
      continue;
    reader_.open_segment(segment.path);
    const auto block = reader_.find_block(target).block;
    const auto header = block ? find_batch_header(*block, target) : std::nullopt;
    if (header && header->position.batch_number <= *segment.last_batch_number) return block;
  }
  return std::nullopt;
}

void Archive::throw_missing_index(LogIndex index) const {
  std::string message = fmt::format("{} lacks index {}", directory_.string(), get_value(index));
  const auto previous =
      std::ranges::find_if(segments_.rbegin(), segments_.rend(), [&](const SegmentFile& segment) {
        return (segment.is_selected || !segment.tip) && segment.id.first_index <= index;
      });
  if (previous != segments_.rend()) {
    message += fmt::format(": {} is damaged or ends before it", previous->path.filename().string());
  }
  if (const SegmentFile* next = find_next_segment({.index = index})) {
    message +=
        fmt::format("; the next segment starts at index {}", get_value(next->id.first_index));
  }
  throw std::runtime_error(message);
}

void Archive::check_history(const LogTip& tip) const {
  if (conflicting_segment_ && conflicting_segment_->id.first_index < tip.next_index) {
    throw std::runtime_error(conflicting_segment_->path.string() +
                             " does not match the chain of the other segments");
  }
  const SegmentFile& segment = segments_[open_segment_index_];
  if (const auto reason = describe_void_entries(segment, tip)) {
    throw std::runtime_error(fmt::format("{} {}", segment.path.string(), *reason));
  }
}

std::optional<std::string> Archive::describe_void_entries(const SegmentFile& segment,
                                                          const LogTip& tip) const {
  const LogIndex index = find_first_void_index(first_void_indexes_, segment.confirming_generation);
  if (index >= tip.next_index) return std::nullopt;
  return fmt::format("is of generation {}, and a recovery replaced the entries from index {}",
                     segment.confirming_generation, get_value(index));
}

void Archive::visit_batches(LogIndex index, const BatchVisitor& visitor) {
  std::optional<LogTip> visited_tip;
  std::optional<Block> block;
  std::vector<Digest> digests;
  while (index < tip_.next_index) {
    if (block) block = reader_.read_next_records(block->get_end_offset());
    if (!block) block = find_block({.index = index});
    if (!block) throw_missing_index(index);
    const SegmentFile& segment = segments_[open_segment_index_];
    LogTip parent = block->header.parent;
    for (ByteSpan records = block->records; !records.empty() && index < tip_.next_index;) {
      if (parent.position.batch_number >= *segment.last_batch_number) {
        block.reset();
        break;
      }
      const auto record = read_batch_record(records);
      const bool is_new = record && index < protocol::get_tip(record->header).next_index;
      if (!record || !verify_batch_record(*record, parent, digests) ||
          (is_new && !is_same_prefix(visited_tip.value_or(parent), parent))) {
        throw std::runtime_error(fmt::format("{}: the batch at index {} does not match the chain",
                                             segment.path.string(), get_value(parent.next_index)));
      }
      parent = protocol::get_tip(record->header);
      if (!is_new) continue;
      check_history(parent);
      if (!visitor({*record, digests})) return;
      visited_tip = parent;
      index = parent.next_index;
    }
  }
  check_end();
}

void Archive::check_end() const {
  if (!end_damage_.empty()) throw std::runtime_error(end_damage_);
}

std::uint64_t Archive::read_timestamp(LogIndex index) {
  // The chain does not prove the timestamp in a segment's header, which a peer may have named.
  for (LogTarget target{.index = index};;) {
    const auto block = find_block(target);
    if (const auto header = block ? find_batch_header(*block, target) : std::nullopt) {
      return header->timestamp_ns;
    }
    const SegmentFile* next = find_next_segment(target);
    if (next == nullptr) return tip_.timestamp_ns;
    target.index = next->id.first_index;
  }
}

std::optional<LogTip> Archive::read_tip(std::uint64_t batch_number) {
  if (batch_number == start_.position.batch_number) return start_;
  if (!find_block({batch_number})) return std::nullopt;
  return read_segment_tip(segments_[open_segment_index_].path, batch_number);
}

}  // namespace slotlog::storage
