#include "protocol/batch_record.h"

#include <boost/container/static_vector.hpp>
#include "protocol/domain.h"

namespace slotlog::protocol {
namespace {

Position hash_position(Domain domain, const Position& parent, std::uint64_t timestamp_ns,
                       std::span<const Digest> digests) {
  struct Prefix {
    Domain domain;
    Position parent;
    std::uint64_t timestamp_ns;
  };
  std::array<std::byte, get_encoded_size(Prefix{})> prefix;
  write_value(prefix.data(), Prefix{domain, parent, timestamp_ns});
  return {parent.batch_number + 1, crypto::compute_digest({prefix, std::as_bytes(digests)})};
}

// The block digest of disk format 2.
Digest combine_order_digests(std::span<const Digest> order_digests) {
  if (order_digests.size() == 1) return order_digests.front();
  constexpr std::array kPrefix{static_cast<std::byte>(Domain::kBlockOfDigests)};
  return crypto::compute_digest({kPrefix, std::as_bytes(order_digests)});
}

// Returns nothing if the blocks do not partition the orders.
std::optional<Position> find_position(const DigestedBatch& batch, const Position& parent) {
  const BatchHeader& header = batch.record.header;
  std::span<const Digest> remaining = batch.digests;
  if (!has_order_digests(header)) {
    return compute_position(parent, header.timestamp_ns, remaining, is_halted(header));
  }
  if (header.block_count == 0) {
    return hash_position(Domain::kChainOfOrders, parent, header.timestamp_ns, remaining);
  }
  boost::container::static_vector<Digest, kMaxBatchBlockCount> block_digests;
  ByteSpan counts = batch.record.get_block_order_counts();
  for (BlockOrderCount count = 0; read_value(counts, count); remaining = remaining.subspan(count)) {
    if (count == 0 || count > remaining.size()) return std::nullopt;
    block_digests.push_back(combine_order_digests(remaining.first(count)));
  }
  if (!remaining.empty()) return std::nullopt;
  return compute_position(parent, header.timestamp_ns,
                          {block_digests.data(), block_digests.size()});
}

bool append_order_digests(const BatchRecord& record, std::vector<Digest>& digests) {
  const std::size_t expected_count = digests.size() + record.header.order_count;
  return visit_list<Order>(
             record.get_orders(),
             [&](const Order& order) { digests.push_back(compute_order_digest(order)); }) &&
         digests.size() == expected_count;
}

bool append_block_digests(const BatchRecord& record, std::vector<Digest>& digests) {
  ByteSpan orders = record.get_orders();
  ByteSpan counts = record.get_block_order_counts();
  std::size_t order_count = 0;
  for (BlockOrderCount count = 0; read_value(counts, count); order_count += count) {
    const ByteSpan start = orders;
    if (count == 0) return false;
    Order order;
    for (std::size_t index = 0; index < count; ++index) {
      if (!read_value(orders, order)) return false;
    }
    digests.push_back(compute_block_digest(start.first(start.size() - orders.size())));
  }
  return orders.empty() && order_count == record.header.order_count;
}

}  // namespace

std::optional<BatchRecord> read_batch_record(ByteSpan& input) {
  BatchHeader header;
  ByteSpan remaining = input;
  if (!read_value(remaining, header) || header.record_size > input.size()) return std::nullopt;
  const BatchRecord record{header, input.first(header.record_size)};
  input = input.subspan(header.record_size);
  return record;
}

Digest compute_block_digest(ByteSpan orders) {
  crypto::DigestBuilder builder = start_block_digest();
  builder.add_bytes(orders);
  return builder.finish_digest();
}

crypto::DigestBuilder start_block_digest() {
  constexpr std::array kPrefix{static_cast<std::byte>(Domain::kBlock)};
  crypto::DigestBuilder builder;
  builder.add_bytes(kPrefix);
  return builder;
}

Position compute_position(const Position& parent, std::uint64_t timestamp_ns,
                          std::span<const Digest> block_digests, bool is_halted) {
  return hash_position(is_halted ? Domain::kChainOfHaltedBlocks : Domain::kChainOfBlocks, parent,
                       timestamp_ns, block_digests);
}

bool is_child_of(const DigestedBatch& batch, const Position& parent) {
  return find_position(batch, parent) == batch.record.header.position;
}

bool compute_batch_digests(ByteSpan records, std::vector<Digest>& digests) {
  digests.clear();
  while (const auto record = read_batch_record(records)) {
    const auto append =
        has_order_digests(record->header) ? append_order_digests : append_block_digests;
    if (!append(*record, digests)) return false;
  }
  return records.empty();
}

bool verify_digested_batch(const DigestedBatch& batch, const LogTip& parent) {
  const BatchHeader& header = batch.record.header;
  return header.first_index == parent.next_index && header.timestamp_ns >= parent.timestamp_ns &&
         is_child_of(batch, parent.position);
}

bool verify_record_chain(ByteSpan records, std::vector<Digest>& digests) {
  std::optional<LogTip> parent;
  return compute_batch_digests(records, digests) &&
         visit_batches(records, digests, [&](const DigestedBatch& batch) {
           const bool is_valid = !parent || verify_digested_batch(batch, *parent);
           parent = get_tip(batch.record.header);
           return is_valid;
         });
}

bool verify_batch_record(const BatchRecord& record, const LogTip& parent,
                         std::vector<Digest>& digests) {
  return compute_batch_digests(record.bytes, digests) &&
         verify_digested_batch({record, digests}, parent);
}

ByteVector make_batch_record(const LogTip& parent, std::uint64_t timestamp_ns,
                             std::span<const Order> orders,
                             std::span<const BlockOrderCount> block_order_counts, BatchForm form) {
  ByteVector record(kBatchHeaderSize);
  for (const BlockOrderCount count : block_order_counts) append_value(record, count);
  BatchHeader header = make_batch_header(parent, {}, timestamp_ns, orders.size(),
                                         block_order_counts.size(), record.size());
  header.form = block_order_counts.empty() ? BatchForm::kOrderDigests : form;
  std::vector<Digest> digests;
  for (const Order& order : orders) {
    append_value(record, order);
    if (has_order_digests(header)) digests.push_back(compute_order_digest(order));
  }
  header.record_size = static_cast<std::uint32_t>(record.size());
  if (!has_order_digests(header)) {
    ByteSpan remaining = BatchRecord{header, record}.get_orders();
    for (const BlockOrderCount count : block_order_counts) {
      std::size_t size = 0;
      for (const Order& order : orders.first(count)) size += get_encoded_size(order);
      digests.push_back(compute_block_digest(remaining.first(size)));
      remaining = remaining.subspan(size);
      orders = orders.subspan(count);
    }
  }
  header.position = find_position({{header, record}, digests}, parent.position).value();
  write_value(record.data(), header);
  return record;
}

}  // namespace slotlog::protocol
