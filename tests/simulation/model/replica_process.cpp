#include "simulation/model/replica_process.h"

#include <algorithm>

#include "simulation/model/lane_thread.h"
#include "simulation/model/message_format.h"
#include "simulation/model/violation.h"

namespace slotlog::simulation {
namespace {

using namespace protocol;
using namespace std::chrono_literals;

constexpr Duration kMaxStorageRoundInterval = 3ms;

}  // namespace

ReplicaProcess::ReplicaProcess(World& world, Address address) : Process(world, address) {}

ReplicaProcess::~ReplicaProcess() = default;

void ReplicaProcess::shut_down() {
  if (!is_running()) return;
  trace_event("shuts down");
  if (!is_disk_stalled_) memory_->store->write_shutdown_record();
  kill_process();
}

void ReplicaProcess::cut_power() {
  trace_event("loses power");
  kill_process();
  if (!world_.parameters.is_buffer_on_disk) image_.buffer.reset();
}

MachineImage& ReplicaProcess::stop_and_get_image() {
  kill_process();
  return image_;
}

void ReplicaProcess::set_behaviors(std::vector<std::string> behaviors) {
  behaviors_ = std::move(behaviors);
  is_correct_ = false;
}

void ReplicaProcess::start_misbehaving() {
  trace_event(fmt::format("becomes Byzantine: {}", fmt::join(behaviors_, ", ")));
  is_byzantine_ = true;
  world_.checker.record_byzantine_replica(id_);
  if (!is_running()) return;
  request_pass();
  for (const auto& lane : memory_->lanes) lane->request_pass();
}

void ReplicaProcess::reinstall_replica() {
  trace_event("is reinstalled");
  stop_and_get_image() = {.disk = {}};
  is_byzantine_ = false;
  is_correct_ = true;
  behaviors_.clear();
}

void ReplicaProcess::receive_command(const SignedCommand& command) {
  if (is_running()) memory_->lanes.front()->receive_command(command);
}

void ReplicaProcess::receive_engine_record(const EngineRecord& record) {
  if (is_running()) memory_->lanes.front()->receive_engine_record(record);
}

void ReplicaProcess::receive_due_timer(LogIndex applied_index) {
  if (!is_running()) return;
  memory_->due_timer = applied_index;
  request_pass();
}

void ReplicaProcess::close_link(ReplicaId peer) {
  if (!is_running() || peer == id_) return;
  trace_event(fmt::format("sees its link to r{} close", get_value(peer)));
  memory_->link_events.emplace_back(peer, consensus::LinkEvent::kClosed);
  request_pass();
}

void ReplicaProcess::replace_log_link(ReplicaId peer) {
  memory_->link_events.emplace_back(peer, consensus::LinkEvent::kNewLogLink);
  request_pass();
}

std::optional<consensus::Status> ReplicaProcess::get_status() const {
  return is_running() ? std::optional(memory_->core->get_status()) : std::nullopt;
}

void ReplicaProcess::create_state() {
  const ClusterParameters& parameters = world_.parameters;
  memory_ = std::make_unique<Memory>();
  keyring_.follow_registry(registry_);
  SimulatedStore::Observer& observer = *this;
  memory_->store = std::make_unique<SimulatedStore>(image_, parameters, observer);
  const StoredState stored = memory_->store->load_state();
  memory_->loaded_epoch = stored.buffer_epoch;
  adversary::Options options{.behaviors = behaviors_,
                             .seed = world_.random.draw_bits(),
                             .on_first_injection = [this] { has_injected_ = true; }};
  memory_->plan =
      std::make_unique<adversary::Plan>(std::move(options), [this] { return is_byzantine_; });
  consensus::Settings settings = parameters.settings;
  settings.id = id_;
  settings.signer_count =
      static_cast<std::uint8_t>(world_.random.draw_between(1, consensus::kMaxSignerCount));
  settings.process_start_time = get_time();
  settings.start_nonce = world_.random.draw_bytes<StartNonce>();
  consensus::Environment& environment = *this;
  memory_->core = std::make_unique<adversary::ByzantineCore>(
      *memory_->plan, settings, authenticator_, *memory_->store, stored, environment);
  for (std::size_t lane = 0; lane < settings.lane_count; ++lane) {
    memory_->lanes.push_back(
        std::make_unique<LaneThread>(*this, static_cast<LaneId>(lane), settings, stored.table));
  }
  create_checkpoint_components();
  run_storage_round();
  if (on_start_) on_start_();
}

void ReplicaProcess::create_checkpoint_components() {
  const ClusterParameters& parameters = world_.parameters;
  SimulatedCheckpoints::Observer& observer = *this;
  memory_->checkpoints = std::make_unique<SimulatedCheckpoints>(image_.disk, world_, observer);
  memory_->checkpointer = std::make_unique<consensus::Checkpointer>(
      id_, parameters.checkpoint_interval_bytes, authenticator_, *memory_->checkpoints,
      memory_->checkpoints->load_checkpoints(),
      [this](ReplicaId peer, ByteSpan message) { send_bytes(make_address(peer), message); });
  const auto send = [this](ReplicaId peer, ByteSpan message) {
    memory_->core->send_to_replica(peer, message);
  };
  for (const ReplicaId id : kReplicaIds) {
    memory_->table_servers[id].emplace(memory_->tables[id].emplace(image_.disk),
                                       fetch::make_peer_sender(id, send));
  }
  memory_->fetcher = std::make_unique<fetch::Fetcher>(
      fetch::make_replica_sources(id_, send, *memory_->tables[id_]), get_time(),
      parameters.fetch_settings);
  memory_->transfer = std::make_unique<consensus::CheckpointTransfer>(
      id_, parameters.transfer_settings, memory_->checkpointer->get_slot_count(), authenticator_,
      *memory_->checkpoints, *memory_->fetcher, send);
}

void ReplicaProcess::destroy_state() { memory_.reset(); }

bool ReplicaProcess::divert_message(Envelope& envelope) {
  const std::uint32_t lane_count = world_.parameters.settings.lane_count;
  if (envelope.source.role == Role::kClient)
    envelope.lane = get_lane(FirmId{envelope.source.index}, lane_count);
  if (!envelope.lane) return false;
  LaneThread& lane = *memory_->lanes.at(get_value(*envelope.lane));
  lane.receive_message(std::move(envelope));
  return true;
}

void ReplicaProcess::run_pass(std::deque<Envelope>& inbox) {
  consensus::Core& core = *memory_->core;
  core.set_time(get_time(), kWallTimeOrigin + get_time().time_since_epoch() + clock_offset_);
  for (const auto& [peer, event] : std::exchange(memory_->link_events, {})) {
    core.handle_link_event(peer, event);
  }
  for (; !inbox.empty(); inbox.pop_front()) handle_message(inbox.front());
  for (const auto& [lane, report] : std::exchange(memory_->lane_reports, {})) {
    if (lane_report_observer_) lane_report_observer_(report);
    core.handle_lane_report(lane, report);
  }
  for (const auto& job : std::exchange(memory_->finished_jobs, {})) core.handle_signature_job(job);
  if (const auto index = std::exchange(memory_->due_timer, {})) core.handle_due_timer(*index);
  while (!world_.parameters.hashes_between_passes && core.hash_blocks() != 0) {
  }
  const bool was_started = memory_->store->has_started();
  core.finish_pass();
  if (core.hash_blocks() != 0) request_pass();
  if (is_correct_ && !was_started && memory_->store->has_started()) {
    world_.starts.check_start(
        id_, image_.disk.epoch,
        memory_->store->is_recovering() ? std::nullopt : std::optional(memory_->loaded_epoch));
  }
  report_liveness();
}

MonotonicTime ReplicaProcess::get_next_deadline() const {
  return std::min(memory_->core->get_next_deadline(), memory_->next_liveness_time);
}

void ReplicaProcess::handle_message(const Envelope& envelope) {
  const Address source = envelope.source;
  if (source.is_replica()) {
    memory_->core->handle_peer_message(source.get_replica_id(), envelope.bytes);
  } else {
    memory_->core->handle_memnode_message(source.get_memnode_id(), envelope.bytes);
  }
}

void ReplicaProcess::report_liveness() {
  const bool denies_liveness =
      is_byzantine_ && std::ranges::count(behaviors_, "withhold-acknowledgments") > 0;
  const bool is_live = memory_->core->is_live() && !denies_liveness;
  const Liveness liveness{
      .is_live = is_live,
      .is_changing_view = !is_live && get_status().value_or(consensus::Status{}).is_changing_view};
  if (liveness == memory_->liveness && get_time() < memory_->next_liveness_time) return;
  memory_->liveness = liveness;
  memory_->next_liveness_time = get_time() + world_.parameters.grace_period / 3;
  for (std::uint32_t firm = 0; firm < world_.parameters.correct_client_count; ++firm) {
    send_message<ClientResponse>(make_address(FirmId{firm}), liveness);
  }
}

// The writer thread and the checkpointer's thread.
void ReplicaProcess::run_storage_round() {
  SimulatedStore& store = *memory_->store;
  consensus::Checkpointer& checkpointer = *memory_->checkpointer;
  if (!is_disk_stalled_ && store.has_started()) {
    store.sync_disk();
    while (checkpointer.get_next_batch_number() <= store.get_readable_count()) {
      const BatchPointer& batch = store.get_committed()[checkpointer.get_next_batch_number() - 1];
      checkpointer.apply_batch(batch->get_digested_batch().record);
    }
    if (world_.parameters.only_trimming_replica.value_or(id_) == id_ &&
        world_.random.draw_chance(world_.parameters.trim_percent)) {
      store.trim_log(memory_->checkpoints->get_last_trimmable_index());
      checkpointer.forget_trimmed_checkpoints(memory_->checkpoints->get_first_batch_number());
    }
    checkpointer.run_timers(get_time());
    memory_->transfer->run_timers(get_time(), checkpointer.get_next_batch_number(),
                                  memory_->core->get_status().fetch);
    memory_->fetcher->poll_downloads(get_time());
  }
  run_in_background(world_.random.draw_duration(kMaxBackgroundDelay, kMaxStorageRoundInterval),
                    [this] { run_storage_round(); });
}

void ReplicaProcess::set_sync_stalled(bool is_stalled) {
  is_sync_stalled_ = is_stalled;
  if (is_running()) run_in_background({}, [this] { run_sync_round(); });
}

// The sync thread.
void ReplicaProcess::run_sync_round() {
  if (is_sync_stalled_ || !memory_->store->start_sync()) return;
  const auto draw_step_time = [this] {
    const Duration max_time = world_.parameters.max_sync_time;
    return world_.random.draw_duration(max_time / 4, max_time / 2);
  };
  run_in_background(draw_step_time(), [this, draw_step_time] {
    memory_->store->store_synced_buffer();
    run_in_background(draw_step_time(), [this] {
      memory_->store->finish_sync();
      request_pass();
      run_sync_round();
    });
  });
}

Sender ReplicaProcess::get_sender() const {
  return {id_, *memory_->store, world_.checker, [this] { return memory_->core->get_status(); }};
}

void ReplicaProcess::send_to_replica(ReplicaId replica, ByteSpan message) {
  if (is_correct_) check_peer_output(get_sender(), message);
  send_bytes(make_address(replica), message);
}

bool ReplicaProcess::has_send_backlog(ReplicaId replica) const {
  return world_.network.has_send_backlog(address_, make_address(replica));
}

void ReplicaProcess::send_to_memnode(MemnodeId node, ByteSpan message) {
  if (is_correct_) check_memnode_output(get_sender(), message);
  send_bytes(make_address(node), message);
}

void ReplicaProcess::send_to_lane(LaneId lane, ByteSpan message) {
  memory_->lanes.at(get_value(lane))->receive_core_input(message);
}

bool ReplicaProcess::has_lane_backlog() const {
  return std::ranges::any_of(memory_->lanes, &LaneThread::has_backlog);
}

void ReplicaProcess::request_signature_job(const consensus::SignatureJob& job) {
  run_in_background(world_.random.draw_duration({}, kMaxBackgroundDelay / 2), [this, job] {
    memory_->finished_jobs.push_back(consensus::run_signature_job(authenticator_, job));
    request_pass();
  });
}

void ReplicaProcess::forward_to_log_service(ReplicaId source, ByteSpan message) {
  const auto send_response = [this, source](ByteSpan response) {
    memory_->core->send_to_replica(source, response);
  };
  // A fetcher takes reordered messages for lost ones, and the real queues keep the order.
  const bool is_ordered = !fetch::unwrap_peer_message(message).empty();
  run_in_background(
      is_ordered ? kMaxBackgroundDelay : world_.random.draw_duration({}, kMaxBackgroundDelay),
      [=, this, request = ByteVector(message.begin(), message.end())] {
        if (!memory_->log_services[source].serve_request(request, *memory_->store, send_response)) {
          memory_->checkpointer->handle_message(source, request);
          memory_->transfer->handle_message(source, request);
          const ByteSpan payload = fetch::unwrap_peer_message(request);
          memory_->fetcher->handle_message(get_value(source), payload, get_time());
          memory_->table_servers[source]->handle_message(payload);
          memory_->table_servers[source]->serve_requests(get_time());
        }
      });
}

void ReplicaProcess::observe_publication(const BatchPointer& batch) {
  world_.checker.record_publication(id_, batch);
}

void ReplicaProcess::observe_commit(const BatchPointer& batch) {
  if (world_.trace.is_enabled()) trace_event("commits " + format_position(batch->header.position));
  if (is_correct_) world_.checker.check_commit(id_, batch);
}

void ReplicaProcess::observe_checkpoint(const Checkpoint& checkpoint) {
  if (is_correct_) world_.checker.check_checkpoint(id_, checkpoint);
}

void ReplicaProcess::request_installation(CertifiedTable checkpoint) {
  run_in_background(world_.random.draw_duration({}, kMaxStorageRoundInterval), [=, this] {
    if (is_disk_stalled_) return;
    memory_->store->sync_buffer();
    memory_->store->sync_disk();
    const Position& position = checkpoint.certificate.checkpoint.position;
    if (image_.disk.log.size() < position.batch_number) {
      count_effect();
      trace_event("installs the checkpoint at " + format_position(position));
      memory_->checkpoints->install_checkpoint(checkpoint);
      ++installation_count_;
    }
    kill_process();
    start_process();
  });
}

}  // namespace slotlog::simulation
