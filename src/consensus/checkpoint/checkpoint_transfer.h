#pragma once

#include "consensus/checkpoint/catch_up_estimator.h"
#include "fetch/replica_objects.h"
#include "protocol/authenticator.h"
#include "protocol/peer_messages.h"
#include "protocol/transfer_store.h"

namespace slotlog::consensus {

// Installs a peer's checkpoint when the batches that this replica needs are trimmed, or are most of
// a long log. It also offers a checkpoint to such a peer, and holds back trimming for a peer that
// is advancing. Like the Checkpointer, it has no I/O, thread or clock and runs off the ordering
// thread.
//
// An installation leaves a gap in the local log, so one faulty peer must not cause it: either both
// peers offer a checkpoint, or one does and the other serves too few batches. A certificate with a
// former key's signature may be forged, so the other peer must have the same checkpoint.
class CheckpointTransfer {
 public:
  // `slot_count` is that of the session table. The references must outlive this object.
  CheckpointTransfer(protocol::ReplicaId id, const TransferSettings& settings,
                     std::size_t slot_count, const protocol::Authenticator& authenticator,
                     protocol::TransferStore& store, fetch::Fetcher& fetcher,
                     fetch::SendToPeer send);

  // Handles an encoded LogProgress, a CheckpointOffer, or a CertificateRepairResponse that it
  // awaits. Returns false for any other message.
  bool handle_message(protocol::ReplicaId source, ByteSpan message);
  // Call at least once per tick. `next_batch_number` follows this replica's committed log.
  void run_timers(MonotonicTime now, std::uint64_t next_batch_number,
                  const FetchProgress& progress);
  // A table that will replace the log is being downloaded. One faulty peer cannot cause this.
  [[nodiscard]] bool is_replacing_log() const;
  // The total size of the committed batch records.
  void set_log_size(std::uint64_t log_size) { log_size_ = log_size; }
  // The size of this replica's newest encoded table.
  void set_table_size(std::uint64_t table_size) { table_size_ = table_size; }
  // This replica has just installed a checkpoint. Another installation would leave it as far
  // behind, so it fetches all that the peers retain, until they no longer find it far behind.
  void note_installation() { replay_end_tick_ = tick_ + settings_.timeout_tick_count; }

 private:
  struct Offer {
    // The first batch that the peer proposes to serve; 0 without a current offer.
    std::uint64_t first_batch_number = 0;
    // The first batch that the peer claims to have.
    std::uint64_t retained_batch_number = 0;
    std::uint64_t tick = 0;
    protocol::CheckpointCertificate certificate;
    // No signature of `certificate` is that of a former key.
    bool has_current_keys = false;
  };

  struct TableDownload {
    protocol::CheckpointCertificate certificate;
    std::shared_ptr<fetch::DigestDownload> table;
    bool is_confirmed = false;
    MonotonicTime start_time;
    std::uint64_t start_tick = 0;
    // The latest tick before the download ended.
    std::uint64_t pending_tick = 0;

    [[nodiscard]] std::uint64_t get_batch_number() const {
      return certificate.checkpoint.position.batch_number;
    }
  };

  struct Peer {
    // From its latest LogProgress.
    std::uint64_t next_batch_number = 0;
    Offer offer;
    bool has_verified_in_tick = false;
    // Of a checkpoint that this peer has offered. Either peer may deliver it.
    std::optional<TableDownload> download;
  };

  void handle_progress(protocol::ReplicaId source, const protocol::LogProgress& progress);
  void handle_offer(protocol::ReplicaId source, const protocol::CheckpointOffer& offer);
  // `source` has certified `checkpoint`. Returns whether the other peer's download awaited that.
  bool handle_confirmation(protocol::ReplicaId source, const protocol::Checkpoint& checkpoint);
  void run_tick(std::uint64_t next_batch_number, const FetchProgress& progress);
  [[nodiscard]] std::uint64_t get_highest_offer() const;
  // Returns whether this replica needs a checkpoint.
  [[nodiscard]] bool evaluate_offers(const FetchProgress& progress);
  void check_download(protocol::ReplicaId peer_id);
  void report_progress();
  void start_download(protocol::ReplicaId peer_id);
  void install_table(Peer& peer);
  [[nodiscard]] bool has_timed_out(const TableDownload& download) const {
    return tick_ - download.pending_tick > settings_.timeout_tick_count;
  }
  template <class Message>
  void send_message(protocol::ReplicaId peer, const Message& message);

  protocol::ReplicaId id_;
  std::array<protocol::ReplicaId, 2> peer_ids_;
  TransferSettings settings_;
  std::uint64_t max_table_size_;
  const protocol::Authenticator* authenticator_;
  protocol::TransferStore* store_;
  fetch::Fetcher* fetcher_;
  fetch::SendToPeer send_;

  protocol::PerReplica<Peer> peers_;
  MonotonicTime now_{};
  MonotonicTime next_tick_time_{};
  std::uint64_t tick_ = 0;
  std::uint64_t next_batch_number_ = 0;
  std::uint64_t log_size_ = 0;
  std::uint64_t table_size_ = 0;
  // Before this tick, only trimmed batches cause an installation.
  std::uint64_t replay_end_tick_ = 0;
  // Observes the peer without an offer, while the other has one.
  std::optional<CatchUpEstimator> estimator_;
  bool needs_checkpoint_ = false;
  // A download has failed or is slow. Its table may be one that only a faulty peer stores.
  bool downloads_both_offers_ = false;
  ByteVector message_buffer_;
};

}  // namespace slotlog::consensus
