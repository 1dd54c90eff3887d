#include "admin/preflight.h"

#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "admin/host_resources.h"
#include "admin/local_nodes.h"
#include "base/core_count.h"
#include "base/errors.h"
#include "config/layout.h"
#include "config/rdma_checks.h"
#include "config/storage_options.h"
#include "link/xdp/xdp_packet_io.h"
#include "protocol/session_table.h"
#include "storage/buffer/buffer_file.h"
#include "storage/segments/segment_format.h"

namespace slotlog::admin {
namespace {

// Of the standard workload, in a segment, with headers, padding and checkpoints.
constexpr double kDiskBytesPerOrder = 170;
// A replica that catches up writes faster than orders arrive.
constexpr double kWriteRateMargin = 1.5;
constexpr double kTradingDaySeconds = 6.5 * 3600;
// An engine keeps the log from its second newest certified snapshot on, while it takes the next.
constexpr double kHeldSnapshotIntervals = 3;
// Retention keeps the log from the second newest certified checkpoint on, while the next is due.
constexpr std::uint64_t kHeldCheckpointIntervals = 3;
// The two newest session tables, the one offered to peers, and its successor.
constexpr std::uint64_t kMaxTableCount = 4;
// Those of the current and the previous day.
constexpr double kOutputDayCount = 2;
// Three uncertified ones, and four certified ones while the replica's disk lags.
constexpr double kMaxSnapshotCount = 7;
// The ordering thread, and one core for the ingress and storage threads.
constexpr double kMinCoresPerReplica = 2;
constexpr double kOrdersPerAdditionalCore = 300'000;
// The rings to peers and the staged batches of a catch-up.
constexpr std::uint64_t kMemoryBytesPerReplica = 512 * kMebibyte;
// Pending orders, session tables and one link's rings.
constexpr std::uint64_t kMemoryBytesPerFirm = kMebibyte / 2;
// A node's live-state file exceeds the buffer's capacity by less than this.
constexpr std::uint64_t kLiveStateOverhead = kMebibyte;
constexpr std::uint64_t kDescriptorsPerFirm = 4;
constexpr std::uint64_t kBaseDescriptorCount = 256;

template <class Number>
std::string format_size(Number byte_count) {
  const double mebibytes = static_cast<double>(byte_count) / kMebibyte;
  return mebibytes < 10 * 1024 ? fmt::format("{:.0f} MiB", mebibytes)
                               : fmt::format("{:.0f} GiB", mebibytes / 1024);
}

class Preflight {
 public:
  Preflight(const config::ClusterConfig& config, const PreflightOptions& options)
      : config_(config),
        settings_(config.settings),
        options_(options),
        rate_(options.rate),
        nodes_(list_local_nodes(config)) {
    std::ranges::copy_if(nodes_, std::back_inserter(replicas_),
                         [](const auto& node) { return node.role == link::Role::kReplica; });
    std::vector<const config::ClusterConfig*> configs{&config};
    for (config::ClusterConfig& other : options_.other_partitions) {
      other = promote_local_spares(std::move(other));
      configs.push_back(&other);
    }
    for (const config::ClusterConfig* partition : configs) {
      for (const link::PeerIdentity& node : list_local_nodes(*partition)) {
        host_nodes_.emplace_back(partition, node);
        if (node.role == link::Role::kReplica) ++host_replica_count_;
      }
    }
  }

  std::vector<PreflightCheck> run_checks() {
    check_cores();
    check_live_state();
    check_memory();
    check_descriptors();
    if (config::uses_transport(settings_, config::Transport::kRdma)) check_rdma();
    if (settings_.node_transport == config::Transport::kXdp && !replicas_.empty()) check_xdp();
    if (!replicas_.empty()) {
      // The estimates assume that all local logs are on this volume.
      const auto directory = find_fullest_log_directory();
      check_disk_space(directory);
      if (options_.has_engines) check_engine_space(directory);
      check_disk_speed(directory);
    }
    return std::move(checks_);
  }

 private:
  void add_check(std::string_view name, bool has_passed, CheckResult otherwise,
                 std::string detail) {
    checks_.push_back({name, has_passed ? CheckResult::kOk : otherwise, std::move(detail)});
  }

  [[nodiscard]] double get_replica_count() const {
    return static_cast<double>(host_replica_count_);
  }

  void check_cores() {
    const double required =
        get_replica_count() * (kMinCoresPerReplica + std::floor(rate_ / kOrdersPerAdditionalCore)) +
        (host_nodes_.size() > host_replica_count_ ? 1 : 0);
    const double usable = count_usable_cores();
    add_check(
        "cores", usable >= required, CheckResult::kWarning,
        fmt::format("{:g} usable; {} local nodes need {:g} at {:.0f} orders/s, without clients "
                    "and engines",
                    usable, host_nodes_.size(), required, rate_));
  }

  // A file that a running or killed node already has needs no new space. With `directory`, only the
  // files on its volume count.
  [[nodiscard]] std::uint64_t count_missing_live_state_bytes(
      const std::filesystem::path& directory = {}) const {
    std::uint64_t byte_count = 0;
    for (const auto& [partition, node] : host_nodes_) {
      const auto path = config::get_live_state_path(*partition, node);
      if (std::filesystem::exists(path)) continue;
      if (!directory.empty() && !is_same_volume(path, directory)) continue;
      byte_count += kLiveStateOverhead;
      if (node.role != link::Role::kReplica) continue;
      const storage::BufferLayout layout = storage::choose_buffer_layout(
          config::make_storage_options(*partition, static_cast<protocol::ReplicaId>(node.id)));
      byte_count += layout.capacity + layout.regions.get_total_size() + layout.redo_log_size;
    }
    return byte_count;
  }

  [[nodiscard]] std::uint64_t count_available_log_bytes(
      const std::filesystem::path& directory) const {
    const std::uint64_t available = get_available_bytes(directory);
    return available - std::min(available, count_missing_live_state_bytes(directory));
  }

  [[nodiscard]] std::filesystem::path find_fullest_log_directory() const {
    std::vector<std::filesystem::path> directories;
    for (const link::PeerIdentity& replica : replicas_) {
      directories.push_back(config::get_data_directory(config_, replica));
      directories.push_back(storage::get_segment_directory(directories.back()));
    }
    return std::ranges::min(directories, {},
                            std::bind_front(&Preflight::count_available_log_bytes, this));
  }

  void check_live_state() {
    const auto directory = config::get_live_state_path(config_, nodes_.front()).parent_path();
    const std::uint64_t required = count_missing_live_state_bytes();
    const std::uint64_t available = get_available_bytes(directory);
    const bool is_on_disk = settings_.durability == config::Durability::kDisk;
    add_check(is_on_disk ? "buffer space" : "shared memory", available >= required,
              CheckResult::kFailure,
              fmt::format("{} has {} available; the write-ahead buffers need {} more",
                          directory.string(), format_size(available), format_size(required)));
    if (!is_on_disk && !is_tmpfs(directory)) {
      add_check("shared memory", false, CheckResult::kWarning,
                directory.string() + " is not a tmpfs, so write-back would delay commits");
    }
  }

  void check_memory() {
    const std::uint64_t required =
        count_missing_live_state_bytes() +
        host_replica_count_ *
            (kMemoryBytesPerReplica + config_.get_firm_count() * kMemoryBytesPerFirm);
    const std::uint64_t available = get_available_memory_bytes();
    add_check("memory", available >= required, CheckResult::kWarning,
              fmt::format("{} available; the nodes may use {}", format_size(available),
                          format_size(required)));
  }

  // A node raises its soft limit to the hard one.
  void check_descriptors() {
    rlimit limit{};
    ::getrlimit(RLIMIT_NOFILE, &limit);
    const std::uint64_t required =
        kBaseDescriptorCount + kDescriptorsPerFirm * config_.get_firm_count();
    add_check("descriptors", limit.rlim_max >= required, CheckResult::kWarning,
              fmt::format("the hard limit is {}; a replica may need {}", limit.rlim_max, required));
  }

  void check_rdma() {
    for (const link::PeerIdentity& node : nodes_) {
      const std::string name = link::format_identity(node);
      try {
        add_check("rdma", true, CheckResult::kOk,
                  name + ": " + config::check_rdma_node(config_, node));
      } catch (const std::runtime_error& error) {
        add_check("rdma", false, CheckResult::kFailure, name + ": " + error.what());
      }
    }
  }

  // It attaches no program, which would reset an adapter's queues.
  void check_xdp() try {
    std::set<int> device_indexes;
    for (const link::PeerIdentity& replica : replicas_) {
      const link::EthernetDevice device =
          link::find_ethernet_device(config_.get_address(replica).value());
      const auto add_finding = [&](bool has_passed, CheckResult otherwise,
                                   const std::string& text) {
        if (!has_passed) add_check("xdp", false, otherwise, device.name + " " + text);
      };
      add_finding(device_indexes.insert(device.index).second, CheckResult::kFailure,
                  "has the addresses of two replicas, and only one process can use XDP on it");
      add_finding(device.receive_queue_count <= 1, CheckResult::kWarning,
                  fmt::format("has {} receive queues, and only the first bypasses the kernel; run "
                              "`ethtool -L {} combined 1`",
                              device.receive_queue_count, device.name));
      add_finding(device.is_veth || device.mtu <= link::kMaxDriverModeMtu, CheckResult::kWarning,
                  fmt::format("has an MTU of {}, and most drivers allow at most {} with XDP",
                              device.mtu, link::kMaxDriverModeMtu));
      add_finding(
          link::find_xdp_program(device) == 0, CheckResult::kWarning,
          "has an XDP program; unless it is the running replica's, the replica cannot start");
    }
    link::check_xdp_support();
    add_check("xdp", true, CheckResult::kOk, "this user can load the program and open a socket");
  } catch (const std::runtime_error& error) {
    add_check("xdp", false, CheckResult::kFailure, error.what());
  }

  // The size of a session table, which its histories dominate.
  [[nodiscard]] std::uint64_t estimate_history_bytes() const {
    const std::uint64_t session_count = options_.session_count.value_or(
        std::uint64_t{config_.get_firm_count()} * protocol::kSessionsPerFirm);
    return session_count * protocol::kSessionWindow *
           protocol::get_encoded_size(protocol::Acknowledgment{});
  }

  // What one replica's log and its session tables grow to in a trading day.
  [[nodiscard]] double estimate_log_bytes() const {
    const auto limit_value = [](double value, std::uint64_t limit) {
      return limit == 0 ? value : std::min(value, static_cast<double>(limit));
    };
    const double day_bytes = rate_ * kDiskBytesPerOrder * kTradingDaySeconds;
    const double retained_bytes = limit_value(
        rate_ * kDiskBytesPerOrder * limit_value(kTradingDaySeconds, settings_.retention_seconds),
        settings_.retention_bytes);
    const auto interval_bytes = static_cast<double>(options_.snapshot_interval_bytes != 0
                                                        ? options_.snapshot_interval_bytes
                                                        : settings_.get_snapshot_interval_bytes());
    const double held_bytes = options_.has_engines ? kHeldSnapshotIntervals * interval_bytes : 0;
    const std::uint64_t history_bytes = estimate_history_bytes();
    const std::uint64_t checkpoint_interval_bytes =
        settings_.checkpoint_interval_bytes *
        protocol::SessionTable::get_interval_factor(history_bytes);
    const auto untrimmable_bytes = static_cast<double>(
        2 * settings_.segment_bytes + kHeldCheckpointIntervals * checkpoint_interval_bytes);
    return std::min(day_bytes, std::max(retained_bytes, held_bytes) + untrimmable_bytes) +
           static_cast<double>(kMaxTableCount * history_bytes);
  }

  [[nodiscard]] double estimate_log_growth(const std::filesystem::path& directory) const {
    const double reused_bytes =
        settings_.has_retention() ? static_cast<double>(sum_file_sizes(directory)) : 0;
    return get_replica_count() * std::max(0.0, estimate_log_bytes() - reused_bytes);
  }

  [[nodiscard]] double get_output_rate() const {
    return rate_ * static_cast<double>(options_.output_bytes_per_order);
  }

  [[nodiscard]] std::filesystem::path get_engine_directory(
      const link::PeerIdentity& replica) const {
    return config::get_engine_directory(config_, static_cast<protocol::ReplicaId>(replica.id));
  }

  // The estimate assumes that all local engines are on the fullest one's volume.
  void check_engine_space(const std::filesystem::path& log_directory) {
    const auto directory =
        get_engine_directory(std::ranges::min(replicas_, {}, [this](const auto& replica) {
          return count_available_log_bytes(get_engine_directory(replica));
        }));
    const double output_bytes = kOutputDayCount * kTradingDaySeconds * get_output_rate();
    const double snapshot_bytes = kMaxSnapshotCount * static_cast<double>(options_.snapshot_bytes);
    const double growth = std::max(
        0.0, output_bytes + snapshot_bytes - static_cast<double>(sum_file_sizes(directory)));
    auto available = static_cast<double>(count_available_log_bytes(directory));
    const bool shares_volume = is_same_volume(directory, log_directory);
    if (shares_volume) {
      available -= std::min(available, estimate_log_growth(log_directory) +
                                           static_cast<double>(settings_.disk_reserve_bytes));
    }
    add_check("engine space", available >= get_replica_count() * growth, CheckResult::kWarning,
              fmt::format("{} has {} available{}; each local engine keeps {} of output for two "
                          "days and {} of snapshots",
                          directory.string(), format_size(available),
                          shares_volume ? " beside the logs" : "", format_size(output_bytes),
                          format_size(snapshot_bytes)));
  }

  void check_disk_space(const std::filesystem::path& directory) {
    const std::uint64_t available = count_available_log_bytes(directory);
    const std::string finding =
        fmt::format("{} has {} available for the log", directory.string(), format_size(available));
    if (available <= settings_.disk_reserve_bytes) {
      return add_check("disk space", false, CheckResult::kFailure,
                       fmt::format("{}, and disk_reserve_bytes is {}", finding,
                                   format_size(settings_.disk_reserve_bytes)));
    }
    const bool has_retention = settings_.has_retention();
    const double required = estimate_log_growth(directory);
    add_check("disk space",
              static_cast<double>(available - settings_.disk_reserve_bytes) >= required,
              CheckResult::kWarning,
              fmt::format("{}; the local logs grow by {} in 6.5 hours {} retention", finding,
                          format_size(required), has_retention ? "with this" : "without"));
    if (is_tmpfs(directory)) {
      add_check("disk space", false, CheckResult::kWarning,
                directory.string() + " is on a tmpfs, so a reboot erases the log");
    }
  }

  void check_disk_speed(const std::filesystem::path& directory) {
    const bool has_output =
        options_.has_engines && is_same_volume(get_engine_directory(replicas_.front()), directory);
    const double required = get_replica_count() * kWriteRateMargin *
                            (rate_ * kDiskBytesPerOrder + (has_output ? get_output_rate() : 0));
    try {
      const double rate = measure_write_rate(directory);
      add_check("disk speed", rate >= required, CheckResult::kWarning,
                fmt::format("{}/s of synced writes; the local nodes need {}/s", format_size(rate),
                            format_size(required)));
    } catch (const std::system_error& error) {
      add_check("disk speed", false, CheckResult::kFailure, error.what());
    }
  }

  const config::ClusterConfig& config_;
  const config::Settings& settings_;
  PreflightOptions options_;
  double rate_;
  std::vector<link::PeerIdentity> nodes_;
  std::vector<link::PeerIdentity> replicas_;
  // Of all partitions.
  std::vector<std::pair<const config::ClusterConfig*, link::PeerIdentity>> host_nodes_;
  std::size_t host_replica_count_ = 0;
  std::vector<PreflightCheck> checks_;
};

}  // namespace

std::vector<PreflightCheck> run_preflight_checks(const config::ClusterConfig& config,
                                                 const PreflightOptions& options) {
  const config::ClusterConfig promoted = promote_local_spares(config);
  if (!has_local_node(promoted)) {
    throw InputError(fmt::format("no node has both a secret key in {} and an address of this host",
                                 config.directory.string()));
  }
  return Preflight(promoted, options).run_checks();
}

}  // namespace slotlog::admin
