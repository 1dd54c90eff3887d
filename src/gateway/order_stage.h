#pragma once

#include <atomic>
#include <map>
#include <unordered_map>
#include <vector>

#include "gateway/order_session.h"

namespace slotlog::gateway {

// A thread that submits the orders of one group's connections through one Client, so that they
// share its links and batches.
class OrderStage {
 public:
  // The arguments must outlive the stage.
  OrderStage(const GatewayOptions& options, const SessionNames& session_names, SessionUsers& users,
             Queues& queues, std::size_t group);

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
  // The stage has been given every disconnection that a query at `query_time` has found.
  void confirm_users(MonotonicTime query_time);
  // Closes every present and later connection.
  void shut_down();

 private:
  struct Entry {
    OrderSession session;
    bool is_waiting = false;
  };

  void detect_pause(MonotonicTime now);
  template <class Update>
  void update_session(ConnectionId id, const Update& update);
  void schedule_entry(Entry& entry);
  void check_disconnection(OrderSession& session) const;
  void replace_other_logins(OrderSession& session);
  // Aborts the connections of `ids` that arrived before `login`. Returns false if one arrived
  // later.
  template <class Iterator>
  bool replace_earlier_logins(std::pair<Iterator, Iterator> ids, const Login& login);
  void handle_login_of_group(std::size_t group, const Login& login);
  // Calls `task(stage)` on the order stage of another group.
  template <class Task>
  void post_to_group(std::size_t group, Task task);
  // Tells the workers the log indexes of the orders whose answers they time.
  void report_samples();
  void step_waiting_sessions();
  void remove_session(const Login& login);
  void handle_timers(MonotonicTime now);

  Queues* all_queues_;
  std::size_t group_;
  GroupQueues* queues_;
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
  // Of the latest detect_pause().
  MonotonicTime activity_time_ = MonotonicTime::clock::now();
  // Of cluster.toml, when its generation was last checked.
  std::filesystem::file_time_type config_write_time_;
  bool is_shutting_down_ = false;
  std::atomic<bool> has_shut_down_ = false;
};

}  // namespace slotlog::gateway
