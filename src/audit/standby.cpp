#include "audit/standby.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>

#include "audit/batch_quorum.h"
#include "audit/copy_seed.h"
#include "audit/engine_copy.h"
#include "audit/table_download.h"
#include "base/errors.h"
#include "base/shutdown_signal.h"
#include "config/storage_options.h"
#include "engine_store/archive_source.h"
#include "link/idle_strategy.h"
#include "storage/archive/archive.h"
#include "storage/archive/log_copy.h"
#include "storage/format/state_files.h"

namespace slotlog::audit {
namespace {

using namespace protocol;
using Clock = std::chrono::steady_clock;

// Each write is synced, and padded to 4 KiB.
constexpr Duration kWriteInterval = std::chrono::milliseconds(5);
constexpr Duration kReportInterval = std::chrono::milliseconds(100);
// The first report of a new copy says nothing until the replicas have answered.
constexpr Duration kFirstReportTimeout = std::chrono::seconds(1);
constexpr Duration kWarningInterval = std::chrono::seconds(10);
// Beyond this, the records wait on the replicas.
constexpr std::size_t kMaxPendingBytes = std::size_t{16} << 20;

storage::Options make_copy_options(const config::ClusterConfig& config,
                                   const std::filesystem::path& directory) {
  storage::Options options = config::make_storage_options(config, ReplicaId{0});
  options.data_directory = directory;
  options.report_event = [](std::string_view text) { spdlog::warn("{}", text); };
  return options;
}

// Changes nothing in a directory that is not a copy of this cluster's log.
File lock_output_directory(const config::ClusterConfig& config,
                           const std::filesystem::path& directory) {
  const auto segments = storage::find_segment_directory(directory);
  if (std::filesystem::exists(storage::get_disk_state_path(directory)) ||
      (segments && *segments != storage::get_segment_directory(directory))) {
    throw InputError(fmt::format("{} is an archive or a node's directory, not a standby's copy",
                                 directory.string()));
  }
  create_directories_durably(directory);
  File lock = lock_copy(directory);
  // The first segment is empty after a crash during its creation.
  const auto list = segments ? storage::list_archived_segments(*segments)
                             : std::vector<storage::ArchivedSegment>();
  if (list.size() > 1 || (!list.empty() && file_size(list[0].path) >= storage::kBlockAlignment)) {
    const storage::Archive archive(directory);
    archive.check_cluster_name(config.cluster_id);
    // A copy that cannot be continued still learns which of its entries are void.
    storage::write_copy_manifest(make_copy_options(config, directory), {});
    config::check_archive(config, archive.get_cluster(), archive.get_tip(), directory);
  }
  return lock;
}

// Receives on the caller's thread, while another one verifies and writes what came before.
class Standby {
 public:
  Standby(const config::ClusterConfig& config, const StandbyOptions& options)
      : config_(&config),
        options_(&options),
        lock_(lock_output_directory(config, options.output_directory)),
        copy_(make_copy_options(config, options.output_directory),
              config.settings.checkpoint_interval_bytes) {
    if (options.seed_replica)
      seed_copy(config, *options.seed_replica, options.output_directory, copy_);
    engine_copy_.emplace(config, options.subscriber_id, options.output_directory);
    read_copy_status();
    subscribe_from(status_.durable_index + 1);
  }

  void follow_log() {
    while (!is_shutdown_requested() && !(options_->should_stop && options_->should_stop())) {
      const MonotonicTime now = Clock::now();
      poller_.poll_network();
      const bool has_room = pending_records_.size() < kMaxPendingBytes;
      const bool has_input = has_room && poll_records(now);
      if (write_.valid() && write_.wait_for(has_room ? Duration::zero() : kWriteInterval) ==
                                std::future_status::ready) {
        finish_write();
      }
      if (!write_.valid()) install_table(now);
      const bool has_table_input = table_download_ && table_download_->poll_replicas(now);
      if (!write_.valid() && (now >= write_time_ || !has_room)) start_write(now);
      update_lag();
      if (!has_records_) start_empty_log();
      if (now >= report_time_) report_status(now);
      const bool is_writing = write_.valid() || !pending_records_.empty();
      const MonotonicTime deadline = std::min(is_writing ? now + kWriteInterval / 5 : report_time_,
                                              quorum_->get_next_deadline(now));
      idle_strategy_.finish_pass(
          has_input || has_table_input || !has_room || deadline <= now ? 1 : 0, deadline);
    }
    finish_write();
    start_write(Clock::now());
    finish_write();
    copy_.update_manifest();
    report_status(Clock::now());
    quorum_->send_report({LogIndex{status_.durable_index}, /*is_stopping=*/true});
  }

 private:
  void subscribe_from(std::uint64_t index) {
    quorum_.emplace(*config_, options_->subscriber_id, index, poller_);
    start_index_ = index;
  }

  bool poll_records(MonotonicTime now) {
    try {
      const bool has_input = quorum_->poll_records(now, pending_records_);
      has_records_ |= !pending_records_.empty();
      // Without retention, one replica's word does not suffice to omit the start of the log.
      if (!has_records_ && config_->settings.has_retention()) quorum_->check_start();
      return has_input;
    } catch (const IndexNotRetainedError& error) {
      if (has_records_) {
        throw std::runtime_error(fmt::format(
            "{}; copy the archived segments in between to {} and start again", error.what(),
            storage::get_segment_directory(options_->output_directory).string()));
      }
      spdlog::warn("the copy omits the entries before index {}: {}", error.get_first_index(),
                   error.what());
      subscribe_from(error.get_first_index());
      return true;
    }
  }

  // A copy without a segment says nothing about the log, so an empty log gets one too.
  void start_empty_log() {
    const auto is_empty = [](const std::optional<CommitReport>& report) {
      return report && report->committed_index == 0;
    };
    if (start_index_ != 1 || write_.valid() ||
        std::ranges::count_if(quorum_->list_confirmed_reports(), is_empty) < 2) {
      return;
    }
    copy_.start_after({});
    copy_.flush_batches();
    read_copy_status();
  }

  void start_write(MonotonicTime now) {
    if (pending_records_.empty()) return;
    write_time_ = now + kWriteInterval;
    written_records_.swap(pending_records_);
    pending_records_.clear();
    write_ =
        std::async(std::launch::async, [this] { return copy_.append_records(written_records_); });
  }

  void finish_write() {
    if (!write_.valid()) return;
    if (!write_.get()) return reject_records();
    read_copy_status();
  }

  // `written_records_` do not continue the chain. That is the source's fault, unless it concerns
  // the record at `start_index_`, which two replicas have sent.
  void reject_records() {
    const std::optional<LogTip> tip = copy_.get_tip();
    ByteSpan records = written_records_;
    std::vector<Digest> digests;
    if (tip && status_.durable_index < start_index_ &&
        !verify_batch_record(read_batch_record(records).value(), *tip, digests)) {
      throw std::runtime_error(fmt::format("the batch at index {} does not continue the log in {}",
                                           start_index_, options_->output_directory.string()));
    }
    start_index_ = std::max(start_index_, status_.durable_index + 1);
    spdlog::warn("a replica sent an invalid batch at or after index {}; reading from another one",
                 start_index_);
    pending_records_.clear();
    has_records_ = tip.has_value();
    quorum_->reject_records(start_index_);
  }

  void read_copy_status() {
    const std::optional<LogTip> tip = copy_.get_tip();
    if (!tip) return;
    has_records_ = true;
    report_time_ = std::min(report_time_, Clock::now() + kReportInterval);
    status_.durable_index = get_value(get_last_index(*tip));
    if (status_.durable_index > 0) tip_time_ = convert_log_time(tip->timestamp_ns, Clock::now());
    is_log_restorable_ = copy_.is_restorable();
    if (is_log_restorable_) {
      const EngineLedger& ledger = copy_.get_registry().get_engine_ledger();
      engine_copy_->set_ledger(ledger);
      status_.has_engines = engine::find_build_index(ledger) != LogIndex{};
      min_snapshot_index_ = engine::find_min_snapshot_index(ledger, copy_.get_first_index());
      read_registry(copy_.get_registry());
    } else if (copy_.has_gap() && !std::exchange(has_warned_, true)) {
      spdlog::warn("the copy is not restorable while {} has a gap; add the archived segments",
                   storage::get_segment_directory(options_->output_directory).string());
    }
  }

  void read_registry(const Registry& registry) {
    lacks_partition_ = registry.count_partitions() > options_->partition_count;
    const bool has_terminal_halt =
        config_->generation < get_successor_generation(registry.get_last_command().command);
    if (has_terminal_halt && !options_->should_stop && !std::exchange(has_reported_halt_, true)) {
      spdlog::warn(
          "a planned promotion has ended this site's log, so the copy gets no further order; "
          "restart the standby with the cluster.toml of the promoted site");
    }
  }

  // Requires that no write is in progress.
  void install_table(MonotonicTime now) {
    if (!copy_.needs_table()) return table_download_.reset();
    if (!table_download_) table_download_.emplace(*config_, options_->subscriber_id, poller_, now);
    if (const auto table = table_download_->take_table(copy_.get_lowest_table_batch_number())) {
      copy_.install_table(table->checkpoint, table->bytes);
      read_copy_status();
    }
  }

  void update_lag() {
    status_.connected_replica_count = quorum_->count_connected_replicas();
    const std::optional<std::uint64_t> committed_index = quorum_->get_committed_index();
    status_.committed_index = std::max(committed_index.value_or(0), status_.durable_index);
    progress_.add_reports(quorum_->list_confirmed_reports(), status_.durable_index);
  }

  void report_status(MonotonicTime now) {
    status_.lag =
        std::max(Duration::zero(), now - progress_.get_complete_time().value_or(tip_time_));
    status_.committed_index = std::max(status_.committed_index, status_.durable_index);
    status_.snapshot_index = engine_copy_->get_snapshot_index();
    status_.is_restorable =
        is_log_restorable_ && !lacks_partition_ && status_.snapshot_index >= min_snapshot_index_;
    // No command should wait for the first transfer of a long history.
    if (progress_.get_complete_time()) quorum_->send_report({LogIndex{status_.durable_index}});
    options_->report_status(status_);
    report_connect_failures(now);
    report_time_ = now + kReportInterval;
  }

  void report_connect_failures(MonotonicTime now) {
    if (now < warning_time_) return;
    const std::string failures = quorum_->describe_connect_failures();
    if (failures.empty()) return;
    spdlog::warn("connected to {} of 3 replicas: {}", status_.connected_replica_count, failures);
    warning_time_ = now + kWarningInterval;
  }

  const config::ClusterConfig* config_;
  const StandbyOptions* options_;
  File lock_;
  link::Poller poller_;
  link::IdleStrategy idle_strategy_{poller_, {.mode = link::IdleMode::kSleep}};
  std::optional<BatchQuorum> quorum_;
  // Where `quorum_` has last started.
  std::uint64_t start_index_ = 0;
  ByteVector pending_records_;
  // Once true, the copy can no longer start at a later index.
  bool has_records_ = false;
  bool has_warned_ = false;
  bool has_reported_halt_ = false;
  bool is_log_restorable_ = false;
  bool lacks_partition_ = false;
  std::uint64_t min_snapshot_index_ = 0;
  std::optional<TableDownload> table_download_;

  StandbyStatus status_;
  CopyProgress progress_;
  // Of the copy's last entry, or of the start while it has none.
  MonotonicTime tip_time_ = Clock::now();
  MonotonicTime report_time_ = Clock::now() + kFirstReportTimeout;
  MonotonicTime write_time_;
  MonotonicTime warning_time_;

  // These two belong to the writing thread while `write_` is valid.
  storage::LogCopy copy_;
  ByteVector written_records_;
  std::future<bool> write_;

  std::optional<EngineCopy> engine_copy_;
};

}  // namespace

File lock_copy(const std::filesystem::path& directory) {
  File lock(directory / "standby.lock", O_RDONLY | O_CREAT, 0644);
  if (!lock.try_lock()) {
    throw std::runtime_error(
        fmt::format("a standby is already running on {}; stop it first", directory.string()));
  }
  return lock;
}

bool is_standby_copy(const std::filesystem::path& directory) {
  return storage::find_segment_directory(directory) == storage::get_segment_directory(directory) &&
         !std::filesystem::exists(storage::get_disk_state_path(directory));
}

void run_standby(const config::ClusterConfig& config, const StandbyOptions& options) {
  Standby(config, options).follow_log();
}

}  // namespace slotlog::audit
