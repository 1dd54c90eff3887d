#pragma once

#include "consensus/lane/lane_context.h"
#include "consensus/orders/held_batches.h"

namespace slotlog::consensus {

// Tells the leader which orders a follower holds: each new one, all of them at the start of a view,
// and again those of a session that makes no progress.
class EchoSender {
 public:
  EchoSender(LaneContext& context, PendingOrders& pending, HeldBatches& batches)
      : context_(context),
        pending_(pending),
        batches_(batches),
        is_unechoed_(context.table.get_slot_count()) {}

  [[nodiscard]] bool is_echoing() const {
    return context_.is_sealed_member() && !context_.is_leader();
  }

  // Starts again with every held version, as a new view or command count requires.
  void restart_echoes();
  void repeat_all_echoes();
  // Also repeats those of the batches on the firm's links. `firm` may be any value.
  void repeat_firm_echoes(FirmId firm);
  // Requires a sealed member and a held version. The leader's echoes go to its followers.
  void add_echo(const PendingOrder& version);
  // Requires is_echoing().
  void add_batch_echo(const HeldBatch& batch);
  // Asks `follower` to echo the orders of these batches one by one. Does nothing if there is none.
  void return_batch_echoes(ReplicaId follower, ByteSpan descriptors);
  // Sends nothing within `spacing` of the previous echoes.
  void send_echoes(Duration spacing);
  void repeat_echoes(bool is_busy);

 private:
  enum class Kind : std::uint8_t { kFirst, kLater, kBatch };
  struct EchoList {
    std::size_t size = 0;
    std::array<std::byte, kMaxBlockOrderCount * kOrderDescriptorSize> descriptors{};
  };

  // Every version on a follower is held. Returns the number echoed.
  std::size_t echo_slot(SessionSlot slot, std::size_t limit);
  void continue_first_echoes();
  void repeat_stalled_echoes();
  void continue_batch_echoes();
  void add_descriptor(Kind kind, const OrderDescriptor& descriptor);
  void flush_echoes(Kind kind);

  LaneContext& context_;
  PendingOrders& pending_;
  HeldBatches& batches_;
  // A link may have an echo cursor.
  bool has_unechoed_batches_ = false;
  // The slots whose held versions are still to be echoed, and the next one to check.
  std::vector<bool> is_unechoed_;
  std::optional<std::size_t> first_echo_index_;
  std::size_t repeat_index_ = 0;
  MonotonicTime last_send_time_;
  MonotonicTime last_repeat_time_;
  // Indexed by Kind.
  std::array<EchoList, 3> lists_;
};

}  // namespace slotlog::consensus
