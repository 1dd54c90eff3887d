#pragma once

#include "protocol/batch_record.h"

// An extract is one firm's orders in a time range. Two replicas sign its claim, each after reading
// its own log, so it needs nothing about other firms' entries.
namespace slotlog::protocol {

// Selects the orders of `firm` with an index in (after_index, last_index] and a timestamp in
// [since_ns, until_ns].
struct ExtractQuery {
  FirmId firm{};
  std::uint64_t since_ns = 0;
  std::uint64_t until_ns = 0;
  LogIndex after_index{};
  LogIndex last_index{};
  // The market has at least this many partitions. A replica signs no lower count than its log has,
  // so a verifier notices a missing extract of a partition that it does not know.
  std::uint32_t partition_count = 1;

  bool operator==(const ExtractQuery&) const = default;
};

constexpr bool is_valid(const ExtractQuery& query) {
  return query.after_index <= query.last_index && query.last_index > LogIndex{};
}

struct ExtractClaim {
  ExtractQuery query;
  // Of the entries at the query's two indexes. The timestamp of index 0 is 0.
  std::uint64_t after_timestamp_ns = 0;
  std::uint64_t last_timestamp_ns = 0;
  std::uint64_t order_count = 0;
  Digest digest{};

  bool operator==(const ExtractClaim&) const = default;
};

// Timestamps never decrease, so this shows that the indexes exclude no order of the time range,
// other than one after `last_index` whose timestamp equals both `until_ns` and `last_timestamp_ns`.
constexpr bool covers_time_range(const ExtractClaim& claim) {
  return (claim.query.after_index == LogIndex{} ||
          claim.after_timestamp_ns < claim.query.since_ns) &&
         claim.query.until_ns <= claim.last_timestamp_ns;
}

struct ExtractedOrder {
  LogIndex index{};
  std::uint64_t timestamp_ns = 0;
  SessionId session{};
  std::uint64_t sequence = 0;
  ByteSpan payload;
  bool is_halted = false;
};

[[nodiscard]] bool is_selected(const ExtractedOrder& order, const ExtractQuery& query);

// Counts and hashes the orders of an extract, in log order.
class ExtractHasher {
 public:
  ExtractHasher();

  void add_order(const ExtractedOrder& order);
  // Sets the count and the digest of `claim`, and ends the use of this object.
  void finish_claim(ExtractClaim& claim);

 private:
  crypto::DigestBuilder builder_;
  std::uint64_t order_count_ = 0;
  ByteVector buffer_;
};

// Computes a claim from the batches that hold the indexes max(after_index, 1) to last_index.
class ExtractScanner {
 public:
  explicit ExtractScanner(const ExtractQuery& query) : claim_{query} {}

  // Returns the claim at the last batch, which ends the use of this object.
  [[nodiscard]] std::optional<ExtractClaim> add_batch(const BatchRecord& record);

 private:
  ExtractClaim claim_;
  ExtractHasher hasher_;
};

// What a replica signs.
[[nodiscard]] ByteVector encode_extract_statement(const ClusterId& cluster,
                                                  const ExtractClaim& claim);

}  // namespace slotlog::protocol
