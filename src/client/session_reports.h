#pragma once

#include "base/time.h"
#include "protocol/client_messages.h"

namespace slotlog::client {

// What the cluster has decided about one session, as far as two replicas report it.
class SessionReports {
 public:
  // `own_session` has generation 0 until the session has opened.
  void add_report(protocol::ReplicaId replica, const protocol::SessionState& state,
                  protocol::SessionId own_session);
  // Keeps what two replicas have already agreed on.
  void forget_replica(protocol::ReplicaId replica);

  [[nodiscard]] protocol::LogIndex get_disconnect_index() const { return disconnect_index_; }
  [[nodiscard]] protocol::FirmStatus get_firm_status() const { return firm_status_; }
  [[nodiscard]] bool is_halted() const { return is_halted_; }
  [[nodiscard]] Duration get_order_interval() const { return order_interval_; }
  // The sequence of the session's close entry; 0 while it is open.
  [[nodiscard]] std::uint64_t get_close_sequence() const { return close_sequence_; }
  [[nodiscard]] std::uint32_t get_day_number() const { return day_number_; }

 private:
  void update_order_interval();

  protocol::FirmStatus firm_status_ = protocol::FirmStatus::kActive;
  bool is_halted_ = false;
  std::uint64_t close_sequence_ = 0;
  protocol::PerReplica<std::optional<bool>> halts_;
  protocol::LogIndex disconnect_index_{};
  protocol::PerReplica<std::optional<protocol::FirmStatus>> firm_statuses_;
  protocol::PerReplica<protocol::LogIndex> disconnect_indexes_;
  Duration order_interval_{};
  protocol::PerReplica<std::optional<std::uint64_t>> order_intervals_ns_;
  protocol::PerReplica<std::uint64_t> close_sequences_;
  std::uint32_t day_number_ = 0;
  protocol::PerReplica<std::uint32_t> day_numbers_;
};

}  // namespace slotlog::client
