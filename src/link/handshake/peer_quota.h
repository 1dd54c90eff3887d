#pragma once

#include <cstddef>
#include <map>
#include <memory>
#include <mutex>

#include "link/identity.h"

namespace slotlog::link {

// Bounds the links and the ring memory of each key of an identity, and the memory of all firms'
// links together. Thread-safe; create it with make_shared.
class PeerQuota : public std::enable_shared_from_this<PeerQuota> {
 public:
  struct Usage {
    std::size_t link_count = 0;
    std::size_t ring_bytes = 0;
  };

  // What a link counts for in `max_firm_bytes` beside its rings: the buffers of a network link.
  static constexpr std::size_t kBytesPerLink = std::size_t{128} << 10;

  PeerQuota(Usage limit, std::size_t max_firm_bytes)
      : limit_(limit), max_firm_bytes_(max_firm_bytes) {}

  // Returns null if `peer` would exceed a limit. Destroying the result frees the reservation.
  [[nodiscard]] std::shared_ptr<void> reserve_link(const PeerIdentity& peer,
                                                   const crypto::PublicKey& key,
                                                   std::size_t ring_bytes);

 private:
  Usage limit_;
  std::size_t max_firm_bytes_;
  std::mutex mutex_;
  // The rings that the holder of a retired key leaves unread must not count for its successor.
  std::map<std::pair<PeerIdentity, crypto::PublicKey>, Usage> usage_by_peer_;
  std::size_t firm_bytes_ = 0;
  // The part of it in large links and in each firm's further links. It may reach only half of the
  // limit, so that a few firms cannot lock out the others.
  std::size_t extra_firm_bytes_ = 0;
};

}  // namespace slotlog::link
