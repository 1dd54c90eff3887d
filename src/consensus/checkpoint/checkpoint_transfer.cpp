#include "consensus/checkpoint/checkpoint_transfer.h"

#include <algorithm>

#include "protocol/session_table.h"

namespace slotlog::consensus {
namespace {

using namespace protocol;

// A report wakes three threads of the peer, so an idle replica sends few.
constexpr std::uint64_t kTicksPerIdleReport = 4;
// A table is slow below this part of TransferSettings::sufficient_fetch_bytes per timeout.
constexpr std::uint64_t kSlowTableDivisor = 4;

}  // namespace

CheckpointTransfer::CheckpointTransfer(ReplicaId id, const TransferSettings& settings,
                                       std::size_t slot_count, const Authenticator& authenticator,
                                       TransferStore& store, fetch::Fetcher& fetcher,
                                       fetch::SendToPeer send)
    : id_(id),
      peer_ids_(list_peers(id)),
      settings_(settings),
      max_table_size_(fetch::get_max_table_size(slot_count)),
      authenticator_(&authenticator),
      store_(&store),
      fetcher_(&fetcher),
      send_(std::move(send)) {}

template <class Message>
void CheckpointTransfer::send_message(ReplicaId peer, const Message& message) {
  send_(peer, encode_message<PeerMessage>(message, message_buffer_));
}

bool CheckpointTransfer::handle_message(ReplicaId source, ByteSpan message) {
  const auto decoded = decode_message<PeerMessage>(message);
  if (!decoded) return false;
  if (const auto* progress = std::get_if<LogProgress>(&*decoded)) {
    handle_progress(source, *progress);
  } else if (const auto* offer = std::get_if<CheckpointOffer>(&*decoded)) {
    handle_offer(source, *offer);
  } else if (const auto* response = std::get_if<CertificateRepairResponse>(&*decoded)) {
    return handle_confirmation(source, response->certificate.checkpoint);
  } else {
    return false;
  }
  return true;
}

// A peer that holds most of the log fetches the rest, because a backfill would rewrite what it has.
void CheckpointTransfer::handle_progress(ReplicaId source, const LogProgress& progress) {
  const std::uint64_t first_batch_number = store_->get_first_batch_number();
  const std::uint64_t previous =
      std::exchange(peers_[source].next_batch_number, progress.next_batch_number);
  const bool is_trimmed = progress.next_batch_number < first_batch_number;
  // A larger table is older, and takes longer to install.
  const std::uint64_t max_replay_bytes =
      settings_.max_replay_bytes * SessionTable::get_interval_factor(table_size_);
  const bool is_far_ahead = log_size_ - std::min(log_size_, progress.log_size) >
                            std::max(max_replay_bytes, progress.log_size);
  if (!is_trimmed && progress.next_batch_number > previous) {
    store_->hold_batches(source, progress.next_batch_number);
  }
  if (!is_trimmed && !is_far_ahead) return;
  if (const auto certificate =
          is_far_ahead ? store_->find_newest_certificate() : store_->find_base_certificate()) {
    send_message(source, CheckpointOffer{first_batch_number, *certificate, is_far_ahead});
    if (is_trimmed && progress.table_batch_number != 0) {
      store_->hold_batches(source, progress.table_batch_number + 1);
    }
  }
}

// The certificate bounds the claim, so a faulty peer cannot inflate the distance to catch up.
void CheckpointTransfer::handle_offer(ReplicaId source, const CheckpointOffer& offer) {
  Peer& peer = peers_[source];
  const std::uint64_t end = offer.certificate.checkpoint.position.batch_number + 1;
  const bool is_replaying = tick_ < replay_end_tick_;
  if (is_replaying) note_installation();
  const std::uint64_t first_batch_number =
      offer.is_far_ahead && !is_replaying ? end : offer.first_batch_number;
  if (first_batch_number <= next_batch_number_ || offer.first_batch_number > end) return;
  if (peer.offer.first_batch_number == 0 || offer.certificate != peer.offer.certificate) {
    if (std::exchange(peer.has_verified_in_tick, true) ||
        !authenticator_->verify_certificate(offer.certificate)) {
      return;
    }
    peer.offer.certificate = offer.certificate;
    peer.offer.has_current_keys = authenticator_->verify_with_current_keys(offer.certificate);
  }
  peer.offer.first_batch_number = first_batch_number;
  peer.offer.retained_batch_number = offer.first_batch_number;
  peer.offer.tick = tick_;
  // The peer may have removed this table by the next tick.
  if (!needs_checkpoint_ || peer.download) return;
  start_download(source);
  // The download may also finish by then, and the peers must hold the batches after its table.
  if (peer.download) report_progress();
}

bool CheckpointTransfer::handle_confirmation(ReplicaId source, const Checkpoint& checkpoint) {
  std::optional<TableDownload>& download = peers_[get_third_replica(id_, source)].download;
  return download && download->certificate.checkpoint == checkpoint &&
         !std::exchange(download->is_confirmed, true);
}

void CheckpointTransfer::run_timers(MonotonicTime now, std::uint64_t next_batch_number,
                                    const FetchProgress& progress) {
  now_ = now;
  if (now >= next_tick_time_) {
    next_tick_time_ = now + settings_.tick_interval;
    run_tick(next_batch_number, progress);
  }
  for (const ReplicaId id : peer_ids_) install_table(peers_[id]);
}

void CheckpointTransfer::run_tick(std::uint64_t next_batch_number, const FetchProgress& progress) {
  ++tick_;
  const bool has_advanced =
      std::exchange(next_batch_number_, next_batch_number) != next_batch_number;
  const bool is_report_due =
      has_advanced || get_highest_offer() != 0 || tick_ % kTicksPerIdleReport == 0;
  for (Peer& peer : peers_.values) {
    peer.has_verified_in_tick = false;
    if (peer.offer.first_batch_number <= next_batch_number_ ||
        tick_ - peer.offer.tick > settings_.timeout_tick_count / 2) {
      peer.offer = {};
    }
  }
  needs_checkpoint_ = evaluate_offers(progress);
  if (needs_checkpoint_) {
    std::array ids = peer_ids_;
    if (peers_[ids[0]].offer.first_batch_number < get_highest_offer()) std::swap(ids[0], ids[1]);
    for (const ReplicaId id : ids) {
      // After a failure, the peer's next offer starts a download.
      peers_[id].download ? check_download(id) : start_download(id);
    }
  } else {
    for (Peer& peer : peers_.values) peer.download.reset();
    downloads_both_offers_ = false;
  }
  if (is_report_due) report_progress();
}

void CheckpointTransfer::report_progress() {
  for (const ReplicaId id : peer_ids_) {
    const auto& download = peers_[peers_[id].download ? id : get_third_replica(id_, id)].download;
    send_message(id, LogProgress{next_batch_number_, download ? download->get_batch_number() : 0,
                                 log_size_});
  }
}

bool CheckpointTransfer::is_replacing_log() const {
  const Peer& first = peers_[peer_ids_[0]];
  const Peer& second = peers_[peer_ids_[1]];
  return first.offer.first_batch_number != 0 && second.offer.first_batch_number != 0 &&
         (first.download || second.download);
}

std::uint64_t CheckpointTransfer::get_highest_offer() const {
  return std::max(peers_[peer_ids_[0]].offer.first_batch_number,
                  peers_[peer_ids_[1]].offer.first_batch_number);
}

bool CheckpointTransfer::evaluate_offers(const FetchProgress& progress) {
  const auto has_offer = [this](ReplicaId id) { return peers_[id].offer.first_batch_number != 0; };
  if (has_offer(peer_ids_[0]) == has_offer(peer_ids_[1])) {
    estimator_.reset();
    return has_offer(peer_ids_[0]);
  }
  const ReplicaId source = *std::ranges::find_if_not(peer_ids_, has_offer);
  const CatchUpEstimator::Sample sample{next_batch_number_, get_highest_offer(),
                                        progress.committed_byte_count, progress.peers[source]};
  if (!estimator_ || estimator_->get_source() != source) {
    estimator_.emplace(settings_, source, sample);
  }
  estimator_->add_sample(sample);
  return estimator_->is_too_slow();
}

void CheckpointTransfer::check_download(ReplicaId peer_id) {
  std::optional<TableDownload>& download = peers_[peer_id].download;
  if (!download) return;
  const fetch::Outcome outcome = download->table->get_outcome();
  if (outcome == fetch::Outcome::kPending) download->pending_tick = tick_;
  const std::uint64_t expected_size = (tick_ - download->start_tick) /
                                      settings_.timeout_tick_count *
                                      settings_.sufficient_fetch_bytes / kSlowTableDivisor;
  downloads_both_offers_ |=
      outcome != fetch::Outcome::kPending || download->table->get_received_size() < expected_size;
  const bool is_unconfirmed = outcome == fetch::Outcome::kVerified && !download->is_confirmed;
  // The other peer may have trimmed an unconfirmed checkpoint since the download began.
  if (peers_[peer_id].offer.first_batch_number == 0 ||
      (is_unconfirmed && has_timed_out(*download)) ||
      (outcome != fetch::Outcome::kPending && outcome != fetch::Outcome::kVerified)) {
    downloads_both_offers_ = true;
    download.reset();
  } else if (!download->is_confirmed) {
    send_message(get_third_replica(id_, peer_id),
                 CertificateRepairRequest{download->get_batch_number() - 1});
  }
}

void CheckpointTransfer::start_download(ReplicaId peer_id) {
  Peer& peer = peers_[peer_id];
  const Checkpoint& checkpoint = peer.offer.certificate.checkpoint;
  const std::optional<TableDownload>& other = peers_[get_third_replica(id_, peer_id)].download;
  const bool is_redundant =
      other && (!downloads_both_offers_ ||
                (other->is_confirmed && other->certificate.checkpoint == checkpoint));
  if (peer.download || peer.offer.first_batch_number == 0 || is_redundant) return;
  peer.download = {
      peer.offer.certificate,
      std::make_shared<fetch::DigestDownload>(fetch::make_table_name(checkpoint), max_table_size_),
      peer.offer.has_current_keys,
      now_,
      tick_,
      tick_};
  fetcher_->add_download(peer.download->table,
                         static_cast<fetch::SourceSet>(~fetch::make_source_set(id_)));
}

// A checkpoint that precedes the other peer's log may be a faulty peer's, so the other has time to
// deliver its own.
void CheckpointTransfer::install_table(Peer& peer) {
  std::optional<TableDownload>& download = peer.download;
  const std::uint64_t retained_batch_number =
      std::max(peers_[peer_ids_[0]].offer.retained_batch_number,
               peers_[peer_ids_[1]].offer.retained_batch_number);
  if (!download || download->table->get_outcome() != fetch::Outcome::kVerified ||
      !download->is_confirmed ||
      (download->get_batch_number() + 1 < retained_batch_number && !has_timed_out(*download))) {
    return;
  }
  store_->request_installation(
      {download->certificate, download->table->take_bytes(), now_ - download->start_time});
  peers_ = {};
  needs_checkpoint_ = downloads_both_offers_ = false;
}

}  // namespace slotlog::consensus
