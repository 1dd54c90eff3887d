#include "engine_store/stored_output.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"

namespace slotlog::engine {
namespace {

std::optional<SegmentIndex> read_listed_index(const std::filesystem::path& directory,
                                              const SegmentName& name) {
  auto index = read_segment_index(get_file_path(directory, FileKind::kIndex, name.first_index));
  if (index && index->name != name) index.reset();
  return index;
}

}  // namespace

StoredOutput::StoredOutput(std::span<const WrittenSegment> segments) {
  for (const auto& [index, path] : segments) {
    paths_[index.name.first_index] = path;
    add_index(std::make_shared<SegmentIndex>(index));
  }
}

void StoredOutput::add_index(std::shared_ptr<const SegmentIndex> index) {
  const std::lock_guard lock(mutex_);
  const std::uint64_t first_index = index->name.first_index;
  indexes_[first_index] = std::move(index);
}

void StoredOutput::remove_index(std::uint64_t first_index) {
  const std::lock_guard lock(mutex_);
  indexes_.erase(first_index);
  states_.erase(first_index);
}

void StoredOutput::set_state(std::uint64_t first_index, State state) {
  const std::lock_guard lock(mutex_);
  states_[first_index] = state;
  if (state == State::kComplete) states_.erase(first_index);
}

std::shared_ptr<const SegmentIndex> StoredOutput::find_index(std::uint64_t first_index) const {
  const std::lock_guard lock(mutex_);
  const auto found = indexes_.find(first_index);
  return found == indexes_.end() ? nullptr : found->second;
}

std::shared_ptr<const SegmentIndex> StoredOutput::find_index(const crypto::Digest& digest) const {
  const std::lock_guard lock(mutex_);
  const auto found = std::find_if(indexes_.rbegin(), indexes_.rend(), [&](const auto& entry) {
    return entry.second->name.index.digest == digest;
  });
  return found == indexes_.rend() ? nullptr : found->second;
}

std::optional<StoredOutput::BlockRead> StoredOutput::read_block(OutputId output_id,
                                                                std::uint64_t sequence,
                                                                std::uint64_t end_index,
                                                                TableCache& cache) const {
  std::optional<Extent> extent;
  std::uint64_t segment = 0;
  State state = State::kComplete;
  {
    const std::lock_guard lock(mutex_);
    const auto find_table = [&](const auto& entry) -> const Extent* {
      const SegmentIndex& index = *entry.second;
      const auto table = std::ranges::lower_bound(index.tables, output_id, {}, &Extent::output_id);
      return index.name.last_index < end_index && table != index.tables.end() &&
                     table->output_id == output_id
                 ? &*table
                 : nullptr;
    };
    const auto starts_in_time = [&](const auto& entry) {
      const Extent* table = find_table(entry);
      return table != nullptr && table->first_sequence <= sequence;
    };
    // A reader of old output continues at its previous segment, instead of passing all newer ones.
    auto entry = indexes_.find(cache.segment);
    if (entry == indexes_.end() || !starts_in_time(*entry)) {
      const auto found = std::find_if(indexes_.rbegin(), indexes_.rend(), starts_in_time);
      entry = found == indexes_.rend() ? indexes_.begin() : std::prev(found.base());
    }
    for (; entry != indexes_.end() && !extent; ++entry) {
      const Extent* table = find_table(*entry);
      if (table == nullptr || table->end_sequence <= sequence) continue;
      extent = *table;
      segment = entry->first;
    }
    if (const auto found = states_.find(segment); found != states_.end()) state = found->second;
  }
  if (!extent) return std::nullopt;
  const std::filesystem::path path =
      paths_.empty() ? get_file_path(directory_, FileKind::kOutput, segment) : paths_.at(segment);
  if (cache.table != extent->object) {
    const std::optional<ByteVector> table = read_object(path, extent->offset, extent->object);
    if (!table)
      return BlockRead{{extent->first_sequence, extent->end_sequence, {}}, segment, state};
    cache = {extent->object, decode_list<Extent>(*table), segment};
  }
  const Extent& block =
      *std::ranges::upper_bound(cache.blocks, sequence, {}, &Extent::end_sequence);
  return BlockRead{{block.first_sequence, block.end_sequence,
                    read_object(path, block.offset, block.object).value_or(ByteVector())},
                   segment,
                   state};
}

ListedFiles list_directory_files(const std::filesystem::path& directory) {
  const std::optional<Manifest> manifest = read_manifest(directory);
  if (!manifest) {
    throw InputError(fmt::format("{} is missing or lists no engine files",
                                 storage::get_manifest_path(directory).string()));
  }
  ListedFiles files{manifest->cluster, manifest->partition_settings};
  for (const StoredSnapshot& snapshot : manifest->snapshots) {
    if (!snapshot.is_complete) continue;
    files.snapshots.push_back(
        {snapshot.digest, get_file_path(directory, FileKind::kSnapshot, snapshot.get_index())});
  }
  if (!manifest->segments.empty())
    files.first_complete_index = manifest->segments[0].name.first_index;
  for (const auto& [name, is_complete] : manifest->segments) {
    if (std::optional<SegmentIndex> index = read_listed_index(directory, name)) {
      files.segments.push_back(
          {std::move(*index), get_file_path(directory, FileKind::kOutput, name.first_index)});
    } else {
      files.first_complete_index = name.last_index + 1;
    }
  }
  return files;
}

MessageReader::MessageReader(const ListedFiles& files) : output_(files.segments) {
  for (const WrittenSegment& segment : files.segments) {
    for (const Extent& table : segment.index.tables) {
      sequences_.try_emplace(table.output_id, table.first_sequence, 0).first->second.second =
          table.end_sequence;
    }
  }
}

std::pair<std::uint64_t, std::uint64_t> MessageReader::find_sequences(OutputId output_id) const {
  const auto found = sequences_.find(output_id);
  return found == sequences_.end() ? std::pair<std::uint64_t, std::uint64_t>() : found->second;
}

std::optional<protocol::OutputRecord> MessageReader::find_message(OutputId output_id,
                                                                  std::uint64_t sequence) {
  auto& [table, block, records] = positions_[output_id];
  if (sequence < block.first_sequence || sequence >= block.end_sequence) {
    std::optional<StoredOutput::BlockRead> read =
        output_.read_block(output_id, sequence, UINT64_MAX, table);
    if (!read) return std::nullopt;
    block = std::move(read->block);
    records = decode_list<protocol::OutputRecord>(block.records);
  }
  if (sequence < block.first_sequence || records.empty()) return std::nullopt;
  return records.at(sequence - block.first_sequence);
}

SegmentScan::SegmentScan(const SegmentIndex& index)
    : tables_(index.tables.rbegin(), index.tables.rend()), awaited_table_count_(tables_.size()) {}

std::optional<SegmentScan::Part> SegmentScan::take_part() {
  const bool is_table = awaited_table_count_ != 0;
  std::vector<Extent>& extents = is_table ? tables_ : blocks_;
  if (extents.empty()) return std::nullopt;
  const Part part{extents.back(), is_table};
  extents.pop_back();
  return part;
}

void SegmentScan::add_table(ByteSpan bytes) {
  protocol::visit_list<Extent>(bytes, [this](const Extent& block) { blocks_.push_back(block); });
  if (--awaited_table_count_ == 0) std::ranges::sort(blocks_, std::greater(), &Extent::offset);
}

bool is_output_intact(const std::filesystem::path& path, const SegmentIndex& index) {
  SegmentScan scan(index);
  while (const std::optional<SegmentScan::Part> part = scan.take_part()) {
    const auto bytes = read_object(path, part->extent.offset, part->extent.object);
    if (!bytes) return false;
    if (part->is_table) scan.add_table(*bytes);
  }
  return true;
}

std::vector<std::filesystem::path> list_damaged_files(const std::filesystem::path& directory) {
  const std::optional<Manifest> manifest = read_manifest(directory);
  if (!manifest) return {storage::get_manifest_path(directory)};
  std::vector<std::filesystem::path> paths;
  for (const StoredSnapshot& snapshot : manifest->snapshots) {
    if (read_snapshot(directory, snapshot.digest)) continue;
    paths.push_back(get_file_path(directory, FileKind::kSnapshot, snapshot.get_index()));
  }
  for (const auto& [name, is_complete] : manifest->segments) {
    const std::optional<SegmentIndex> index = read_listed_index(directory, name);
    const auto path =
        get_file_path(directory, index ? FileKind::kOutput : FileKind::kIndex, name.first_index);
    if (!index || !is_output_intact(path, *index)) paths.push_back(path);
  }
  return paths;
}

}  // namespace slotlog::engine
