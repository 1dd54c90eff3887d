#include "storage/archive/archive_verification.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/parallel.h"
#include "storage/segments/segment_verification.h"

namespace slotlog::storage {
namespace {

// `result` has the damage within `segment`, if there is any.
std::optional<Damage> find_damage(const Archive& archive, const SegmentFile& segment,
                                  const SegmentVerification& result) {
  const protocol::LogIndex next_index =
      result.tip ? result.tip->next_index : segment.id.first_index;
  const bool is_being_written =
      archive.may_grow() && result.is_cut && next_index >= archive.get_tip().next_index;
  if (result.damage && !is_being_written) return result.damage;
  if (segment.named_last_index >= next_index) {
    return Damage{segment.path, result.valid_size,
                  fmt::format("the file ends before index {}, which its name states",
                              get_value(segment.named_last_index))};
  }
  if (segment.damage_offset && !segment.is_cut) {
    return Damage{segment.path, *segment.damage_offset, "a read of the block failed"};
  }
  if (segment.is_conflicting) {
    return Damage{segment.path, 0, "it does not match the chain of the other segments"};
  }
  // The log may continue in another file, which replaces the void end of this one.
  if (segment.is_selected && archive.describe_void_entries(segment, *segment.tip)) {
    const auto end = read_segment_tip(segment.path, *segment.last_batch_number);
    if (const auto reason = archive.describe_void_entries(segment, end.value_or(*segment.tip))) {
      return Damage{segment.path, 0, "it " + *reason};
    }
  }
  return std::nullopt;
}

// `previous` is the selected segment before `segment`, and is not linked to it.
std::string describe_gap(const SegmentFile& previous, const SegmentFile& segment) {
  const auto valid_tip = previous.has_other_history()
                             ? read_segment_tip(previous.path, *previous.last_batch_number)
                             : std::nullopt;
  const protocol::LogIndex next_index = valid_tip.value_or(*previous.tip).next_index;
  if (segment.id.first_index <= next_index) {
    return "it does not continue the chain of " + previous.path.filename().string();
  }
  return fmt::format("indexes {} to {} are missing before it", get_value(next_index),
                     get_value(segment.id.first_index) - 1);
}

SegmentSalt read_salt(const SegmentFile& segment) {
  SegmentReader reader;
  reader.open_segment(segment.path);
  return reader.find_salt();
}

// A cut between two blocks leaves a valid file. Its salt identifies the original.
std::optional<Damage> find_incomplete_copy(const Archive& archive, const Archive& replica) {
  if (archive.may_grow()) return std::nullopt;
  for (const SegmentFile& copy : archive.get_segments()) {
    if (copy.tip != archive.get_tip() || copy.damage_offset) continue;
    for (const SegmentFile& original : replica.get_segments()) {
      if (original.id != copy.id || !original.is_linked ||
          original.tip->next_index <= copy.tip->next_index)
        continue;
      if (const SegmentSalt salt = read_salt(copy); salt == kNoSalt || salt != read_salt(original))
        continue;
      return Damage{copy.path, file_size(copy.path),
                    fmt::format("the file ends before index {}, with which {} ends",
                                get_value(get_last_index(*original.tip)), original.path.string())};
    }
  }
  return std::nullopt;
}

}  // namespace

ReplicaVerification verify_archive(const Archive& archive, std::size_t thread_count) {
  const std::vector<SegmentFile>& segments = archive.get_segments();
  std::vector<SegmentVerification> results(segments.size());
  run_in_parallel(segments.size(), thread_count, [&](std::size_t index) {
    results[index] = verify_segment(segments[index].path, segments[index].id);
  });
  ReplicaVerification report{
      .start = archive.get_start(), .tip = archive.get_tip(), .segment_count = segments.size()};
  // Null after a damaged segment, which already explains a gap.
  const SegmentFile* previous = nullptr;
  for (std::size_t index = 0; index < segments.size(); ++index) {
    const SegmentFile& segment = segments[index];
    if (segment.tip && archive.is_trimmed(segment)) {
      report.start = *segment.tip;
      previous = nullptr;
      continue;
    }
    if (segment.is_selected && segment.parent && previous != nullptr && !previous->is_linked) {
      report.damage.push_back({segment.path, 0, describe_gap(*previous, segment)});
    }
    const std::optional<Damage> damage = find_damage(archive, segment, results[index]);
    if (damage) report.damage.push_back(*damage);
    if (segment.is_selected || !segment.tip) previous = damage ? nullptr : &segment;
    report.byte_count += results[index].valid_size;
  }
  return report;
}

std::vector<Damage> check_listed_files(const Archive& archive) {
  std::vector<Damage> damage;
  for (const std::filesystem::path& path : archive.get_manifest().damaged_paths) {
    damage.push_back({path, 0, "checksum mismatch"});
  }
  for (const ManifestPart& part : archive.get_manifest().parts) {
    for (const ListedFile& file : part.files) {
      const std::filesystem::path path = archive.get_directory() / file.name;
      const ArchivedRange range = archive.get_valid_range(part, file.range);
      // A gap between the archive's ends is reported with the chain.
      const bool is_needed = file.range.is_empty() ||
                             (!range.is_empty() && (range.first < archive.get_start().next_index ||
                                                    range.last >= archive.get_tip().next_index));
      if (!exists(path) && is_needed) {
        damage.push_back({path, 0, "the manifest lists it, but it is missing"});
      } else if (exists(path) && file_size(path) != file.size) {
        damage.push_back({path, std::min(file_size(path), file.size),
                          fmt::format("the manifest states a size of {} bytes", file.size)});
      }
    }
  }
  return damage;
}

bool ends_with_trading_day(const Archive& archive) {
  return std::ranges::any_of(archive.get_manifest().parts, [&](const ManifestPart& part) {
    const ArchivedRange range = archive.get_valid_range(part, part.range);
    return part.ends_day && !range.is_empty() && range.last == get_last_index(archive.get_tip());
  });
}

std::vector<ArchivedRange> find_missing_day_ranges(const Archive& archive,
                                                   protocol::LogIndex archived_index) {
  ArchivedRange before{archive.get_start().next_index, get_last_index(archive.get_start())};
  ArchivedRange after{archive.get_tip().next_index, get_last_index(archive.get_tip())};
  for (const ManifestPart& part : archive.get_manifest().parts) {
    const ArchivedRange range = archive.get_valid_range(part, part.range);
    if (range.is_empty()) continue;
    before.first = std::min(before.first, range.first);
    after.last = std::max(after.last, range.last);
  }
  if (!archive.get_manifest().parts.empty() && !archive.may_grow() &&
      !ends_with_trading_day(archive)) {
    after.last = std::max(after.last, archived_index);
  }
  std::vector<ArchivedRange> ranges{before, after};
  std::erase_if(ranges, std::mem_fn(&ArchivedRange::is_empty));
  return ranges;
}

std::optional<ArchiveComparison> compare_with_replica(Archive& archive, const Options& options) {
  std::optional<Archive> replica;
  try {
    replica.emplace(options.data_directory);
  } catch (const std::exception&) {
    return std::nullopt;  // The replica's own damage is no finding about the archive.
  }
  // Before a fail-back, the first site still has the replicas that the promotion replaced.
  if (const std::uint64_t generation = replica->get_cluster().generation;
      generation < archive.get_cluster().generation &&
      replica->get_tip().next_index >
          find_first_void_index(options.first_disputed_indexes, generation)) {
    return std::nullopt;
  }
  const std::uint64_t batch_number =
      std::min(archive.get_tip().position.batch_number, replica->get_tip().position.batch_number);
  const auto archived_tip = archive.read_tip(batch_number);
  const auto replica_tip = replica->read_tip(batch_number);
  if (batch_number == 0 || !archived_tip || !replica_tip) return std::nullopt;
  return ArchiveComparison{get_last_index(*archived_tip), archived_tip == replica_tip,
                           find_incomplete_copy(archive, *replica)};
}

}  // namespace slotlog::storage
