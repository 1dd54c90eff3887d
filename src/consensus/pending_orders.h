#pragma once

#include <boost/intrusive/list.hpp>
#include <memory>
#include <vector>

#include "base/time.h"
#include "consensus/payload_pool.h"
#include "protocol/session_table.h"

namespace slotlog::consensus {

// One version of an uncommitted order. The leader may know a version from echoes alone.
struct PendingOrder
    : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::normal_link>> {
  protocol::OrderDescriptor descriptor;
  // `payload` and `type` are meaningful if `is_held`.
  ByteSpan payload;
  PendingOrder* next_in_bucket = nullptr;
  MonotonicTime echo_time;
  protocol::EntryType type = protocol::EntryType::kOrder;
  bool is_held = false;
  bool is_unsigned = false;
  // Bit r is set if replica r echoed this version in the current view.
  std::uint8_t echo_mask = 0;
  // The replica whose echo created this version; meaningful if not `is_held`.
  protocol::ReplicaId creator{};

  [[nodiscard]] protocol::Order get_order() const {
    return {descriptor.session, descriptor.sequence, type, payload};
  }
  [[nodiscard]] bool has_key(protocol::SessionId session, std::uint64_t sequence) const {
    return descriptor.sequence == sequence && descriptor.session == session;
  }
};

// Every version of every uncommitted order, with a bound on what each source can add.
class PendingOrders {
 public:
  using List = boost::intrusive::list<PendingOrder>;

  // Twice the client's window, because a client learns of commits from the two fastest replicas.
  static constexpr std::size_t kWindow = 2 * protocol::kSessionWindow;

  explicit PendingOrders(std::size_t slot_count);

  // True if a session in the state `committed` may have this entry pending.
  static bool is_in_window(const protocol::SessionCursor& committed, protocol::SessionId session,
                           std::uint64_t sequence);

  // Returns the version if this call made it held. Of unsigned versions only the first is kept;
  // SignedResends bounds the signed ones.
  PendingOrder* hold_order(const protocol::Order& order, const protocol::Digest& digest,
                           bool is_signed);
  // Returns the version, or nullptr if `source` is over a bound.
  PendingOrder* add_echo(protocol::ReplicaId source, const protocol::OrderDescriptor& descriptor);

  // Returns a version of the entry for which `predicate` is true.
  template <class Predicate>
  PendingOrder* find_version(protocol::SessionId session, std::uint64_t sequence,
                             const Predicate& predicate) const {
    const Slot& slot = slots_[protocol::get_value(protocol::get_slot(session))];
    if (slot.version_count == 0 || (sequence == 0 && slot.open_count == 0)) return nullptr;
    for (PendingOrder* version = (*slot.buckets)[sequence % kWindow]; version != nullptr;
         version = version->next_in_bucket) {
      if (version->has_key(session, sequence) && predicate(*version)) return version;
    }
    return nullptr;
  }
  [[nodiscard]] const PendingOrder* find_held(const protocol::OrderDescriptor& descriptor) const;

  // Removes what the commit of an entry resolved, given the slot's cursor after it. Returns true
  // if a version of the entry was held.
  bool remove_resolved(const protocol::SessionCursor& committed, protocol::SessionId session,
                       std::uint64_t sequence);

  // Forgets every echo, sent or received.
  void clear_echoes();

  // All versions. New ones join at the back; a caller may reorder them.
  List& get_list() { return list_; }

 private:
  struct Slot {
    std::unique_ptr<std::array<PendingOrder*, kWindow>> buckets;
    std::uint32_t unsigned_bytes = 0;
    std::uint16_t version_count = 0;
    std::uint16_t open_count = 0;
  };

  Slot& get_slot_state(protocol::SessionId session);
  PendingOrder& create_version(const protocol::OrderDescriptor& descriptor);
  template <class Predicate>
  void remove_versions(Slot& slot, std::size_t bucket_index, const Predicate& predicate);

  BlockPool version_pool_;
  PayloadPool payload_pool_;
  std::vector<Slot> slots_;
  List list_;
  protocol::PerReplica<std::size_t> unheld_counts_;
};

}  // namespace slotlog::consensus
