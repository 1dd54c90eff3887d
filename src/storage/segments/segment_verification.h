#pragma once

#include "storage/offline/verification.h"
#include "storage/segments/segment_format.h"

namespace slotlog::storage {

struct SegmentVerification {
  // The log before and after the valid blocks. Nothing if the first block is invalid.
  std::optional<protocol::LogTip> parent;
  std::optional<protocol::LogTip> tip;
  // As the valid blocks state it.
  std::optional<protocol::ClusterName> cluster;
  std::uint64_t valid_size = 0;
  // Without headers and padding.
  std::uint64_t records_size = 0;
  std::optional<Damage> damage;
  // The damage is only that the file ends within a block, as it may while it is written.
  bool is_cut = false;
};

// Checks one segment's checksums and chain, up to the size that it has at the call.
SegmentVerification verify_segment(const std::filesystem::path& path, SegmentId id);

}  // namespace slotlog::storage
