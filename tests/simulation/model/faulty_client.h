#pragma once

#include "protocol/client_messages.h"
#include "simulation/model/process.h"

namespace slotlog::simulation {

// A firm that sends different versions of its orders to different subsets of the replicas, signed,
// unsigned or badly signed, in differently split batches, with gaps, replays and competing opens.
// It reads the committed log, so that many of its orders are the next in their session.
class FaultyClient final : public Process {
 public:
  FaultyClient(World& world, protocol::FirmId firm) : Process(world, make_address(firm)) {}

  // Scripted scenarios turn the random requests off, and send their own.
  void set_random(bool is_random) { is_random_ = is_random; }
  void send_unsigned_order(protocol::ReplicaId replica, const protocol::Order& order);
  void send_batch(protocol::ReplicaId replica, std::span<const protocol::Order> orders);
  // `orders` are consecutive.
  void send_signed_orders(protocol::ReplicaId replica, std::span<const protocol::Order> orders,
                          bool is_signature_valid = true);

 private:
  void create_state() override {}
  void destroy_state() override {}
  void run_pass(std::deque<Envelope>& inbox) override;
  [[nodiscard]] MonotonicTime get_next_deadline() const override;

  void send_random_requests();
  // Singly, or in one or two batches.
  void send_unsigned_orders(protocol::ReplicaId replica, std::span<const protocol::Order> orders,
                            std::size_t split_index);
  [[nodiscard]] protocol::Order draw_first_order();
  [[nodiscard]] std::vector<protocol::Order> draw_version(protocol::Order first, std::size_t count);
  void attach_slot(protocol::ReplicaId replica, protocol::SessionId session);

  bool is_random_ = true;
  std::uint64_t batch_count_ = 0;
  MonotonicTime next_request_time_;
};

}  // namespace slotlog::simulation
