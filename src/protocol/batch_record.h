#pragma once

#include <optional>
#include <vector>

#include "protocol/codec.h"
#include "protocol/order.h"
#include "protocol/position.h"

// A batch record is a BatchHeader, the 16-bit order count of each of `block_count` blocks, and
// `order_count` encoded Orders. The same bytes are stored in segments, and sent to peers and
// subscribers. A batch of disk format 1 has no blocks.
namespace slotlog::protocol {

// The chain covers the form, because each has its own domains.
enum class BatchForm : std::uint8_t {
  // Of disk formats 1 and 2: a block's digest is computed from a digest of each order.
  kOrderDigests = 0,
  // A block's digest is one hash of its bytes.
  kBlockDigests = 1,
  // The same, between a halt and its resume. A reader that starts here needs no earlier entry to
  // know that, and the digests of orders and blocks do not depend on it.
  kHalted = 2,
};

struct BatchHeader {
  // Includes the header.
  std::uint32_t record_size = 0;
  std::uint16_t order_count = 0;
  std::uint8_t block_count = 0;
  BatchForm form = BatchForm::kOrderDigests;
  Position position;
  LogIndex first_index{};
  std::uint64_t timestamp_ns = 0;
};

inline constexpr std::size_t kBatchHeaderSize = get_encoded_size(BatchHeader{});

using BlockOrderCount = std::uint16_t;

constexpr bool is_halted(const BatchHeader& header) { return header.form == BatchForm::kHalted; }
constexpr bool has_order_digests(const BatchHeader& header) {
  return header.form == BatchForm::kOrderDigests;
}
// Of DigestedBatch::digests.
constexpr std::size_t count_digests(const BatchHeader& header) {
  return has_order_digests(header) ? header.order_count : header.block_count;
}

// The bytes of a record that precede its orders.
constexpr std::size_t get_orders_offset(std::size_t block_count) {
  return kBatchHeaderSize + block_count * sizeof(BlockOrderCount);
}

constexpr bool is_valid(const BatchHeader& header) {
  return header.order_count > 0 && header.order_count <= kMaxBatchOrderCount &&
         header.block_count <= kMaxBatchBlockCount && header.form <= BatchForm::kHalted &&
         (header.block_count > 0 || has_order_digests(header)) &&
         header.record_size >=
             get_orders_offset(header.block_count) + header.order_count * kOrderHeaderSize &&
         header.record_size <= kMaxBatchRecordSize;
}

constexpr LogTip get_tip(const BatchHeader& header) {
  return {header.position, LogIndex{get_value(header.first_index) + header.order_count},
          header.timestamp_ns};
}

// The header of the batch at `position`, which follows `parent`.
constexpr BatchHeader make_batch_header(const LogTip& parent, const Position& position,
                                        std::uint64_t timestamp_ns, std::size_t order_count,
                                        std::size_t block_count, std::size_t record_size,
                                        bool is_halted = false) {
  return {static_cast<std::uint32_t>(record_size),
          static_cast<std::uint16_t>(order_count),
          static_cast<std::uint8_t>(block_count),
          is_halted ? BatchForm::kHalted : BatchForm::kBlockDigests,
          position,
          parent.next_index,
          timestamp_ns};
}

// A decoded header with the record that it frames.
struct BatchRecord {
  BatchHeader header;
  ByteSpan bytes;

  // For visit_list<Order>.
  [[nodiscard]] ByteSpan get_orders() const {
    return bytes.subspan(get_orders_offset(header.block_count));
  }
  // For visit_list<BlockOrderCount>.
  [[nodiscard]] ByteSpan get_block_order_counts() const {
    return bytes.first(get_orders_offset(header.block_count)).subspan(kBatchHeaderSize);
  }
};

// A valid record with the digest of each block or, if has_order_digests(), of each order.
struct DigestedBatch {
  BatchRecord record;
  std::span<const Digest> digests;
};

// Frames the first record of `input` and advances `input`. Checks only the header's bounds.
std::optional<BatchRecord> read_batch_record(ByteSpan& input);

// `orders` are the block's encoded orders, as a record stores them.
Digest compute_block_digest(ByteSpan orders);
// The same in steps: the caller adds the orders.
crypto::DigestBuilder start_block_digest();

// The position of the batch with these blocks that follows `parent`.
Position compute_position(const Position& parent, std::uint64_t timestamp_ns,
                          std::span<const Digest> block_digests, bool is_halted = false);

// Whether the position in the header of `batch` is that of its contents after `parent`.
[[nodiscard]] bool is_child_of(const DigestedBatch& batch, const Position& parent);

// Checks that every byte of `record` is that of the successor of `parent` at the position in its
// header. Replaces the contents of `digests`.
[[nodiscard]] bool verify_batch_record(const BatchRecord& record, const LogTip& parent,
                                       std::vector<Digest>& digests);

// As verify_batch_record(), given the record's digests.
[[nodiscard]] bool verify_digested_batch(const DigestedBatch& batch, const LogTip& parent);

// Replaces the contents of `digests` by those of consecutive records. False if a record is
// malformed or its header miscounts its orders.
[[nodiscard]] bool compute_batch_digests(ByteSpan records, std::vector<Digest>& digests);

// As compute_batch_digests(), and checks that each record but the first continues the one before
// it.
[[nodiscard]] bool verify_record_chain(ByteSpan records, std::vector<Digest>& digests);

// Calls `visitor` with each DigestedBatch of consecutive records while it returns true. False if it
// does not, if a record is cut, or if `digests` is too short.
template <class Visitor>
bool visit_batches(ByteSpan records, std::span<const Digest> digests, const Visitor& visitor) {
  while (const auto record = read_batch_record(records)) {
    const std::size_t count = count_digests(record->header);
    if (count > digests.size() || !visitor(DigestedBatch{*record, digests.first(count)})) {
      return false;
    }
    digests = digests.subspan(count);
  }
  return records.empty();
}

// Builds the successor of `parent` from scratch, for tools and tests. `block_order_counts` sums to
// the number of orders, or is empty for a batch of disk format 1, whatever `form` is.
ByteVector make_batch_record(const LogTip& parent, std::uint64_t timestamp_ns,
                             std::span<const Order> orders,
                             std::span<const BlockOrderCount> block_order_counts = {},
                             BatchForm form = BatchForm::kBlockDigests);

}  // namespace slotlog::protocol
