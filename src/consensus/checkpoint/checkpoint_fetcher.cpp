#include "consensus/checkpoint/checkpoint_fetcher.h"

#include <algorithm>

#include "protocol/view.h"

namespace slotlog::consensus {
namespace {

using namespace protocol;

// One for an offer and one for a chunk.
constexpr std::uint32_t kMaxVerificationsPerTick = 2;
// A report wakes three threads of the peer, so an idle replica sends few.
constexpr std::uint64_t kTicksPerIdleReport = 4;

}  // namespace

CheckpointFetcher::CheckpointFetcher(ReplicaId id, const TransferSettings& settings,
                                     std::uint64_t max_table_size,
                                     const Authenticator& authenticator, TransferStore& store,
                                     SendToPeer send)
    : peer_ids_(list_peers(id)),
      settings_(settings),
      max_table_size_(max_table_size),
      authenticator_(&authenticator),
      store_(&store),
      send_(std::move(send)) {}

template <class Message>
void CheckpointFetcher::send_message(ReplicaId peer, const Message& message) {
  send_(peer, encode_message<PeerMessage>(message, message_buffer_));
}

bool CheckpointFetcher::verify_certificate(Peer& peer, const CheckpointCertificate& certificate) {
  if (peer.verified_certificate == certificate) return true;
  if (peer.verification_count == kMaxVerificationsPerTick) return false;
  ++peer.verification_count;
  if (!authenticator_->verify_certificate(certificate)) return false;
  peer.verified_certificate = certificate;
  peer.has_current_keys = authenticator_->verify_with_current_keys(certificate);
  return true;
}

// The certificate bounds the claim, so a faulty peer cannot inflate the distance to catch up.
void CheckpointFetcher::handle_offer(ReplicaId source, const CheckpointOffer& offer) {
  Peer& peer = peers_[source];
  if (offer.first_batch_number > next_batch_number_ &&
      offer.first_batch_number - 1 <= offer.certificate.checkpoint.position.batch_number &&
      verify_certificate(peer, offer.certificate)) {
    peer.first_batch_number = offer.first_batch_number;
    peer.offer_tick = tick_;
  }
}

void CheckpointFetcher::handle_chunk(ReplicaId source, const TableChunk& chunk) {
  Peer& peer = peers_[source];
  if (!needs_checkpoint_ || peer.first_batch_number == 0) return;
  const std::uint64_t batch_number = chunk.certificate.checkpoint.position.batch_number;
  if (chunk.offset == 0 && batch_number >= next_batch_number_ &&
      (!peer.download || batch_number != peer.download->get_batch_number()) &&
      chunk.table_size <= max_table_size_ && verify_certificate(peer, chunk.certificate)) {
    peer.download.emplace(chunk.certificate, chunk.table_size);
    peer.unconfirmed_checkpoint = chunk.certificate.checkpoint;
    if (peer.has_current_keys) peer.unconfirmed_checkpoint.reset();
  }
  if (!peer.download || !peer.download->append_chunk(chunk)) return;
  peer.chunk_tick = tick_;
  if (peer.download->is_verified() ||
      peer.download->get_offset() % (kChunksPerRequest * settings_.chunk_bytes) == 0) {
    advance_download(source);
  }
}

bool CheckpointFetcher::handle_confirmation(ReplicaId source, const Checkpoint& checkpoint) {
  Peer& peer = peers_[get_other_peer(source)];
  if (peer.unconfirmed_checkpoint != checkpoint) return false;
  peer.unconfirmed_checkpoint.reset();
  return true;
}

void CheckpointFetcher::run_tick(std::uint64_t next_batch_number, const FetchProgress& progress) {
  ++tick_;
  const bool has_advanced =
      std::exchange(next_batch_number_, next_batch_number) != next_batch_number;
  for (const ReplicaId id : peer_ids_) {
    if (has_advanced || get_highest_offer() != 0 || tick_ % kTicksPerIdleReport == 0) {
      send_message(id, LogProgress{next_batch_number});
    }
    peers_[id].verification_count = 0;
    expire_offer(peers_[id]);
  }
  update_need(progress);
  for (const ReplicaId id : peer_ids_) {
    Peer& peer = peers_[id];
    if (!needs_checkpoint_ || (peer.download && peer.download->has_failed())) peer.download.reset();
    if (needs_checkpoint_ && peer.first_batch_number != 0) advance_download(id);
  }
}

void CheckpointFetcher::expire_offer(Peer& peer) const {
  if (peer.first_batch_number <= next_batch_number_ ||
      tick_ - peer.offer_tick > settings_.timeout_tick_count / 2) {
    peer.first_batch_number = 0;
    peer.download.reset();
  }
}

std::uint64_t CheckpointFetcher::get_highest_offer() const {
  return std::max(peers_[peer_ids_[0]].first_batch_number, peers_[peer_ids_[1]].first_batch_number);
}

void CheckpointFetcher::update_need(const FetchProgress& progress) {
  const auto has_offer = [this](ReplicaId id) { return peers_[id].first_batch_number != 0; };
  if (has_offer(peer_ids_[0]) == has_offer(peer_ids_[1])) {
    needs_checkpoint_ = has_offer(peer_ids_[0]);
    return monitor_.reset();
  }
  const ReplicaId source = *std::ranges::find_if_not(peer_ids_, has_offer);
  const FetchMonitor::Sample sample{next_batch_number_, get_highest_offer(),
                                    progress.committed_byte_count, progress.peers[source]};
  if (!monitor_ || monitor_->get_source() != source) monitor_.emplace(settings_, source, sample);
  monitor_->add_sample(sample);
  needs_checkpoint_ = monitor_->is_too_slow();
}

void CheckpointFetcher::advance_download(ReplicaId peer_id) {
  Peer& peer = peers_[peer_id];
  std::optional<TableDownload>& download = peer.download;
  if (!download) return send_message(peer_id, TableRequest{});
  if (!download->is_verified()) {
    return send_message(peer_id,
                        TableRequest{download->get_batch_number(), download->get_offset()});
  }
  const bool has_timed_out = tick_ - peer.chunk_tick > settings_.timeout_tick_count;
  if (peer.unconfirmed_checkpoint) {
    // The other peer may have trimmed this checkpoint since the download began.
    if (has_timed_out) return download.reset();
    return send_message(get_other_peer(peer_id),
                        CertificateRepairRequest{download->get_batch_number() - 1});
  }
  // A checkpoint that precedes the other peer's log may be a faulty peer's, so the other has time
  // to deliver its own.
  if (download->get_batch_number() + 1 >= get_highest_offer() || has_timed_out) {
    store_->request_installation(download->take_checkpoint());
    peers_ = {};
    needs_checkpoint_ = false;
  }
}

}  // namespace slotlog::consensus
