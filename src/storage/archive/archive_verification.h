#pragma once

#include "storage/archive/archive.h"
#include "storage/offline/verification.h"

namespace slotlog::storage {

// Recomputes every checksum and the chain, on `thread_count` threads. A gap is damage.
ReplicaVerification verify_archive(const Archive& archive, std::size_t thread_count);

struct ArchiveComparison {
  // The end of the shorter log, whose position covers every entry before it.
  protocol::LogIndex last_index{};
  bool is_equal = false;
  // Set if the archive ends with an incomplete copy of one of the replica's closed segments.
  std::optional<Damage> damage;
};

// Nothing if the replica's segments are missing, or have no position in common with `archive`.
std::optional<ArchiveComparison> compare_with_replica(Archive& archive,
                                                      const std::filesystem::path& data_directory);

}  // namespace slotlog::storage
