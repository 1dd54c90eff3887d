#pragma once

#include <memory>

#include "consensus/shared/settings.h"
#include "consensus/state/environment.h"
#include "consensus/state/status.h"
#include "protocol/authenticator.h"
#include "protocol/peer_messages.h"
#include "protocol/store.h"

namespace slotlog::consensus {

// What a driver observes on a peer's link.
enum class LinkEvent : std::uint8_t {
  // The link has closed or the peer's process has died.
  kClosed,
  // The peer wrote a ring record that no correct writer produces.
  kForgedRecord,
  // The link that carries fetched batches has connected, perhaps in place of an earlier one.
  kNewLogLink,
};

// One replica's agreement logic, with no I/O, thread or clock. One pass of its driver is
// set_time(), any number of handle_*() calls, then finish_pass(), which batches what they produced.
// A driver reads every waiting peer message, up to a bound, in each pass. Orders reach only the
// replica's lanes (lane/lane.h). If the store is on a disk, a pass is due after each sync.
//
// The virtual functions are those that a test program decorates.
class Core {
 public:
  // The references must outlive this object.
  Core(const Settings& settings, const protocol::Authenticator& authenticator,
       protocol::Store& store, const protocol::StoredState& stored_state, Environment& environment);
  virtual ~Core();

  virtual void set_time(MonotonicTime now, WallTime wall_time);
  // See WallClocks::set_suspended_time(). Call it before set_time().
  void set_suspended_time(Duration suspended_time);

  // `report` is an encoded LaneReport.
  void handle_lane_report(protocol::LaneId source, ByteSpan report);
  // This replica's engine has applied the log up to `applied_index`, and needs a later timestamp.
  void handle_due_timer(protocol::LogIndex applied_index);
  void handle_signature_job(const SignatureJob& job);

  void handle_link_event(protocol::ReplicaId peer, LinkEvent event);
  // Forgets each commit claim that only one peer has made. Call it after the last message of a
  // retired key, because the other peer may lie from then on.
  void clear_commit_claims();
  // `message` holds arbitrary bytes.
  virtual void handle_peer_message(protocol::ReplicaId source, ByteSpan message);
  virtual void handle_memnode_message(protocol::MemnodeId source, ByteSpan message);
  // Replaces handle_peer_message() where another thread has run verify_record_chain() on the
  // response's records. `digests` is empty if that failed.
  void handle_fetch_response(protocol::ReplicaId source, const protocol::FetchResponse& response,
                             std::span<const protocol::Digest> digests);

  // Runs due timers, and sends proposals and votes. Cheap when there is nothing to do.
  virtual void finish_pass();

  // Call after a pass's messages have left. Hashes part of the blocks whose digests the lanes have
  // left to the core. Returns how many of their bytes it has hashed or dropped since the last call.
  // Unless that is 0, the next pass is due at once.
  std::size_t hash_blocks();

  // Without input, the next pass is due at this time. A much later one counts as an own pause.
  [[nodiscard]] virtual MonotonicTime get_next_deadline() const;
  // Status::is_live, cheap enough for every pass.
  [[nodiscard]] bool is_live() const;
  [[nodiscard]] virtual Status get_status() const;

 private:
  class Components;
  std::unique_ptr<Components> components_;
};

}  // namespace slotlog::consensus
