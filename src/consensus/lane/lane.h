#pragma once

#include <memory>

#include "consensus/lane/lane_environment.h"
#include "consensus/shared/settings.h"
#include "protocol/authenticator.h"
#include "protocol/store.h"

namespace slotlog::consensus {

// All of a replica's work per order for one set of firms, with no I/O, thread or clock: it holds,
// echoes, stores and acknowledges their orders. One pass of its driver is set_time(), any number of
// handle_*() calls, then finish_pass(), which batches what they produced.
//
// The virtual functions are those that a test program decorates.
class Lane {
 public:
  // `table` is that of StoredState. The other references must outlive this object.
  Lane(const Settings& settings, protocol::LaneId id, const protocol::Authenticator& authenticator,
       protocol::BlockStore& store, const protocol::SessionTable& table,
       LaneEnvironment& environment);
  virtual ~Lane();

  virtual void set_time(MonotonicTime now);

  // False while the replica is so far behind that it will fetch the orders that arrive now. The
  // driver then skips unsigned orders: holding them costs more than fetching them.
  [[nodiscard]] bool needs_orders() const;
  // The client inputs are valid (is_valid) and come from the link that their slot is attached to.
  virtual void handle_order(const protocol::Order& order, const protocol::Digest& digest);
  virtual void handle_batch(const ReceivedBatch& batch);
  virtual void handle_signed_orders(const protocol::SignedOrders& orders);
  void handle_session_query(const protocol::SessionQuery& query);
  // The sessions of `slots` have lost their last link. `is_key_void` says that a command has
  // replaced or revoked the link's key, after which the replica closes it.
  void handle_link_loss(std::span<const protocol::SessionSlot> slots, bool is_key_void);
  // From an operator's link, valid, and for lane 0. The lane verifies the signature.
  void handle_command(const protocol::CommandRequest& request);
  // From this replica's engine, which repeats it until it is logged, and for lane 0. Even one that
  // is not new calls BlockStore::request_reserve().
  void handle_engine_record(const protocol::EngineRecord& record);
  // `order_digests` is the result of Authenticator::verify_orders, or empty if it failed. The keys
  // were those of a registry with at most `command_count` commands.
  void handle_verification(VerificationId id, std::span<const protocol::Digest> order_digests,
                           std::uint64_t command_count);
  // `message` holds arbitrary bytes.
  virtual void handle_peer_message(protocol::ReplicaId source, ByteSpan message);
  // `message` is an encoded LaneInput.
  void handle_core_message(ByteSpan message);

  // Sends echoes and blocks, and runs due timers. Cheap when there is nothing to do.
  virtual void finish_pass();
  // Without input, the next pass is due at this time. A much later one counts as an own pause.
  [[nodiscard]] virtual MonotonicTime get_next_deadline() const;
  // SessionTable::get_commit_count() for one of this lane's slots.
  [[nodiscard]] std::uint64_t get_commit_count(protocol::SessionSlot slot) const;
  // The committed generation of one of this lane's slots.
  [[nodiscard]] std::uint64_t get_generation(protocol::SessionSlot slot) const;
  // Starts loading the state of `slot`, which must exist, for a later handle_batch().
  void prefetch_slot(protocol::SessionSlot slot) const;

 private:
  class Components;

  std::unique_ptr<Components> components_;
};

}  // namespace slotlog::consensus
