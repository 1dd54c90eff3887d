#pragma once

#include "consensus/checkpoint/fetch_monitor.h"
#include "consensus/checkpoint/table_download.h"
#include "consensus/checkpoint/transfer_settings.h"
#include "protocol/authenticator.h"

namespace slotlog::consensus {

// Installs a peer's checkpoint when the batches that this replica needs are trimmed.
//
// An installation leaves a gap in the local log, so one faulty peer must not cause it: either both
// peers offer a checkpoint, or one does and the other serves too few batches. The table is then
// downloaded from every peer that offered, so a slow one delays nothing. A certificate with a
// former key's signature may be forged, so the other peer must have the same checkpoint.
class CheckpointFetcher {
 public:
  // The references must outlive this object.
  CheckpointFetcher(protocol::ReplicaId id, const TransferSettings& settings,
                    std::uint64_t max_table_size, const protocol::Authenticator& authenticator,
                    protocol::TransferStore& store, SendToPeer send);

  void handle_offer(protocol::ReplicaId source, const protocol::CheckpointOffer& offer);
  void handle_chunk(protocol::ReplicaId source, const protocol::TableChunk& chunk);
  // `source` has certified `checkpoint`. Returns whether the other peer's download awaited that.
  bool handle_confirmation(protocol::ReplicaId source, const protocol::Checkpoint& checkpoint);
  // `next_batch_number` follows this replica's committed log.
  void run_tick(std::uint64_t next_batch_number, const FetchProgress& progress);

 private:
  struct Peer {
    // The first batch that the peer claims to have; 0 without a current offer.
    std::uint64_t first_batch_number = 0;
    std::uint64_t offer_tick = 0;
    std::optional<TableDownload> download;
    // That of `download`, while it needs the other peer's confirmation.
    std::optional<protocol::Checkpoint> unconfirmed_checkpoint;
    // The latest tick in which the download advanced.
    std::uint64_t chunk_tick = 0;
    std::optional<protocol::CheckpointCertificate> verified_certificate;
    // No signature of `verified_certificate` is that of a former key.
    bool has_current_keys = false;
    // In the current tick.
    std::uint32_t verification_count = 0;
  };

  bool verify_certificate(Peer& peer, const protocol::CheckpointCertificate& certificate);
  [[nodiscard]] protocol::ReplicaId get_other_peer(protocol::ReplicaId peer_id) const {
    return peer_ids_[peer_id == peer_ids_[0] ? 1 : 0];
  }
  void expire_offer(Peer& peer) const;
  [[nodiscard]] std::uint64_t get_highest_offer() const;
  void update_need(const FetchProgress& progress);
  void advance_download(protocol::ReplicaId peer_id);
  template <class Message>
  void send_message(protocol::ReplicaId peer, const Message& message);

  std::array<protocol::ReplicaId, 2> peer_ids_;
  TransferSettings settings_;
  std::uint64_t max_table_size_;
  const protocol::Authenticator* authenticator_;
  protocol::TransferStore* store_;
  SendToPeer send_;

  protocol::PerReplica<Peer> peers_;
  std::uint64_t tick_ = 0;
  std::uint64_t next_batch_number_ = 0;
  // Observes the peer without an offer, while the other has one.
  std::optional<FetchMonitor> monitor_;
  bool needs_checkpoint_ = false;
  ByteVector message_buffer_;
};

}  // namespace slotlog::consensus
