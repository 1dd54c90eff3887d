#include "storage/maintenance/archive_gaps.h"

#include "storage/format/envelope.h"
#include "storage/format/manifest.h"

namespace slotlog::storage {
namespace {

using protocol::LogTip;

struct GapFile {
  protocol::ClusterId cluster;
  // A list of LogTip.
  ByteSpan ends;
};

}  // namespace

ArchiveGaps::ArchiveGaps(const Options& options, const ArchiveRecord& record)
    : options_(&options), record_(&record) {
  if (options.retention.archive_command.empty()) return;
  const ByteVector bytes =
      read_manifest_section(options.data_directory, ManifestSection::kArchiveGaps)
          .value_or(ByteVector{});
  const auto file = decode_envelope<GapFile>(EnvelopeType::kArchiveGaps, bytes);
  if (!file) return;
  const protocol::LogIndex void_index = find_first_replaced_index(options, file->cluster);
  protocol::visit_list<LogTip>(file->ends, [&](const LogTip& end) {
    if (end.next_index <= void_index) ends_[end.position.batch_number] = end;
  });
}

bool ArchiveGaps::is_unfilled_end(const LogTip& end) const {
  const auto found = ends_.find(end.position.batch_number);
  return found != ends_.end() && found->second == end && !is_filled(end);
}

std::vector<LogTip> ArchiveGaps::list_unfilled_ends(const LogTip& log_start) const {
  std::vector<LogTip> ends;
  for (const auto& [batch_number, end] : ends_) {
    if (batch_number <= log_start.position.batch_number && !is_filled(end)) ends.push_back(end);
  }
  return ends;
}

void ArchiveGaps::add_end(const LogTip& end) {
  if (!ends_.contains(end.position.batch_number)) set_end(end);
}

void ArchiveGaps::set_end(const LogTip& end) {
  auto ends = ends_;
  ends[end.position.batch_number] = end;
  ByteVector list;
  for (const auto& [batch_number, listed_end] : ends) {
    if (!is_filled(listed_end)) protocol::append_value(list, listed_end);
  }
  write_manifest_section(
      options_->data_directory, ManifestSection::kArchiveGaps,
      encode_envelope(EnvelopeType::kArchiveGaps, GapFile{options_->owner.cluster, list}));
  ends_ = std::move(ends);
}

bool ArchiveGaps::is_filled(const LogTip& end) const {
  const protocol::LogIndex index = get_last_index(end);
  return index == protocol::LogIndex{} || record_->contains_range({index, index});
}

}  // namespace slotlog::storage
