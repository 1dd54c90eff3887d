#include "batch_behaviors.h"

#include <algorithm>
#include <thread>

namespace slotlog::faulty_client {
namespace {

using namespace protocol;
using client::BatchNumber;

constexpr std::size_t kOrdersPerBatch = 4;
// The correct batches in between make the firm direct.
constexpr BatchNumber kFaultInterval = 16;
// Sets the numbers of added batches apart from the session's own.
constexpr BatchNumber kAddedFlag = BatchNumber{1} << (8 * sizeof(BatchNumber) - 1);

// One faulty batch on its way to one replica.
struct Transmission {
  void send_orders(BatchNumber batch_number, std::span<const Order> batch_orders) const {
    ByteVector encoded;
    for (const Order& order : batch_orders) append_value(encoded, order);
    ByteVector buffer;
    link->send(encode_message<ClientRequest>(OrderBatch{batch_number, encoded}, buffer));
  }
  [[nodiscard]] std::span<Order> get_first_half() {
    return std::span(orders).first(kOrdersPerBatch / 2);
  }
  [[nodiscard]] std::span<Order> get_second_half() {
    return std::span(orders).last(kOrdersPerBatch / 2);
  }

  link::Link* link;
  BatchNumber number;
  std::vector<Order> orders;
  // The replicas take turns.
  bool is_target;
};

bool submit_batch(FaultyFirm& firm, void (*send_faulty_batch)(Transmission&)) {
  firm.set_batch_filter([=](ReplicaId replica, link::Link& link, const OrderBatch& batch) {
    Transmission transmission{
        &link, batch.number, {}, replica == kReplicaIds[batch.number / kFaultInterval % 3]};
    visit_list<Order>(batch.orders,
                      [&](const Order& order) { transmission.orders.push_back(order); });
    if ((batch.number + 1) % kFaultInterval != 0 || transmission.orders.size() != kOrdersPerBatch) {
      return false;
    }
    send_faulty_batch(transmission);
    return true;
  });
  if (firm.get_session().get_outstanding_count() > 0) return false;
  // Keeps the log short enough for a test to compare.
  std::this_thread::sleep_for(std::chrono::microseconds(500));
  for (std::size_t count = 0; count < kOrdersPerBatch; ++count) {
    firm.get_session().submit_order(ByteVector(64), 0);
  }
  return true;
}

}  // namespace

bool split_batches(FaultyFirm& firm, std::uint64_t /*step*/) {
  return submit_batch(firm, [](Transmission& batch) {
    if (!batch.is_target) return batch.send_orders(batch.number, batch.orders);
    batch.send_orders(batch.number, batch.get_first_half());
    batch.send_orders(batch.number | kAddedFlag, batch.get_second_half());
  });
}

bool repeat_batches(FaultyFirm& firm, std::uint64_t /*step*/) {
  return submit_batch(firm, [](Transmission& batch) {
    if (batch.is_target) batch.send_orders(batch.number | kAddedFlag, batch.get_second_half());
    batch.send_orders(batch.number, batch.orders);
    batch.send_orders(batch.number, batch.orders);
    if (!batch.is_target) batch.send_orders(batch.number | kAddedFlag, batch.get_second_half());
  });
}

bool reorder_batches(FaultyFirm& firm, std::uint64_t /*step*/) {
  return submit_batch(firm, [](Transmission& batch) {
    for (const std::span<Order> half : {batch.get_second_half(), batch.get_first_half()}) {
      if (batch.is_target) std::ranges::reverse(half);
      batch.send_orders(batch.number | kAddedFlag, half);
    }
  });
}

bool equivocate_batches(FaultyFirm& firm, std::uint64_t /*step*/) {
  return submit_batch(firm, [](Transmission& batch) {
    const ByteVector payload(64, std::byte{1});
    if (batch.is_target) batch.orders.back().payload = payload;
    batch.send_orders(batch.number, batch.orders);
  });
}

bool add_invalid_orders(FaultyFirm& firm, std::uint64_t /*step*/) {
  return submit_batch(firm, [](Transmission& batch) {
    Order empty = batch.orders.back();
    empty.payload = {};
    Order foreign = batch.orders.back();
    const FirmId next_firm{get_value(get_firm(foreign.session)) + 1};
    foreign.session = make_session_id(make_session_slot(next_firm, 0), 1);
    batch.orders.insert(batch.orders.end() - 1, {empty, foreign});
    batch.send_orders(batch.number | kAddedFlag, batch.orders);
  });
}

}  // namespace slotlog::faulty_client
