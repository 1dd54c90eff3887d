#pragma once

#include <deque>

#include "base/time.h"
#include "consensus/state/environment.h"
#include "protocol/sync_queue.h"

namespace slotlog::consensus {

// The core's Environment if its store is on a disk. Each message to a peer or a memory node waits,
// in order, until all that the core stored before it is synced. The exceptions are Propose and
// CertifyMark, which then assert nothing. Lanes get their inputs at once.
// See journal/disk-durability.md.
class SyncGate final : public Environment {
 public:
  // The references must outlive this object.
  SyncGate(protocol::SyncQueue& queue, Environment& target) : queue_(queue), target_(target) {}

  // Begins a pass: sends the messages whose sync has completed.
  void release_messages(MonotonicTime now);
  // No message of this group or an earlier one is held.
  [[nodiscard]] std::uint64_t get_released_number() const { return synced_number_; }
  // How long the oldest held message has waited with no sync completing.
  [[nodiscard]] Duration get_wait_duration() const { return now_ - progress_time_; }

  void send_to_replica(protocol::ReplicaId replica, ByteSpan message) override;
  void send_to_memnode(protocol::MemnodeId node, ByteSpan message) override;
  void flush_messages() override { target_.flush_messages(); }
  void send_to_lane(protocol::LaneId lane, ByteSpan message) override {
    target_.send_to_lane(lane, message);
  }
  [[nodiscard]] bool has_send_backlog(protocol::ReplicaId replica) const override {
    return target_.has_send_backlog(replica);
  }
  [[nodiscard]] bool has_lane_backlog() const override { return target_.has_lane_backlog(); }
  void request_signature_job(const SignatureJob& job) override {
    target_.request_signature_job(job);
  }
  void forward_to_log_service(protocol::ReplicaId source, ByteSpan message) override {
    target_.forward_to_log_service(source, message);
  }
  void publish_registry(const protocol::Registry& registry) override {
    target_.publish_registry(registry);
  }
  void publish_engine_ledger(const protocol::EngineLedger& ledger) override {
    target_.publish_engine_ledger(ledger);
  }
  void report_event(std::string_view text) override { target_.report_event(text); }

 private:
  using Destination = std::variant<protocol::ReplicaId, protocol::MemnodeId>;
  struct HeldMessage {
    std::uint64_t group_number = 0;
    Destination destination;
    ByteVector bytes;
  };

  void send_after_sync(const Destination& destination, ByteSpan message);
  void send_message(const Destination& destination, ByteSpan message);
  std::size_t& get_held_size(const Destination& destination);

  protocol::SyncQueue& queue_;
  Environment& target_;
  std::deque<HeldMessage> messages_;
  protocol::PerReplica<std::size_t> replica_sizes_;
  protocol::PerMemnode<std::size_t> memnode_sizes_;
  std::uint64_t synced_number_ = 0;
  MonotonicTime now_;
  MonotonicTime progress_time_;
};

}  // namespace slotlog::consensus
