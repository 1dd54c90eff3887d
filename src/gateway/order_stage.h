#pragma once

#include <atomic>
#include <map>
#include <unordered_map>
#include <vector>

#include "gateway/order_session.h"

namespace slotlog::gateway {

// The thread that submits all connections' orders through one Client, so that they share its links
// and batches.
class OrderStage {
 public:
  // The arguments must outlive the stage.
  OrderStage(const GatewayOptions& options, const SessionNames& session_names, Queues& queues);

  // Throws RecoveryError once the cluster has a new generation.
  void run_pass();
  // Both are thread-safe.
  void wake() { context_.client.wake(); }
  // Whether every session has ended in the log since shut_down().
  [[nodiscard]] bool has_shut_down() const { return has_shut_down_.load(); }

  // The tasks. See OrderSession.
  void start_login(Login login);
  void confirm_login(ConnectionId id);
  void submit_orders(ConnectionId id, ByteSpan packets);
  void end_input(ConnectionId id, const Disconnection& disconnection);
  void abort_input(ConnectionId id, const Disconnection& disconnection, std::size_t unread_bytes);
  // Closes the user's connections, present or later, whose lookup preceded `index`.
  void disconnect_user(const std::string& username, protocol::LogIndex index);
  // Closes every present and later connection.
  void shut_down();

 private:
  struct Entry {
    OrderSession session;
    bool is_waiting = false;
  };

  template <class Update>
  void update_session(ConnectionId id, const Update& update);
  void schedule_entry(Entry& entry);
  void check_disconnection(OrderSession& session) const;
  void replace_other_logins(OrderSession& session);
  // Tells the workers the log indexes of the orders whose answers they time.
  void report_samples();
  void step_waiting_sessions();
  void remove_session(const Login& login);
  void handle_timers(MonotonicTime now);

  Queues* queues_;
  OrderContext context_;
  std::unordered_map<ConnectionId, Entry> entries_;
  std::multimap<SessionSlot, ConnectionId> ids_by_slot_;
  std::multimap<std::string, ConnectionId> ids_by_username_;
  std::unordered_map<std::string, protocol::LogIndex> disconnection_indexes_;
  // The least recently served comes first, because the first ones take all free capacity of a
  // shared link.
  std::vector<Entry*> waiting_entries_;
  // Those that have submitted an order in the current pass.
  std::vector<Entry*> served_entries_;
  MonotonicTime timer_time_{};
  // Of cluster.toml, when its generation was last checked.
  std::filesystem::file_time_type config_write_time_;
  bool is_shutting_down_ = false;
  std::atomic<bool> has_shut_down_ = false;
};

}  // namespace slotlog::gateway
