#include "consensus/lane/lane.h"

#include "consensus/lane/lane_components.h"

namespace slotlog::consensus {

Lane::Lane(const Settings& settings, LaneId id, const Authenticator& authenticator,
           BlockStore& store, const SessionTable& table, LaneEnvironment& environment)
    : components_(
          std::make_unique<Components>(settings, id, authenticator, store, table, environment)) {}

Lane::~Lane() = default;

void Lane::set_time(MonotonicTime now) {
  components_->context.clock.set_time(now, components_->context.timeout / 8);
}

bool Lane::needs_orders() const { return !components_->context.is_far_behind; }

void Lane::handle_order(const Order& order, const Digest& digest) {
  // The gate charges for no order that is held.
  components_->admission.unpack_slot(get_slot(order.session));
  if (!components_->gate.admit_entry(order)) return;
  ++components_->context.status.arrival_count;
  components_->load.add_payload(order.payload.size());
  components_->admission.add_order(order, digest, /*is_signed=*/false);
  components_->delays.note_order(order);
}

void Lane::handle_batch(const ReceivedBatch& batch) { components_->add_batch(batch); }

void Lane::handle_signed_orders(const SignedOrders& orders) {
  components_->add_client_resend(orders);
}

void Lane::handle_session_query(const SessionQuery& query) {
  components_->answer_session_query(query);
}

void Lane::handle_link_loss(std::span<const SessionSlot> slots, bool is_key_void) {
  components_->sessions.note_link_loss(slots, is_key_void);
}

void Lane::handle_command(const CommandRequest& request) {
  components_->commands.add_command(components_->context.get_id(), request);
}

void Lane::handle_engine_record(const EngineRecord& record) {
  components_->log.request_reserve();
  components_->commands.add_own_record(record);
}

void Lane::handle_verification(VerificationId id, std::span<const Digest> order_digests,
                               std::uint64_t command_count) {
  components_->resends.handle_verification(id, order_digests, command_count);
}

void Lane::handle_peer_message(ReplicaId source, ByteSpan message) {
  components_->route_peer_message(source, message);
}

void Lane::handle_core_message(ByteSpan message) { components_->route_core_message(message); }

void Lane::finish_pass() { components_->finish_pass(); }

MonotonicTime Lane::get_next_deadline() const {
  return components_->context.clock.get_real_deadline();
}

std::uint64_t Lane::get_commit_count(SessionSlot slot) const {
  return components_->context.table.get_commit_count(slot);
}

void Lane::prefetch_slot(SessionSlot slot) const { components_->admission.prefetch_slot(slot); }

std::uint64_t Lane::get_generation(SessionSlot slot) const {
  const LaneContext& context = components_->context;
  return context.has_slot(slot) ? context.table.get_cursor(slot).generation : 0;
}

}  // namespace slotlog::consensus
