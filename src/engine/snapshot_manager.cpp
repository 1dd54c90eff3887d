#include "engine/snapshot_manager.h"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/codec.h"

namespace slotlog::engine {
namespace {

using namespace protocol;

// Decisions are made at this interval, which also bounds the signature checks that a peer causes.
constexpr Duration kTickInterval = std::chrono::milliseconds(10);
constexpr Duration kDiskRetryDelay = std::chrono::seconds(1);
constexpr Duration kKeyCheckInterval = std::chrono::milliseconds(100);
constexpr Duration kScrubInterval = std::chrono::seconds(10);
constexpr std::size_t kFirstBufferBytes = 16 * kMebibyte;
constexpr std::size_t kMaxCandidateCount = 3;
// Replay is preferred up to this lag, because a snapshot leaves a gap in the stored output.
constexpr std::uint64_t kMaxReplayedIntervals = 4;

std::vector<SnapshotPeer> create_peers(const Context& context, link::Poller& poller) {
  std::vector<SnapshotPeer> peers;
  for (const ReplicaId peer : kReplicaIds) {
    if (peer != context.replica) peers.emplace_back(context, peer, poller);
  }
  return peers;
}

SnapshotVote make_vote(const Context& context, const SnapshotDescriptor& snapshot) {
  return {snapshot, context.get_credentials().secret_key.sign_message(
                        make_snapshot_statement(context.config.get_cluster_id(), snapshot))};
}

// Snapshots of different state versions always differ, so only their output is compared.
bool differs_only_in_version(const SnapshotSummary& own, const SnapshotSummary& accepted) {
  return own.state_version != accepted.state_version && own.index == accepted.index &&
         own.output_checksum == accepted.output_checksum;
}

bool may_start_download(const SnapshotPeer& peer, const SnapshotPeer& other_peer,
                        MonotonicTime now) {
  return peer.may_download(now) && !peer.is_downloading() && !other_peer.is_downloading();
}

}  // namespace

SnapshotManager::SnapshotManager(Context& context)
    : context_(&context),
      store_(context),
      peers_(create_peers(context, poller_)),
      scrub_time_(MonotonicTime::clock::now() + kScrubInterval),
      thread_("engine-snapshot", poller_, link::IdleMode::kSleep, kTickInterval,
              std::bind_front(&SnapshotManager::run_pass, this)) {}

EngineStatus SnapshotManager::get_status() const {
  const std::lock_guard lock(status_mutex_);
  return status_;
}

std::size_t SnapshotManager::run_pass(MonotonicTime now) try {
  const std::size_t work_count = poll_links(now);
  // An unreachable peer ends the `lagging` state, so `wait-healthy` must see its loss first.
  const auto is_reachable = [now](const SnapshotPeer& peer) { return peer.is_reachable(now); };
  if (std::ranges::count_if(peers_, is_reachable) < context_->progress.get_peer_count()) {
    compare_with_peers(now);
  }
  maintain_output(now);
  if (now < tick_time_) return work_count;
  tick_time_ = now + kTickInterval;
  run_tick(now);
  return 1;
} catch (const std::system_error& error) {
  context_->report_event(fmt::format("cannot maintain snapshots: {}", error.what()));
  tick_time_ = now + kDiskRetryDelay;
  return 0;
}

bool SnapshotManager::is_output_restored() const {
  return restore_count_ != 0 && context_->output_restart_count.load() == restore_count_;
}

void SnapshotManager::maintain_output(MonotonicTime now) {
  if (!is_output_restored()) return;
  if (is_deleting_output_) store_.clear_divergence_index();
  is_deleting_output_ = false;
  if (!std::exchange(has_checked_votes_, true)) {
    for (OutputVoteCollector& collector : vote_collectors_) collector.add_unsigned_segments();
  }
  for (const std::uint64_t first_index : output_fetcher_.poll_fetch(now)) {
    for (OutputVoteCollector& collector : vote_collectors_)
      collector.add_fetched_segment(first_index);
  }
  output_repairer_.poll_repair(now, get_finished_output_index());
  // A peer that is wiped next needs its own votes if this engine becomes its only source.
  context_->is_fetching_output.store(output_fetcher_.is_fetching(now) ||
                                     vote_collectors_[0].has_pending_fetched_segment(now) ||
                                     vote_collectors_[1].has_pending_fetched_segment(now));
  if (now < tick_time_) return;
  output_scrubber_.poll_scrub(now);
  for (OutputVoteCollector& collector : vote_collectors_) collector.poll_votes(now);
}

std::size_t SnapshotManager::poll_links(MonotonicTime now) {
  std::erase_if(servers_, [](const auto& server) { return server.second.is_closed(); });
  if (std::optional<std::unique_ptr<link::Link>> link = new_links_.pop_value()) {
    const std::uint32_t peer = (*link)->get_peer().id;
    poller_.add_link(**link);
    servers_.insert_or_assign(peer, SnapshotServer(std::move(*link), *context_, store_));
  }
  std::size_t work_count = 0;
  const std::uint64_t verified_index = is_output_restored() ? correct_index_ : 0;
  for (auto& [peer, server] : servers_) {
    work_count += server.serve_requests(now, verified_index, read_buffer_);
  }
  for (SnapshotPeer& peer : peers_) work_count += peer.poll_peer(now, read_buffer_);
  return work_count;
}

void SnapshotManager::run_tick(MonotonicTime now) {
  if (restore_count_ == 0) restore_at_start_up();
  sign_saved_state();
  // It precedes the steps that write, so that the peers get the votes even if this disk is full.
  publish_status(now);
  if (have_all_offers(peers_, now)) peer_deadline_ = now + kPeerConnectTimeout;
  update_legacy_boundaries(now);
  accept_votes();
  compare_with_peers(now);
  follow_peer(peers_[0], peers_[1], now);
  follow_peer(peers_[1], peers_[0], now);
  fetch_missing_snapshots(peers_[0], peers_[1], now);
  fetch_missing_snapshots(peers_[1], peers_[0], now);
  if (should_restore(get_accepted_index(), now)) restore_newest();
  store_.apply_retention();
  scrub_snapshots(now);
  check_keys(now);
}

void SnapshotManager::check_keys(MonotonicTime now) {
  if (now < key_check_time_) return;
  key_check_time_ = now + kKeyCheckInterval;
  std::erase_if(servers_, [this](const auto& server) {
    return !context_->has_current_key(server.second.get_link());
  });
  for (SnapshotPeer& peer : peers_) peer.check_key();
  // Its open links would hide that no firm or peer with the new cluster.toml can connect.
  const link::Credentials& credentials = context_->get_credentials();
  if (context_->find_public_key(credentials.identity) == credentials.secret_key.get_public_key()) {
    return renew_certificates();
  }
  throw std::runtime_error(
      fmt::format("an operator has replaced the key of {}: restart it with the new key",
                  link::format_identity(credentials.identity)));
}

void SnapshotManager::restore_at_start_up() {
  context_->progress.set_last_legacy_index(store_.get_last_legacy_index());
  offer_buffer({}, std::max<std::size_t>(kFirstBufferBytes, store_.get_newest().snapshot.size));
  while (get_accepted_index() != 0) {
    if (restore_newest()) return;
  }
  ++restore_count_;
  restores_.push_value({.valid_output_index = store_.get_divergence_index().value_or(
                            store_.get_verified_output_index())});
  is_deleting_output_ = true;
}

void SnapshotManager::sign_saved_state() {
  if (!unsigned_state_) unsigned_state_ = saved_states_.pop_value();
  if (unsigned_state_ && unsigned_state_->restore_count != restore_count_) unsigned_state_.reset();
  if (!unsigned_state_ || unsigned_state_->index > context_->synced_output_index.load()) return;

  SavedState state = *std::exchange(unsigned_state_, std::nullopt);
  passed_index_ = state.index;
  const SnapshotDescriptor snapshot{LogIndex{state.index}, state.bytes.size(),
                                    crypto::compute_digest({state.bytes})};
  const SnapshotSummary summary = read_snapshot_summary(state.bytes);
  uncompared_snapshots_[snapshot.index] = {
      snapshot, {summary.index, summary.output_checksum, summary.state_version, {}}};
  compare_with_accepted(store_.get_newest().snapshot);
  if (snapshot == store_.get_newest().snapshot) store_.clear_divergence_index();
  candidates_.push_back({make_vote(*context_, snapshot), std::move(state.bytes)});
  if (candidates_.size() > kMaxCandidateCount || state.index <= get_accepted_index()) {
    drop_oldest_candidate();
  }
}

// A digest covers a checksum of all output, so it also decides for the earlier snapshots.
void SnapshotManager::compare_with_accepted(const SnapshotDescriptor& accepted) {
  const auto own = uncompared_snapshots_.find(accepted.index);
  if (own == uncompared_snapshots_.end()) return;
  if (own->second.descriptor == accepted) {
    correct_index_ = get_value(accepted.index);
  } else if (!divergence_) {
    divergence_ = {correct_index_, own->second.summary};
  }
  uncompared_snapshots_.erase(uncompared_snapshots_.begin(), std::next(own));
}

void SnapshotManager::accept_votes() {
  for (auto candidate = candidates_.rbegin(); candidate != candidates_.rend(); ++candidate) {
    if (const auto certificate = certify_vote(candidate->vote)) {
      return accept_candidate(*certificate, *candidate);
    }
  }
}

std::optional<SnapshotCertificate> SnapshotManager::certify_vote(
    const SnapshotVote& own_vote) const {
  for (const SnapshotPeer& peer : peers_) {
    if (const std::optional<SnapshotSignature> signature = peer.find_vote(own_vote.snapshot)) {
      return SnapshotCertificate{
          own_vote.snapshot,
          context_->config.generation,
          {SnapshotSignature{context_->replica, own_vote.signature}, *signature}};
    }
  }
  return std::nullopt;
}

// A peer accepts only signatures of current keys, and this engine may become its only source.
void SnapshotManager::renew_certificates() {
  for (const SnapshotCertificate& stored : store_.list_certificates()) {
    if (verify_certificate(*context_, stored)) continue;
    const auto certificate = certify_vote(make_vote(*context_, stored.snapshot));
    if (!certificate) continue;
    if (const std::optional<ByteVector> bytes = store_.load_snapshot(stored.snapshot.index)) {
      store_.store_snapshot(*certificate, *bytes);
    }
  }
}

// Three engines that all differ accept no snapshot, so follow_peer() never finds a divergence.
void SnapshotManager::compare_with_peers(MonotonicTime now) {
  const std::vector<OutputMark> marks = context_->progress.get_marks();
  std::uint8_t peer_count = 0;
  std::uint8_t differing_count = 0;
  for (SnapshotPeer& peer : peers_) {
    if (!peer.is_reachable(now)) continue;
    ++peer_count;
    const auto is_contradicted = [&](const Candidate& candidate) {
      return peer.contradicts_snapshot(candidate.vote.snapshot);
    };
    if (peer.compare_marks(marks) || std::ranges::any_of(candidates_, is_contradicted)) {
      ++differing_count;
    }
  }
  context_->progress.set_peers(peer_count, differing_count);
}

// Obtains the peer's accepted snapshot: from a candidate if possible, else by a download.
void SnapshotManager::follow_peer(SnapshotPeer& peer, const SnapshotPeer& other_peer,
                                  MonotonicTime now) {
  if (const std::optional<AcceptedSnapshot> download = peer.take_download(now)) {
    const LogIndex fetched_index = download->certificate.snapshot.index;
    if (get_value(fetched_index) <= get_accepted_index() &&
        !store_.get_missing_snapshots().contains(fetched_index)) {
      return;
    }
    compare_with_accepted(download->certificate.snapshot);
    // A later start would take all output up to the stored snapshot for verified.
    if (should_discard_output(*download, now)) {
      store_.store_divergence_index(divergence_ ? divergence_->correct_index
                                                : store_.get_verified_output_index());
    }
    store_snapshot(download->certificate, download->bytes);
    ++fetched_count_;
  }
  const std::optional<SnapshotCertificate> certificate = peer.get_certificate(other_peer);
  const std::uint64_t index = certificate ? get_value(certificate->snapshot.index) : 0;
  if (index <= get_accepted_index()) return;

  const auto own = std::ranges::find(candidates_, LogIndex{index}, [](const Candidate& candidate) {
    return candidate.vote.snapshot.index;
  });
  if (own != candidates_.end() && own->vote.snapshot == certificate->snapshot) {
    return accept_candidate(*certificate, *own);
  }
  // This tick's Restore decides whether a later snapshot is still needed. If that one were stored
  // anyway, a start would take the output that is replayed up to it for verified.
  if (should_restore(get_accepted_index(), now)) return;
  if ((index > passed_index_ && !should_restore(index, now)) ||
      !may_start_download(peer, other_peer, now)) {
    return;
  }
  peer.start_download(*certificate, now);
}

// Of the output that no accepted snapshot of this engine has verified. If nothing shows that it is
// wrong, it is discarded only when both peers can replace it.
bool SnapshotManager::should_discard_output(const AcceptedSnapshot& download,
                                            MonotonicTime now) const {
  const std::uint64_t index = get_value(download.certificate.snapshot.index);
  if (index <= get_accepted_index()) return false;
  if (divergence_) {
    return !differs_only_in_version(divergence_->own_snapshot,
                                    read_snapshot_summary(download.bytes));
  }
  return context_->progress.get_state(now) == EngineState::kDiverged ||
         (index > passed_index_ &&
          can_fetch_output(store_.get_verified_output_index(), index, now));
}

// Its digest covers a checksum of all output, so no stored output differs.
void SnapshotManager::accept_candidate(const SnapshotCertificate& certificate,
                                       const Candidate& candidate) {
  compare_with_accepted(certificate.snapshot);
  store_.clear_divergence_index();
  store_snapshot(certificate, candidate.bytes);
}

// Those above the accepted index are left to follow_peer(), which compares them with the state.
void SnapshotManager::fetch_missing_snapshots(SnapshotPeer& peer, const SnapshotPeer& other_peer,
                                              MonotonicTime now) {
  if (!may_start_download(peer, other_peer, now) || !peer.is_reachable(now)) return;
  for (const auto& [index, stored] : store_.get_missing_snapshots()) {
    if (get_value(index) > get_accepted_index()) return;
    const auto certificate = stored ? stored : peer.combine_votes(index, other_peer);
    if (certificate && peer.find_vote(certificate->snapshot)) {
      return peer.start_download(*certificate, now);
    }
  }
}

void SnapshotManager::store_snapshot(const SnapshotCertificate& certificate, ByteSpan bytes) {
  store_.store_snapshot(certificate, bytes);
  while (!candidates_.empty() &&
         candidates_.front().vote.snapshot.index <= certificate.snapshot.index) {
    drop_oldest_candidate();
  }
}

void SnapshotManager::drop_oldest_candidate() {
  ByteVector& bytes = candidates_.front().bytes;
  const std::size_t size = bytes.size();
  offer_buffer(std::move(bytes), size);
  candidates_.pop_front();
}

// Page faults would otherwise be most of the time that saving the state takes.
void SnapshotManager::offer_buffer(ByteVector buffer, std::size_t snapshot_size) {
  if (spare_buffers_.get_size() != 0) return;
  buffer.resize(snapshot_size + snapshot_size / 4);
  spare_buffers_.push_value(std::move(buffer));
}

// Whether an accepted snapshot at `index` should replace the state.
bool SnapshotManager::should_restore(std::uint64_t index, MonotonicTime now) const {
  if (divergence_) return index >= divergence_->own_snapshot.index;
  const std::uint64_t applied_index = std::max(passed_index_, context_->applied_index.load());
  if (index <= applied_index) return false;
  if (context_->is_stalled.load()) return true;
  // A firm needs two copies, so only a replay keeps the output that one of the peers lacks.
  return (index - applied_index) / context_->options.snapshot_interval >= kMaxReplayedIntervals &&
         (now >= peer_deadline_ || can_fetch_output(applied_index, index, now));
}

// Whether both peers have the same part of the output above `previous_index`, up to `last_index`.
bool SnapshotManager::can_fetch_output(std::uint64_t previous_index, std::uint64_t last_index,
                                       MonotonicTime now) const {
  const std::optional<OutputOffer> first = peers_[0].get_output_offer(now);
  const std::optional<OutputOffer> second = peers_[1].get_output_offer(now);
  const LogIndex next_index{previous_index + 1};
  return first && second &&
         std::max(first->first_index, next_index) == std::max(second->first_index, next_index) &&
         std::min(first->last_index, second->last_index) >= LogIndex{last_index};
}

// Returns false if the snapshot was damaged.
bool SnapshotManager::restore_newest() {
  const std::uint64_t index = get_accepted_index();
  std::optional<ByteVector> bytes = store_.load_snapshot(LogIndex{index});
  if (!bytes) return false;
  if (divergence_ &&
      !differs_only_in_version(divergence_->own_snapshot, read_snapshot_summary(*bytes))) {
    store_.store_divergence_index(divergence_->correct_index);
  }
  const std::uint64_t valid_output_index =
      divergence_ ? report_divergence(*divergence_, read_snapshot_summary(*bytes))
                  : std::max(index, store_.get_verified_output_index());
  const std::optional<std::uint64_t> divergence_index = store_.get_divergence_index();
  Restore restore{std::move(*bytes),
                  std::min(valid_output_index, divergence_index.value_or(UINT64_MAX)),
                  store_.is_past_legacy_entries(index)};
  output_fetcher_.restart_fetch(index);
  ++restore_count_;
  restores_.push_value(std::move(restore));
  is_deleting_output_ = divergence_index.has_value();
  passed_index_ = restored_index_ = correct_index_ = index;
  uncompared_snapshots_.clear();
  divergence_.reset();
  candidates_.clear();
  return true;
}

// Returns the index up to which the output is valid.
std::uint64_t SnapshotManager::report_divergence(const Divergence& divergence,
                                                 const SnapshotSummary& accepted) {
  const SnapshotSummary& own = divergence.own_snapshot;
  if (differs_only_in_version(own, accepted)) {
    context_->report_event(fmt::format("the accepted snapshot {} has state version {}, not {}",
                                       own.index, accepted.state_version, own.state_version));
    return own.index;
  }
  ++divergence_count_;
  context_->report_event(fmt::format(
      "the state or output at index {} differs from the other two engines'", own.index));
  return divergence.correct_index;
}

// The store deletes a damaged snapshot, which a later tick fetches again.
void SnapshotManager::scrub_snapshots(MonotonicTime now) {
  if (now < scrub_time_) return;
  scrub_time_ = now + kScrubInterval;
  store_.scrub_snapshots();
}

void SnapshotManager::update_legacy_boundaries(MonotonicTime now) {
  PeerBoundaries boundaries{.is_complete = true};
  for (const SnapshotPeer& peer : peers_) {
    if (!peer.is_reachable(now)) boundaries.is_complete = false;
    if (const auto index = peer.get_last_legacy_index()) {
      boundaries.last_indexes.push_back(*index);
    } else if (peer.is_reachable(now)) {
      boundaries.snapshot_index = std::max(boundaries.snapshot_index, peer.get_certified_index());
    }
  }
  const std::vector<LogIndex>& indexes = boundaries.last_indexes;
  if (!context_->progress.get_last_legacy_index() && indexes.size() == 2 &&
      indexes[0] == indexes[1]) {
    context_->progress.set_last_legacy_index(indexes[0]);
  }
  context_->progress.set_peer_boundaries(std::move(boundaries));
  if (const auto index = context_->progress.get_last_legacy_index()) {
    store_.store_last_legacy_index(*index);
  }
}

void SnapshotManager::update_accepted_votes() {
  const std::deque<SnapshotCertificate> certificates = store_.list_certificates();
  if (std::ranges::equal(accepted_votes_, certificates, {}, &SnapshotVote::snapshot,
                         &SnapshotCertificate::snapshot)) {
    return;
  }
  accepted_votes_.clear();
  for (const SnapshotCertificate& certificate : certificates) {
    accepted_votes_.push_back(make_vote(*context_, certificate.snapshot));
  }
}

std::uint64_t SnapshotManager::get_finished_output_index() const {
  return std::max(restored_index_, context_->synced_output_index.load());
}

OutputOffer SnapshotManager::make_offer() const {
  if (!is_output_restored()) return {};
  return {LogIndex{context_->first_output_index.load()},
          LogIndex{store_.get_divergence_index().value_or(get_finished_output_index())}};
}

void SnapshotManager::publish_status(MonotonicTime now) {
  const SnapshotCertificate accepted = store_.get_newest();
  update_accepted_votes();
  ByteVector votes;
  for (const SnapshotVote& vote : accepted_votes_) append_value(votes, vote);
  for (const Candidate& candidate : candidates_) append_value(votes, candidate.vote);
  ByteVector marks;
  for (const OutputMark& mark : context_->progress.get_marks()) append_value(marks, mark);
  ByteVector status;
  encode_message<SnapshotResponse>(SnapshotStatus{accepted, votes, marks}, status);
  for (auto& [peer, server] : servers_) server.publish_status(status, make_offer(), now);

  const std::lock_guard lock(status_mutex_);
  status_ = {.accepted_snapshot_index = get_value(accepted.snapshot.index),
             .accepted_snapshot_digest = accepted.snapshot.digest,
             .fetched_snapshot_count = fetched_count_,
             .damaged_snapshot_count = store_.get_damaged_count(),
             .divergence_count = divergence_count_};
}

std::uint64_t SnapshotManager::get_accepted_index() const {
  return get_value(store_.get_newest().snapshot.index);
}

}  // namespace slotlog::engine
