#pragma once

#include <bitset>
#include <cstdint>
#include <memory>
#include <optional>

#include "config/cluster_config.h"
#include "protocol/ids.h"

namespace slotlog::client {

using SessionNumberSet = std::bitset<protocol::kSessionsPerFirm>;

// Marks one session number as in use for every process that reads the same key file, until the
// object is destroyed or its process dies. It only avoids collisions, which a session with an
// automatic number would otherwise take a second to detect. It holds no file descriptor.
class SessionNumberLock {
 public:
  // Takes `number` even if it is in use, or else the lowest free number outside `own_numbers`,
  // whose locks may be on a key file that has been replaced. Throws NoFreeSessionError.
  SessionNumberLock(const config::ClusterConfig& config, const link::PeerIdentity& firm,
                    std::optional<std::uint32_t> number, SessionNumberSet own_numbers = {});

  [[nodiscard]] std::uint32_t get_number() const { return number_; }
  void release_lock() { mapping_.reset(); }

 private:
  struct Unmapper {
    void operator()(void* address) const;
  };

  // Of the key file. The lock belongs to the open file description, which the mapping keeps open.
  std::unique_ptr<void, Unmapper> mapping_;
  std::uint32_t number_ = 0;
};

}  // namespace slotlog::client
