#pragma once

#include <boost/icl/interval_set.hpp>

#include "storage/format/options.h"

namespace slotlog::storage {

// The entries from `first` to `last`, both included. The default value is empty.
struct ArchivedRange {
  protocol::LogIndex first{1};
  protocol::LogIndex last{};
};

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
  // The file of 0.3.0 covers the log from its start, so call this before that start is lowered.
  void convert_cursor_file();

  // Is stored with the next range.
  void add_close_index(protocol::LogIndex index);
  [[nodiscard]] protocol::LogIndex get_close_index() const { return closed_day_.last; }
  // Too low if this replica did not see the close before the latest one.
  [[nodiscard]] protocol::LogIndex get_closed_day_first_index() const { return closed_day_.first; }

 private:
  void write_record();

  const Options* options_;
  boost::icl::interval_set<std::uint64_t> indexes_;
  ArchivedRange closed_day_;
  bool has_cursor_file_ = false;
};

}  // namespace slotlog::storage
