#pragma once

#include "base/time.h"
#include "protocol/view.h"

namespace slotlog::consensus {

struct PeerFetchProgress {
  // The totals of the batches that continued the peer's chain, with or without evidence.
  std::uint64_t batch_count = 0;
  std::uint64_t byte_count = 0;
  // How long the replica has waited for the peer's batches since its log last reached a target.
  Duration wait_duration{};
};

// What catch-up has achieved, for the decision to install a checkpoint instead.
struct FetchProgress {
  std::uint64_t committed_byte_count = 0;
  protocol::PerReplica<PeerFetchProgress> peers{};
};

}  // namespace slotlog::consensus
