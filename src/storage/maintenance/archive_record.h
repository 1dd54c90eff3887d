#pragma once

#include <boost/icl/interval_set.hpp>

#include "storage/archive/archive_manifest.h"
#include "storage/maintenance/engine_file_source.h"

namespace slotlog::storage {

struct StoredArchiveRecord {
  protocol::ClusterId cluster;
  ArchivedRange closed_day;
  protocol::LogIndex day_start_index{};
  ArchivedEngineState engine;
  // A list of ArchivedRange.
  ByteSpan ranges;
};

std::filesystem::path get_archive_record_path(const std::filesystem::path& data_directory);

// The first index at which the log of `writer` may differ from the current one.
protocol::LogIndex find_first_replaced_index(const Options& options,
                                             const protocol::ClusterId& writer);

// The file `archived`: the entries that archive_command has stored undamaged, and the bounds of the
// latest closed trading day. After a recovery it keeps only the valid entries before the retained
// log.
class ArchiveRecord {
 public:
  // `first_index` is that of the retained log. `options` must outlive this object.
  ArchiveRecord(const Options& options, protocol::LogIndex first_index);

  [[nodiscard]] bool contains_range(const ArchivedRange& range) const;
  // The last range without a gap among the entries before `end_index`.
  [[nodiscard]] ArchivedRange find_last_range(protocol::LogIndex end_index) const;
  // Durable. If it throws, as on a full disk, this object has the range nevertheless.
  void add_range(const ArchivedRange& range);
  // The next part of the archive's manifest, for a segment with `range` that is about to be added.
  [[nodiscard]] ManifestPart describe_addition(const ArchivedRange& range) const;
  // Whether the archive's manifest may lack the latest recovery. Any add_range() ends that.
  [[nodiscard]] bool has_unlisted_recovery() const { return has_unlisted_recovery_; }

  [[nodiscard]] const ArchivedEngineState& get_engine_state() const { return engine_; }
  // As durable as add_range().
  void set_engine_state(const ArchivedEngineState& state);

  // Is stored with the next range.
  void add_close_index(protocol::LogIndex index);
  [[nodiscard]] protocol::LogIndex get_close_index() const { return closed_day_.last; }
  // Where the engines last declared their build, if no order has followed the close. Engines that
  // start from the archive run the build that its log names.
  void set_build_index(protocol::LogIndex index) { build_index_ = std::max(build_index_, index); }
  // The last entry that belongs in the closed day's archive: the close, the later entry that
  // certifies its snapshot, or an upgrade after both.
  [[nodiscard]] protocol::LogIndex get_day_end_index() const {
    return engine_.certificate_index <= closed_day_.last
               ? closed_day_.last
               : std::max(engine_.certificate_index, build_index_);
  }
  // Too low if this replica did not see the close before the latest one.
  [[nodiscard]] protocol::LogIndex get_closed_day_first_index() const { return closed_day_.first; }

 private:
  [[nodiscard]] bool has_close(const ArchivedRange& range) const;
  void write_record();

  const Options* options_;
  boost::icl::interval_set<std::uint64_t> indexes_;
  ArchivedRange closed_day_;
  // Follows the latest archived segment that ends a day.
  protocol::LogIndex day_start_index_{};
  ArchivedEngineState engine_;
  protocol::LogIndex build_index_{};
  bool has_unlisted_recovery_;
};

}  // namespace slotlog::storage
