#include "replica/runtime/channels.h"
#include "consensus/shared/lane_messages.h"
#include "fetch/replica_objects.h"

namespace slotlog::replica {
namespace {

constexpr MessageQueue::Geometry kLaneInputQueue{256 * kKibibyte, consensus::kMaxLaneInputSize};
constexpr MessageQueue::Geometry kLaneReportQueue{32 * kKibibyte, consensus::kMaxLaneReportSize};
constexpr MessageQueue::Geometry kAttachQueue{
    2 * kMaxOutstandingAttachChecks * MessageQueue::kCellSize, 124};
constexpr MessageQueue::Geometry kOrdersCheckQueue{2 * kMebibyte, protocol::kMaxClientMessageSize};
constexpr MessageQueue::Geometry kOrdersVerdictQueue{256 * kKibibyte, 9 * kKibibyte};
constexpr MessageQueue::Geometry kSignatureQueue{8 * kKibibyte, 124};
constexpr MessageQueue::Geometry kCommandQueue{8 * kKibibyte, 2 * kKibibyte};
constexpr MessageQueue::Geometry kTimerQueue{2 * kKibibyte, 16};
constexpr MessageQueue::Geometry kPeerDataQueue{kMebibyte, protocol::kMaxPeerMessageSize};
constexpr MessageQueue::Geometry kObjectResponseQueue{4 * kMebibyte, protocol::kMaxPeerMessageSize};
constexpr MessageQueue::Geometry kEventQueue{128 * kKibibyte, kKibibyte};

constexpr bool can_hold_verifications(const MessageQueue::Geometry& geometry) {
  return geometry.capacity >= (consensus::kMaxOutstandingVerifications + 2) *
                                  (geometry.max_message_size + MessageQueue::kCellSize);
}
static_assert(protocol::get_encoded_size(consensus::SignatureJob{}) <
              kSignatureQueue.max_message_size);
static_assert(kObjectResponseQueue.capacity >=
              fetch::kReplicaSettings.max_window_bytes + 2 * protocol::kMaxPeerMessageSize);
static_assert(can_hold_verifications(kOrdersCheckQueue));
static_assert(can_hold_verifications(kOrdersVerdictQueue));
static_assert(protocol::get_encoded_size(AttachCheck{}) < kAttachQueue.max_message_size);

}  // namespace

LaneChannel::LaneChannel(link::Poller& lane_poller)
    : poller(&lane_poller),
      firm_links(lane_poller),
      peer_links(lane_poller),
      inputs(kLaneInputQueue),
      reports(kLaneReportQueue),
      commands(kCommandQueue),
      engine_records(kCommandQueue),
      attach_checks(kAttachQueue),
      attach_verdicts(kAttachQueue),
      orders_checks(kOrdersCheckQueue),
      orders_verdicts(kOrdersVerdictQueue) {}

OrderingChannel::OrderingChannel(link::Poller& ordering_poller)
    : poller(&ordering_poller), node_links(ordering_poller), due_timers(kTimerQueue) {}

SignerChannel::SignerChannel(link::Poller& signer_poller)
    : poller(&signer_poller), jobs(kSignatureQueue), results(kSignatureQueue) {}

PeerChannel::PeerChannel(protocol::ReplicaId peer_id)
    : peer(peer_id),
      received({2 * kMebibyte, kMaxReceivedMessageSize}),
      log_requests(kPeerDataQueue),
      maintenance_requests(kPeerDataQueue),
      object_responses(kObjectResponseQueue),
      maintenance_messages(kPeerDataQueue) {}

LogServiceChannel::LogServiceChannel(link::Poller& log_service_poller)
    : poller(&log_service_poller),
      peer_links(log_service_poller),
      table_links(log_service_poller) {}

DeliveryChannel::DeliveryChannel(link::Poller& delivery_poller)
    : poller(&delivery_poller), subscriber_links(delivery_poller) {}

ControlChannel::ControlChannel(link::Poller& control_poller)
    : poller(&control_poller), operator_links(control_poller), events(kEventQueue) {}

Channels::Channels(protocol::ReplicaId own_id, std::uint32_t firm_count,
                   const StagePollers& pollers)
    : ordering(*pollers.ordering),
      log_service(*pollers.log_service),
      engine_delivery(*pollers.engine_delivery),
      subscriber_delivery(*pollers.subscriber_delivery),
      control(*pollers.control),
      writer(*pollers.writer),
      peers{PeerChannel(list_peers(own_id)[0]), PeerChannel(list_peers(own_id)[1])},
      verifier_poller(pollers.verifier),
      maintenance_poller(pollers.maintenance),
      slots(firm_count) {
  for (link::Poller* poller : pollers.signers) {
    signers.push_back(std::make_unique<SignerChannel>(*poller));
  }
  for (link::Poller* poller : pollers.lanes) {
    lanes.push_back(std::make_unique<LaneChannel>(*poller));
  }
}

}  // namespace slotlog::replica
