#include "consensus/core.h"

#include "consensus/components.h"

namespace slotlog::consensus {

Core::Core(const Settings& settings, const Authenticator& authenticator, Store& store,
           const StoredState& stored_state, Environment& environment)
    : components_(std::make_unique<Components>(settings, authenticator, store, stored_state,
                                               environment)) {}

Core::~Core() = default;

void Core::set_time(MonotonicTime now, WallTime wall_time) {
  Context& context = components_->context;
  if (context.sync_gate) {
    context.sync_gate->release_messages(now);
    // No peer can answer a held message, so a slow sync counts as this replica's own pause.
    if (context.has_slow_sync()) context.clock.skip_time(now);
  }
  context.clock.set_time(now, context.timeout / 8);
  context.wall_clocks.set_system_time(wall_time);
  context.log_clock.advance_time();
}

void Core::set_suspended_time(Duration suspended_time) {
  components_->context.wall_clocks.set_suspended_time(suspended_time);
}

void Core::handle_lane_report(LaneId source, ByteSpan report) {
  components_->route_lane_report(source, report);
}

void Core::handle_due_timer(LogIndex applied_index) {
  if (applied_index != get_last_index(components_->ledger.get_tip())) return;
  components_->context.send_to_lane(LaneId{0}, RequestTick{applied_index});
}

void Core::handle_signature_job(const SignatureJob& job) {
  components_->signed_path.handle_job(job);
}

void Core::handle_link_event(ReplicaId peer, LinkEvent event) {
  if (event == LinkEvent::kClosed) {
    components_->detector.handle_disconnect(peer);
  } else if (event == LinkEvent::kNewLogLink) {
    components_->catch_up.handle_new_link(peer);
  } else {
    components_->context.report_fault(peer, "it forged a ring record");
  }
}

void Core::clear_commit_claims() { components_->clear_commit_claims(); }

void Core::handle_peer_message(ReplicaId source, ByteSpan message) {
  components_->route_peer_message(source, message);
}

void Core::handle_memnode_message(MemnodeId source, ByteSpan message) {
  components_->route_memnode_message(source, message);
}

void Core::handle_fetch_response(ReplicaId source, const FetchResponse& response,
                                 std::span<const Digest> digests) {
  components_->catch_up.handle_response(source, response, digests);
}

void Core::finish_pass() {
  components_->finish_pass();
  if (SyncQueue* queue = components_->context.sync_queue) queue->submit_group();
}

std::size_t Core::hash_blocks() { return components_->lanes.hash_blocks(); }

MonotonicTime Core::get_next_deadline() const {
  return components_->context.clock.get_real_deadline();
}

bool Core::is_live() const { return components_->get_unavailable_reason().empty(); }

Status Core::get_status() const { return components_->get_status(); }

}  // namespace slotlog::consensus
