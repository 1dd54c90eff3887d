#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>

#include "base/time.h"
#include "link/connect_failure.h"
#include "link/identity.h"
#include "link/link.h"
#include "link/network_options.h"
#include "link/os/endpoint.h"

namespace slotlog::link {

// Each refusal by a quota costs the peer's one listener thread a whole handshake.
inline constexpr Duration kMaxQuotaRetryDelay = std::chrono::seconds(2);

struct ConnectorOptions {
  Endpoint endpoint;
  // The identity that the acceptor must prove.
  PeerIdentity peer;
  // Requests larger rings.
  bool carries_many_sessions = false;
  // See LinkParameters.
  std::uint8_t link_index = 0;
  // The acceptor's function. The dialer refuses larger rings.
  std::function<RingSizes(const LinkRequest&)> choose_ring_sizes = choose_default_ring_sizes;
  // For a client. Enables Connector::is_link_outdated(), and fails every attempt with
  // FailureReason::kOtherGeneration while the credentials name a later generation.
  bool watches_credentials = false;
  // Called on the dialer thread after each attempt, typically Poller::wake. Never called after the
  // Connector's destructor has returned.
  std::function<void()> on_attempt_finished;
  Duration handshake_timeout = std::chrono::seconds(10);
  // The delay between attempts doubles from the minimum to the maximum.
  Duration min_retry_delay = std::chrono::milliseconds(2);
  Duration max_retry_delay = std::chrono::milliseconds(100);
  NetworkOptions network;
};

// Keeps one link to one acceptor: dials at construction, retries every failure, and dials again
// when the link closes or is destroyed. A link closes if its acceptor is frozen for 3 s. All
// connectors of a process share one dialer thread, so no method blocks. A link may outlive its
// connector. A forked child cannot use its parent's.
//
//   if (auto link = connector.take_link()) adopt(std::move(link));  // Replaces the closed link.
class Connector {
 public:
  // Throws InputError if the key directory has no key for `options.peer`.
  Connector(Credentials credentials, ConnectorOptions options);
  Connector(Connector&&) noexcept = default;
  Connector& operator=(Connector&&) noexcept = default;

  // Returns a newly established link, or null. Thread-safe; one atomic load if there is none.
  [[nodiscard]] std::unique_ptr<Link> take_link();

  // Whether the latest link is open. Thread-safe.
  [[nodiscard]] bool is_connected() const;

  // Whether the latest link's acceptor key or cluster generation has been replaced, which is
  // checked once per second. The owner must then destroy the link. Thread-safe; one atomic load.
  [[nodiscard]] bool is_link_outdated() const;

  // Why the latest attempt failed; nothing if it succeeded or none has finished. Takes a lock.
  [[nodiscard]] std::optional<ConnectFailure> get_last_failure() const;

 private:
  class Worker;
  // Destroying this pointer stops the worker, which the dialer thread then frees.
  std::shared_ptr<Worker> worker_;
};

}  // namespace slotlog::link
