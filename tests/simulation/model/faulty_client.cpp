#include "simulation/model/faulty_client.h"

namespace slotlog::simulation {
namespace {

using namespace protocol;

// Few versions, so that replicas sometimes hold the same one.
constexpr std::array<std::array<std::byte, kSessionNonceSize>, 3> kPayloads{
    {{std::byte{1}}, {std::byte{2}}, {std::byte{3}}}};

}  // namespace

void FaultyClient::run_pass(std::deque<Envelope>& inbox) {
  inbox.clear();
  if (get_time() < get_next_deadline()) return;
  // A long silence lets every timer that its last requests started expire.
  const int interval_factor = world_.random.draw_chance(10) ? 50 : 3;
  next_request_time_ = get_time() + world_.random.draw_duration(
                                        {}, interval_factor * world_.parameters.order_interval);
  send_random_requests();
}

MonotonicTime FaultyClient::get_next_deadline() const {
  return is_random_ ? next_request_time_ : MonotonicTime::max();
}

void FaultyClient::send_random_requests() {
  Random& random = world_.random;
  const Order first = draw_first_order();
  const std::size_t count = random.draw_between(1, 3);
  std::vector<Order> orders = draw_version(first, count);
  // Correct orders make the firm direct.
  std::size_t split_index = random.draw_below(5);
  if (random.draw_chance(30)) {
    for (const ReplicaId replica : kReplicaIds) {
      if (random.draw_chance(10)) split_index = random.draw_below(5);
      send_unsigned_orders(replica, orders, split_index);
    }
    return;
  }
  const std::uint64_t signed_percent = random.draw_element(std::array{0, 0, 50, 100});
  for (const ReplicaId replica : kReplicaIds) {
    if (random.draw_chance(25)) continue;
    if (random.draw_chance(20)) orders = draw_version(first, random.draw_between(1, 3));
    if (random.draw_chance(signed_percent)) {
      send_signed_orders(replica, orders, random.draw_chance(90));
    } else {
      if (random.draw_chance(30)) split_index = random.draw_below(5);
      std::vector<Order> mixed = orders;
      if (random.draw_chance(10)) mixed.push_back(draw_version(draw_first_order(), 1).front());
      if (random.draw_chance(5)) std::ranges::reverse(mixed);
      send_unsigned_orders(replica, mixed, split_index);
    }
    if (random.draw_chance(5)) {
      send_message<ClientRequest>(make_address(replica),
                                  SessionQuery{get_slot(first.session), true});
    }
  }
}

Order FaultyClient::draw_first_order() {
  Random& random = world_.random;
  const SessionSlot slot = make_session_slot(FirmId{address_.index}, random.draw_chance(20));
  const Checker::SlotState state = world_.checker.get_slot_state(slot);
  std::uint64_t generation = state.generation;
  std::uint64_t sequence = state.sequence + 1;
  if (!state.is_open || random.draw_chance(10)) {
    ++generation;
    sequence = 0;
  }
  if (random.draw_chance(10)) generation = random.draw_below(generation + 3);
  if (random.draw_chance(20)) sequence = random.draw_below(sequence + 4);
  if (random.draw_chance(3)) sequence += kSessionWindow - random.draw_below(3);
  if (random.draw_chance(1)) sequence = -1ULL - random.draw_below(3);
  return {make_session_id(slot, generation), sequence};
}

std::vector<Order> FaultyClient::draw_version(Order first, std::size_t count) {
  std::vector<Order> orders(count, first);
  for (std::size_t offset = 0; offset < count; ++offset) {
    Order& order = orders[offset];
    order.sequence += offset;
    order.payload = kPayloads[world_.random.draw_below(kPayloads.size())];
    if (order.sequence == 0) {
      order.type = EntryType::kSessionOpen;
    } else if (world_.random.draw_chance(5)) {
      order.type = EntryType::kSessionClose;
      order.payload = {};
    }
  }
  return orders;
}

void FaultyClient::attach_slot(ReplicaId replica, SessionId session) {
  send_message<ClientRequest>(make_address(replica), Attach{get_slot(session)});
}

void FaultyClient::send_unsigned_order(ReplicaId replica, const Order& order) {
  world_.checker.record_submission(order);
  attach_slot(replica, order.session);
  send_message<ClientRequest>(make_address(replica), order);
}

void FaultyClient::send_batch(ReplicaId replica, std::span<const Order> orders) {
  ByteVector encoded;
  for (const Order& order : orders) {
    world_.checker.record_submission(order);
    attach_slot(replica, order.session);
    append_value(encoded, order);
  }
  send_message<ClientRequest>(make_address(replica), OrderBatch{++batch_count_, encoded});
}

void FaultyClient::send_unsigned_orders(ReplicaId replica, std::span<const Order> orders,
                                        std::size_t split_index) {
  // A replica refuses an open in a batch, and the session would then never start.
  if (split_index == 0 || (orders.front().sequence == 0 && world_.random.draw_chance(90))) {
    for (const Order& order : orders) send_unsigned_order(replica, order);
    return;
  }
  send_batch(replica, orders.first(std::min(split_index, orders.size())));
  if (split_index < orders.size()) send_batch(replica, orders.subspan(split_index));
}

void FaultyClient::send_signed_orders(ReplicaId replica, std::span<const Order> orders,
                                      bool is_signature_valid) {
  ByteVector encoded;
  std::vector<Digest> digests;
  for (const Order& order : orders) {
    world_.checker.record_submission(order);
    append_value(encoded, order);
    digests.push_back(compute_order_digest(order));
  }
  SignedOrders message{orders[0].session, orders[0].sequence,
                       static_cast<std::uint32_t>(orders.size()), encoded,
                       authenticator_.sign_orders(digests)};
  if (!is_signature_valid) message.signature[0] ^= std::byte{1};
  attach_slot(replica, message.session);
  send_message<ClientRequest>(make_address(replica), message);
}

}  // namespace slotlog::simulation
