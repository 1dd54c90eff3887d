#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "base/time.h"
#include "link/identity.h"
#include "link/link.h"
#include "link/network_options.h"
#include "link/os/endpoint.h"
#include "link/ring_sizes.h"

namespace slotlog::link {

struct ListenerOptions {
  std::vector<Endpoint> endpoints;
  std::vector<Role> allowed_roles;
  // Called on the listener's thread after a link became available, typically Poller::wake.
  std::function<void()> on_link_ready;
  std::function<RingSizes(const LinkRequest&)> choose_ring_sizes = choose_default_ring_sizes;
  // A refusal of a key is permanent only once this has passed its time. May be empty.
  std::function<MonotonicTime(const PeerIdentity&)> get_key_time;
  Duration handshake_timeout = std::chrono::seconds(10);
  // At this count, a new connection evicts the oldest one of the source that has the most.
  std::size_t max_pending_handshakes = 1024;
  // The quota of one identity, over its open links and the rings that it has left unread.
  // A subscriber's rings have a fixed quota.
  std::size_t max_links_per_peer = 64;
  std::size_t max_ring_bytes_per_peer = std::size_t{512} << 20;
  // The memory of all firms' links, as PeerQuota counts it.
  std::size_t max_firm_link_bytes = SIZE_MAX;
  NetworkOptions network;
};

// Accepts and authenticates connections on its own thread. Its links may outlive it.
class Listener {
 public:
  // Binds every endpoint, replacing a Unix socket file whose process has ended. Throws
  // std::system_error if a live process listens there, or if the largest ring cannot be allocated.
  Listener(Credentials credentials, ListenerOptions options);
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;
  ~Listener();

  // Returns the next authenticated link, or null. Thread-safe; one atomic load if there is none.
  [[nodiscard]] std::unique_ptr<Link> take_link();

  // The bound endpoints, with port 0 replaced by the assigned port.
  [[nodiscard]] std::vector<Endpoint> get_endpoints() const;
  // Connections that ended without a link.
  [[nodiscard]] std::uint64_t get_failed_handshake_count() const;

 private:
  class Worker;
  std::unique_ptr<Worker> worker_;
};

}  // namespace slotlog::link
