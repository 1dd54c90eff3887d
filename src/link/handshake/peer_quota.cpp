#include "link/handshake/peer_quota.h"

#include "base/units.h"

namespace slotlog::link {
namespace {

// Both rings of a link to an engine.
constexpr std::size_t kMaxFirstLinkRingBytes = 2 * kMebibyte;
// Each reader that a subscriber's key allows may be a standby, which has the largest rings.
constexpr std::size_t kMaxSubscriberRingBytes = 512 * kMebibyte;

}  // namespace

std::shared_ptr<void> PeerQuota::reserve_link(const PeerIdentity& peer,
                                              const crypto::PublicKey& key,
                                              std::size_t ring_bytes) {
  const std::lock_guard lock(mutex_);
  Usage& usage = usage_by_peer_[{peer, key}];
  const std::size_t firm_bytes = peer.role == Role::kFirm ? ring_bytes + kBytesPerLink : 0;
  const std::size_t extra_bytes =
      usage.link_count > 0 || ring_bytes > kMaxFirstLinkRingBytes ? firm_bytes : 0;
  const std::size_t max_ring_bytes =
      peer.role == Role::kSubscriber ? kMaxSubscriberRingBytes : limit_.ring_bytes;
  if (usage.link_count >= limit_.link_count || usage.ring_bytes + ring_bytes > max_ring_bytes ||
      firm_bytes_ + firm_bytes > max_firm_bytes_ ||
      extra_firm_bytes_ + extra_bytes > max_firm_bytes_ / 2) {
    return nullptr;
  }
  ++usage.link_count;
  usage.ring_bytes += ring_bytes;
  firm_bytes_ += firm_bytes;
  extra_firm_bytes_ += extra_bytes;
  return {&usage,
          [self = shared_from_this(), ring_bytes, firm_bytes, extra_bytes](Usage* released) {
            const std::lock_guard release_lock(self->mutex_);
            --released->link_count;
            released->ring_bytes -= ring_bytes;
            self->firm_bytes_ -= firm_bytes;
            self->extra_firm_bytes_ -= extra_bytes;
          }};
}

}  // namespace slotlog::link
