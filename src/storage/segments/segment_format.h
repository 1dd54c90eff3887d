#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "protocol/batch_record.h"
#include "storage/format/aligned_buffer.h"
#include "storage/format/envelope.h"

// A segment is a sequence of blocks. A block is a header, the segment's salt, whole batch records
// and zero padding to a multiple of kBlockAlignment, so that an append never rewrites a synced
// sector. No block crosses a multiple of kFrameSize, so a search can probe those offsets without an
// index. The first block of a segment has no records.
namespace slotlog::storage {

inline constexpr std::uint64_t kBlockAlignment = kDirectIoAlignment;
inline constexpr std::uint64_t kFrameSize = std::uint64_t{1} << 20;

struct BlockHeader {
  protocol::ClusterId cluster;
  // In the segment.
  std::uint64_t offset = 0;
  // Includes the header and the padding.
  std::uint32_t block_size = 0;
  std::uint32_t records_size = 0;
  // Covers the rest of the block.
  std::uint64_t body_checksum = 0;
  // The log before and after the block's records.
  protocol::LogTip parent;
  protocol::LogTip tip;
};

inline constexpr std::size_t kBlockHeaderSize = get_envelope_size(BlockHeader{});

// Random for each file and unknown to firms, so no payload contains it. After a damaged header it
// tells the start of a block from a payload that imitates one.
using SegmentSalt = std::uint64_t;
// The salt of a segment that was created in format 1, whose blocks store none.
inline constexpr SegmentSalt kNoSalt = 0;
inline constexpr std::size_t kBlockRecordsOffset = kBlockHeaderSize + sizeof(SegmentSalt);

// A block whose checksums match.
struct Block {
  BlockHeader header;
  SegmentSalt salt = kNoSalt;
  ByteSpan records;
  // In the segment.
  std::uint64_t records_offset = 0;

  [[nodiscard]] std::uint64_t get_end_offset() const { return header.offset + header.block_size; }
};

constexpr std::uint64_t get_frame_end(std::uint64_t offset) {
  return align_down(offset, kFrameSize) + kFrameSize;
}

// `input` is a segment from `offset` on, where a block is known to start. Both return nothing if
// the block is damaged or cut.
std::optional<BlockHeader> decode_block_header(ByteSpan input, std::uint64_t offset);
std::optional<Block> decode_block(ByteSpan input, std::uint64_t offset);

// Whether a block of the segment with `salt` starts at `input`. Its header may be damaged.
[[nodiscard]] bool has_block_salt(ByteSpan input, SegmentSalt salt);

// Writes the rest of `block`, whose records are in place at kBlockRecordsOffset.
void finish_block(BlockHeader header, SegmentSalt salt, MutableByteSpan block);

// Selects one batch, by its number or by the index of one of its entries. The other field is 0.
struct LogTarget {
  std::uint64_t batch_number = 0;
  protocol::LogIndex index{};

  // Whether the log that ends at `tip` holds the batch.
  [[nodiscard]] constexpr bool is_within(const protocol::LogTip& tip) const {
    return batch_number <= tip.position.batch_number && index < tip.next_index;
  }
};

// The header of the first batch of `block` that reaches `target`.
std::optional<protocol::BatchHeader> find_batch_header(const Block& block, LogTarget target);

// The name of a segment. The default value is that of the first segment of a log.
struct SegmentId {
  std::uint64_t first_batch_number = 1;
  protocol::LogIndex first_index{1};

  // NOLINTNEXTLINE(modernize-use-nullptr): a false positive of clang-tidy 14.
  auto operator<=>(const SegmentId&) const = default;
};

constexpr SegmentId make_segment_id(const protocol::LogTip& parent) {
  return {parent.position.batch_number + 1, parent.next_index};
}

// The id in the first two fields of a file name, whatever follows them.
SegmentId parse_segment_id(std::string_view name);
std::string format_segment_name(SegmentId id);

std::filesystem::path get_segment_directory(const std::filesystem::path& data_directory);
std::filesystem::path get_segment_path(const std::filesystem::path& data_directory, SegmentId id);
// In log order.
std::vector<SegmentId> list_segments(const std::filesystem::path& data_directory);

}  // namespace slotlog::storage
