#include "protocol/extract.h"

#include "protocol/domain.h"

namespace slotlog::protocol {
namespace {

struct HashedOrder {
  LogIndex index{};
  std::uint64_t timestamp_ns = 0;
  SessionId session{};
  std::uint64_t sequence = 0;
  ByteSpan payload;
};

struct SignedClaim {
  FirmId firm{};
  std::uint64_t since_ns = 0;
  std::uint64_t until_ns = 0;
  LogIndex after_index{};
  LogIndex last_index{};
  std::uint64_t after_timestamp_ns = 0;
  std::uint64_t last_timestamp_ns = 0;
  std::uint64_t order_count = 0;
  Digest digest{};
};

}  // namespace

bool is_selected(const ExtractedOrder& order, const ExtractQuery& query) {
  return get_firm(order.session) == query.firm && order.index > query.after_index &&
         order.index <= query.last_index && order.timestamp_ns >= query.since_ns &&
         order.timestamp_ns <= query.until_ns;
}

ExtractHasher::ExtractHasher() {
  append_value(buffer_, Domain::kExtractedOrders);
  builder_.add_bytes(buffer_);
}

void ExtractHasher::add_order(const ExtractedOrder& order) {
  buffer_.clear();
  // No order has index 0, and an extract without halted orders keeps its digest.
  if (order.is_halted) append_value(buffer_, LogIndex{});
  append_value(buffer_, HashedOrder{order.index, order.timestamp_ns, order.session, order.sequence,
                                    order.payload});
  builder_.add_bytes(buffer_);
  ++order_count_;
}

void ExtractHasher::finish_claim(ExtractClaim& claim) {
  claim.order_count = order_count_;
  claim.digest = builder_.finish_digest();
}

std::optional<ExtractClaim> ExtractScanner::add_batch(const BatchRecord& record) {
  const BatchHeader& header = record.header;
  if (header.first_index <= claim_.query.after_index) {
    claim_.after_timestamp_ns = header.timestamp_ns;
  }
  std::uint64_t index = get_value(header.first_index);
  visit_list<Order>(record.get_orders(), [&](const Order& entry) {
    const ExtractedOrder order{LogIndex{index++}, header.timestamp_ns, entry.session,
                               entry.sequence,    entry.payload,       is_halted(header)};
    if (entry.type == EntryType::kOrder && is_selected(order, claim_.query)) {
      hasher_.add_order(order);
    }
  });
  if (LogIndex{index} <= claim_.query.last_index) return std::nullopt;
  claim_.last_timestamp_ns = header.timestamp_ns;
  hasher_.finish_claim(claim_);
  return claim_;
}

ByteVector encode_extract_statement(const ClusterId& cluster, const ExtractClaim& claim) {
  ByteVector statement;
  append_value(statement, Domain::kExtract);
  append_value(statement, cluster);
  const ExtractQuery& query = claim.query;
  append_value(statement, SignedClaim{query.firm, query.since_ns, query.until_ns, query.after_index,
                                      query.last_index, claim.after_timestamp_ns,
                                      claim.last_timestamp_ns, claim.order_count, claim.digest});
  // Without it, the statement is that of earlier releases, whose extracts stay valid.
  if (query.partition_count != 1) append_value(statement, query.partition_count);
  return statement;
}

}  // namespace slotlog::protocol
