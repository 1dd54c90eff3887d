#pragma once

#include <functional>
#include <vector>

#include "link/handshake/handshake.h"

namespace slotlog::link {

// Credentials::find_public_key has every change of the identity's key from before the returned
// time.
using KeyTimeSource = std::function<MonotonicTime(const PeerIdentity&)>;

struct AcceptPolicy {
  std::vector<Role> allowed_roles;
  std::function<RingSizes(const LinkRequest&)> choose_ring_sizes;
  // Called once the peer has proved its key. Returns a reservation that lasts until it is
  // destroyed, or null to refuse the peer.
  std::function<std::shared_ptr<void>(const PeerIdentity&, const crypto::PublicKey&,
                                      std::size_t ring_bytes)>
      reserve_quota;
  // Empty if the keys are always current.
  KeyTimeSource get_key_time;
};

class AcceptorHandshake final : public Handshake {
 public:
  // `policy` must outlive the handshake.
  AcceptorHandshake(std::unique_ptr<Channel> channel, const Credentials& credentials,
                    const AcceptPolicy& policy);

  // Null until the peer has proved its key.
  [[nodiscard]] const std::shared_ptr<void>& get_reservation() const { return reservation_; }
  [[nodiscard]] Duration get_poll_interval() const override;

 private:
  // It waits until the acceptor's keys are known to be as recent as `time`.
  struct DeferredRefusal {
    PeerIdentity peer;
    // The key that the peer failed to prove; nothing for an unknown identity.
    std::optional<crypto::PublicKey> pinned_key;
    MonotonicTime time;
  };

  bool poll_deferred_answer() override;
  void refuse_key(const PeerIdentity& peer, const std::optional<crypto::PublicKey>& pinned_key);
  void handle_frame(std::size_t index, const HandshakeFrame& frame) override;
  void handle_hello(const HandshakeFrame& frame);
  void send_challenge(const HandshakeFrame& hello, const RingSizes& sizes);
  void handle_proof(const ProofMessage& proof);

  const AcceptPolicy* policy_;
  crypto::PublicKey peer_key_{};
  std::shared_ptr<void> reservation_;
  std::optional<DeferredRefusal> deferred_refusal_;
};

}  // namespace slotlog::link
