#pragma once

#include "simulation/campaign/run_plan.h"
#include "simulation/model/cluster.h"

namespace slotlog::simulation {

// Injects random faults, as many as the plan's profile allows. Each run enables a random subset of
// the fault types, which reaches rarer states than a uniform mix does.
class FaultInjector {
 public:
  // The references must outlive this object, and it must outlive the cluster's last event.
  FaultInjector(Cluster& cluster, const RunPlan& plan);

  void start_faults();
  // Ends every fault except the liar's behaviors, and starts every stopped process.
  void stop_faults();

  [[nodiscard]] std::uint64_t get_fault_count() const { return fault_count_; }
  // Whether a correct replica may have lost state, and has not rejoined since.
  [[nodiscard]] bool has_damaged_replica();

 private:
  using Fault = void (FaultInjector::*)();

  // fault_injector.cpp
  void schedule_next_fault();
  // Runs `action` after a random fault duration, unless the faults have stopped by then.
  void schedule_repair(std::function<void()> action);
  void schedule_restart(Process& process);
  ReplicaProcess& draw_replica();
  MemnodeProcess& draw_memnode();
  Process& draw_node();
  void activate_liar();

  // network_faults.cpp
  void block_link(Address source, Address destination);
  void cut_one_direction();
  void cut_replica_pair();
  void reset_link();
  void isolate_replica();
  void split_memnodes();
  void cut_client();
  void delay_link();
  void drop_message_type();
  void separate_twins();

  // process_faults.cpp
  void pause_node();
  void kill_node();
  void kill_node_in_pass();
  void kill_node_in_start();
  void send_foreign_claim();
  void shut_down_node();
  void kill_all_nodes();
  void restart_client();
  void close_session();
  void pause_client();
  void issue_command();
  void stall_disk();
  void step_clock();

  // state_faults.cpp
  // Returns whether the profile allows `replica` to lose state now, and if so records that it does.
  [[nodiscard]] bool reserve_damage(const ReplicaProcess& replica);
  [[nodiscard]] bool can_erase(const MemnodeProcess& node) const;
  void take_backup();
  void cut_replica_power();
  void wipe_disk();
  void restore_old_disk();
  void tear_disk();
  void erase_memnode();
  void cut_all_power();
  void roll_back_liar();

  Cluster& cluster_;
  const RunPlan& plan_;
  Random& random_;
  std::vector<Fault> enabled_faults_;
  bool is_active_ = false;
  std::uint64_t fault_count_ = 0;
  std::uint64_t last_batch_count_ = 0;
  std::array<bool, protocol::kReplicaCount> is_damaged_{};
  std::array<std::vector<MachineImage>, protocol::kReplicaCount> backups_;
};

}  // namespace slotlog::simulation
