#pragma once

#include <functional>
#include <memory>

#include "base/time.h"
#include "slotlog/subscriber.h"
#include "storage/archive/archive.h"

namespace slotlog::audit {

// A log up to its end at construction, with random access. Methods throw std::runtime_error for
// entries that are missing, damaged or not sent in time.
class LogHistory {
 public:
  // The earliest entry whose timestamp is known; zeros for a log that is not trimmed. The entries
  // after it can be read.
  struct Start {
    std::uint64_t index = 0;
    std::uint64_t timestamp_ns = 0;
  };
  // Returns whether to continue.
  using EntryVisitor = std::function<bool(std::span<const Entry>)>;

  virtual ~LogHistory() = default;

  [[nodiscard]] virtual Start get_start() const = 0;
  // Follows a start that has been trimmed, and begins to read the entries after it, which the next
  // visit_entries() may continue.
  virtual void update_start() {}
  [[nodiscard]] virtual std::uint64_t get_last_index() const = 0;
  // `index` is from the start to the last index.
  [[nodiscard]] virtual std::uint64_t read_timestamp(std::uint64_t index) = 0;
  // Visits the entries from `first_index` on.
  virtual void visit_entries(std::uint64_t first_index, const EntryVisitor& visitor) = 0;

  // The first index after the start whose timestamp is at least `timestamp_ns`, or else the last
  // index plus one. A binary search.
  [[nodiscard]] std::uint64_t find_index(std::uint64_t timestamp_ns);
  // The higher of find_index(since_ns) and `from_index`. Throws unless the entry that shows that
  // the skipped ones are older belongs to the same history.
  [[nodiscard]] std::uint64_t find_first_index(std::uint64_t since_ns,
                                               std::uint64_t from_index = 1);
  // Throws unless every entry from `timestamp_ns` on follows the start.
  void check_retention(std::uint64_t timestamp_ns) const;

 private:
  // Throws unless `index`, a result of find_index(), continues the valid entry before it.
  virtual void check_predecessor(std::uint64_t /*index*/) {}
};

// Reads the replica, or the two replicas, of `options`, whose `from_index` is ignored.
std::unique_ptr<LogHistory> open_replica_history(const SubscriberOptions& options,
                                                 Duration timeout);
// Names what `subscriber` has waited for during `timeout`.
[[nodiscard]] std::string describe_timeout(const Subscriber& subscriber,
                                           const SubscriberOptions& options, Duration timeout);

// `archive` must outlive the result.
std::unique_ptr<LogHistory> open_archive_history(storage::Archive& archive);

}  // namespace slotlog::audit
