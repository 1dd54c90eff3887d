#pragma once

#include "consensus/shared/lane_messages.h"
#include "consensus/shared/settings.h"
#include "consensus/shared/timer_clock.h"
#include "protocol/authenticator.h"
#include "protocol/peer_messages.h"
#include "protocol/view.h"

namespace slotlog::consensus {

// The core and the lanes are written in the protocol's terms.
using namespace protocol;

// What the context of the core and that of a lane each have, in separate instances. `Derived`
// provides get_view() and `environment`.
template <class Derived>
struct BasicContext {
  BasicContext(const Settings& replica_settings, const Authenticator& replica_authenticator)
      : settings(replica_settings), authenticator(replica_authenticator) {}

  [[nodiscard]] ReplicaId get_id() const { return settings.id; }
  [[nodiscard]] MonotonicTime get_time() const { return clock.get_time(); }
  [[nodiscard]] bool is_leader() const { return get_leader(get_self().get_view()) == get_id(); }
  [[nodiscard]] bool is_sealed_member() const {
    return phase == Phase::kActive || phase == Phase::kViewChange;
  }
  [[nodiscard]] bool may_report_commits() const {
    return phase != Phase::kStarting && !is_recovering;
  }

  template <class Message>
  void send_message(ReplicaId replica, const Message& message) {
    send_bytes(replica, encode_message<PeerMessage>(message, message_buffer));
  }
  template <class Message>
  void send_to_peers(const Message& message) {
    const ByteSpan bytes = encode_message<PeerMessage>(message, message_buffer);
    for (const ReplicaId peer : peers) send_bytes(peer, bytes);
  }
  template <class Message>
  void send_to_members(const Message& message) {
    const ByteSpan bytes = encode_message<PeerMessage>(message, message_buffer);
    for (const ReplicaId peer : peers) {
      if (is_member(get_self().get_view(), peer)) send_bytes(peer, bytes);
    }
  }

  // A source of an invalid message gets no signature verified for a while.
  void suspend_verification(ReplicaId source) {
    verification_resume_times[source] = get_time() + std::chrono::milliseconds(200);
  }
  [[nodiscard]] bool may_verify(ReplicaId source) const {
    return get_time() >= verification_resume_times[source];
  }

  const Settings settings;
  const Authenticator& authenticator;
  const std::array<ReplicaId, 2> peers = list_peers(settings.id);

  TimerClock clock;
  // FailureDetector maintains these three. The retry timeout is the base of every interval at which
  // a message is repeated.
  Duration timeout = settings.min_retry_timeout;
  // How long a member may stall the view.
  Duration failure_timeout = settings.min_timeout;
  // An order that takes longer from its arrival to its commit is late.
  Duration delay_threshold = settings.min_timeout;
  Phase phase = Phase::kStarting;
  bool is_recovering = false;
  // The retractions in this view.
  std::uint64_t attempt = 0;
  PerReplica<MonotonicTime> verification_resume_times;
  ByteVector message_buffer;

 private:
  [[nodiscard]] const Derived& get_self() const { return static_cast<const Derived&>(*this); }
  void send_bytes(ReplicaId replica, ByteSpan bytes) const {
    get_self().environment.send_to_replica(replica, bytes);
  }
};

}  // namespace slotlog::consensus
