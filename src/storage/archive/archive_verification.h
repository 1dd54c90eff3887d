#pragma once

#include "storage/archive/archive.h"
#include "storage/offline/verification.h"

namespace slotlog::storage {

// Recomputes every checksum and the chain, on `thread_count` threads. A gap is damage.
ReplicaVerification verify_archive(const Archive& archive, std::size_t thread_count);

// The files that the manifest lists and that are missing or have another size, and its own damaged
// parts. A segment may be missing if other files have its entries.
std::vector<Damage> check_listed_files(const Archive& archive);

// Whether the manifest states that the archive's last entry completes a closed day.
bool ends_with_trading_day(const Archive& archive);

// The entries that the archive held of its first trading day, by its manifest, and that precede its
// start. With `archived_index`, up to which its writer has archived, the same for its last day.
std::vector<ArchivedRange> find_missing_day_ranges(const Archive& archive,
                                                   protocol::LogIndex archived_index);

struct ArchiveComparison {
  // The end of the shorter log, whose position covers every entry before it.
  protocol::LogIndex last_index{};
  bool is_equal = false;
  // Set if the archive ends with an incomplete copy of one of the replica's closed segments.
  std::optional<Damage> damage;
};

// Nothing if the segments of the replica of `options` are missing, have no position in common with
// `archive`, or end with entries that the archive's later generation has replaced.
std::optional<ArchiveComparison> compare_with_replica(Archive& archive, const Options& options);

}  // namespace slotlog::storage
