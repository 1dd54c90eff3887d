#include "gateway/order_stage.h"

#include <spdlog/spdlog.h>

#include "gateway/output_stage.h"
#include "gateway/worker.h"

namespace slotlog::gateway {
namespace {

// How often a session tries again while it waits for what no event announces, such as a rate limit.
constexpr Duration kRetryInterval = std::chrono::milliseconds(1);
// Well below the silence after which the replicas report a gateway as unreachable.
constexpr Duration kMaxPassInterval = std::chrono::seconds(1);

// After a recovery the replicas reject every session of this process. Its exit lets a supervisor
// start one with the new cluster.toml.
void check_generation(const Client& client) try {
  const auto recovery = client.find_recovery(client.get_cluster_generation());
  if (!recovery || recovery->cluster_generation == 0) return;
  throw RecoveryError(
      fmt::format("`slotlog recover` has started cluster generation {}: restart the gateway",
                  recovery->cluster_generation),
      *recovery);
} catch (const InputError& error) {
  spdlog::warn("{}", error.what());
} catch (const std::system_error& error) {
  spdlog::warn("{}", error.what());
}

template <class Key>
void erase_id(std::multimap<Key, ConnectionId>& ids, const Key& key, ConnectionId id) {
  auto position = ids.lower_bound(key);
  while (position->second != id) ++position;
  ids.erase(position);
}

// The worker of an earlier connection decides whether its waiting orders are submitted. The new
// login waits for the end of that session.
void abort_replaced_connection(const OrderSession& session) {
  const ConnectionAddress& address = session.get_login().address;
  Worker::post_update(address.queues->from_orders, address.id,
                      [](Connection& connection) { connection.abort_connection(kReplacedLogin); });
}

}  // namespace

OrderStage::OrderStage(const GatewayOptions& options, const SessionNames& session_names,
                       SessionUsers& users, Queues& queues, std::size_t group)
    : all_queues_(&queues),
      group_(group),
      queues_(&queues.at(group)),
      context_(options, session_names, users) {
  queues_->acceptor_to_orders.set_target(*this);
  queues_->monitor_to_orders.set_target(*this);
  for (TaskQueue<OrderStage>& queue : queues_->groups_to_orders) queue.set_target(*this);
  for (WorkerQueues& worker : queues_->workers) worker.to_orders.set_target(*this);
}

void OrderStage::run_pass() {
  context_.client.wait(waiting_entries_.empty() ? kTimerInterval : kRetryInterval);
  const MonotonicTime now = MonotonicTime::clock::now();
  detect_pause(now);
  report_samples();
  context_.sessions.release_ended_sessions();
  step_waiting_sessions();
  for (WorkerQueues& worker : queues_->workers) worker.to_orders.run_tasks();
  context_.client.flush();
  queues_->acceptor_to_orders.run_tasks();
  queues_->monitor_to_orders.run_tasks();
  for (TaskQueue<OrderStage>& queue : queues_->groups_to_orders) queue.run_tasks();
  if (now >= timer_time_) handle_timers(now);
  for (WorkerQueues& worker : queues_->workers) {
    worker.from_orders.flush_tasks();
    worker.orders_to_output.flush_tasks();
  }
  if (is_shutting_down_ && context_.sessions.is_empty()) has_shut_down_ = true;
}

void OrderStage::detect_pause(MonotonicTime now) {
  if (now - std::exchange(activity_time_, now) > kMaxPassInterval) context_.pause_end_time = now;
}

template <class Update>
void OrderStage::update_session(ConnectionId id, const Update& update) {
  const auto position = entries_.find(id);
  if (position == entries_.end() || position->second.session.is_closed()) return;
  update(position->second.session);
  schedule_entry(position->second);
}

void OrderStage::schedule_entry(Entry& entry) {
  if (entry.session.is_waiting() && !std::exchange(entry.is_waiting, true)) {
    waiting_entries_.push_back(&entry);
  }
}

void OrderStage::start_login(Login login) {
  const ConnectionId id = login.address.id;
  if (login.account.slot) ids_by_slot_.emplace(*login.account.slot, id);
  ids_by_username_.emplace(login.account.username, id);
  entries_.emplace(id, Entry{OrderSession(context_, std::move(login))});
  update_session(id, [this](OrderSession& session) {
    if (is_shutting_down_) return session.close_connection(kShutdown);
    check_disconnection(session);
    session.check_session_name();
    replace_other_logins(session);
    session.run_step();
  });
}

template <class Task>
void OrderStage::post_to_group(std::size_t group, Task task) {
  TaskQueue<OrderStage>& queue = (*all_queues_)[group].groups_to_orders[group_];
  queue.post_task(std::move(task));
  queue.flush_tasks();
}

template <class Iterator>
bool OrderStage::replace_earlier_logins(std::pair<Iterator, Iterator> ids, const Login& login) {
  for (auto position = ids.first; position != ids.second; ++position) {
    const OrderSession& other = entries_.at(position->second).session;
    if (position->second == login.address.id || other.is_closed()) continue;
    if (other.get_login().arrival_time > login.arrival_time) return false;
    abort_replaced_connection(other);
  }
  return true;
}

void OrderStage::replace_other_logins(OrderSession& session) {
  if (session.is_closed()) return;
  const Login& login = session.get_login();
  const std::optional<SessionSlot>& slot = login.account.slot;
  if ((slot && !replace_earlier_logins(ids_by_slot_.equal_range(*slot), login)) ||
      !replace_earlier_logins(ids_by_username_.equal_range(login.account.username), login)) {
    return session.close_connection(kReplacedLogin);
  }
  // The user may have belonged to a firm of another group.
  for (std::size_t group = 0; group < all_queues_->size(); ++group) {
    if (group == group_) continue;
    post_to_group(group, [origin = group_, login](OrderStage& stage) {
      stage.handle_login_of_group(origin, login);
    });
  }
}

void OrderStage::handle_login_of_group(std::size_t group, const Login& login) {
  if (replace_earlier_logins(ids_by_username_.equal_range(login.account.username), login)) return;
  post_to_group(group, [id = login.address.id](OrderStage& stage) {
    stage.update_session(id,
                         [](const OrderSession& session) { abort_replaced_connection(session); });
  });
}

void OrderStage::confirm_login(ConnectionId id) {
  update_session(id, [](OrderSession& session) { session.confirm_login(); });
}

void OrderStage::submit_orders(ConnectionId id, ByteSpan packets) {
  // The packets may have arrived during a pause that began within this pass.
  detect_pause(MonotonicTime::clock::now());
  update_session(id, [packets](OrderSession& session) { session.submit_orders(packets); });
}

void OrderStage::end_input(ConnectionId id, const Disconnection& disconnection) {
  update_session(id, [&](OrderSession& session) { session.end_input(disconnection); });
}

void OrderStage::abort_input(ConnectionId id, const Disconnection& disconnection,
                             std::size_t unread_bytes) {
  update_session(
      id, [&](OrderSession& session) { session.close_connection(disconnection, unread_bytes); });
}

void OrderStage::disconnect_user(const std::string& username, protocol::LogIndex index) {
  disconnection_indexes_[username] = index;
  for (auto [position, end] = ids_by_username_.equal_range(username); position != end; ++position) {
    update_session(position->second,
                   [this](OrderSession& session) { check_disconnection(session); });
  }
}

void OrderStage::confirm_users(MonotonicTime query_time) {
  if (context_.pause_end_time <= query_time) context_.pause_end_time.reset();
}

void OrderStage::check_disconnection(OrderSession& session) const {
  const Account& account = session.get_login().account;
  const auto position = disconnection_indexes_.find(account.username);
  if (position != disconnection_indexes_.end() && position->second > account.lookup_index) {
    session.close_connection({Cause::kOperator, "an operator has disconnected the user"});
  }
}

void OrderStage::shut_down() {
  is_shutting_down_ = true;
  for (const auto& [id, entry] : entries_) abort_input(id, kShutdown, 0);
}

void OrderStage::report_samples() {
  for (const Outcome& outcome : context_.client.get_outcomes()) {
    if (!AnswerSampler::is_sampled(outcome.sequence) || !outcome.is_committed) continue;
    const auto position = entries_.find(ConnectionId{outcome.user_data});
    if (position == entries_.end()) continue;
    const ConnectionAddress& address = position->second.session.get_login().address;
    Worker::post_update(address.queues->from_orders, address.id, [outcome](Connection& connection) {
      connection.record_commit(outcome.sequence, outcome.index);
    });
  }
}

void OrderStage::step_waiting_sessions() {
  std::erase_if(waiting_entries_, [&](Entry* entry) {
    const bool is_served = entry->session.run_step();
    if (entry->session.is_closed()) {
      remove_session(entry->session.get_login());
      return true;
    }
    entry->is_waiting = entry->session.is_waiting();
    if (entry->is_waiting && is_served) served_entries_.push_back(entry);
    return !entry->is_waiting || is_served;
  });
  waiting_entries_.insert(waiting_entries_.end(), served_entries_.begin(), served_entries_.end());
  served_entries_.clear();
}

void OrderStage::remove_session(const Login& login) {
  const ConnectionId id = login.address.id;
  if (login.account.slot) erase_id(ids_by_slot_, *login.account.slot, id);
  erase_id(ids_by_username_, login.account.username, id);
  entries_.erase(id);
}

void OrderStage::handle_timers(MonotonicTime now) {
  timer_time_ = now + kTimerInterval;
  for (auto& [id, entry] : entries_) {
    entry.session.handle_timer(now);
    schedule_entry(entry);
  }
  std::error_code ignored_error;
  const auto write_time = std::filesystem::last_write_time(
      context_.options->cluster_directory / "cluster.toml", ignored_error);
  const bool has_config_changed = std::exchange(config_write_time_, write_time) != write_time;
  if (std::exchange(context_.has_rejected_session, false) || has_config_changed) {
    check_generation(context_.client);
  }
}

}  // namespace slotlog::gateway
