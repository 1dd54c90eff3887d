#pragma once

#include "audit/export.h"

namespace slotlog::audit {

// Writes the firm's output for the range of `claim`, and returns two engines' proof of it. Returns
// nothing if no engine has ever run on this log. Throws std::runtime_error.
std::optional<OutputProof> export_output(const config::ClusterConfig& config,
                                         const ExportOptions& options,
                                         const protocol::ExtractClaim& claim,
                                         ExtractWriter& writer);

}  // namespace slotlog::audit
