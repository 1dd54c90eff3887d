#include "consensus/checkpoint/checkpointer.h"

#include <algorithm>

namespace slotlog::consensus {
namespace {

using namespace protocol;

// Per kResendInterval. A message costs at most two verifications (160 us).
constexpr std::uint32_t kMaxMessagesPerPeer = 64;
constexpr std::size_t kMaxResentVotes = 16;
constexpr std::size_t kHashedBytesPerStep = 128 * kKibibyte;

}  // namespace

Checkpointer::Checkpointer(ReplicaId id, std::uint64_t interval_bytes,
                           const Authenticator& authenticator, CheckpointStore& store,
                           StoredCheckpoints stored, fetch::SendToPeer send,
                           std::function<void()> after_step)
    : id_(id),
      interval_bytes_(interval_bytes),
      authenticator_(&authenticator),
      store_(&store),
      send_(std::move(send)),
      after_step_(std::move(after_step)),
      table_(std::move(stored.table)) {
  for (const CheckpointCertificate& certificate : stored.certificates) {
    certificates_.emplace(certificate.checkpoint.position.batch_number, certificate);
  }
  for (const Checkpoint& checkpoint : stored.checkpoints) {
    const std::uint64_t batch_number = checkpoint.position.batch_number;
    if (!certificates_.contains(batch_number)) uncertified_.emplace(batch_number, checkpoint);
  }
  if (repair_end_ != 0 && !certificates_.contains(repair_end_)) {
    stored_checkpoint_ = {table_.get_tip().position,
                          crypto::compute_digest({table_.encode_table()})};
  }
}

void Checkpointer::apply_batch(const BatchRecord& batch) {
  const std::uint64_t log_size = table_.get_log_size();
  const std::uint64_t day_number = get_day().number;
  table_.apply_batch(batch);
  if (table_.is_checkpoint_due(log_size, interval_bytes_) || get_day().number != day_number) {
    create_checkpoint();
  }
}

void Checkpointer::create_checkpoint() {
  ByteVector table = table_.encode_table(after_step_);
  table_size_ = table.size();
  const Checkpoint checkpoint{table_.get_tip().position, hash_table(table)};
  store_->save_checkpoint(checkpoint, get_last_index(table_.get_tip()), std::move(table));
  if (certificates_.contains(checkpoint.position.batch_number)) return;
  uncertified_.insert_or_assign(checkpoint.position.batch_number, checkpoint);
  broadcast_vote(checkpoint);
}

Digest Checkpointer::hash_table(ByteSpan table) const {
  crypto::DigestBuilder builder;
  for (std::size_t offset = 0; offset < table.size(); offset += kHashedBytesPerStep) {
    builder.add_bytes(table.subspan(offset, std::min(table.size() - offset, kHashedBytesPerStep)));
    after_step_();
  }
  return builder.finish_digest();
}

CheckpointVote Checkpointer::make_vote(const Checkpoint& checkpoint) const {
  return {checkpoint, authenticator_->sign_checkpoint(checkpoint)};
}

void Checkpointer::broadcast_vote(const Checkpoint& checkpoint) {
  const ByteSpan message = encode_message<PeerMessage>(make_vote(checkpoint), message_buffer_);
  for (const ReplicaId peer : kReplicaIds) {
    if (peer != id_) send_(peer, message);
  }
}

bool Checkpointer::handle_message(ReplicaId source, ByteSpan message) {
  const auto decoded = decode_message<PeerMessage>(message);
  if (!decoded) return false;
  if (const auto* vote = std::get_if<CheckpointVote>(&*decoded)) {
    if (consume_budget(source) && handle_vote(source, *vote)) {
      send_(source, encode_message<PeerMessage>(CheckpointVoteReply{make_vote(vote->checkpoint)},
                                                message_buffer_));
    }
  } else if (const auto* reply = std::get_if<CheckpointVoteReply>(&*decoded)) {
    if (consume_budget(source)) handle_vote(source, reply->vote);
  } else if (const auto* query = std::get_if<CheckpointQuery>(&*decoded)) {
    send_certificate<CheckpointCertificate>(source, query->batch_number);
  } else if (const auto* request = std::get_if<CertificateRepairRequest>(&*decoded)) {
    send_certificate<CertificateRepairResponse>(source, request->batch_number);
  } else if (const auto* response = std::get_if<CertificateRepairResponse>(&*decoded)) {
    if (consume_budget(source)) handle_lost_certificate(source, response->certificate);
  } else {
    return false;
  }
  return true;
}

bool Checkpointer::handle_vote(ReplicaId source, const CheckpointVote& vote) {
  const std::uint64_t batch_number = vote.checkpoint.position.batch_number;
  if (const auto certified = certificates_.find(batch_number); certified != certificates_.end()) {
    return certified->second.checkpoint == vote.checkpoint;
  }
  const auto own = uncertified_.find(batch_number);
  if (own == uncertified_.end() || own->second != vote.checkpoint ||
      !authenticator_->verify_checkpoint(source, vote.checkpoint, vote.signature)) {
    return false;
  }
  CheckpointCertificate certificate{
      vote.checkpoint, {id_, source}, {make_vote(vote.checkpoint).signature, vote.signature}};
  if (source < id_) {
    std::ranges::reverse(certificate.signers);
    std::ranges::reverse(certificate.signatures);
  }
  add_certificate(certificate);
  return true;
}

void Checkpointer::add_certificate(const CheckpointCertificate& certificate) {
  uncertified_.erase(certificate.checkpoint.position.batch_number);
  certificates_.emplace(certificate.checkpoint.position.batch_number, certificate);
  store_->save_certificate(certificate);
}

template <class Message>
void Checkpointer::send_certificate(ReplicaId peer, std::uint64_t batch_number) {
  const auto found = certificates_.upper_bound(batch_number);
  if (found == certificates_.end()) return;
  send_(peer, encode_message<PeerMessage>(Message{found->second}, message_buffer_));
}

void Checkpointer::request_lost_certificate(ReplicaId peer) {
  if (peer == id_ || repair_cursors_[peer] >= repair_end_) return;
  send_(peer, encode_message<PeerMessage>(CertificateRepairRequest{repair_cursors_[peer]},
                                          message_buffer_));
}

void Checkpointer::handle_lost_certificate(ReplicaId source,
                                           const CheckpointCertificate& certificate) {
  const std::uint64_t batch_number = certificate.checkpoint.position.batch_number;
  if (batch_number <= repair_cursors_[source]) return;
  repair_cursors_[source] = batch_number;
  if (batch_number <= repair_end_ && !certificates_.contains(batch_number) &&
      (certificate.checkpoint == stored_checkpoint_
           ? authenticator_->verify_certificate(certificate)
           : authenticator_->verify_with_current_keys(certificate))) {
    add_certificate(certificate);
  }
  request_lost_certificate(source);
}

bool Checkpointer::consume_budget(ReplicaId source) {
  if (source == id_ || message_counts_[source] == kMaxMessagesPerPeer) return false;
  ++message_counts_[source];
  return true;
}

void Checkpointer::run_timers(MonotonicTime now) {
  if (now < next_resend_time_) return;
  next_resend_time_ = now + kResendInterval;
  message_counts_ = {};
  for (const ReplicaId peer : kReplicaIds) request_lost_certificate(peer);
  // Round robin, so that checkpoints that no peer can sign do not starve the others.
  for (std::size_t count = std::min(uncertified_.size(), kMaxResentVotes); count > 0; --count) {
    auto next = uncertified_.upper_bound(last_resent_batch_number_);
    if (next == uncertified_.end()) next = uncertified_.begin();
    last_resent_batch_number_ = next->first;
    broadcast_vote(next->second);
  }
}

void Checkpointer::forget_trimmed_checkpoints(std::uint64_t first_batch_number) {
  // The checkpoint at the batch before the first one may be the log's only base.
  const std::uint64_t last_trimmed = std::max<std::uint64_t>(first_batch_number, 2) - 2;
  uncertified_.erase(uncertified_.begin(), uncertified_.upper_bound(last_trimmed));
  while (certificates_.size() > kMinKeptCheckpointCount &&
         certificates_.begin()->first <= last_trimmed) {
    certificates_.erase(certificates_.begin());
  }
  if (first_batch_number < first_batch_number_) {
    repair_end_ = std::max(repair_end_, first_batch_number_ - 1);
    repair_cursors_ = {};
  }
  first_batch_number_ = first_batch_number;
  for (std::uint64_t& cursor : repair_cursors_.values) cursor = std::max(cursor, last_trimmed);
}

std::uint64_t Checkpointer::get_certified_batch_number() const {
  return certificates_.empty() ? 0 : certificates_.rbegin()->first;
}

}  // namespace slotlog::consensus
