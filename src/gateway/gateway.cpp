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
      queues_(options_.worker_count),
      order_stage_(options_, session_names_, queues_),
      acceptor_(context_, users_, std::bind_front(&Gateway::select_worker, this)),
      monitor_(options_.name.value_or(make_default_name(get_endpoint())), users_, statistics_,
               queues_.monitor_to_orders) {
  for (std::size_t group = 0; group < queues_.get_group_count(); ++group) {
    output_stages_.emplace_back(options_, session_names_, queues_.get_group(group), statistics_);
  }
  for (std::size_t index = 0; index < options_.worker_count; ++index) {
    workers_.emplace_back(queues_.workers[index], statistics_.answer_latencies[index],
                          config_.settings.idle_mode);
  }
}

// One output stage serves all readers of a firm's output, so it knows what they were sent.
Worker& Gateway::select_worker(const Account& account) {
  const std::size_t group = account.output.firm % queues_.get_group_count();
  const auto first =
      workers_.begin() + static_cast<std::ptrdiff_t>(queues_.get_first_worker(group));
  return *std::ranges::min_element(first, first + std::ssize(queues_.get_group(group)), {},
                                   &Worker::get_connection_count);
}

void Gateway::run_until_shutdown() {
  std::deque<StageThread> threads;
  threads.emplace_back("orders", order_stage_);
  for (OutputStage& stage : output_stages_) threads.emplace_back("output", stage);
  threads.emplace_back("monitor", monitor_);
  for (Worker& worker : workers_) threads.emplace_back("worker", worker);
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
  queues_.acceptor_to_orders.post_task([](OrderStage& stage) { stage.shut_down(); });
  queues_.acceptor_to_orders.flush_tasks();
  const MonotonicTime deadline = Clock::now() + kShutdownTimeout;
  while ((!order_stage_.has_shut_down() || statistics_.connection_count > 0) &&
         Clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

}  // namespace slotlog::gateway
