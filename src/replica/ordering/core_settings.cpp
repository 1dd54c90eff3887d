#include "replica/ordering/core_settings.h"

#include <algorithm>

#include "protocol/depth_limit.h"

namespace slotlog::replica {

consensus::Settings make_core_settings(const config::ClusterConfig& config, protocol::ReplicaId id,
                                       std::size_t signer_count) {
  const config::Settings& source = config.settings;
  consensus::Settings settings{.id = id, .signer_count = static_cast<std::uint8_t>(signer_count)};
  settings.lane_count = static_cast<std::uint32_t>(source.lane_count);
  crypto::fill_random(settings.start_nonce);
  settings.pair_path = source.pair_path == config::PairPath::kSigned
                           ? consensus::PairPath::kSigned
                           : consensus::PairPath::kUnsigned;
  settings.min_timeout = source.minimum_failure_timeout;
  settings.max_timeout = std::max(settings.max_timeout, settings.min_timeout);
  settings.disconnect_timeout = source.disconnect_timeout;
  settings.halted_generation = config.halted_generation;
  settings.depth_limit_bytes = protocol::get_depth_limit(config.cluster_id);
  settings.max_uncommitted_bytes = protocol::choose_depth_limit(source.write_ahead_buffer_bytes);
  settings.max_staged_bytes =
      std::max(settings.max_staged_bytes, 2 * source.checkpoint_interval_bytes);
  return settings;
}

}  // namespace slotlog::replica
