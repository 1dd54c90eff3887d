#pragma once

#include <vector>

#include "consensus/orders/block_pool.h"
#include "consensus/orders/slot_set.h"
#include "consensus/orders/version_table.h"
#include "protocol/session_table.h"

namespace slotlog::consensus {

// With kEchoesOnly, a leader discards the old echoes but keeps the orders that it holds.
enum class ExpiryMode : std::uint8_t { kFollower, kLeader, kEchoesOnly };

// Every version of every uncommitted order, with a bound on what each source can add.
//
// A backlog does not fit the cache. Callers with a list of orders then prefetch all of them first.
class PendingOrders {
 public:
  // Twice the client's window, because a client learns of commits from the two fastest replicas.
  static constexpr std::size_t kWindow = 2 * protocol::kSessionWindow;
  static constexpr std::size_t kMaxUnsignedBytes = 2 * protocol::kSessionWindowBytes;

  // For one of `lane_count` lanes, which share `firm_count` firms.
  explicit PendingOrders(std::uint32_t firm_count, std::uint32_t lane_count = 1);

  // True if a session in the state `committed` may have this entry pending.
  static bool is_in_window(const protocol::SessionCursor& committed, protocol::SessionId session,
                           std::uint64_t sequence);

  // Clients do not wait for a non-member, so it falls a window behind a busy session within one
  // fetch. It keeps such orders too, or it would have to fetch them and never get back in step.
  void set_standby(bool is_standby) { is_standby_ = is_standby; }
  [[nodiscard]] bool is_in_standby_window(const protocol::SessionCursor& committed,
                                          const protocol::Order& order) const;
  // By how much that widens a session's limits, while batches hold `batched_count` further orders.
  [[nodiscard]] std::size_t get_window_factor(std::size_t batched_count = 0) const {
    return is_standby_ && version_count_ + batched_count < kMaxStandbyVersions
               ? kStandbyWindowFactor
               : 1;
  }

  // Returns the version if this call made it held, or renewed it after its echo expired. Of
  // unsigned versions only the first is kept; SignedResends bounds the signed ones.
  // `exempt_bytes` raises the session's limit on unsigned bytes.
  PendingOrder* hold_order(const protocol::Order& order, const protocol::Digest& digest,
                           bool is_signed, std::size_t exempt_bytes = 0);
  // Adds an unheld version that `source` echoed, and that the table lacks. Returns nullptr if
  // `source` has one for that entry already, so each session's window is its own quota.
  [[gnu::noinline]] PendingOrder* add_unheld_version(protocol::ReplicaId source,
                                                     const protocol::OrderDescriptor& descriptor,
                                                     bool is_batch = false);
  // The commit of a batch updates only the slots that have a version.
  void set_first_sequence(protocol::SessionSlot slot, std::uint64_t sequence) {
    slots_[slot].first_sequence = static_cast<std::uint32_t>(sequence);
  }

  [[nodiscard]] bool has_slot(protocol::SessionSlot slot) const { return slots_.has_slot(slot); }
  // Each version in it is in its session's window or standby window, or is the next event.
  [[nodiscard]] const VersionTable& get_versions(protocol::SessionSlot slot) const {
    return slots_[slot];
  }

  // False while the versions fit the cache, where prefetching a list of them only costs time.
  [[nodiscard]] bool has_backlog() const { return version_count_ > 512; }
  // Accepts any session id.
  void prefetch_version(protocol::SessionId session, std::uint64_t sequence) const {
    const protocol::SessionSlot slot = protocol::get_slot(session);
    if (slots_.has_slot(slot)) slots_[slot].prefetch_bucket(sequence);
  }

  [[nodiscard]] const PendingOrder* find_held(const protocol::OrderDescriptor& descriptor) const;

  // Removes what the commit of an entry resolved, given the slot's cursor after its batch. Returns
  // true if a version of the entry was held.
  bool remove_resolved(const protocol::SessionCursor& committed, protocol::SessionId session,
                       std::uint64_t sequence);

  // Removes all versions, events aside. No block may name them afterwards.
  void remove_firm(protocol::FirmId firm);
  // Removes the opens that name a day, and the orders of `expired_session` if it has a value.
  void remove_day_entries(protocol::SessionSlot slot,
                          std::optional<protocol::SessionId> expired_session);

  void remove_batch_echoes();

  // Forgets every received echo, every expired version, and every event: one that still
  // applies is added again.
  void clear_echoes();

  // A scan ages the versions of the slots that commit nothing, and drops the old ones.
  void begin_expiry_scan() { expiry_index_ = expiry_index_.value_or(0); }
  // Does a bounded amount of work. Returns whether the scan has more.
  bool continue_expiry_scan(ExpiryMode mode);

  [[nodiscard]] std::size_t get_version_count() const { return version_count_; }
  // The lowest slot with a version at or above `first_index`.
  [[nodiscard]] std::optional<protocol::SessionSlot> find_occupied_slot(
      std::size_t first_index) const {
    return occupied_slots_.find_slot(first_index);
  }
  [[nodiscard]] const SlotSet& get_occupied_slots() const { return occupied_slots_; }
  // True if the slot has had versions, and no commit, since the previous call for it.
  bool probe_stall(protocol::SessionSlot slot) {
    return std::exchange(slots_[slot].is_stalled, true);
  }
  // Calls `visitor` with the slot's versions in sequence order, stopping after about `limit`.
  template <class Visitor>
  void visit_versions(protocol::SessionSlot slot, std::size_t limit, Visitor&& visitor) const {
    const VersionTable& table = slots_[slot];
    limit = std::min<std::size_t>(limit, table.version_count);
    for (std::size_t sequence = table.first_sequence, count = 0; count < limit; ++sequence) {
      table.prefetch_bucket(sequence + VersionTable::kPrefetchDistance);
      for (PendingOrder* version = table.get_bucket(sequence); version != nullptr;
           version = version->next_in_bucket) {
        visitor(*version);
        ++count;
      }
    }
  }

 private:
  // Payloads beyond the inline size take a block of 256, 512, ... 4096 bytes.
  static constexpr std::size_t kPayloadClassCount = 5;
  static constexpr std::size_t kStandbyWindowFactor = 8;
  static constexpr std::size_t kMaxStandbyVersions = std::size_t{1} << 16;

  [[gnu::noinline]] void widen_buckets(VersionTable& table);
  void narrow_buckets(VersionTable& table);
  PendingOrder& create_version(VersionTable& table, const protocol::OrderDescriptor& descriptor);
  void store_payload(PendingOrder& version, ByteSpan payload);
  BlockPool& get_payload_pool(std::size_t payload_size);
  void release_version(VersionTable& table, PendingOrder& version);
  template <class Predicate>
  void remove_from_bucket(VersionTable& table, std::uint64_t sequence, const Predicate& predicate);
  template <class Predicate>
  [[gnu::noinline]] void remove_from_table(VersionTable& table, const Predicate& predicate);
  void update_occupancy(protocol::SessionSlot slot, VersionTable& table);

  BlockPool version_pool_;
  BlockPool bucket_pool_;
  std::vector<BlockPool> payload_pools_;
  protocol::SlotMap<VersionTable> slots_;
  SlotSet occupied_slots_;
  std::size_t version_count_ = 0;
  bool is_standby_ = false;
  // The next slot of the current expiry scan.
  std::optional<std::size_t> expiry_index_;
};

}  // namespace slotlog::consensus
