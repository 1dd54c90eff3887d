#include "replica/runtime/thread_plan.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/cgroup.h"
#include "base/core_pinning.h"
#include "base/errors.h"
#include "config/market.h"
#include "replica/runtime/channels.h"

namespace slotlog::replica {
namespace {

// A replica with fewer shares its cores with the other nodes and the clients.
constexpr std::size_t kMinDedicatedLaneCores = 2;

std::size_t count_replicas_on_host(const config::ClusterConfig& config, protocol::ReplicaId id) {
  const auto& own_address = config.replica_addresses[get_value(id)];
  return std::ranges::count_if(config.replica_addresses, [&](const auto& address) {
    return !address || !own_address || address->host == own_address->host;
  });
}

// One signer too few costs about 10 us, and one that has to share its core costs over 70 us.
std::size_t choose_signer_count(const config::Settings& settings, std::size_t core_share) {
  if (settings.pair_path != config::PairPath::kSigned) return 1;
  return std::clamp<std::size_t>(core_share * 2 / 5, 1, consensus::kMaxSignerCount);
}

// Such an ordering thread spends several times as long on its sockets as it would on the engine.
bool uses_kernel_network(const config::Settings& settings) {
  return settings.node_transport == config::Transport::kNetwork ||
         settings.node_transport == config::Transport::kXdp;
}

}  // namespace

ThreadPlan plan_threads(const config::ClusterConfig& config, protocol::ReplicaId id,
                        std::size_t core_count, std::span<const int> pinned_cores) {
  const config::Settings& settings = config.settings;
  const std::size_t core_share = core_count / count_replicas_on_host(config, id);
  const std::size_t lane_core_count =
      pinned_cores.empty() ? config::count_lane_cores(core_share) : pinned_cores.size() - 1;
  const std::size_t lane_thread_count = std::min<std::size_t>(
      settings.ingress_thread_count != 0 ? settings.ingress_thread_count : lane_core_count,
      settings.lane_count);
  if (!pinned_cores.empty() && lane_thread_count != lane_core_count) {
    throw InputError(fmt::format(
        "the core count is {}, expected {}: one for the ordering thread and one for each lane "
        "thread, with lane_count = {} and ingress_thread_count = {}",
        pinned_cores.size(), lane_thread_count + 1, settings.lane_count,
        settings.ingress_thread_count));
  }
  return {
      .lane_thread_count = lane_thread_count,
      .has_delivery_thread = lane_thread_count != 0 && !uses_kernel_network(settings),
      .has_sender_per_peer = core_share >= lane_thread_count + settings.cores_per_sender_thread,
      .signer_count = choose_signer_count(settings, core_share),
      .has_dedicated_cores = !pinned_cores.empty() ||
                             lane_core_count >= std::max(lane_thread_count, kMinDedicatedLaneCores),
      .pinned_cores = {pinned_cores.begin(), pinned_cores.end()}};
}

ThreadPlan prepare_threads(const config::ClusterConfig& config, protocol::ReplicaId id,
                           const std::optional<std::string>& core_list) {
  if (!core_list) return plan_threads(config, id, config::count_partition_cores(config.settings));
  try {
    const std::vector<int> cores = parse_core_list(*core_list);
    // Spinning threads that use up the quota would stop the whole process in each period.
    const auto required_quota = static_cast<double>(cores.size() + 1);
    if (const auto quota = find_cpu_quota(); quota && *quota < required_quota) {
      throw InputError(fmt::format("the cgroup's CPU quota is {:g} cores, expected at least {:g}",
                                   *quota, required_quota));
    }
    reserve_cores(cores);
    return plan_threads(config, id, config::count_partition_cores(config.settings), cores);
  } catch (const InputError& error) {
    throw InputError(fmt::format("--pin-cores '{}': {}", *core_list, error.what()));
  }
}

}  // namespace slotlog::replica
