#include "adversary/behaviors/byzantine_replica.h"

namespace slotlog::adversary {

using namespace protocol;

namespace {

constexpr Duration kPublishInterval = std::chrono::milliseconds(1);

Options add_initial_register(Options options, const StoredState& state) {
  options.initial_register = {state.buffer_epoch, state.view_record.seal,
                              state.view_record.certificate};
  return options;
}

}  // namespace

ByzantineCore::ByzantineCore(Plan& plan, const consensus::Settings& settings,
                             const Authenticator& authenticator, Store& store,
                             const StoredState& stored_state, Environment& environment)
    : InterceptedEnvironment(add_initial_register(plan.get_options(), stored_state), settings.id,
                             authenticator, environment),
      Core(settings, authenticator, store, stored_state, *this),
      plan_(plan) {}

void ByzantineCore::set_time(MonotonicTime now, WallTime wall_time) {
  if (!plan_.get_options().behaviors.empty()) {
    const consensus::Status status = Core::get_status();
    interceptor_.begin_pass(now, status);
    const std::pair state(status.view, status.path);
    if (std::exchange(published_state_, state) != state ||
        now >= publish_time_ + kPublishInterval) {
      publish_time_ = now;
      plan_.set_status(status);
    }
    if (plan_.is_triggered()) interceptor_.start_misbehaving();
  }
  Core::set_time(now, wall_time);
}

void ByzantineCore::handle_peer_message(ReplicaId source, ByteSpan message) {
  if (const auto filtered = interceptor_.filter_peer_message(source, message)) {
    Core::handle_peer_message(source, *filtered);
  }
}

void ByzantineCore::handle_memnode_message(MemnodeId source, ByteSpan message) {
  if (const auto filtered = interceptor_.filter_memnode_message(source, message)) {
    Core::handle_memnode_message(source, *filtered);
  }
}

void ByzantineCore::finish_pass() {
  Core::finish_pass();
  interceptor_.finish_pass();
}

MonotonicTime ByzantineCore::get_next_deadline() const {
  return std::min(Core::get_next_deadline(), interceptor_.get_next_deadline());
}

// A behavior may raise the register's epoch itself, and a liar does not exit.
consensus::Status ByzantineCore::get_status() const {
  consensus::Status status = Core::get_status();
  status.is_superseded &= !plan_.is_triggered();
  return status;
}

ByzantineLane::ByzantineLane(const Plan& plan, const consensus::Settings& settings, LaneId id,
                             const Authenticator& authenticator, BlockStore& store,
                             const SessionTable& table, LaneEnvironment& environment)
    : InterceptedLaneEnvironment(plan.get_options(), settings.id, authenticator, environment),
      Lane(settings, id, authenticator, store, table, *this),
      plan_(plan),
      peer_(list_peers(settings.id)[0]) {}

void ByzantineLane::set_time(MonotonicTime now) {
  if (plan_.is_triggered()) {
    const std::uint64_t version = plan_.get_status_version();
    if (std::exchange(status_version_, version) != version) core_status_ = plan_.get_status();
    interceptor_.begin_pass(now, core_status_);
    interceptor_.start_misbehaving();
  }
  Lane::set_time(now);
}

void ByzantineLane::handle_order(const Order& order, const Digest& digest) {
  if (interceptor_.filter_order(order, digest)) Lane::handle_order(order, digest);
}

void ByzantineLane::handle_batch(const consensus::ReceivedBatch& batch) {
  consensus::ReceivedBatch filtered = batch;
  const bool is_split = interceptor_.splits_batch(batch);
  ByteSpan orders = batch.record.orders;
  Order order;
  for (std::size_t index = 0; read_unchecked_order(orders, order); ++index) {
    if (batch.refused_orders[index]) continue;
    if (is_split) {
      handle_order(order, compute_order_digest(order));
    } else if (!interceptor_.filter_order(order, compute_order_digest(order))) {
      filtered.refused_orders.set(index);
    }
  }
  if (!is_split) Lane::handle_batch(filtered);
}

void ByzantineLane::handle_signed_orders(const SignedOrders& orders) {
  if (interceptor_.filter_signed_orders(orders)) Lane::handle_signed_orders(orders);
}

void ByzantineLane::handle_peer_message(ReplicaId source, ByteSpan message) {
  if (const auto filtered = interceptor_.filter_peer_message(source, message)) {
    Lane::handle_peer_message(source, *filtered);
  }
}

void ByzantineLane::finish_pass() {
  for (const ByteVector& bytes : interceptor_.take_released_orders()) {
    visit_list<Order>(bytes, [this](const Order& order) {
      Lane::handle_order(order, compute_order_digest(order));
    });
  }
  if (const auto report = interceptor_.end_direct_firms())
    Lane::handle_peer_message(peer_, *report);
  Lane::finish_pass();
  interceptor_.finish_pass();
}

MonotonicTime ByzantineLane::get_next_deadline() const {
  return std::min(Lane::get_next_deadline(), interceptor_.get_next_deadline());
}

}  // namespace slotlog::adversary
