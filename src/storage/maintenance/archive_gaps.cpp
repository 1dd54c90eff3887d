#include "storage/maintenance/archive_gaps.h"

#include "base/whole_file.h"
#include "storage/format/envelope.h"

namespace slotlog::storage {
namespace {

using protocol::LogTip;

struct GapFile {
  protocol::ClusterId cluster;
  // A list of LogTip.
  ByteSpan ends;
};

std::filesystem::path get_gap_path(const Options& options) {
  return options.data_directory / "archive-gaps";
}

}  // namespace

ArchiveGaps::ArchiveGaps(const Options& options, const ArchiveRecord& record)
    : options_(&options), record_(&record) {
  if (options.retention.archive_command.empty()) return;
  const ByteVector bytes = read_checksummed_file(get_gap_path(options)).value_or(ByteVector{});
  const auto file = decode_envelope<GapFile>(EnvelopeType::kArchiveGaps, bytes);
  if (!file) return;
  const protocol::LogIndex void_index = find_first_replaced_index(options, file->cluster);
  protocol::visit_list<LogTip>(file->ends, [&](const LogTip& end) {
    if (end.next_index <= void_index) ends_[end.position.batch_number] = end;
  });
}

std::optional<LogTip> ArchiveGaps::find_last_end(const LogTip& log_start) const {
  for (const auto& [batch_number, end] : ends_) {
    if (batch_number <= log_start.position.batch_number && !is_filled(end)) return end;
  }
  return std::nullopt;
}

void ArchiveGaps::add_end(const LogTip& end) {
  if (ends_.emplace(end.position.batch_number, end).second) write_ends();
}

void ArchiveGaps::replace_end(const LogTip& old_end, const LogTip& new_end) {
  ends_.erase(old_end.position.batch_number);
  ends_[new_end.position.batch_number] = new_end;
  write_ends();
}

bool ArchiveGaps::is_filled(const LogTip& end) const {
  const protocol::LogIndex index = get_last_index(end);
  return index == protocol::LogIndex{} || record_->contains_range({index, index});
}

void ArchiveGaps::write_ends() {
  ByteVector ends;
  for (const auto& [batch_number, end] : ends_) {
    if (!is_filled(end)) protocol::append_value(ends, end);
  }
  replace_file_durably(
      get_gap_path(*options_),
      encode_envelope(EnvelopeType::kArchiveGaps, GapFile{options_->owner.cluster, ends}));
}

}  // namespace slotlog::storage
