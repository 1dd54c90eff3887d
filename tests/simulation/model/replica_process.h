#pragma once

#include <functional>
#include <set>

#include "adversary/behaviors/byzantine_replica.h"
#include "consensus/catch_up/log_service.h"
#include "consensus/checkpoint/checkpoint_transfer.h"
#include "consensus/checkpoint/checkpointer.h"
#include "consensus/core.h"
#include "fetch/server.h"
#include "simulation/model/output_checks.h"
#include "simulation/model/process.h"
#include "simulation/model/simulated_checkpoints.h"

namespace slotlog::simulation {

// The real core, lanes, log service, checkpointer and checkpoint transfer on a simulated machine.
// The checker sees everything that the replica commits and sends, unless it has behaviors.
class ReplicaProcess final : public Process,
                             private consensus::Environment,
                             private SimulatedStore::Observer,
                             private SimulatedCheckpoints::Observer {
 public:
  ReplicaProcess(World& world, Address address);
  ~ReplicaProcess() override;

  void shut_down();
  void cut_power();
  // Kills the process. The caller may then change or replace its disk and buffer.
  MachineImage& stop_and_get_image();
  [[nodiscard]] const MachineImage& get_image() const { return image_; }
  void set_disk_stalled(bool is_stalled) { is_disk_stalled_ = is_stalled; }
  // No further sync of a buffer on disk starts meanwhile.
  void set_sync_stalled(bool is_stalled);
  void set_clock_offset(Duration offset) { clock_offset_ = offset; }

  // Chooses the behaviors of later incarnations, which behave until start_misbehaving(). No promise
  // covers the replica from now on: once it lies, it can disown a commit that only it has made.
  void set_behaviors(std::vector<std::string> behaviors);
  void start_misbehaving();
  // Replaces a Byzantine replica by a correct one on an empty machine, which is not started.
  void reinstall_replica();
  [[nodiscard]] bool is_byzantine() const { return is_byzantine_; }
  [[nodiscard]] bool has_injected() const { return has_injected_; }

  [[nodiscard]] std::uint64_t get_installation_count() const { return installation_count_; }
  // Requires that the replica is running.
  [[nodiscard]] std::uint64_t count_reserve_requests() const {
    return memory_->store->get_block_store(protocol::LaneId{0}).get_reserve_request_count();
  }
  // Takes a message from an operator's link, which loses it unless the process is running.
  void receive_command(const protocol::SignedCommand& command);
  void receive_engine_record(const protocol::EngineRecord& record);
  void receive_due_timer(protocol::LogIndex applied_index);

  // The next pass reports that the link to `peer` has closed, if the process is running.
  void close_link(protocol::ReplicaId peer);
  // Requires that the replica is running.
  void replace_log_link(protocol::ReplicaId peer);

  // Nothing if the process is not running.
  [[nodiscard]] std::optional<consensus::Status> get_status() const;
  // Called at each start, so that clients can reconnect.
  void set_start_listener(std::function<void()> listener) { on_start_ = std::move(listener); }
  // `observer` gets each encoded consensus::LaneReport before the core does.
  void set_lane_report_observer(std::function<void(ByteSpan)> observer) {
    lane_report_observer_ = std::move(observer);
  }

 private:
  class LaneThread;

  static constexpr Duration kMaxBackgroundDelay = std::chrono::microseconds(200);
  struct Memory {
    std::unique_ptr<SimulatedStore> store;
    protocol::Epoch loaded_epoch{};
    std::unique_ptr<adversary::Plan> plan;
    std::unique_ptr<adversary::ByzantineCore> core;
    std::vector<std::unique_ptr<LaneThread>> lanes;
    std::vector<std::pair<protocol::LaneId, ByteVector>> lane_reports;
    std::unique_ptr<SimulatedCheckpoints> checkpoints;
    std::unique_ptr<consensus::Checkpointer> checkpointer;
    protocol::PerReplica<std::optional<SimulatedTables>> tables;
    protocol::PerReplica<std::optional<fetch::Server>> table_servers;
    std::unique_ptr<fetch::Fetcher> fetcher;
    std::unique_ptr<consensus::CheckpointTransfer> transfer;
    protocol::PerReplica<consensus::LogService> log_services;
    std::vector<std::pair<protocol::ReplicaId, consensus::LinkEvent>> link_events;
    std::optional<protocol::LogIndex> due_timer;
    std::vector<consensus::SignatureJob> finished_jobs;
    protocol::Liveness liveness;
    MonotonicTime next_liveness_time;
  };

  void create_state() override;
  void destroy_state() override;
  bool divert_message(Envelope& envelope) override;
  void run_pass(std::deque<Envelope>& inbox) override;
  [[nodiscard]] MonotonicTime get_next_deadline() const override;

  void create_checkpoint_components();
  void handle_message(const Envelope& envelope);
  void report_liveness();
  void run_storage_round();
  void run_sync_round();
  [[nodiscard]] Sender get_sender() const;

  void send_to_replica(protocol::ReplicaId replica, ByteSpan message) override;
  [[nodiscard]] bool has_send_backlog(protocol::ReplicaId replica) const override;
  void send_to_memnode(protocol::MemnodeId node, ByteSpan message) override;
  void send_to_lane(protocol::LaneId lane, ByteSpan message) override;
  [[nodiscard]] bool has_lane_backlog() const override;
  void request_signature_job(const consensus::SignatureJob& job) override;
  void forward_to_log_service(protocol::ReplicaId source, ByteSpan message) override;
  void publish_registry(const protocol::Registry& registry) override { registry_ = registry; }
  void report_event(std::string_view text) override { trace_event(text); }

  void prepare_write() override { count_effect(); }
  void observe_submission() override { run_sync_round(); }
  void observe_publication(const BatchPointer& batch) override;
  void observe_commit(const BatchPointer& batch) override;
  void observe_checkpoint(const protocol::Checkpoint& checkpoint) override;
  void request_installation(protocol::CertifiedTable checkpoint) override;

  const protocol::ReplicaId id_ = address_.get_replica_id();
  MachineImage image_;
  protocol::Registry registry_;
  bool is_disk_stalled_ = false;
  bool is_sync_stalled_ = false;
  Duration clock_offset_{};
  std::vector<std::string> behaviors_;
  bool is_correct_ = true;
  bool is_byzantine_ = false;
  bool has_injected_ = false;
  std::uint64_t installation_count_ = 0;
  std::function<void()> on_start_;
  std::unique_ptr<Memory> memory_;
  std::function<void(ByteSpan)> lane_report_observer_;
};

}  // namespace slotlog::simulation
