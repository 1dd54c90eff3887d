#include "replica/replica.h"
#include "config/layout.h"
#include "engine_store/archive_source.h"

#include <spdlog/spdlog.h>

#include "base/heap.h"
#include "base/shutdown_signal.h"
#include "config/key_file.h"
#include "config/link_setup.h"
#include "config/start_socket.h"
#include "config/storage_options.h"
#include "replica/fencing.h"
#include "replica/lane/lane_stage.h"
#include "replica/ordering/core_settings.h"
#include "replica/ordering/ordering_stage.h"
#include "replica/runtime/thread_set.h"
#include "replica/services/delivery_stage.h"
#include "replica/services/former_keys.h"
#include "replica/services/interim_status.h"
#include "replica/services/link_stage.h"
#include "replica/services/log_service_stage.h"
#include "replica/services/membership_stage.h"
#include "replica/services/operator_stage.h"
#include "replica/services/signer_stage.h"
#include "replica/services/storage_stages.h"
#include "replica/services/table_stage.h"
#include "replica/services/verifier_stage.h"
#include "replica/status/metrics_server.h"
#include "storage/checkpoints/checkpoint_files.h"

namespace slotlog::replica {
namespace {

// Covers pending orders, two session tables with their payloads, encoded tables, queues and
// buffers.
constexpr std::size_t kHeapBytesPerFirm = 352 * 1024;
// That much is reserved for at most this many firms, unless a stored table shows more sessions.
constexpr std::size_t kMinReservedFirmCount = 1024;
constexpr std::size_t kHeapBytesPerTableByte = 16;
constexpr Duration kInstallationPollInterval = std::chrono::milliseconds(100);
constexpr Duration kRestartRetryInterval = std::chrono::seconds(1);
// A start that takes longer than this part of the spare timeout keeps the seat, even if it fails.
constexpr int kStartDelayDivisor = 10;
constexpr std::string_view kCapacityReason = "restarting with room for more firms";

using protocol::Epoch;
using protocol::ReplicaId;

// What a process keeps across restarts of its threads.
struct ProcessState {
  MonotonicTime start_time = std::chrono::steady_clock::now();
  // The last that it stored.
  std::optional<Epoch> epoch;
  // The previous Replica stopped to install a checkpoint.
  bool has_installed = false;
  // Set while no Replica listens, from the first one's lock on.
  std::optional<InterimStatus> interim_status;
  std::optional<membership::Agent> agent;
};

std::uint16_t get_metrics_port(const config::Settings& settings, ReplicaId id) {
  const std::uint64_t base_port = settings.metrics_base_port;
  return static_cast<std::uint16_t>(base_port == 0 ? 0 : base_port + get_value(id));
}

// Repeats `step` after each std::system_error, until a shutdown is requested.
void retry_restart_step(const std::function<void()>& step) {
  while (true) {
    try {
      return step();
    } catch (const std::system_error& error) {
      spdlog::warn("restarting the replica's threads failed and will be retried: {}", error.what());
      if (wait_for_shutdown(kRestartRetryInterval)) throw;
    }
  }
}

storage::Options make_storage_options(const config::ClusterConfig& config, ReplicaId id,
                                      const ProcessState& process) {
  storage::Options options = config::make_storage_options(config, id);
  options.report_event = [](std::string_view text) { spdlog::info("{}", text); };
  options.retention.engine_files = std::make_shared<engine::ArchiveSource>(
      config::get_engine_directory(config, id), config.get_cluster_id());
  if (process.epoch) options.run_epoch_write = retry_restart_step;
  return options;
}

// Loading a large table would otherwise spend most of its time on page faults.
std::size_t estimate_heap_size(const config::ClusterConfig& config, ReplicaId id) {
  const std::size_t table_size =
      storage::find_largest_table_size(config::make_storage_options(config, id).data_directory);
  return std::min(
      kHeapBytesPerFirm * config.get_firm_capacity(),
      std::max(kHeapBytesPerFirm * kMinReservedFirmCount, kHeapBytesPerTableByte * table_size));
}

// Members are in dependency order. In particular, a stage's links outlive it.
class Replica {
 public:
  Replica(const config::ClusterConfig& config, ReplicaId id, const ThreadPlan& thread_plan,
          const Extensions& extensions, ProcessState& process);
  ~Replica() { threads_.stop_threads(); }

  // Returns true after a shutdown, and false if a new Replica must continue an installed
  // checkpoint. Throws FirmCapacityError if the log needs a Replica with room for more firms.
  bool run_until_stopped();
  // Returns the last epoch that this Replica stored.
  std::optional<Epoch> stop_and_get_epoch();

 private:
  [[nodiscard]] bool is_starting() const;
  OrderingStage::Options make_ordering_options(const Extensions& extensions,
                                               const ProcessState& process);
  // While `storage_` reads the files. Its lock has shown that no other process has the endpoints.
  void start_interim_status();
  // Ends the InterimStatus, and returns the credentials of this Replica's listener.
  link::Credentials take_over_endpoints();
  // `reason` is the replica's status while its threads, and then its files, wait for the disk.
  void stop_threads(std::string_view reason);
  void check_firm_capacity() const;
  [[nodiscard]] StatusReport collect_status() const;
  [[nodiscard]] bool can_install_checkpoint() const;
  void restore_buffer_file();

  ReplicaId id_;
  const config::ClusterConfig* config_;
  std::optional<InterimStatus>* interim_status_;
  crypto::SecretKey secret_key_;
  storage::ReplicaStorage storage_;
  SharedStatus shared_status_;
  ThreadSet threads_;
  LinkRegistry registry_;
  Channels channels_;
  EngineMonitor engine_{id_, channels_};
  KeyStore keys_;
  protocol::Authenticator authenticator_;

  consensus::Settings core_settings_;
  // Only until the core and the lanes exist.
  std::optional<protocol::StoredState> stored_state_ = storage_.take_stored_state();
  OrderingStage ordering_;
  std::deque<LaneStage> lanes_;
  VerifierStage verifier_;
  std::deque<SignerStage> signers_;
  LogServiceStage log_service_;
  TableStage tables_{storage_, channels_.log_service.table_links};
  DeliveryStage engine_delivery_;
  DeliveryStage subscriber_delivery_;
  MaintenanceStage maintenance_;
  WriterStage writer_;
  std::optional<SyncStage> sync_;
  OperatorStage operator_;
  MembershipStage membership_;
  LinkStage links_;
  HealthProbe health_;
  MetricsServer metrics_server_;
};

Replica::Replica(const config::ClusterConfig& config, ReplicaId id, const ThreadPlan& thread_plan,
                 const Extensions& extensions, ProcessState& process)
    : id_(id),
      config_(&config),
      interim_status_(&process.interim_status),
      secret_key_(config::load_secret_key(config, {link::Role::kReplica, get_value(id)})),
      storage_(replica::make_storage_options(config, id, process),
               [this] { start_interim_status(); }),
      shared_status_(config.get_firm_capacity(), [this] { return storage_.is_disk_full(); }),
      threads_(config.settings.lane_count, thread_plan, config.settings.idle_mode),
      channels_(id, config.get_firm_capacity(), threads_.get_pollers()),
      keys_(secret_key_, std::make_shared<config::LiveConfig>(config), channels_.registry,
            channels_.catch_up),
      authenticator_(config.get_cluster_id(), keys_),
      core_settings_(make_core_settings(config, id, threads_.signers.size())),
      ordering_(make_ordering_options(extensions, process), channels_, shared_status_),
      verifier_(authenticator_, channels_),
      log_service_(storage_, channels_),
      engine_delivery_(storage_, channels_.engine_delivery, channels_, shared_status_,
                       config.get_cluster_id(), keys_, engine_),
      subscriber_delivery_(storage_, channels_.subscriber_delivery, channels_, shared_status_,
                           config.get_cluster_id(), keys_, engine_),
      maintenance_(id, config.settings.checkpoint_interval_bytes, authenticator_, storage_,
                   channels_, shared_status_),
      writer_(storage_, channels_, shared_status_),
      operator_(channels_, keys_, shared_status_, config.halted_generation,
                [this] {
                  StatusReport report = collect_status();
                  report.metrics_url = metrics_server_.get_url();
                  return report;
                }),
      membership_(id, process.agent.value(), keys_, channels_, shared_status_),
      links_(config, take_over_endpoints(), channels_, registry_, process.agent.value()),
      health_(config, id, channels_.slots),
      metrics_server_(config.settings.metrics_host, get_metrics_port(config.settings, id),
                      [this] { return format_metrics(collect_status()); }) {
  for (StageThread* thread : threads_.lanes) {
    const auto lane = static_cast<protocol::LaneId>(lanes_.size());
    const auto create_lane = [&](consensus::LaneEnvironment& environment) {
      return extensions.create_lane(core_settings_, lane, authenticator_,
                                    storage_.get_block_store(lane), stored_state_->table,
                                    environment);
    };
    thread->add_stage(
        lanes_.emplace_back(lane, create_lane, channels_, shared_status_, extensions.before_flush));
  }
  stored_state_.reset();
  if (process.has_installed) maintenance_.note_installation();
  for (StageThread* thread : threads_.signers) {
    SignerChannel& channel = *channels_.signers[signers_.size()];
    thread->add_stage(signers_.emplace_back(authenticator_, channel, *channels_.ordering.poller));
  }
  if (config.settings.durability == config::Durability::kDisk) {
    StageThread* thread = threads_.add_sync_thread(config.settings.idle_mode);
    thread->add_stage(sync_.emplace(storage_, channels_, thread->get_poller()));
  }
  threads_.ordering->add_stage(ordering_);
  threads_.verifier->add_stage(verifier_);
  threads_.log_service->add_stage(log_service_);
  threads_.log_service->add_stage(tables_);
  threads_.engine_delivery->add_trailing_stage(engine_delivery_);
  threads_.subscriber_delivery->add_stage(subscriber_delivery_);
  threads_.maintenance->add_stage(maintenance_);
  threads_.writer->add_stage(writer_);
  threads_.control->add_stage(links_);
  threads_.control->add_stage(operator_);
  threads_.control->add_stage(membership_);
}

bool Replica::run_until_stopped() {
  threads_.start_threads();
  spdlog::info("replica-{} started; metrics at {}", get_value(id_), metrics_server_.get_url());
  while (!wait_for_shutdown(kInstallationPollInterval) && !can_install_checkpoint() &&
         !threads_.has_capacity_error()) {
    check_firm_capacity();
    health_.sample_storage(storage_.get_status(), std::chrono::steady_clock::now());
    restore_buffer_file();
  }
  stop_threads(is_shutdown_requested()         ? "shutting down"
               : threads_.has_capacity_error() ? kCapacityReason
                                               : "installing a checkpoint");
  engine_delivery_.stop_reads();
  subscriber_delivery_.stop_reads();
  threads_.rethrow_failure();
  if (!is_shutdown_requested()) {
    retry_restart_step([this] { storage_.install_requested_checkpoint(); });
    return false;
  }
  storage_.shut_down();
  spdlog::info("replica-{} shut down at index {}", get_value(id_),
               get_value(storage_.get_status().committed_index));
  return true;
}

std::optional<Epoch> Replica::stop_and_get_epoch() {
  stop_threads(kCapacityReason);
  return storage_.get_begun_epoch();
}

void Replica::start_interim_status() {
  if (interim_status_->has_value()) return;
  const link::PeerIdentity identity{link::Role::kReplica, get_value(id_)};
  interim_status_->emplace(*config_, config::make_credentials(*config_, identity, secret_key_),
                           std::make_shared<const protocol::Registry>(),
                           R"({"state":"starting","reason":"reading its files"})",
                           config::get_start_socket_path(*config_, identity));
}

link::Credentials Replica::take_over_endpoints() {
  interim_status_->reset();
  return keys_.make_credentials(id_);
}

void Replica::stop_threads(std::string_view reason) {
  threads_.control->stop_thread();
  if (links_.close_listener()) {
    using enum consensus::Membership;
    const bool is_recovering = shared_status_.get_liveness().is_recovering;
    try {
      interim_status_->emplace(
          *config_, keys_.make_credentials(id_), channels_.registry.get_registry(),
          format_minimal_status(is_recovering ? kRecovering : kNonMember,
                                storage_.get_status().disk_space.level, reason),
          config::get_socket_path(*config_, {link::Role::kReplica, get_value(id_)}));
    } catch (const std::system_error& error) {
      spdlog::warn("cannot answer `status` while {}: {}", reason, error.what());
    }
  }
  threads_.stop_threads();
}

void Replica::check_firm_capacity() const {
  const RegistryPointer registry = channels_.registry.get_registry();
  const auto& firms = registry->get_firms();
  const auto excess =
      firms.lower_bound(static_cast<protocol::FirmId>(shared_status_.get_firm_count()));
  if (excess != firms.end() && get_value(excess->first) < protocol::kMaxFirmCount) {
    throw protocol::FirmCapacityError(
        fmt::format("the log has a command for firm {}", get_value(excess->first)));
  }
}

bool Replica::is_starting() const {
  return shared_status_.get_core_status(std::chrono::steady_clock::now()).is_starting;
}

// The next Replica relies on a confirmed epoch. Until the disk works, this one reports its error.
bool Replica::can_install_checkpoint() const {
  return storage_.is_installation_requested() && !is_starting() &&
         storage_.get_status().disk_error.empty();
}

// The status names the file for as long as this fails.
void Replica::restore_buffer_file() {
  const auto stop_writers = [this] {
    threads_.ordering->stop_thread();
    for (StageThread* thread : threads_.lanes) thread->stop_thread();
  };
  try {
    if (storage_.restore_buffer_file(stop_writers)) {
      health_.accept_live_file();
      spdlog::warn("replica-{} has written its removed write-ahead buffer again", get_value(id_));
    }
  } catch (const std::runtime_error& error) {
    spdlog::debug("cannot restore the write-ahead buffer: {}", error.what());
  }
  threads_.start_threads();
}

OrderingStage::Options Replica::make_ordering_options(const Extensions& extensions,
                                                      const ProcessState& process) {
  core_settings_.process_start_time = process.start_time;
  core_settings_.process_epoch = process.epoch;
  OrderingStage::Options options{.before_flush = extensions.before_flush};
  options.create_core = [this, &extensions](consensus::Environment& environment) {
    return extensions.create_core(core_settings_, authenticator_, storage_.get_store(),
                                  *stored_state_, environment);
  };
  return options;
}

StatusReport Replica::collect_status() const {
  StatusReport report = collect_report(id_, shared_status_, registry_, storage_);
  // Until the memory nodes have answered, a wiped or restored directory looks intact.
  report.is_catching_up =
      channels_.catch_up.is_catching_up() ||
      (report.core.is_starting && report.core.membership != consensus::Membership::kRecovering);
  report.health =
      health_.collect_report(links_.list_missing_links(), std::chrono::steady_clock::now());
  report.registry = channels_.registry.get_registry();
  report.engine_ledger = channels_.registry.get_engine_ledger();
  report.engine = engine_.get_summary(report.storage.retention.limit != storage::kNoRetentionLimit);
  return report;
}

// Returns true after a shutdown. Otherwise the next Replica continues as after a process crash,
// with the firm capacity that this function leaves in `config`.
bool run_instance(config::ClusterConfig& config, ReplicaId id, const ThreadPlan& thread_plan,
                  const Extensions& extensions, ProcessState& process) {
  std::unique_ptr<Replica> replica;
  const auto create_replica = [&] {
    replica = std::make_unique<Replica>(config, id, thread_plan, extensions, process);
  };
  try {
    process.epoch ? retry_restart_step(create_replica) : create_replica();
    process.agent->end_start_delay();
    process.has_installed = false;
    if (replica->run_until_stopped()) return true;
    process.has_installed = true;
  } catch (const protocol::FirmCapacityError& error) {
    if (config.get_firm_capacity() == protocol::kMaxFirmCount) throw;
    config.settings.spare_firm_count += config.get_firm_capacity();
    spdlog::warn("{}; restarting with room for {} firms", error.what(), config.get_firm_capacity());
  }
  if (replica) process.epoch = std::max(process.epoch, replica->stop_and_get_epoch());
  return false;
}

}  // namespace

void run_replica(const config::ClusterConfig& config, ReplicaId id, const Extensions& extensions,
                 const std::optional<std::string>& pinned_cores) {
  ProcessState process;
  const link::PeerIdentity identity{link::Role::kReplica, get_value(id)};
  const crypto::SecretKey key = config::load_secret_key(config, identity);
  config::ClusterConfig current_config = config;
  require_current_keys(current_config, id, key);
  const ThreadPlan thread_plan = prepare_threads(config, id, pinned_cores);
  reserve_heap(estimate_heap_size(config, id));
  run_unless_fenced(config, id, [&] {
    process.agent.emplace(std::make_shared<config::LiveConfig>(current_config), key,
                          &request_shutdown, config.settings.spare_timeout / kStartDelayDivisor);
    while (!run_instance(current_config, id, thread_plan, extensions, process)) {
      reserve_heap(estimate_heap_size(current_config, id));
    }
  });
  if (process.agent->is_retired()) throw InputError(config::describe_retirement(identity));
}

}  // namespace slotlog::replica
