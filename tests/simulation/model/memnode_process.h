#pragma once

#include "memnode/memory_node.h"
#include "simulation/model/process.h"

namespace slotlog::simulation {

// The real memory node, with its state file and shutdown record.
class MemnodeProcess final : public Process, private memnode::Environment {
 public:
  MemnodeProcess(World& world, protocol::MemnodeId id) : Process(world, make_address(id)) {}

  void shut_down();
  void cut_power();
  // Kills the process and destroys all of its state.
  void erase_state();
  void set_clock_offset(Duration offset) { clock_offset_ = offset; }

  [[nodiscard]] bool is_blank() const { return !live_state_ && !shutdown_record_; }
  [[nodiscard]] const memnode::NodeState& get_live_state() const { return live_state_.value(); }

 private:
  void create_state() override;
  void destroy_state() override { node_.reset(); }
  void run_pass(std::deque<Envelope>& inbox) override;
  [[nodiscard]] MonotonicTime get_next_deadline() const override;

  void save_state(const memnode::NodeState& state) override;
  void send_to_replica(protocol::ReplicaId replica, ByteSpan message) override;
  void send_to_node(protocol::MemnodeId node, ByteSpan message) override;
  [[nodiscard]] WallTime get_wall_time() const override {
    return kWallTimeOrigin + get_time().time_since_epoch() + clock_offset_;
  }

  std::optional<memnode::NodeState> live_state_;
  std::optional<memnode::NodeState> shutdown_record_ = memnode::NodeState{};
  std::unique_ptr<memnode::MemoryNode> node_;
  Duration clock_offset_{};
};

}  // namespace slotlog::simulation
