#include "gateway/gateway.h"

#include <fmt/format.h>
#include <unistd.h>

#include <climits>

#include "base/shutdown_signal.h"
#include "config/config_file.h"

namespace slotlog::gateway {
namespace {

using Clock = MonotonicTime::clock;

// How long a shutdown waits for the sessions' close entries to commit.
constexpr Duration kShutdownTimeout = std::chrono::seconds(2);
// How long it then waits for clients to receive their remaining output.
constexpr Duration kShutdownDrainTimeout = std::chrono::seconds(5);

std::string make_default_name(const link::Endpoint& endpoint) {
  std::array<char, HOST_NAME_MAX + 1> host_name{};
  ::gethostname(host_name.data(), host_name.size() - 1);
  return fmt::format("{}/{}", host_name.data(), link::format_endpoint(endpoint))
      .substr(0, kMaxNameSize);
}

}  // namespace

Gateway::Gateway(GatewayOptions options)
    : options_(std::move(options)),
      config_(config::load_cluster_config(options_.cluster_directory)),
      session_names_(config_),
      users_(config_),
      statistics_(options_),
      context_(options_, statistics_),
      queues_(make_queues(options_.worker_count)),
      acceptor_(context_, users_, std::bind_front(&Gateway::select_worker, this)),
      monitor_(options_.name.value_or(make_default_name(get_endpoint())), users_, statistics_,
               queues_) {
  auto latency = statistics_.answer_latencies.begin();
  for (std::size_t group = 0; group < queues_.size(); ++group) {
    order_stages_.emplace_back(options_, session_names_, session_users_, queues_, group);
    output_stages_.emplace_back(options_, session_names_, queues_[group].workers, statistics_);
    std::deque<Worker>& workers = workers_by_group_.emplace_back();
    for (WorkerQueues& queues : queues_[group].workers) {
      workers.emplace_back(queues, *latency++, config_.settings.idle_mode);
    }
  }
}

// One group serves all users of a firm, so it knows the firm's sessions and what they were sent.
Worker& Gateway::select_worker(const Account& account) {
  return *std::ranges::min_element(workers_by_group_[account.output.firm % queues_.size()], {},
                                   &Worker::get_connection_count);
}

void Gateway::run_until_shutdown() {
  std::deque<StageThread> threads;
  for (OrderStage& stage : order_stages_) threads.emplace_back("orders", stage);
  for (OutputStage& stage : output_stages_) threads.emplace_back("output", stage);
  threads.emplace_back("monitor", monitor_);
  for (std::deque<Worker>& workers : workers_by_group_) {
    for (Worker& worker : workers) threads.emplace_back("worker", worker);
  }
  while (!is_shutdown_requested()) {
    acceptor_.run_pass();
    for (StageThread& thread : threads) thread.check_thread();
  }
  close_sessions();
  // This also waits for a worker that has yet to pass a socket to the drainer.
  threads.clear();
  monitor_.report_stop();
  context_.drainer.wait_for_delivery(Clock::now() + kShutdownDrainTimeout);
}

void Gateway::close_sessions() {
  acceptor_.close_connections();
  for (GroupQueues& group : queues_) {
    group.acceptor_to_orders.post_task([](OrderStage& stage) { stage.shut_down(); });
    group.acceptor_to_orders.flush_tasks();
  }
  const MonotonicTime deadline = Clock::now() + kShutdownTimeout;
  while ((!std::ranges::all_of(order_stages_, &OrderStage::has_shut_down) ||
          statistics_.connection_count > 0) &&
         Clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

}  // namespace slotlog::gateway
