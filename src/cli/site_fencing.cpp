#include "cli/site_fencing.h"

#include <fmt/format.h>

#include <algorithm>

#include "admin/engine_operations.h"
#include "admin/trading_day.h"
#include "audit/standby.h"
#include "base/parallel.h"

namespace slotlog::cli {
namespace {

using Clock = std::chrono::steady_clock;

constexpr const char* kNotHaltedText = "This run has not halted the old site";

class PartitionFencing {
 public:
  PartitionFencing(const admin::SuccessorPlan& plan, admin::OperatorOptions options,
                   std::uint32_t subscriber_id)
      : config_(plan.plan.predecessor.value()),
        copy_path_(plan.archive_path.value()),
        options_(std::move(options)),
        subscriber_id_(subscriber_id) {
    options_.cluster_directory = config_.directory;
  }

  void catch_up() {
    terminal_index_ = find_terminal_index();
    if (terminal_index_ || !extend_copy(std::nullopt).has_engines) return;
    // The same steps follow the terminal halt, which cannot be undone if they fail.
    extend_copy(take_snapshot());
  }

  [[nodiscard]] bool has_terminal_halt() const { return terminal_index_.has_value(); }

  void log_terminal_halt() {
    terminal_index_ = find_terminal_index();
    if (terminal_index_) return;
    admin::OperatorClient client(options_);
    admin::halt_trading(client);
    terminal_index_ = get_value(client.commit_command(
        protocol::make_terminal_halt(admin::choose_unique_generation(config_.generation))));
    static_cast<void>(client.query_registry({}));
    client.check_market_directory();
  }

  void copy_terminal_halt() { extend_copy(terminal_index_.value()); }

 private:
  [[nodiscard]] std::optional<std::uint64_t> find_terminal_index() const {
    admin::OperatorClient client(options_);
    const protocol::RegistryState state = client.query_registry({}).state;
    // A partition that the directory lacks would be neither fenced nor copied.
    client.check_market_directory();
    return config_.generation < protocol::get_successor_generation(state.last_command.command)
               ? std::optional(get_value(state.last_index))
               : std::nullopt;
  }

  [[nodiscard]] std::uint64_t take_snapshot() const try {
    admin::OperatorClient client(options_);
    return admin::take_engine_snapshot(client).at("index");
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}. {}", error.what(), kNotHaltedText));
  }

  // Through `snapshot_index` and any engines' snapshot of it. Without it, through the first
  // committed index that two replicas report.
  audit::StandbyStatus extend_copy(std::optional<std::uint64_t> snapshot_index) const {
    std::optional<std::uint64_t> index = snapshot_index;
    audit::StandbyStatus status;
    MonotonicTime deadline = Clock::now() + options_.timeout;
    const auto is_complete = [&] {
      return index && status.durable_index >= *index && status.is_restorable &&
             (!status.has_engines || status.snapshot_index >= snapshot_index.value_or(0));
    };
    const auto update_status = [&](const audit::StandbyStatus& next) {
      if (!index && next.connected_replica_count >= 2) index = next.committed_index;
      if (status.durable_index < std::min(next.durable_index, index.value_or(0)) ||
          status.snapshot_index < next.snapshot_index) {
        deadline = Clock::now() + options_.timeout;
      }
      status = next;
    };
    audit::run_standby(config_, {copy_path_, subscriber_id_, update_status,
                                 [&] { return is_complete() || Clock::now() >= deadline; }});
    if (is_complete()) return status;
    throw std::runtime_error(fmt::format(
        "{} is incomplete: it has index {} and snapshot {}, with {} replicas connected. {}",
        copy_path_.string(), status.durable_index, status.snapshot_index,
        status.connected_replica_count,
        terminal_index_
            ? fmt::format("The old site's log ended at index {}. Repeat the command, with two "
                          "engines running. Without --planned it loses no order once the copy has "
                          "that index",
                          *terminal_index_)
            : kNotHaltedText));
  }

  config::ClusterConfig config_;
  std::filesystem::path copy_path_;
  admin::OperatorOptions options_;
  std::uint32_t subscriber_id_;
  std::optional<std::uint64_t> terminal_index_;
};

}  // namespace

void fence_and_copy(std::span<const admin::SuccessorPlan> plans,
                    const admin::OperatorOptions& options, std::uint32_t subscriber_id,
                    const std::function<void()>& check_copies) {
  std::vector<PartitionFencing> partitions;
  for (const admin::SuccessorPlan& plan : plans)
    partitions.emplace_back(plan, options, subscriber_id);
  const auto run_step = [&](void (PartitionFencing::*step)()) {
    run_in_parallel(partitions.size(), partitions.size(),
                    [&](std::size_t index) { std::invoke(step, partitions[index]); });
  };
  run_step(&PartitionFencing::catch_up);
  if (!std::ranges::all_of(partitions, &PartitionFencing::has_terminal_halt)) check_copies();
  run_step(&PartitionFencing::log_terminal_halt);
  run_step(&PartitionFencing::copy_terminal_halt);
}

}  // namespace slotlog::cli
