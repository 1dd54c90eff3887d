#pragma once

#include <thread>

#include "link/identity.h"
#include "link/link.h"

namespace slotlog::replica {

inline crypto::SecretKey make_key(const link::PeerIdentity& identity) {
  return crypto::SecretKey(
      {static_cast<std::byte>(identity.role), static_cast<std::byte>(identity.id)});
}

inline link::Credentials make_credentials(const link::PeerIdentity& identity) {
  return {{}, identity, make_key(identity), [](const auto& peer) {
            return make_key(peer).get_public_key();
          }};
}

template <class Source>
std::unique_ptr<link::Link> wait_for_link(Source& source) {
  while (true) {
    if (auto link = source.take_link()) return link;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

}  // namespace slotlog::replica
