#include "membership/silence_tracker.h"

#include <algorithm>

#include "config/membership.h"

namespace slotlog::membership {

using link::Role;

void SilenceTracker::add_contact(const crypto::PublicKey& key, MonotonicTime time) {
  Peer& peer = peers_[key];
  peer = {std::max(peer.contact_time, time), Duration{}};
}

bool SilenceTracker::has_contact(const crypto::PublicKey& key, MonotonicTime now) const {
  const auto peer = peers_.find(key);
  return key == own_key_ ||
         (peer != peers_.end() && peer->second.contact_time > now - kContactTimeout);
}

protocol::Reachability SilenceTracker::update_reachability(const config::ClusterConfig& config,
                                                           MonotonicTime now) {
  const bool is_first_update = !update_time_;
  const Duration elapsed =
      std::min(now - std::exchange(update_time_, now).value_or(now), kContactTimeout / 2);
  const auto has_quorum = [&](Role role) {
    return std::ranges::count_if(config.get_public_keys(role),
                                 [&](const auto& key) { return has_contact(key, now); }) >= 2;
  };
  const bool is_counting = has_quorum(Role::kReplica) && has_quorum(Role::kMemnode);
  const bool is_in_maintenance = config::is_in_maintenance(config);
  protocol::Reachability reachability;
  for (const auto& [role, id] : config::list_nodes()) {
    const crypto::PublicKey& key = config.get_public_keys(role)[id];
    Peer& peer = peers_[key];
    if (is_first_update) peer.may_be_starting = peer.contact_time == MonotonicTime::min();
    if (is_counting) peer.silence += elapsed;
    if (is_in_maintenance) peer.silence = {};
    const Duration timeout =
        config.settings.spare_timeout * (peer.may_be_starting ? kStartTimeoutFactor : 1);
    auto& flags = role == Role::kReplica ? reachability.is_replica_lost.values
                                         : reachability.is_memnode_lost.values;
    flags.at(id) = peer.silence >= timeout && !has_contact(key, now);
  }
  for (std::size_t id = 0; id < config.spares.size(); ++id) {
    if (has_contact(config.spares[id].key, now)) reachability.reached_spares |= 1ULL << id;
  }
  return reachability;
}

}  // namespace slotlog::membership
