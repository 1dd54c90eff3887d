#pragma once

#include <variant>

#include "consensus/lane/lane_environment.h"
#include "consensus/state/environment.h"
#include "link/poller.h"
#include "protocol/peer_messages.h"
#include "replica/runtime/catch_up_monitor.h"
#include "replica/runtime/link_registry.h"
#include "replica/runtime/message_queue.h"
#include "replica/runtime/shared_registry.h"
#include "replica/runtime/slot_directory.h"
#include "replica/runtime/standby_progress.h"
#include "replica/runtime/writer_channel.h"

// The queues between a replica's stages, and their messages. A channel is named after the stage
// whose `poller` a producer wakes.
namespace slotlog::replica {

struct AttachCheck {
  ConnectionId requester;
  protocol::Attach attach;
  link::ChannelBinding channel_binding{};
};

struct AttachVerdict {
  ConnectionId requester;
  protocol::SessionSlot slot{};
  bool is_valid = false;
};

struct OrdersCheck {
  consensus::VerificationId id{};
  protocol::SignedOrders orders;
};

struct OrdersVerdict {
  consensus::VerificationId id{};
  // Empty if the signature is invalid.
  ByteSpan order_digests;
  // See consensus::Lane::handle_verification().
  std::uint64_t command_count = 0;
};

using VerifierRequest = std::variant<OrdersCheck, AttachCheck>;

struct LogEvent {
  std::int64_t wall_time_ns = 0;
  ByteSpan text;
};

// A lane has at most this many AttachChecks outstanding.
inline constexpr std::size_t kMaxOutstandingAttachChecks = 256;

// The verifier's queues cannot overflow, because a lane bounds its outstanding checks.
struct LaneChannel {
  explicit LaneChannel(link::Poller& lane_poller);

  link::Poller* poller;
  LinkInbox firm_links;
  LinkInbox peer_links;
  MessageQueue inputs;           // From the ordering stage.
  MessageQueue reports;          // To the ordering stage.
  MessageQueue commands;         // From the control stage.
  MessageQueue engine_records;   // From the delivery stage.
  MessageQueue attach_checks;    // To the verifier.
  MessageQueue attach_verdicts;  // From the verifier.
  MessageQueue orders_checks;    // To the verifier.
  MessageQueue orders_verdicts;  // From the verifier.
};

struct OrderingChannel {
  explicit OrderingChannel(link::Poller& ordering_poller);

  link::Poller* poller;
  LinkInbox node_links;
  MessageQueue due_timers;  // From the delivery stage.
  // The bytes that the lanes have left to the core to hash, and that it has not hashed yet.
  alignas(kCacheLineSize) std::atomic<std::size_t> unhashed_size = 0;
};

struct SignerChannel {
  explicit SignerChannel(link::Poller& signer_poller);

  link::Poller* poller;
  MessageQueue jobs;     // From the ordering stage.
  MessageQueue results;  // To the ordering stage.
};

struct DigestedResponse {
  protocol::FetchResponse response;
  ByteSpan digests;
};

struct NewLogLink {};

// An encoded PeerMessage, a FetchResponse that the log service has hashed, or news of its link.
using ReceivedMessage = std::variant<ByteSpan, DigestedResponse, NewLogLink>;
// An order's digest is less than twice the size of the smallest order.
inline constexpr std::size_t kMaxReceivedMessageSize = 3 * protocol::kMaxPeerMessageSize;

// Encoded PeerMessages of one peer, so that it cannot starve the other.
struct PeerChannel {
  explicit PeerChannel(protocol::ReplicaId peer_id);

  protocol::ReplicaId peer;
  MessageQueue received;              // From the log service to the ordering stage.
  MessageQueue log_requests;          // From the ordering stage to the log service.
  MessageQueue maintenance_requests;  // From the log service to the maintenance stage.
  MessageQueue object_responses;      // The same, but messages of src/fetch.
  MessageQueue maintenance_messages;  // From the maintenance stage to the log service.
};

struct LogServiceChannel {
  explicit LogServiceChannel(link::Poller& log_service_poller);

  link::Poller* poller;
  LinkInbox peer_links;
  LinkInbox table_links;
};

struct DeliveryChannel {
  explicit DeliveryChannel(link::Poller& delivery_poller);

  // Any thread, after the committed or the durable index has risen.
  void wake_if_subscribed() const {
    if (has_subscribers.load()) poller->wake();
  }

  link::Poller* poller;
  LinkInbox subscriber_links;
  alignas(kCacheLineSize) std::atomic<bool> has_subscribers = false;
};

struct ControlChannel {
  explicit ControlChannel(link::Poller& control_poller);

  link::Poller* poller;
  LinkInbox operator_links;
  MessageQueue events;  // From the ordering stage, which does not wake the poller for them.
};

struct StagePollers {
  link::Poller* ordering;
  std::vector<link::Poller*> lanes;
  link::Poller* verifier;
  std::vector<link::Poller*> signers;
  link::Poller* log_service;
  link::Poller* engine_delivery;
  link::Poller* subscriber_delivery;
  link::Poller* maintenance;
  link::Poller* control;
  link::Poller* writer;
};

struct Channels {
  Channels(protocol::ReplicaId own_id, std::uint32_t firm_count, const StagePollers& pollers);

  // `peer` is not the own id.
  [[nodiscard]] PeerChannel& get_peer_channel(protocol::ReplicaId peer) {
    return peers[0].peer == peer ? peers[0] : peers[1];
  }

  void wake_delivery_stages() const {
    engine_delivery.wake_if_subscribed();
    subscriber_delivery.wake_if_subscribed();
  }

  OrderingChannel ordering;
  std::vector<std::unique_ptr<SignerChannel>> signers;
  LogServiceChannel log_service;
  // For the replica's own engine, and for every other reader of the log.
  DeliveryChannel engine_delivery;
  DeliveryChannel subscriber_delivery;
  ControlChannel control;
  WriterChannel writer;
  std::array<PeerChannel, 2> peers;
  std::vector<std::unique_ptr<LaneChannel>> lanes;
  link::Poller* verifier_poller;
  link::Poller* maintenance_poller;
  SlotDirectory slots;
  SharedRegistry registry;
  CatchUpMonitor catch_up;
  StandbyProgress standby;
};

}  // namespace slotlog::replica
