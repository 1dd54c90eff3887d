#pragma once

#include <array>
#include <boost/circular_buffer.hpp>

#include "adversary/behaviors/options.h"
#include "adversary/behaviors/random.h"
#include "consensus/orders/received_batch.h"
#include "consensus/state/environment.h"
#include "consensus/state/status.h"
#include "protocol/authenticator.h"
#include "protocol/batch_record.h"
#include "protocol/memnode_messages.h"
#include "protocol/peer_messages.h"

namespace slotlog::adversary {

// Where the outputs of a core or a lane go. A lane has no memory nodes, and a core no clients.
class Outputs {
 public:
  virtual ~Outputs() = default;

  [[nodiscard]] virtual bool is_lane() const = 0;
  virtual void write_to_replica(protocol::ReplicaId replica, ByteSpan message) = 0;
  virtual void write_to_memnode(protocol::MemnodeId /*node*/, ByteSpan /*message*/) {}
  virtual void write_acknowledgment(const protocol::Acknowledgment& /*acknowledgment*/) {}
  virtual void write_prepared_acknowledgment(
      const protocol::PreparedAcknowledgment& /*acknowledgment*/) {}
  virtual void write_batch_acknowledgment(const consensus::BatchSource& /*source*/,
                                          const protocol::BatchAcknowledgment& /*acknowledgment*/) {
  }
};

// What the behaviors of one core or lane share. Its send functions bypass every behavior, and count
// as an injection.
struct Context {
  Options options;
  protocol::ReplicaId id{};
  const protocol::Authenticator& authenticator;
  Outputs& outputs;
  Random random{options.seed};

  // These describe the honest core at the start of the current pass.
  MonotonicTime now;
  consensus::Status status;
  // The distinct values of `status.committed` in the latest passes, oldest first.
  boost::circular_buffer<protocol::LogTip> committed_tips{1024};
  // The value of the honest core's latest register write.
  protocol::Register intended_register = options.initial_register;
  // Its latest claim, or that of its latest write.
  protocol::Claim intended_claim;
  // The session of the latest order that a client sent, and that order's sequence.
  protocol::SessionId latest_session{};
  std::uint64_t latest_sequence = 0;
  // The register epoch in each node's latest register answer.
  protocol::PerMemnode<protocol::Epoch> register_epochs;
  // Encoded Orders that a behavior has delayed, and that the honest lane gets in its next pass.
  std::vector<ByteVector> released_orders;
  ByteVector encode_buffer;

  void record_injection();
  [[nodiscard]] std::array<protocol::ReplicaId, 2> list_peers() const {
    return protocol::list_peers(id);
  }

  // Does nothing with a message that belongs on another kind of link.
  void send_to_replica(protocol::ReplicaId replica, const protocol::PeerMessage& message);
  void send_to_peers(const protocol::PeerMessage& message);
  void send_to_memnode(protocol::MemnodeId node, const protocol::MemnodeRequest& request);
  void send_vote_to_memnodes(const protocol::RankedPosition& subject);
  void send_view_request(protocol::View view);

  // The first of `committed_tips` at or above `batch_number`, or else the last.
  [[nodiscard]] const protocol::LogTip& find_committed_tip(std::uint64_t batch_number) const;
  protocol::RequestId draw_request_id();
  // A position near the committed one, with a digest that names no log.
  protocol::Position draw_false_position();
  [[nodiscard]] protocol::Certify make_certify(const protocol::RankedPosition& subject) const;
};

}  // namespace slotlog::adversary
