#pragma once

#include "consensus/checkpoint/transfer_settings.h"
#include "consensus/shared/settings.h"
#include "fetch/settings.h"
#include "simulation/model/checker.h"
#include "simulation/model/network.h"
#include "simulation/model/start_checker.h"

namespace slotlog::simulation {

inline constexpr WallTime kWallTimeOrigin{std::chrono::hours(24 * 365 * 50)};

// The constants of one simulated cluster. Timeouts are shorter than in production, so that a run
// covers many of them.
struct ClusterParameters {
  std::uint64_t seed = 0;
  bool is_traced = false;
  // Firm ids go to the correct clients first.
  std::uint32_t correct_client_count = 2;
  std::uint32_t faulty_client_count = 0;

  // Each replica replaces `id` and `start_nonce`.
  consensus::Settings settings{.lane_count = 2,
                               .min_timeout = std::chrono::milliseconds(2),
                               .max_pause_floor = std::chrono::milliseconds(2),
                               .min_retry_timeout = std::chrono::milliseconds(1),
                               .max_timeout = std::chrono::milliseconds(30),
                               .idle_ping_interval = std::chrono::milliseconds(4),
                               .expiry_interval = std::chrono::milliseconds(30),
                               .max_probation = std::chrono::milliseconds(50)};
  // durability = "disk": write-ahead buffers and memory nodes survive a power loss.
  bool is_buffer_on_disk = false;
  // Added to each verification of a firm's signature.
  Duration extra_verification_time{};
  // One sync of a buffer on disk takes from half of this time to all of it.
  Duration max_sync_time = std::chrono::microseconds(200);
  std::size_t buffer_bytes = std::size_t{1} << 20;
  std::uint64_t checkpoint_interval_bytes = 8192;
  // The chance that one round of a replica's writer trims its log.
  std::uint64_t trim_percent = 0;
  // If set, the other replicas keep their whole log.
  std::optional<protocol::ReplicaId> only_trimming_replica;
  // How long an advancing peer postpones trimming. Only a catch-up under load depends on it.
  Duration hold_duration{};
  consensus::TransferSettings transfer_settings{.tick_interval = std::chrono::milliseconds(4),
                                                .timeout_tick_count = 8};
  fetch::Settings fetch_settings{.max_chunk_size = 512,
                                 .max_window_bytes = 8 * kKibibyte,
                                 .measurement_interval = std::chrono::milliseconds(8),
                                 .probe_interval = std::chrono::milliseconds(128),
                                 .stall_timeout = std::chrono::milliseconds(160)};

  std::size_t max_payload_size = 64;
  std::size_t max_outstanding_orders = 8;
  // The mean time between two bursts of one client's orders.
  Duration order_interval = std::chrono::microseconds(500);
  // The other bursts have one order.
  std::uint64_t burst_percent = 20;
  Duration resend_timeout = std::chrono::milliseconds(3);
  Duration grace_period = std::chrono::milliseconds(20);
  // Whether the clients obey credits and a congestion window, as on the network.
  bool has_flow_control = false;

  // Beyond this many unread messages the oldest are lost, as in a ring that its reader let overrun.
  std::size_t inbox_capacity = 512;
  // The longest time from an input to the pass that handles it.
  Duration max_pass_delay = std::chrono::microseconds(10);
  // If not 0, a lane reads the firms' links in turns, and takes this long for each batched order.
  // Otherwise its capacity has no limit.
  Duration work_per_order{};
  // The core hashes one step after each pass, as in a replica. Otherwise hashing takes no time.
  bool hashes_between_passes = false;

  [[nodiscard]] std::uint32_t get_firm_count() const {
    return correct_client_count + faulty_client_count;
  }
};

// What all processes of one run share.
struct World {
  explicit World(const ClusterParameters& cluster_parameters) : parameters(cluster_parameters) {}

  const ClusterParameters parameters;
  Scheduler scheduler;
  Random random{parameters.seed};
  Trace trace{scheduler, parameters.is_traced};
  Network network{scheduler, random, trace};
  EventChecker events{scheduler, parameters.settings.disconnect_timeout};
  Checker checker{events};
  StartChecker starts;
};

}  // namespace slotlog::simulation
