#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "crypto/digest.h"
#include "link/handshake/handshake_message.h"
#include "link/link.h"

namespace slotlog::link {

enum class ChannelStatus : std::uint8_t { kDone, kWaitForRead, kPollAgain, kFailed };

// What a transport provides to the handshake: a way to exchange frames, memory for the rings, and
// finally the Link. No method blocks. A lack of local resources throws std::system_error.
class Channel {
 public:
  virtual ~Channel() = default;

  // The descriptor to wait on.
  [[nodiscard]] virtual int get_socket() const = 0;

  // Called once the socket is connected, until it returns kDone, before any other method.
  [[nodiscard]] virtual ChannelStatus open_channel() = 0;
  // A value that is equal at both ends only if no third party relays the connection.
  [[nodiscard]] virtual crypto::Digest get_context() const = 0;
  // Whether the transport itself saw an acceptor with a key other than `key`.
  [[nodiscard]] virtual bool contradicts_acceptor_key(const crypto::PublicKey& key) const = 0;

  // Whether the link will be an RDMA link. An acceptor's channel is told so with select_rdma(),
  // which returns false if it cannot create one.
  [[nodiscard]] virtual bool uses_rdma() const { return false; }
  [[nodiscard]] virtual bool select_rdma() { return false; }

  // A frame always fits the socket's empty buffer, so anything short of that is a failure.
  [[nodiscard]] virtual bool send_frame(const HandshakeFrame& frame) = 0;
  [[nodiscard]] virtual ChannelStatus receive_frame(HandshakeFrame& frame) = 0;

  // The channel keeps `reservation` alive for as long as the peer can tie up local resources, even
  // after a failed handshake.
  virtual void set_reservation(const std::shared_ptr<void>& /*reservation*/) {}

  // The next frame sent gives the peer access to this ring. On shared memory, the acceptor's frame
  // has both rings.
  virtual void create_inbound_ring(const LinkParameters& parameters) = 0;
  // Uses the access that came with the last frame received. Returns false if it is invalid.
  [[nodiscard]] virtual bool attach_outbound_ring(const LinkParameters& parameters) = 0;

  // Called after the last frame, until it returns kDone, or kFailed with a message in `failure`.
  [[nodiscard]] virtual ChannelStatus probe_data_path(std::string& /*failure*/) {
    return ChannelStatus::kDone;
  }

  // Consumes the channel. Returns null if the peer left the inbound ring unsafe to read.
  [[nodiscard]] virtual std::unique_ptr<Link> create_link(const LinkParameters& parameters,
                                                          Connection::Hooks hooks) = 0;
};

}  // namespace slotlog::link
