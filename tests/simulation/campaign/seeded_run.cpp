#include "simulation/campaign/seeded_run.h"

#include <algorithm>

#include "simulation/campaign/fault_injector.h"
#include "simulation/model/violation.h"

namespace slotlog::simulation {
namespace {

using namespace std::chrono_literals;

// Above the client's longest backoff, several times over.
constexpr Duration kConvergenceTimeout = 5s;
constexpr Duration kSafetyOnlyDuration = 40ms;
constexpr int kLatencyBoundTimeouts = 9;
constexpr std::uint64_t kFinalOrderCount = 3;
constexpr std::uint64_t kUnlimitedOrderCount = -1ULL;

class SeededRun {
 public:
  explicit SeededRun(const RunPlan& plan) : plan_(plan) {}

  void run_phases() {
    cluster_.world.trace.print_line("{}", describe_plan(plan_));
    cluster_.world.network.set_conditions(plan_.healthy_links);
    cluster_.start_processes();
    cluster_.set_remaining_orders(kUnlimitedOrderCount);
    if (plan_.profile == Profile::kFaultyClients) return check_view_stability();
    injector_.start_faults();
    cluster_.run_for(plan_.fault_phase_duration);
    injector_.stop_faults();
    if (plan_.profile == Profile::kUnbounded) return cluster_.run_for(kSafetyOnlyDuration);
    check_convergence();
  }

  [[nodiscard]] RunStatistics get_statistics() const {
    const World& world = cluster_.world;
    std::uint64_t installation_count = 0;
    for (const ReplicaProcess& replica : cluster_.replicas) {
      installation_count += replica.get_installation_count();
    }
    return {world.scheduler.get_event_count(),
            injector_.get_fault_count(),
            world.checker.get_entries().size(),
            world.checker.get_view_count(),
            world.checker.get_retraction_count(),
            installation_count,
            world.scheduler.get_time() - Scheduler::kStartTime};
  }

 private:
  void wait_until(std::string_view description, const std::function<bool()>& condition) {
    cluster_.world.trace.print_line("waiting until {}", description);
    if (!cluster_.run_until(condition, kConvergenceTimeout)) {
      throw Violation("liveness: timeout while waiting until {}\n{}", description,
                      cluster_.describe_state());
    }
  }

  void wait_for_full_view() {
    wait_until("all replicas are in a full view", [&] { return cluster_.is_in_full_view(); });
  }

  void commit_final_orders() {
    wait_until("every command commits", [&] { return cluster_.administrator.is_finished(); });
    wait_until("every engine's record commits", [&] { return cluster_.engines.is_finished(); });
    cluster_.set_remaining_orders(kFinalOrderCount);
    wait_until("every order commits", [&] { return cluster_.are_clients_finished(); });
    const std::uint64_t batch_count = cluster_.world.checker.get_batch_count();
    wait_until("every correct replica has the log",
               [&] { return cluster_.has_replicated(batch_count); });
  }

  // The cluster has committed since the last fault, and a liar continues. A censored order waits
  // for a resend and for three views at most, each with a follower's censorship timeout.
  void check_latencies() {
    const Duration bound = kLatencyBoundTimeouts * plan_.parameters.settings.max_timeout + 100ms;
    for (CorrectClient& client : cluster_.clients) static_cast<void>(client.take_latencies());
    commit_final_orders();
    for (CorrectClient& client : cluster_.clients) {
      const std::vector<Duration> latencies = client.take_latencies();
      if (latencies.empty() || latencies.back() <= bound) continue;
      throw Violation("liveness: an order of firm {} took {} us, expected at most {} us\n{}",
                      client.get_address().index, latencies.back() / 1us, bound / 1us,
                      cluster_.describe_state());
    }
  }

  void check_view_stability() {
    wait_for_full_view();
    const std::uint64_t initial_count = cluster_.count_view_changes();
    cluster_.run_for(plan_.fault_phase_duration);
    commit_final_orders();
    if (cluster_.count_view_changes() != initial_count || !cluster_.is_in_full_view()) {
      throw Violation("faulty clients caused a view change\n{}", cluster_.describe_state());
    }
  }

  void check_convergence() {
    Random& random = cluster_.world.random;
    cluster_.set_remaining_orders(kFinalOrderCount);
    if (plan_.leaves_memnode_down) {
      wait_until("no memory node is blank", [&] {
        return std::ranges::none_of(cluster_.memnodes, &MemnodeProcess::is_blank);
      });
      cluster_.memnodes[random.draw_below(cluster_.memnodes.size())].kill_process();
    }
    if (plan_.ending == Ending::kReplicaDown) {
      wait_until("no replica is recovering", [&] { return !injector_.has_damaged_replica(); });
      cluster_.replicas[random.draw_below(cluster_.replicas.size())].kill_process();
    } else if (plan_.ending == Ending::kLiarReinstalled) {
      reinstall_liar();
    }
    // A late Detach is a fault when it arrives, and check_latencies() requires commits after it.
    for (bool has_pending_fault = true; has_pending_fault;) {
      has_pending_fault =
          cluster_.world.scheduler.get_time() <= cluster_.world.network.get_late_detach_time();
      commit_final_orders();
    }
    check_latencies();
    if (plan_.ending == (plan_.liar ? Ending::kLiarReinstalled : Ending::kHealed)) {
      wait_for_full_view();
      wait_until("every running memory node holds each replica's epoch",
                 [&] { return cluster_.has_raised_all_epochs(); });
    }
  }

  void reinstall_liar() {
    if (cluster_.twin) cluster_.twin->kill_process();
    ReplicaProcess& liar = *std::ranges::find_if(cluster_.replicas, &ReplicaProcess::is_byzantine);
    liar.reinstall_replica();
    // A reinstallation takes longer than any message of the liar stays in the network.
    cluster_.run_for(plan_.faulty_links.max_reorder_delay + 10ms);
    liar.start_process();
  }

  const RunPlan& plan_;
  Cluster cluster_{plan_.parameters};
  FaultInjector injector_{cluster_, plan_};
};

}  // namespace

RunStatistics& RunStatistics::operator+=(const RunStatistics& other) {
  event_count += other.event_count;
  fault_count += other.fault_count;
  entry_count += other.entry_count;
  view_count += other.view_count;
  retraction_count += other.retraction_count;
  installation_count += other.installation_count;
  simulated_time += other.simulated_time;
  return *this;
}

RunResult run_seed(std::uint64_t seed, bool is_traced) {
  RunPlan plan = draw_run_plan(seed);
  plan.parameters.is_traced = is_traced;
  SeededRun run(plan);
  RunResult result;
  try {
    run.run_phases();
  } catch (const std::exception& error) {
    result.violation = fmt::format("{}\n  ({})", error.what(), describe_plan(plan));
  }
  result.statistics = run.get_statistics();
  return result;
}

}  // namespace slotlog::simulation
