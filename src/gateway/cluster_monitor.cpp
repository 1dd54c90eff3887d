#include "gateway/cluster_monitor.h"

#include <spdlog/spdlog.h>

#include "base/errors.h"
#include "gateway/order_stage.h"
#include "gateway/user_name.h"

namespace slotlog::gateway {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(200);
constexpr Duration kQueryTimeout = std::chrono::seconds(1);

}  // namespace

ClusterMonitor::ClusterMonitor(const std::string& name, UserDirectory& users,
                               Statistics& statistics, Queues& queues)
    : users_(&users), statistics_(&statistics), queues_(&queues) {
  const auto is_printable = [](char value) { return value > ' ' && value <= '~'; };
  if (name.empty() || name.size() > kMaxNameSize || !std::ranges::all_of(name, is_printable)) {
    throw InputError(
        fmt::format("the gateway's name is '{}', expected 1 to {} ASCII characters without spaces",
                    name, kMaxNameSize));
  }
  copy_bytes(std::as_bytes(std::span(name)), report_.name.data());
  // `gateway-user` waits only for the gateways that have reported, and a login may come first.
  users_->send_report(report_);
}

void ClusterMonitor::run_pass() {
  const MonotonicTime query_time = MonotonicTime::clock::now();
  const std::optional<protocol::GatewayDisconnection> disconnection = query_disconnection();
  statistics_->is_cluster_reachable = disconnection.has_value();
  if (disconnection && disconnection->index > disconnection_index_) {
    // A starting gateway reads every disconnection, and must not count as unreachable meanwhile.
    report_progress();
    disconnection_index_ = disconnection->index;
    for (GroupQueues& group : *queues_) {
      ++pending_task_count_;
      group.monitor_to_orders.post_task([this, disconnection = *disconnection](OrderStage& stage) {
        stage.disconnect_user(format_user_name(disconnection.name), disconnection.index);
        --pending_task_count_;
      });
      group.monitor_to_orders.flush_tasks();
    }
    return;
  }
  // Connections outlast a missing or refused gateway key, but a timeout confirms nothing.
  const bool confirms_users = disconnection || !last_error_.empty();
  for (GroupQueues& group : *queues_) {
    if (!confirms_users) break;
    group.monitor_to_orders.post_task(
        [query_time](OrderStage& stage) { stage.confirm_users(query_time); });
    group.monitor_to_orders.flush_tasks();
  }
  report_progress();
  sleep_epoll_.wait_for_events(MonotonicTime::clock::now() + kPollInterval);
}

std::optional<protocol::GatewayDisconnection> ClusterMonitor::query_disconnection() try {
  const auto disconnection = users_->find_disconnection(disconnection_index_, kQueryTimeout);
  last_error_.clear();
  return disconnection;
} catch (const std::runtime_error& error) {
  if (std::exchange(last_error_, error.what()) != error.what()) {
    spdlog::warn("cannot query the replicas: {}", error.what());
  }
  return std::nullopt;
}

void ClusterMonitor::report_progress() {
  if (pending_task_count_ == 0) report_.disconnection_index = disconnection_index_;
  send_report(statistics_->stalled_stage_count > 0 ? protocol::GatewayState::kOutputStalled
                                                   : protocol::GatewayState::kRunning);
}

void ClusterMonitor::send_report(protocol::GatewayState state) {
  report_.state = state;
  report_.user_count = statistics_->sum_counters(&FirmCounters::user_count);
  report_.order_count = statistics_->sum_counters(&FirmCounters::order_count);
  report_.message_count = statistics_->sum_counters(&FirmCounters::message_count);
  users_->send_report(report_);
}

}  // namespace slotlog::gateway
