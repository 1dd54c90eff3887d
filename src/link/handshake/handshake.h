#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.h"
#include "link/channel.h"
#include "link/connect_failure.h"

namespace slotlog::link {

// One end of the mutual key proof, over any Channel. The ends take turns to send the messages of
// handshake_message.h. Memory for rings is allocated only for a peer that has proved its key.
class Handshake {
 public:
  Handshake(const Handshake&) = delete;
  Handshake& operator=(const Handshake&) = delete;
  virtual ~Handshake() = default;

  // Proceeds as far as possible without blocking. After kDone call create_link(), and after kFailed
  // get_failure(). Does not throw.
  [[nodiscard]] ChannelStatus advance_handshake();

  // Returns null, and sets the failure, if the link cannot be created.
  [[nodiscard]] std::unique_ptr<Link> create_link(Connection::Hooks hooks);

  void fail_handshake(FailureReason reason, std::string message);
  [[nodiscard]] const std::optional<ConnectFailure>& get_failure() const { return failure_; }
  // The delay after kPollAgain.
  [[nodiscard]] virtual Duration get_poll_interval() const {
    return std::chrono::microseconds(200);
  }
  [[nodiscard]] int get_socket() const { return channel_->get_socket(); }

 protected:
  // `credentials` must outlive the handshake.
  Handshake(std::unique_ptr<Channel> channel, const Credentials& credentials);

  [[nodiscard]] Channel& get_channel() { return *channel_; }
  [[nodiscard]] const Credentials& get_credentials() const { return *credentials_; }
  [[nodiscard]] LinkParameters& get_parameters() { return parameters_; }

  [[nodiscard]] Preamble make_preamble() const;
  void send_frame(const HandshakeFrame& frame);
  // Fails the handshake and tells the peer why.
  void refuse_peer(FailureReason reason);
  void offer_inbound_ring();
  [[nodiscard]] bool attach_outbound_ring();
  void finish_handshake() { is_finished_ = true; }

  // Derives the channel binding, which both ends then sign.
  void bind_transcript(const HandshakeFrame& hello, const ChallengeTerms& terms);
  [[nodiscard]] crypto::Signature sign_transcript(Side signer) const;
  [[nodiscard]] bool verify_transcript(Side signer, const crypto::PublicKey& key,
                                       const crypto::Signature& signature) const;

 private:
  virtual void handle_channel_open() {}
  // Returns true while this end defers its answer to the latest frame.
  virtual bool poll_deferred_answer() { return false; }
  // `index` counts the frames that this end has received. The preamble has been checked.
  virtual void handle_frame(std::size_t index, const HandshakeFrame& frame) = 0;

  [[nodiscard]] ChannelStatus run_steps();
  [[nodiscard]] bool check_preamble(const Preamble& preamble);
  [[nodiscard]] std::string describe_refusal(FailureReason reason, const Preamble& peer) const;

  std::unique_ptr<Channel> channel_;
  const Credentials* credentials_;
  LinkParameters parameters_;
  bool is_channel_open_ = false;
  bool is_finished_ = false;
  std::size_t received_frame_count_ = 0;
  Preamble peer_preamble_{};
  std::optional<ConnectFailure> failure_;
};

}  // namespace slotlog::link
