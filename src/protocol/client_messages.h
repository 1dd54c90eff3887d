#pragma once

#include <utility>
#include <variant>

#include "crypto/signature.h"
#include "protocol/codec.h"
#include "protocol/credit.h"
#include "protocol/order_batch.h"
#include "protocol/registry.h"

namespace slotlog::protocol {

// Binds a session slot to the link that carries this message, and unbinds it from any other.
// `signature` (Authenticator::sign_attach) is ignored when the link's own key is the slot's firm's.
struct Attach {
  SessionSlot slot{};
  crypto::Signature signature{};
  // Only proves the key, so that the link may query the slot. A success has no answer.
  bool is_probe = false;
};

struct Detach {
  SessionSlot slot{};
};

// Asks for a SessionState. It is also the session's heartbeat.
struct SessionQuery {
  SessionSlot slot{};
  bool includes_history = false;
  // The sender is not the session's client. The query is no heartbeat, and asks for `is_abandoned`.
  bool is_probe = false;
  // The generation that the sender has opened or is opening; 0 before it has chosen one.
  std::uint64_t generation = 0;
};

// A resend of all of a session's unacknowledged orders, which replicas forward to each other.
struct SignedOrders {
  SessionId session{};
  std::uint64_t first_sequence = 0;
  std::uint32_t order_count = 0;
  // Encoded Orders of `session` with consecutive sequences, within the session window.
  ByteSpan orders;
  // Authenticator::sign_orders.
  crypto::Signature signature{};
  // The FirmRecord::revision under which a replica accepted the signature. Ignored from a client.
  LogIndex firm_revision{};
};

bool is_valid(const SignedOrders& message);

using ClientRequest = std::variant<Order, SignedOrders, Attach, Detach, SessionQuery, OrderBatch>;

// kWrongLane: the slot's firm and the link's firm are in different lanes.
enum class AttachStatus : std::uint8_t {
  kAttached,
  kUnknownFirm,
  kWrongKey,
  kWrongLane,
  kSuperseded
};

constexpr bool is_valid(AttachStatus status) { return status <= AttachStatus::kSuperseded; }

// Answers Attach. Also sent, as kSuperseded, to the link that loses the slot.
struct AttachResult {
  SessionSlot slot{};
  AttachStatus status = AttachStatus::kAttached;
};

// The committed state of one slot. A client believes only what two replicas report.
struct SessionState {
  // Generation 0 if the slot was never opened.
  SessionId session{};
  std::uint64_t next_sequence = 0;
  bool is_open = false;
  // If `has_history`: encoded Acknowledgments of the slot's last kSessionWindow entries of type
  // kOrder, of any generation, oldest first.
  ByteSpan history;
  // The session's latest disconnect entry; 0 if it has none.
  LogIndex disconnect_index{};
  FirmStatus firm_status = FirmStatus::kActive;
  // The mean time between orders at the session's share of its firm's rate limit; 0 for no limit.
  std::uint64_t order_interval_ns = 0;
  // False unless this answers a query with `includes_history`.
  bool has_history = false;
  // The client must refuse new orders.
  bool is_halted = false;
  // The firm's orders keep waiting for another replica, so the client should sign them at once.
  bool is_delayed = false;
  // Only for a probe: the session has no link to this replica, or is silent beyond the disconnect
  // timeout.
  bool is_abandoned = false;
  // The current trading day.
  std::uint32_t day_number = 1;
};

// Sent periodically on each firm link, and when `is_live` changes.
struct Liveness {
  bool is_live = false;
  bool is_recovering = false;
  // Not live, but in contact with a peer with which it can start a view.
  bool is_changing_view = false;
  // The last entry in the sender's synced segments.
  LogIndex durable_index{};
  // Of the sender's view.
  ReplicaId leader{};
  // Both of the link's lane. See credit.h.
  std::uint32_t credit = kMaxCredit;
  std::uint16_t batch_cost_us = 0;
  // The next periodic report may follow this much later than usual.
  std::uint8_t extra_interval_ms = 0;

  bool operator==(const Liveness&) const = default;
};

// The sender has committed each order that it prepared in `view` at an index up to `index`.
struct CommittedThrough {
  View view{};
  LogIndex index{};

  bool operator==(const CommittedThrough&) const = default;
  auto operator<=>(const CommittedThrough& other) const {
    return std::pair(view, index) <=> std::pair(other.view, other.index);
  }
};

// The sender has prepared and stored `order` in the full view `committed.view`. A bare
// Acknowledgment says that the sender has committed the order.
struct PreparedAcknowledgment {
  Acknowledgment order;
  CommittedThrough committed;
};

// Exactly the orders of the OrderBatch `number` that this connection carried have consecutive
// indexes. It counts as an Acknowledgment of each, or as a PreparedAcknowledgment.
struct BatchAcknowledgment {
  std::uint64_t number = 0;
  LogIndex first_index{};
  // Has a value only if `is_only_prepared`.
  CommittedThrough committed;
  bool is_only_prepared = false;
  // Both of the link's lane. See credit.h.
  std::uint32_t credit = kMaxCredit;
  std::uint16_t batch_cost_us = 0;
};

using ClientResponse = std::variant<Acknowledgment, Liveness, AttachResult, SessionState,
                                    PreparedAcknowledgment, CommittedThrough, BatchAcknowledgment>;

}  // namespace slotlog::protocol
