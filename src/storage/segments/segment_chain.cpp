#include "storage/segments/segment_chain.h"

#include <algorithm>
#include <map>

#include "base/parallel.h"
#include "storage/segments/log_start.h"
#include "storage/segments/segment_reader.h"

namespace slotlog::storage {
namespace {

using protocol::LogTip;
using FileList = std::vector<SegmentFile*>;

// The reads are small, so their time is the disk's latency.
constexpr std::size_t kReadThreadCount = 16;
constexpr std::size_t kFilesPerTask = 64;

void read_file_ends(SegmentReader& reader, SegmentFile& file) {
  reader.open_segment(file.path);
  const std::uint64_t size = reader.get_file_size();
  auto first = reader.read_header(0);
  if (!first) first = reader.read_header(kBlockAlignment);
  if (first && make_segment_id(first->parent) == file.id) file.parent = first->parent;
  const bool is_misnamed = first && !file.parent;
  std::uint64_t end = 0;
  if (const auto last = reader.find_last_header(); last && !is_misnamed) {
    file.tip = last->tip;
    file.cluster = last->cluster;
    end = last->offset + last->block_size;
  }
  if (file.named_last_index > get_last_index(file.tip.value_or(LogTip{}))) {
    file.damage_offset = end;
  } else if (end < size || !file.tip) {
    const auto header = reader.read_header(end);
    file.damage_offset = end;
    file.is_cut = size - end < (header ? header->block_size : kBlockAlignment);
  }
}

std::uint64_t get_tip_number(const SegmentFile* file) { return file->tip->position.batch_number; }
std::uint64_t get_parent_number(const SegmentFile* file) { return file->id.first_batch_number - 1; }

std::optional<LogTip> read_tip(const SegmentFile* file, std::uint64_t batch_number) {
  if (batch_number == get_tip_number(file)) return file->tip;
  if (batch_number == get_parent_number(file)) return file->parent;
  if (batch_number < get_parent_number(file) || batch_number > get_tip_number(file)) return {};
  return read_segment_tip(file->path, batch_number);
}

// Whether both have the same log through `batch_number`. Nothing if either lacks that position.
std::optional<bool> compare_files(const SegmentFile* first, const SegmentFile* second,
                                  std::uint64_t batch_number) {
  const auto first_tip = read_tip(first, batch_number);
  const auto second_tip = first_tip ? read_tip(second, batch_number) : std::nullopt;
  return second_tip ? std::optional(is_same_prefix(*first_tip, *second_tip)) : std::nullopt;
}

// Prefers the file that a replica has written before `successor` to a copy.
SegmentFile* find_predecessor(FileList candidates, const SegmentFile* successor) {
  const std::uint64_t batch_number = get_parent_number(successor);
  std::ranges::stable_sort(candidates, std::greater(), [&](const SegmentFile* file) {
    return std::tuple(!file->damage_offset, get_tip_number(file) == batch_number,
                      file->cluster.generation, !file->has_unique_name());
  });
  const auto found = std::ranges::find_if(candidates, [&](const SegmentFile* file) {
    return compare_files(successor, file, batch_number) == true;
  });
  return found == candidates.end() ? nullptr : *found;
}

// A generation has one log. So if one of its files contradicts a later generation's tip, all of its
// higher tips are void.
SegmentFile* find_last_file(const FileList& candidates) {
  std::map<std::uint64_t, FileList, std::greater<>> generations;
  for (SegmentFile* file : candidates) generations[file->cluster.generation].push_back(file);
  SegmentFile* last = nullptr;
  const auto contradicts_last = [&](const SegmentFile* file) {
    return compare_files(file, last, get_tip_number(last)) == false;
  };
  for (const auto& [generation, files] : generations) {
    SegmentFile* highest = std::ranges::max(files, {}, [](const SegmentFile* file) {
      return std::tuple(get_tip_number(file), get_parent_number(file), !file->has_unique_name());
    });
    if (last == nullptr || (get_tip_number(highest) > get_tip_number(last) &&
                            std::ranges::none_of(files, contradicts_last))) {
      last = highest;
    }
  }
  return last;
}

// Returns the selected files in log order.
FileList select_files(FileList files) {
  std::ranges::stable_sort(files, std::greater(), get_tip_number);
  const auto find_unlinked_file = [&](const SegmentFile* successor) {
    FileList candidates;
    std::ranges::copy_if(files, std::back_inserter(candidates), [&](const SegmentFile* file) {
      return successor == nullptr ||
             (get_parent_number(file) < get_parent_number(successor) &&
              compare_files(successor, file, get_parent_number(successor)) != false);
    });
    return find_last_file(candidates);
  };
  FileList selected;
  // The files that start before the last selected one, and reach its parent batch.
  FileList adjacent;
  auto next = files.begin();
  for (SegmentFile* file = find_unlinked_file(nullptr); file != nullptr;) {
    file->is_selected = true;
    file->confirming_generation = std::max(
        file->cluster.generation, file->is_linked ? selected.back()->confirming_generation : 0);
    file->last_batch_number = std::min(
        get_tip_number(file), selected.empty() ? UINT64_MAX : get_parent_number(selected.back()));
    selected.push_back(file);
    const std::uint64_t parent_number = get_parent_number(file);
    for (; next != files.end() && get_tip_number(*next) >= parent_number; ++next) {
      adjacent.push_back(*next);
    }
    std::erase_if(adjacent, [&](auto* other) { return get_parent_number(other) >= parent_number; });
    SegmentFile* predecessor = find_predecessor(adjacent, file);
    if (predecessor != nullptr) predecessor->is_linked = true;
    file = predecessor != nullptr ? predecessor : find_unlinked_file(file);
  }
  std::ranges::reverse(selected);
  return selected;
}

// Compares the end of `file` with the selected file that covers it.
void classify_file(SegmentFile* file, const FileList& selected) {
  const auto next = std::ranges::upper_bound(selected, get_tip_number(file), {}, get_parent_number);
  if (next == selected.begin() || *std::prev(next) == file) return;
  const SegmentFile* cover = *std::prev(next);
  const std::uint64_t batch_number = std::min(get_tip_number(file), *cover->last_batch_number);
  if (batch_number < get_parent_number(file)) return;
  const bool is_superseded = file->cluster.generation < cover->confirming_generation;
  // If damage prevents the comparison, a file of the same generation can replace damaged blocks.
  if (compare_files(file, cover, batch_number).value_or(!is_superseded)) {
    file->last_batch_number = batch_number;
    file->confirming_generation = std::max(file->cluster.generation, cover->confirming_generation);
  } else {
    file->is_conflicting = !is_superseded;
  }
}

// The last readable batch of `file` that ends before `index`.
std::optional<LogTip> find_tip_before(const SegmentFile& file, protocol::LogIndex index) {
  std::optional<LogTip> tip;
  SegmentReader reader;
  reader.open_segment(file.path);
  for (auto block = reader.find_valid_block(0); block && block->header.parent.next_index < index;
       block = reader.find_valid_block(block->get_end_offset())) {
    for (ByteSpan records = block->records;
         const auto record = protocol::read_batch_record(records);) {
      if (get_tip(record->header).next_index <= index) tip = get_tip(record->header);
    }
  }
  return tip;
}

// Returns whether `file` now ends before its void entries.
bool exclude_void_suffix(SegmentFile& file, const FirstVoidIndexes& indexes) {
  const protocol::LogIndex index = find_first_void_index(indexes, file.cluster.generation);
  if (file.is_conflicting || index >= file.tip->next_index) return false;
  // Saves the scan of a file whose valid entries are all linked.
  const auto linked_tip =
      file.last_batch_number ? read_tip(&file, *file.last_batch_number) : std::nullopt;
  if (linked_tip && linked_tip->next_index >= index) return false;
  const std::optional<LogTip> tip = find_tip_before(file, index);
  if (!tip || tip->position.batch_number <= file.last_batch_number) return false;
  file = {{file.id, file.path}, file.parent, tip, file.cluster};
  return true;
}

// Whether all entries of `file` are void, and a later generation has an entry that replaced one.
// `end_indexes` has the highest next index of each generation's files.
bool is_replaced(const SegmentFile& file, const FirstVoidIndexes& indexes,
                 const std::map<std::uint64_t, protocol::LogIndex>& end_indexes) {
  const std::uint64_t generation = std::max(file.cluster.generation, file.confirming_generation);
  const protocol::LogIndex index = find_first_void_index(indexes, generation);
  return file.id.first_index >= index &&
         std::any_of(end_indexes.upper_bound(generation), end_indexes.end(),
                     [&](const auto& end) { return end.second > index; });
}

void unlink_file(SegmentFile& file) {
  file.last_batch_number.reset();
  file.is_selected = file.is_linked = file.is_conflicting = false;
}

void link_files(const FileList& files) {
  for (SegmentFile* file : files) unlink_file(*file);
  const FileList selected = select_files(files);
  for (SegmentFile* file : files) classify_file(file, selected);
}

}  // namespace

std::optional<LogTip> read_segment_tip(const std::filesystem::path& path,
                                       std::uint64_t batch_number) {
  SegmentReader reader;
  reader.open_segment(path);
  const auto first = reader.read_header(0);
  if (first && first->parent.position.batch_number == batch_number) return first->parent;
  const auto block = reader.find_block({batch_number}).block;
  const auto header = block ? find_batch_header(*block, {batch_number}) : std::nullopt;
  return header ? std::optional(get_tip(*header)) : std::nullopt;
}

std::vector<SegmentFile> read_segment_files(const std::filesystem::path& directory) {
  return read_segment_files(list_archived_segments(directory));
}

std::vector<SegmentFile> read_segment_files(std::span<const ArchivedSegment> segments) {
  std::vector<SegmentFile> files;
  for (const ArchivedSegment& segment : segments) files.push_back({segment});
  const std::size_t task_count = (files.size() + kFilesPerTask - 1) / kFilesPerTask;
  run_in_parallel(task_count, kReadThreadCount, [&](std::size_t task) {
    SegmentReader reader;
    for (std::size_t index = task; index < files.size(); index += task_count) {
      read_file_ends(reader, files[index]);
    }
  });
  return files;
}

void link_segment_files(std::span<SegmentFile> files, const FirstVoidIndexes& indexes) {
  FileList readable;
  for (SegmentFile& file : files) {
    if (file.tip) readable.push_back(&file);
  }
  link_files(readable);
  std::map<std::uint64_t, protocol::LogIndex> end_indexes;
  for (const SegmentFile* file : readable) {
    protocol::LogIndex& end_index = end_indexes[file->cluster.generation];
    end_index = std::max(end_index, file->tip->next_index);
  }
  // Once the file that contradicts the later generation is cut, nothing else excludes these.
  bool has_changed = std::erase_if(readable, [&](SegmentFile* file) {
                       if (!is_replaced(*file, indexes, end_indexes)) return false;
                       unlink_file(*file);
                       return true;
                     }) != 0;
  for (SegmentFile* file : readable) has_changed |= exclude_void_suffix(*file, indexes);
  if (has_changed) link_files(readable);
}

}  // namespace slotlog::storage
