#include "simulation/model/memnode_process.h"

namespace slotlog::simulation {

void MemnodeProcess::shut_down() {
  if (!is_running()) return;
  trace_event("shuts down");
  kill_process();
  shutdown_record_ = std::exchange(live_state_, std::nullopt);
}

void MemnodeProcess::cut_power() {
  trace_event("loses power");
  kill_process();
  if (!world_.parameters.is_buffer_on_disk) live_state_.reset();
}

void MemnodeProcess::erase_state() {
  trace_event("loses its state");
  kill_process();
  live_state_.reset();
  shutdown_record_.reset();
}

void MemnodeProcess::create_state() {
  if (shutdown_record_) live_state_ = std::exchange(shutdown_record_, std::nullopt);
  memnode::Environment& environment = *this;
  node_ = std::make_unique<memnode::MemoryNode>(address_.get_memnode_id(),
                                                world_.random.draw_bytes<protocol::StartNonce>(),
                                                live_state_, authenticator_, environment);
}

void MemnodeProcess::run_pass(std::deque<Envelope>& inbox) {
  for (; !inbox.empty(); inbox.pop_front()) {
    const auto& [source, destination, bytes, lane, queue_delay] = inbox.front();
    if (!source.is_replica()) {
      node_->handle_node_message(source.get_memnode_id(), bytes);
    } else if (node_->can_accept_message(source.get_replica_id())) {
      node_->handle_replica_message(source.get_replica_id(), bytes, get_time());
    } else {
      break;
    }
  }
  node_->finish_pass(get_time());
}

MonotonicTime MemnodeProcess::get_next_deadline() const { return node_->get_next_deadline(); }

void MemnodeProcess::save_state(const memnode::NodeState& state) {
  count_effect();
  if (!live_state_) trace_event("has rejoined");
  live_state_ = state;
}

void MemnodeProcess::send_to_replica(protocol::ReplicaId replica, ByteSpan message) {
  send_bytes(make_address(replica), message);
}

void MemnodeProcess::send_to_node(protocol::MemnodeId node, ByteSpan message) {
  send_bytes(make_address(node), message);
}

}  // namespace slotlog::simulation
