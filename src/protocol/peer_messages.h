#pragma once

#include <variant>

#include "protocol/certificates.h"
#include "protocol/client_messages.h"

// Messages between replicas. The link identifies the sender.
namespace slotlog::protocol {

constexpr bool is_descriptor_list(ByteSpan list) {
  return !list.empty() && list.size() % kOrderDescriptorSize == 0 &&
         list.size() <= kMaxBatchOrderCount * kOrderDescriptorSize;
}

// Between lanes. The sender holds these orders, and keeps them while it is a member of `view`.
struct Echo {
  View view{};
  // Each is the version of its entry that the sender has held the longest.
  bool is_first = false;
  // Encoded OrderDescriptors.
  ByteSpan descriptors;
  // The operators' commands that the sender has applied. A later one may void the orders.
  std::uint64_t command_count = 0;
  // Each descriptor is a describe_batch(), and stands for the first version of each of its orders.
  // From the leader, it asks for an echo of each of those.
  bool names_batches = false;
};

// In an Echo, in place of a disconnect's digest: the sender withdraws its echo of that entry.
inline constexpr Digest kWithdrawalDigest{};

constexpr bool is_valid(const Echo& echo) { return is_descriptor_list(echo.descriptors); }

// In place of a slot: the entry is the block's next descriptor.
inline constexpr SessionSlot kDescribedEntry{UINT32_MAX};

// Between lanes. The leader's block `number`, counted from 0 in each attempt and lane, and
// again after each operator's command.
struct ProposeBlock {
  View view{};
  std::uint64_t number = 0;
  // One SessionSlot per entry. A slot means its session's next order, in the receiver's first
  // version.
  ByteSpan slots;
  // Encoded OrderDescriptors, one for each kDescribedEntry.
  ByteSpan descriptors;
  // The operators' commands that precede the block in the log.
  std::uint64_t command_count = 0;
  std::uint64_t attempt = 0;
  // It has an order that was not echoed, which the receiver may lack or hold in another version.
  bool is_direct = false;
};

constexpr bool is_valid(const ProposeBlock& block) {
  return !block.slots.empty() && block.slots.size() % sizeof(SessionSlot) == 0 &&
         block.slots.size() <= kMaxBlockOrderCount * sizeof(SessionSlot) &&
         (block.descriptors.empty() || is_descriptor_list(block.descriptors));
}

// Between lanes, from the leader of a full view: the firms whose ordinary orders need no echo.
struct DirectFirmSet {
  View view{};
  std::uint64_t attempt = 0;
  // Firm f is bit f % 8 of byte f / 8.
  ByteSpan bitmap;
};

// Between lanes, to the leader: its blocks have waited for orders that the sender lacked.
struct LateOrders {
  View view{};
  std::uint64_t wait_ns = 0;
  // The one firm that caused the wait, or else no valid id.
  FirmId firm{};
  // The order has not arrived, so the sender retracts.
  bool is_missing = false;
};

// Between lanes: the credit that the sender grants its clients. See credit.h.
struct LaneCredit {
  std::uint32_t credit = kMaxCredit;
};

// Consecutive blocks of one lane. `first_number` is the lane's next block even if `count` is 0.
struct BlockRange {
  std::uint64_t first_number = 0;
  std::uint8_t count = 0;
};

// A cut: the batch that follows `parent`. With durability = "memory", also the leader's vote.
struct Propose {
  View view{};
  Position parent;
  std::uint64_t timestamp_ns = 0;
  // One encoded BlockRange per lane. The batch holds their blocks in this order.
  ByteSpan ranges;
  ByteSpan block_digests;
  std::uint64_t attempt = 0;
  // BatchHeader::is_halted.
  bool is_halted = false;
};

constexpr bool is_valid(const Propose& propose) {
  constexpr std::size_t kRangeSize = get_encoded_size(BlockRange{});
  return propose.ranges.size() % kRangeSize == 0 &&
         propose.ranges.size() <= kMaxLaneCount * kRangeSize && !propose.block_digests.empty() &&
         propose.block_digests.size() % sizeof(Digest) == 0 &&
         propose.block_digests.size() <= kMaxBatchBlockCount * sizeof(Digest);
}

// It counts only in its attempt. A full view's attempts are numbered from 0, and a pair view has
// one.
struct Vote {
  RankedPosition subject;
  std::uint64_t attempt = 0;
};

// The sender prepares nothing more in `attempt`. `subject` is its prepared position in that view,
// or else the start position.
struct Retract {
  RankedPosition subject;
  std::uint64_t attempt = 0;
};

// It counts as a vote in every attempt.
struct Prepared {
  RankedPosition subject;
};

struct Committed {
  Position position;
};

// The leader of a signed pair view is about to sign `subject`, so the follower can sign meanwhile.
struct CertifyMark {
  RankedPosition subject;
};

// One member's signature for a position certificate. In a view change, the leader's names the
// start.
struct Certify {
  RankedPosition subject;
  Signature signature{};
};

// The sender's state. Every Ping is answered at once by a Pong with the same `ping_time_ns`.
struct Heartbeat {
  std::uint64_t ping_time_ns = 0;
  // The highest view whose seal certificate the sender knows.
  View view{};
  // The sender is a member of `view`, has started it, and requests no other pair.
  bool is_working = false;
  bool is_recovering = false;
  // The sender is a non-member that holds the clients' orders and could vote.
  bool is_keeping_up = false;
  Position committed;
  // The sender's write-ahead buffer had no space for its last batch.
  bool is_store_full = false;
  // The sender's wall clock, since the Unix epoch.
  std::uint64_t wall_time_ns = 0;
  // The sender's own lanes or disk limit the commit rate.
  bool is_overloaded = false;
  // What the pauses of the sender's own threads add to its failure timeout.
  std::uint32_t pause_allowance_us = 0;
};

struct Ping {
  Heartbeat state;
};

struct Pong {
  Heartbeat state;
};

// `signer` differs from the sender when the request is forwarded to show that `signer` left a view.
struct ViewRequest {
  View view{};
  ReplicaId signer{};
  Signature signature{};
};

// What a sealed member requires of the start position of `view`.
struct ViewState {
  View view{};
  PositionCertificate certificate;
  Position committed;
  // The sender's prepared position in the last full view in which it voted.
  RankedPosition prepared;
  // The leader names two memory nodes by naming the third.
  MemnodeId unread_node{};
  // The higher `matched` of the sender's latest reads of those two nodes.
  RankedPosition matched;
};

// As `first_batch_number`: the batch after the responses to the request with the preceding id.
inline constexpr std::uint64_t kContinueFetch = 0;

// Asks for batches from `first_batch_number` up to `target`. The digest of `target` selects the
// branch among uncommitted batches, and is otherwise ignored.
struct FetchRequest {
  std::uint64_t request_id = 0;
  std::uint64_t first_batch_number = 0;
  Position target;
  std::uint32_t max_bytes = 0;
};

// One of the responses to a request: consecutive whole batch records.
struct FetchResponse {
  std::uint64_t request_id = 0;
  bool is_committed = false;
  bool is_last = false;
  ByteSpan records;
};

// Asks for the receiver's committed position at `batch_number`, if it has one.
struct PositionQuery {
  std::uint64_t batch_number = 0;
};

struct PositionAnswer {
  Position position;
};

// The sender's signature for a checkpoint certificate.
struct CheckpointVote {
  Checkpoint checkpoint;
  Signature signature{};
};

// Asks for the lowest CheckpointCertificate above `batch_number`, if the receiver has one.
struct CheckpointQuery {
  std::uint64_t batch_number = 0;
};

// Answers a CheckpointVote with the sender's own, and is not answered in turn.
struct CheckpointVoteReply {
  CheckpointVote vote;
};

// A request or response of src/fetch, for a session table or a range of the log.
struct ObjectMessage {
  ByteSpan payload;
};

// A CheckpointQuery and its answer, for a replica that lost stored certificates or
// that needs a checkpoint confirmed before it installs it.
struct CertificateRepairRequest {
  std::uint64_t batch_number = 0;
};

struct CertificateRepairResponse {
  CheckpointCertificate certificate;
};

// Sent periodically: the first batch that the sender has not committed and checkpointed.
struct LogProgress {
  std::uint64_t next_batch_number = 0;
  // The checkpoint whose table the sender is downloading; 0 if there is none.
  std::uint64_t table_batch_number = 0;
  // SessionTable::get_log_size() of the checkpointed log.
  std::uint64_t log_size = 0;
};

// Answers a LogProgress that precedes the sender's log, or is far behind its end. The log continues
// `certificate`.
struct CheckpointOffer {
  std::uint64_t first_batch_number = 0;
  CheckpointCertificate certificate;
  // The offer stands even if the sender has the requester's next batch.
  bool is_far_ahead = false;
};

using PeerMessage =
    std::variant<Echo, Propose, Vote, Prepared, Committed, Certify, Ping, Pong, SignedOrders,
                 ViewRequest, SealCertificate, ViewState, PositionCertificate, FetchRequest,
                 FetchResponse, PositionQuery, PositionAnswer, CheckpointVote, CheckpointQuery,
                 CheckpointCertificate, CheckpointVoteReply, ObjectMessage, CertifyMark,
                 CertificateRepairRequest, CertificateRepairResponse, LogProgress, CheckpointOffer,
                 CommandRequest, TickRequest, ProposeBlock, DirectFirmSet, LateOrders, Retract,
                 LaneCredit>;

}  // namespace slotlog::protocol
