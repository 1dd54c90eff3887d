#pragma once

#include "consensus/orders/pending_order.h"

namespace slotlog::consensus {

// The pending versions of one session slot: chains in buckets that are indexed by sequence. A chain
// seldom has a second version, so the branches of a lookup are predictable.
struct alignas(64) VersionTable {
  static constexpr std::size_t kInlineBucketCount = 16;
  static constexpr std::size_t kPrefetchDistance = 3;

  VersionTable() { buckets = inline_buckets.data(); }
  VersionTable(const VersionTable&) = delete;
  VersionTable& operator=(const VersionTable&) = delete;

  // Whether the table has outgrown its inline buckets.
  [[nodiscard]] bool is_wide() const { return bucket_mask >= kInlineBucketCount; }
  [[nodiscard]] PendingOrder*& get_bucket(std::uint64_t sequence) const {
    return buckets[sequence & bucket_mask];
  }

  // Returns a version of the entry for which `predicate` is true.
  template <class Predicate>
  PendingOrder* find_version(protocol::SessionId session, std::uint64_t sequence,
                             const Predicate& predicate) const {
    PendingOrder* version = get_bucket(sequence);
    while (version != nullptr && !(version->has_key(session, sequence) && predicate(*version))) {
      version = version->next_in_bucket;
    }
    return version;
  }
  // A liar can echo any digest in either form, so the form is part of a version's identity.
  [[nodiscard]] PendingOrder* find_version(const protocol::OrderDescriptor& descriptor,
                                           bool is_batch = false) const {
    return find_version(descriptor.session, descriptor.sequence, [&](const PendingOrder& version) {
      return version.descriptor.digest == descriptor.digest && version.is_batch == is_batch;
    });
  }

  void prefetch_bucket(std::uint64_t sequence) const {
    if (const PendingOrder* version = get_bucket(sequence)) prefetch_for_read(version);
  }

  PendingOrder** buckets = nullptr;
  std::uint32_t bucket_mask = kInlineBucketCount - 1;
  std::uint32_t unsigned_bytes = 0;
  std::uint32_t version_count = 0;
  // Versions of opens and events.
  std::uint32_t special_count = 0;
  // The next sequence to commit, modulo 2^32.
  std::uint32_t first_sequence = 0;
  // No commit since the last PendingOrders::probe_stall(), and since the last expiry scan.
  bool is_stalled = false;
  bool is_aging = false;
  std::array<PendingOrder*, kInlineBucketCount> inline_buckets{};
};

}  // namespace slotlog::consensus
