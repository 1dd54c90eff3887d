#pragma once

#include "consensus/orders/received_batch.h"
#include "protocol/client_messages.h"

namespace slotlog::consensus {

enum class VerificationId : std::uint64_t {};

// A lane has at most this many verification requests outstanding.
inline constexpr std::size_t kMaxOutstandingVerifications = 16;

// The BatchSource::connection of an acknowledged batch, or if that is 0, the link of `slot`.
struct Recipient {
  protocol::SessionSlot slot{};
  std::uint64_t connection = 0;
};

// Receives a lane's outputs. No call may block or re-enter the lane, and spans are valid only
// during the call. Any output may be lost, except a report or a verification request.
class LaneEnvironment {
 public:
  virtual ~LaneEnvironment() = default;

  // `message` is an encoded PeerMessage for the same lane of `replica`.
  virtual void send_to_replica(protocol::ReplicaId replica, ByteSpan message) = 0;
  // Whether earlier messages to `replica` still wait for room in the network.
  [[nodiscard]] virtual bool has_send_backlog(protocol::ReplicaId /*replica*/) const {
    return false;
  }
  // False while this end knows that the link to the same lane of `replica` is closed.
  [[nodiscard]] virtual bool has_peer_link(protocol::ReplicaId /*replica*/) const { return true; }
  // A hint: the messages to replicas should leave now, if that is cheap, because work follows.
  virtual void release_messages() {}
  // `report` is an encoded LaneReport.
  virtual void send_to_core(ByteSpan report) = 0;
  // If true, the lane leaves the digest of its next block, of `byte_count` bytes, to the core.
  [[nodiscard]] virtual bool reserve_core_hashing(std::size_t /*byte_count*/) { return false; }

  // Goes only to the connection that carried the batch. Returns false if that has ended.
  virtual bool send_batch_acknowledgment(const BatchSource& source,
                                         const protocol::BatchAcknowledgment& acknowledgment) = 0;
  // These go to the link that the session's slot is attached to, if any.
  virtual void send_acknowledgment(const protocol::Acknowledgment& acknowledgment) = 0;
  virtual void send_prepared_acknowledgment(
      const protocol::PreparedAcknowledgment& acknowledgment) = 0;
  // Does nothing if a message of the same view on that link has covered `required_index`.
  virtual void send_committed_through(Recipient recipient,
                                      const protocol::CommittedThrough& committed,
                                      protocol::LogIndex required_index) = 0;
  virtual void send_session_state(const protocol::SessionState& state) = 0;

  // Whether `slot` is attached to a link.
  [[nodiscard]] virtual bool has_link(protocol::SessionSlot /*slot*/) const { return true; }
  // How long messages have lately queued on that link. Only the network and the client affect it.
  [[nodiscard]] virtual Duration get_queue_delay(protocol::SessionSlot /*slot*/) const {
    return {};
  }
  // False while a CommittedThrough for each link would cost more than prepared acknowledgments
  // save.
  [[nodiscard]] virtual bool allows_prepared_acknowledgments() const { return true; }
  // How much longer than the commit latency a CommittedThrough waits for a later acknowledgment to
  // carry it.
  [[nodiscard]] virtual Duration get_confirmation_delay() const { return {}; }

  // A block waits for an order of `slot`, so its link should be read before the others. Returns
  // whether that link has unread input.
  virtual bool request_orders(protocol::SessionSlot slot) = 0;

  // Runs Authenticator::verify_orders on another thread, then calls Lane::handle_verification.
  virtual void request_verification(VerificationId id, const protocol::SignedOrders& orders) = 0;
};

}  // namespace slotlog::consensus
