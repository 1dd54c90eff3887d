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

// Returns nothing if the blocks do not partition the orders.
std::optional<Position> find_position(const DigestedBatch& batch, const Position& parent) {
  const BatchHeader& header = batch.record.header;
  std::span<const Digest> remaining = batch.order_digests;
  if (header.block_count == 0) {
    return hash_position(Domain::kChainOfOrders, parent, header.timestamp_ns, remaining);
  }
  boost::container::static_vector<Digest, kMaxBatchBlockCount> block_digests;
  ByteSpan counts = batch.record.get_block_order_counts();
  for (BlockOrderCount count = 0; read_value(counts, count); remaining = remaining.subspan(count)) {
    if (count == 0 || count > remaining.size()) return std::nullopt;
    block_digests.push_back(compute_block_digest(remaining.first(count)));
  }
  if (!remaining.empty()) return std::nullopt;
  return compute_position(parent, header.timestamp_ns, {block_digests.data(), block_digests.size()},
                          header.is_halted);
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

Digest compute_block_digest(std::span<const Digest> order_digests) {
  if (order_digests.size() == 1) return order_digests.front();
  constexpr std::array kPrefix{static_cast<std::byte>(Domain::kBlock)};
  return crypto::compute_digest({kPrefix, std::as_bytes(order_digests)});
}

Position compute_position(const Position& parent, std::uint64_t timestamp_ns,
                          std::span<const Digest> block_digests, bool is_halted) {
  return hash_position(is_halted ? Domain::kChainOfHaltedBlocks : Domain::kChainOfBlocks, parent,
                       timestamp_ns, block_digests);
}

bool is_child_of(const DigestedBatch& batch, const Position& parent) {
  return find_position(batch, parent) == batch.record.header.position;
}

bool compute_order_digests(ByteSpan records, std::vector<Digest>& order_digests) {
  order_digests.clear();
  while (const auto record = read_batch_record(records)) {
    const std::size_t expected_count = order_digests.size() + record->header.order_count;
    const bool is_decoded = visit_list<Order>(record->get_orders(), [&](const Order& order) {
      order_digests.push_back(compute_order_digest(order));
    });
    if (!is_decoded || order_digests.size() != expected_count) return false;
  }
  return records.empty();
}

bool verify_digested_batch(const DigestedBatch& batch, const LogTip& parent) {
  const BatchHeader& header = batch.record.header;
  return header.first_index == parent.next_index && header.timestamp_ns >= parent.timestamp_ns &&
         is_child_of(batch, parent.position);
}

bool verify_record_chain(ByteSpan records, std::vector<Digest>& order_digests) {
  std::optional<LogTip> parent;
  return compute_order_digests(records, order_digests) &&
         visit_batches(records, order_digests, [&](const DigestedBatch& batch) {
           const bool is_valid = !parent || verify_digested_batch(batch, *parent);
           parent = get_tip(batch.record.header);
           return is_valid;
         });
}

bool verify_batch_record(const BatchRecord& record, const LogTip& parent,
                         std::vector<Digest>& order_digests) {
  return compute_order_digests(record.bytes, order_digests) &&
         verify_digested_batch({record, order_digests}, parent);
}

ByteVector make_batch_record(const LogTip& parent, std::uint64_t timestamp_ns,
                             std::span<const Order> orders,
                             std::span<const BlockOrderCount> block_order_counts) {
  ByteVector record(kBatchHeaderSize);
  for (const BlockOrderCount count : block_order_counts) append_value(record, count);
  std::vector<Digest> digests;
  for (const Order& order : orders) {
    digests.push_back(compute_order_digest(order));
    append_value(record, order);
  }
  BatchHeader header = make_batch_header(parent, {}, timestamp_ns, orders.size(),
                                         block_order_counts.size(), record.size());
  header.position = find_position({{header, record}, digests}, parent.position).value();
  write_value(record.data(), header);
  return record;
}

}  // namespace slotlog::protocol
