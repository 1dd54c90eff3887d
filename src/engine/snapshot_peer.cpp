#include "engine/snapshot_peer.h"

#include <fmt/format.h>

#include <algorithm>

#include "config/link_setup.h"
#include "engine/snapshot_server.h"
#include "protocol/codec.h"

namespace slotlog::engine {
namespace {

using namespace protocol;

constexpr std::size_t kMessagesPerPass = 16;
// Half of the ring, with tags.
constexpr std::uint64_t kWindowBytes = 12 * kSnapshotChunkBytes;
constexpr Duration kDownloadTimeout = std::chrono::seconds(10);
constexpr Duration kRetryDelay = std::chrono::seconds(1);

}  // namespace

SnapshotPeer::SnapshotPeer(const Context& context, ReplicaId peer, link::Poller& poller)
    : context_(&context),
      peer_(peer),
      channel_(context.get_credentials(),
               {.endpoint = config::get_engine_endpoint(
                    context.config, context.config.settings.node_transport, peer),
                .peer = {link::Role::kEngine, get_value(peer)},
                .network = {.use_datagrams = false}},
               poller) {}

std::size_t SnapshotPeer::poll_peer(MonotonicTime now, ring::ReadBuffer& read_buffer) {
  if (channel_.adopt_link()) {
    channel_.get_link()->set_refusal_counters(
        context_->get_refusal_counters({link::Role::kEngine, get_value(peer_)}));
    // The new process may have lost its files.
    status_time_ = MonotonicTime::min();
    output_offer_.reset();
  }
  link::Link* link = channel_.get_link();
  if (link != nullptr && link->is_closed()) channel_.drop_link();
  if (channel_.get_link() == nullptr) {
    if (download_) fail_download("the link closed", now);
    return 0;
  }
  std::size_t message_count = 0;
  for (; message_count < kMessagesPerPass; ++message_count) {
    const std::optional<ByteSpan> record = link->receive(read_buffer);
    if (!record) break;
    const bool is_decoded = dispatch_message<SnapshotResponse>(
        *record, [&](const auto& message) { this->handle_message(message, now); });
    if (!is_decoded) link->count_malformed_message();
  }
  if (download_ && now >= download_deadline_) {
    time_per_chunk_.double_delay();
    fail_download("it is too slow", now);
  }
  if (download_) request_chunks(*link);
  return message_count;
}

void SnapshotPeer::check_key() {
  const link::Link* link = channel_.get_link();
  if (link != nullptr && !context_->has_current_key(*link)) channel_.drop_link();
}

const std::optional<SnapshotCertificate>& SnapshotPeer::get_certificate(
    const SnapshotPeer& other_peer) {
  if (!std::exchange(needs_verification_, false)) return certificate_;
  certificate_ = reported_certificate_;
  if (!verify_certificate(*context_, *certificate_)) {
    certificate_ = combine_votes(certificate_->snapshot.index, other_peer);
  }
  return certificate_;
}

std::optional<SnapshotCertificate> SnapshotPeer::combine_votes(
    LogIndex index, const SnapshotPeer& other_peer) const {
  const auto vote = std::ranges::find(
      votes_, index, [](const SnapshotVote& candidate) { return candidate.snapshot.index; });
  if (vote == votes_.end()) return std::nullopt;
  const std::optional<SnapshotSignature> first = find_vote(vote->snapshot);
  const std::optional<SnapshotSignature> second = other_peer.find_vote(vote->snapshot);
  if (!first || !second) return std::nullopt;
  return SnapshotCertificate{vote->snapshot, context_->config.generation, {*first, *second}};
}

std::optional<SnapshotSignature> SnapshotPeer::find_vote(const SnapshotDescriptor& snapshot) const {
  const auto vote = std::ranges::find(votes_, snapshot, &SnapshotVote::snapshot);
  if (vote == votes_.end()) return std::nullopt;
  const SnapshotSignature signature{peer_, vote->signature};
  if (!verify_vote(*context_, context_->config.generation, snapshot, signature)) {
    return std::nullopt;
  }
  return signature;
}

bool SnapshotPeer::is_reachable(MonotonicTime now) const {
  return channel_.get_link() != nullptr && now - kEngineStallTimeout < status_time_;
}

bool SnapshotPeer::compare_marks(std::span<const OutputMark> own_marks) {
  for (const OutputMark& own : own_marks) {
    const auto mark = std::ranges::find(marks_, own.index, &OutputMark::index);
    if (mark != marks_.end()) has_other_output_ = mark->checksum != own.checksum;
  }
  return has_other_output_;
}

bool SnapshotPeer::contradicts_snapshot(const SnapshotDescriptor& snapshot) const {
  return std::ranges::any_of(votes_, [&](const SnapshotVote& vote) {
    return vote.snapshot.index == snapshot.index && vote.snapshot != snapshot;
  });
}

void SnapshotPeer::start_download(const SnapshotCertificate& certificate, MonotonicTime now) {
  download_certificate_ = certificate;
  download_.emplace(certificate.snapshot.digest, certificate.snapshot.size).reserve_memory();
  requested_bytes_ = 0;
  download_deadline_ = now + kDownloadTimeout;
}

std::optional<AcceptedSnapshot> SnapshotPeer::take_download(MonotonicTime now) {
  if (download_ && download_->has_failed()) {
    fail_download("its bytes do not have the accepted digest", now);
  }
  if (!download_ || !download_->is_verified()) return std::nullopt;
  return AcceptedSnapshot{download_certificate_,
                          std::exchange(download_, std::nullopt)->take_bytes()};
}

void SnapshotPeer::request_output_range(const OutputRangeRead& request) {
  range_request_ = request;
  send_request(request);
}

ByteVector SnapshotPeer::take_output_range() {
  range_request_.reset();
  return std::exchange(range_records_, {});
}

void SnapshotPeer::handle_message(const OutputRangeCopy& copy, MonotonicTime /*now*/) {
  if (copy.request != range_request_) return;
  range_request_.reset();
  range_records_.assign(copy.records.begin(), copy.records.end());
}

void SnapshotPeer::request_output_block(const OutputBlockRead& request) { send_request(request); }

void SnapshotPeer::request_output_vote(const OutputVoteRead& request) {
  vote_request_index_ = request.first_index;
  output_vote_.reset();
  send_request(request);
}

std::optional<OutputVote> SnapshotPeer::take_output_vote() {
  vote_request_index_.reset();
  return std::exchange(output_vote_, std::nullopt);
}

void SnapshotPeer::handle_message(const OutputVote& vote, MonotonicTime /*now*/) {
  if (vote.segment.first_index != vote_request_index_) return;
  vote_request_index_.reset();
  if (vote.signer == peer_) output_vote_ = vote;
}

void SnapshotPeer::send_request(const SnapshotRequest& request) {
  link::Link& link = *channel_.get_link();
  link.send(encode_message<SnapshotRequest>(request, send_buffer_));
  link.flush();
}

bool SnapshotPeer::seek_output_copy(const OutputBlockRead& request) {
  while (!output_copies_.empty() && output_copies_.front().first != request) {
    output_copies_.pop_front();
  }
  return !output_copies_.empty();
}

ByteVector SnapshotPeer::take_output_copy() {
  ByteVector bytes = std::move(output_copies_.front().second);
  output_copies_.pop_front();
  return bytes;
}

void SnapshotPeer::handle_message(const OutputBlockCopy& copy, MonotonicTime /*now*/) {
  if (output_copies_.size() == 2 * kOutputWindowBlockCount) return;
  output_copies_.emplace_back(copy.request, ByteVector(copy.bytes.begin(), copy.bytes.end()));
}

void SnapshotPeer::handle_message(const SnapshotStatus& status, MonotonicTime now) {
  status_time_ = now;
  marks_.clear();
  visit_list<OutputMark>(status.marks, [this](const OutputMark& mark) { marks_.push_back(mark); });
  reported_certificate_ = status.accepted;
  needs_verification_ = true;
  votes_.clear();
  visit_list<SnapshotVote>(status.votes,
                           [this](const SnapshotVote& vote) { votes_.push_back(vote); });
}

void SnapshotPeer::handle_message(const SnapshotChunk& chunk, MonotonicTime now) {
  if (!download_) return;
  const SnapshotDescriptor& snapshot = download_certificate_.snapshot;
  if (chunk.index != snapshot.index || chunk.offset != download_->get_offset()) return;
  if (chunk.bytes.size() != std::min(kSnapshotChunkBytes, snapshot.size - chunk.offset)) {
    return fail_download("it no longer has that snapshot", now);
  }
  download_->append_chunk(chunk.offset, chunk.bytes);
  download_deadline_ =
      std::min(download_deadline_ + time_per_chunk_.get_delay(), now + kDownloadTimeout);
}

void SnapshotPeer::request_chunks(link::Link& link) {
  const SnapshotDescriptor& snapshot = download_certificate_.snapshot;
  const std::uint64_t limit = std::min(snapshot.size, download_->get_offset() + kWindowBytes);
  for (; requested_bytes_ < limit; requested_bytes_ += kSnapshotChunkBytes) {
    link.send(encode_message<SnapshotRequest>(SnapshotRead{snapshot.index, requested_bytes_},
                                              send_buffer_));
  }
  link.flush();
}

void SnapshotPeer::fail_download(std::string_view reason, MonotonicTime now) {
  context_->report_event(fmt::format("cannot fetch snapshot {} from engine-{}: {}",
                                     get_value(download_certificate_.snapshot.index),
                                     get_value(peer_), reason));
  download_.reset();
  certificate_.reset();
  retry_time_ = now + kRetryDelay;
}

bool have_all_offers(std::span<const SnapshotPeer> peers, MonotonicTime now) {
  return std::ranges::all_of(
      peers, [now](const SnapshotPeer& peer) { return peer.get_output_offer(now).has_value(); });
}

std::optional<ReplicaId> find_only_source(std::span<const SnapshotPeer> peers, MonotonicTime now) {
  std::optional<ReplicaId> source;
  for (const SnapshotPeer& peer : peers) {
    if (!peer.is_reachable(now)) return std::nullopt;
    if (peer.get_output_offer(now)) source = peer.get_id();
  }
  return have_all_offers(peers, now) ? std::nullopt : source;
}

}  // namespace slotlog::engine
