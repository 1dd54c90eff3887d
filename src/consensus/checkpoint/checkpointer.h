#pragma once

#include <map>

#include "base/time.h"
#include "fetch/replica_objects.h"
#include "protocol/authenticator.h"
#include "protocol/checkpoint_store.h"
#include "protocol/peer_messages.h"

namespace slotlog::consensus {

// Signs a checkpoint at each batch after which SessionTable::is_checkpoint_due(), or that closes a
// trading day, and collects a second signature for every one of them. It has no I/O, thread or
// clock, and runs off the ordering thread: a checkpoint takes about 1 ms per MB of session table.
//
// A vote for a checkpoint that this replica has not reached is dropped. The replica sends its own
// vote when it gets there and the peer replies, so no state is kept on a peer's behalf.
class Checkpointer {
 public:
  // The period of resends, and of each peer's message budget.
  static constexpr Duration kResendInterval = std::chrono::milliseconds(50);

  // The references must outlive this object. All replicas use the same `interval_bytes`.
  // A checkpoint calls `after_step` about every 0.1 ms.
  Checkpointer(
      protocol::ReplicaId id, std::uint64_t interval_bytes,
      const protocol::Authenticator& authenticator, protocol::CheckpointStore& store,
      protocol::StoredCheckpoints stored, fetch::SendToPeer send,
      std::function<void()> after_step = [] {});

  [[nodiscard]] std::uint64_t get_next_batch_number() const {
    return table_.get_tip().position.batch_number + 1;
  }
  [[nodiscard]] const protocol::SessionTable& get_table() const { return table_; }
  // Of the latest table that this object has encoded; 0 before the first.
  [[nodiscard]] std::size_t get_table_size() const { return table_size_; }
  [[nodiscard]] std::size_t get_slot_count() const { return table_.get_slot_count(); }
  [[nodiscard]] const protocol::TradingDay& get_day() const {
    return table_.get_registry().get_day();
  }
  // `batch` is the committed batch get_next_batch_number().
  void apply_batch(const protocol::BatchRecord& batch);

  // Handles an encoded message about checkpoint votes, queries or certificate repair. Returns false
  // for any other message.
  bool handle_message(protocol::ReplicaId source, ByteSpan message);

  // Call at least every kResendInterval.
  void run_timers(MonotonicTime now);

  // The log now starts at `first_batch_number`. If that has fallen, the older certificates are
  // fetched.
  void forget_trimmed_checkpoints(std::uint64_t first_batch_number);

  // The batch number of the highest certificate; 0 if there is none.
  [[nodiscard]] std::uint64_t get_certified_batch_number() const;

 private:
  void create_checkpoint();
  [[nodiscard]] protocol::Digest hash_table(ByteSpan table) const;
  [[nodiscard]] protocol::CheckpointVote make_vote(const protocol::Checkpoint& checkpoint) const;
  void broadcast_vote(const protocol::Checkpoint& checkpoint);
  // Returns whether `vote` names one of this replica's checkpoints.
  bool handle_vote(protocol::ReplicaId source, const protocol::CheckpointVote& vote);
  void add_certificate(const protocol::CheckpointCertificate& certificate);
  // Sends the lowest certificate above `batch_number` as a `Message`.
  template <class Message>
  void send_certificate(protocol::ReplicaId peer, std::uint64_t batch_number);
  void request_lost_certificate(protocol::ReplicaId peer);
  void handle_lost_certificate(protocol::ReplicaId source,
                               const protocol::CheckpointCertificate& certificate);
  [[nodiscard]] bool consume_budget(protocol::ReplicaId source);

  protocol::ReplicaId id_;
  std::uint64_t interval_bytes_;
  const protocol::Authenticator* authenticator_;
  protocol::CheckpointStore* store_;
  fetch::SendToPeer send_;
  std::function<void()> after_step_;
  protocol::SessionTable table_;
  std::size_t table_size_ = 0;
  // Both are keyed by batch number. Each checkpoint is in exactly one.
  std::map<std::uint64_t, protocol::Checkpoint> uncertified_;
  std::map<std::uint64_t, protocol::CheckpointCertificate> certificates_;
  // Each peer's certificates up to `repair_end_` are read in order. No count shows whether the
  // store has lost one, because `interval_bytes_` may have changed.
  std::uint64_t repair_end_ = table_.get_tip().position.batch_number;
  // That of the stored table. It is true, so a former key's certificate of it is accepted.
  protocol::Checkpoint stored_checkpoint_;
  protocol::PerReplica<std::uint64_t> repair_cursors_;
  // Of the latest forget_trimmed_checkpoints().
  std::uint64_t first_batch_number_ = 0;
  MonotonicTime next_resend_time_{};
  std::uint64_t last_resent_batch_number_ = 0;
  protocol::PerReplica<std::uint32_t> message_counts_;
  ByteVector message_buffer_;
};

}  // namespace slotlog::consensus
