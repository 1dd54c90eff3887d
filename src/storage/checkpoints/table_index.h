#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "protocol/certificates.h"
#include "storage/maintenance/retention_limit.h"

namespace slotlog::storage {

// Which session tables and certificates are on the disk, and so how far the log may be trimmed.
// Thread-safe, and no method does I/O.
//
// The base is the newest table with a certificate at or below the limit, or else the oldest with a
// certificate. A peer that installs the former can replay everything after the limit.
class TableIndex {
 public:
  // Trimming needs the newest table, and the one before it to fall back on.
  static constexpr std::size_t kNewestTableCount = 2;

  // Both record what is durable.
  void add_table(std::uint64_t batch_number, protocol::LogIndex last_index);
  void add_certificate(const protocol::CheckpointCertificate& certificate);
  // No entry above `limit` may be trimmed.
  void set_limit(protocol::LogIndex limit);
  // Moves the base above the limit, so that all entries up to the limit become trimmable. Otherwise
  // those after the base wait until the limit passes the next table, which takes further commits.
  void advance_base_past_limit();

  [[nodiscard]] std::optional<protocol::CheckpointCertificate> find_base_certificate() const;
  // Of the newest table that has one.
  [[nodiscard]] std::optional<protocol::CheckpointCertificate> find_newest_certificate() const;
  // The last entry that may be trimmed; 0 if there is none. The log after it starts at or before
  // the base and the second newest table, which replaces a damaged newest one.
  [[nodiscard]] protocol::LogIndex get_last_trimmable_index() const;
  // The last entry of the newest table that has had a certificate; 0 if none has.
  [[nodiscard]] protocol::LogIndex get_certified_index() const;

  // Forgets all tables but the two newest, the base and its successor. Returns their batch numbers.
  std::vector<std::uint64_t> take_obsolete_tables();

 private:
  using Tables = std::map<std::uint64_t, protocol::LogIndex>;

  [[nodiscard]] Tables::const_iterator find_base() const;
  [[nodiscard]] Tables::const_iterator find_next_base() const;

  mutable std::mutex mutex_;
  // Both are keyed by batch number.
  Tables tables_;
  std::map<std::uint64_t, protocol::CheckpointCertificate> certificates_;
  protocol::LogIndex certified_index_{};
  std::uint64_t lowest_base_batch_number_ = 0;
  protocol::LogIndex limit_ = kNoRetentionLimit;
};

}  // namespace slotlog::storage
