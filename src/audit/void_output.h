#pragma once

#include "config/cluster_config.h"
#include "protocol/output_extract.h"

// The file DIR/void-output, from which an offline check learns of each AdminAction::kAcceptBuild.
// It has one line of JSON for each.
namespace slotlog::audit {

struct BuildAcceptance {
  std::uint64_t index = 0;
  // That which it starts.
  std::uint64_t output_generation = 0;
  std::uint64_t first_void_index = 0;
};

// Throws std::system_error unless the directory is writable.
void check_acceptance_record(const config::ClusterConfig& config);
// Durable. A repeat adds no line. Throws std::system_error.
void record_build_acceptance(const config::ClusterConfig& config,
                             const BuildAcceptance& acceptance);

// Throws std::runtime_error if a recorded acceptance has replaced output that `claim` covers.
void check_output_generation(const config::ClusterConfig& config,
                             const protocol::OutputClaim& claim);

}  // namespace slotlog::audit
