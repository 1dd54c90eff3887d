#pragma once

#include "consensus/lane/lane_context.h"
#include "consensus/orders/pending_orders.h"

namespace slotlog::consensus {

// Tells the leader which orders a follower holds: each new one, all of them at the start of a view,
// and again those of a session that makes no progress.
class EchoSender {
 public:
  EchoSender(LaneContext& context, PendingOrders& pending) : context_(context), pending_(pending) {}

  [[nodiscard]] bool is_echoing() const {
    return context_.is_sealed_member() && !context_.is_leader();
  }

  // Starts again with every held version, as a new view or command count requires.
  void restart_echoes();
  void repeat_all_echoes() { first_echo_index_ = 0; }
  // Requires a sealed member and a held version. The leader's echoes go to its followers.
  void add_echo(const PendingOrder& version);
  // Sends nothing within `spacing` of the previous echoes.
  void send_echoes(Duration spacing);
  void repeat_echoes(bool is_busy);

 private:
  struct EchoList {
    std::size_t size = 0;
    std::array<std::byte, kMaxBlockOrderCount * kOrderDescriptorSize> descriptors{};
  };

  // Every version on a follower is held. Returns the number echoed.
  std::size_t echo_slot(SessionSlot slot, std::size_t limit);
  void continue_first_echoes();
  void repeat_stalled_echoes();
  void flush_echoes(bool is_first);

  LaneContext& context_;
  PendingOrders& pending_;
  // The next slot whose orders from before this view are still to be echoed.
  std::optional<std::size_t> first_echo_index_;
  std::size_t repeat_index_ = 0;
  MonotonicTime last_send_time_;
  MonotonicTime last_repeat_time_;
  // Indexed by Echo::is_first.
  std::array<EchoList, 2> lists_;
};

}  // namespace slotlog::consensus
