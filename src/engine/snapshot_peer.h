#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/backoff.h"
#include "client/replica_channel.h"
#include "engine/snapshot_store.h"
#include "protocol/certified_download.h"

namespace slotlog::engine {

// The unanswered OutputBlockReads. Their answers fit the ring beside those of a snapshot download.
inline constexpr std::size_t kOutputWindowBlockCount = 16;

struct AcceptedSnapshot {
  protocol::SnapshotCertificate certificate;
  ByteVector bytes;
};

// What one peer engine reports about its snapshots, and a download from it.
class SnapshotPeer {
 public:
  // The references must outlive this object.
  SnapshotPeer(const Context& context, protocol::ReplicaId peer, link::Poller& poller);

  // Returns a work count.
  std::size_t poll_peer(MonotonicTime now, ring::ReadBuffer& read_buffer);
  // Drops the link if the peer's key is no longer current.
  void check_key();

  // The peer's newest accepted snapshot, if its certificate is valid. If a signer's key has been
  // replaced, the votes of this peer and of `other_peer` make a new one.
  [[nodiscard]] const std::optional<protocol::SnapshotCertificate>& get_certificate(
      const SnapshotPeer& other_peer);
  // Of the latest result of get_certificate(); 0 without one.
  [[nodiscard]] protocol::LogIndex get_certified_index() const {
    return certificate_ ? certificate_->snapshot.index : protocol::LogIndex{};
  }
  // A certificate from the votes of this peer and of `other_peer` for the snapshot at `index`.
  [[nodiscard]] std::optional<protocol::SnapshotCertificate> combine_votes(
      protocol::LogIndex index, const SnapshotPeer& other_peer) const;
  // The peer's valid signature for `snapshot`, if it has sent one.
  [[nodiscard]] std::optional<protocol::SnapshotSignature> find_vote(
      const protocol::SnapshotDescriptor& snapshot) const;

  // Whether the peer has sent its status lately.
  [[nodiscard]] bool is_reachable(MonotonicTime now) const;
  [[nodiscard]] std::optional<protocol::LogIndex> get_last_legacy_index() const {
    return last_legacy_index_;
  }
  // Whether the output differed at the latest index for which both engines have had a mark.
  bool compare_marks(std::span<const protocol::OutputMark> own_marks);
  // Whether the peer has voted for other bytes at the index of `snapshot`.
  [[nodiscard]] bool contradicts_snapshot(const protocol::SnapshotDescriptor& snapshot) const;

  // A download that fails or is too slow ends by itself, and the peer is not asked again for a
  // while.
  void start_download(const protocol::SnapshotCertificate& certificate, MonotonicTime now);
  [[nodiscard]] bool is_downloading() const { return download_.has_value(); }
  [[nodiscard]] bool may_download(MonotonicTime now) const { return now >= retry_time_; }
  // Returns a complete download that has the certified digest.
  [[nodiscard]] std::optional<AcceptedSnapshot> take_download(MonotonicTime now);

  // Nothing unless the peer is reachable and serves its output.
  [[nodiscard]] std::optional<protocol::OutputOffer> get_output_offer(MonotonicTime now) const {
    return is_reachable(now) ? output_offer_ : std::nullopt;
  }
  // Requires is_reachable().
  void request_output_range(const protocol::OutputRangeRead& request);
  [[nodiscard]] bool is_range_pending() const { return range_request_.has_value(); }
  // Ends the request. The result is empty without an answer.
  [[nodiscard]] ByteVector take_output_range();
  // Requires is_reachable().
  void request_output_block(const protocol::OutputBlockRead& request);
  // Drops the answers before that to `request`, and returns whether that one has arrived.
  bool seek_output_copy(const protocol::OutputBlockRead& request);
  // Returns the bytes of the answer that seek_output_copy() has found.
  [[nodiscard]] ByteVector take_output_copy();
  // Requires is_reachable().
  void request_output_vote(const protocol::OutputVoteRead& request);
  [[nodiscard]] bool is_vote_pending() const { return vote_request_index_.has_value(); }
  // Ends the request. Nothing unless the answer names this peer as its signer.
  [[nodiscard]] std::optional<protocol::OutputVote> take_output_vote();
  [[nodiscard]] protocol::ReplicaId get_id() const { return peer_; }

 private:
  void handle_message(const protocol::OutputVote& vote, MonotonicTime now);
  void send_request(const protocol::SnapshotRequest& request);
  void handle_message(const protocol::OutputRangeCopy& copy, MonotonicTime now);
  void handle_message(const protocol::OutputOffer& offer, MonotonicTime /*now*/) {
    output_offer_ = offer;
  }
  void handle_message(const protocol::OutputBlockCopy& copy, MonotonicTime now);
  void handle_message(const protocol::SnapshotStatus& status, MonotonicTime now);
  void handle_message(const protocol::SnapshotChunk& chunk, MonotonicTime now);
  void handle_message(const protocol::LegacyBoundary& boundary, MonotonicTime /*now*/) {
    last_legacy_index_ = boundary.last_index;
  }
  void request_chunks(link::Link& link);
  void fail_download(std::string_view reason, MonotonicTime now);

  const Context* context_;
  protocol::ReplicaId peer_;
  client::ReplicaChannel channel_;
  protocol::SnapshotCertificate reported_certificate_;
  bool needs_verification_ = false;
  std::optional<protocol::SnapshotCertificate> certificate_;
  std::vector<protocol::SnapshotVote> votes_;
  std::vector<protocol::OutputMark> marks_;
  std::optional<protocol::LogIndex> last_legacy_index_;
  bool has_other_output_ = false;
  MonotonicTime status_time_ = MonotonicTime::min();

  std::optional<protocol::CertifiedDownload> download_;
  protocol::SnapshotCertificate download_certificate_;
  std::uint64_t requested_bytes_ = 0;
  // The download fails unless more data arrives before this time.
  MonotonicTime download_deadline_{};
  // Each chunk extends that deadline by this much: at first its time at 1 MiB/s, and twice as much
  // after each download that was too slow, because the next one starts from the beginning.
  Backoff time_per_chunk_{std::chrono::milliseconds(125), std::chrono::seconds(4)};
  MonotonicTime retry_time_{};
  std::deque<std::pair<protocol::OutputBlockRead, ByteVector>> output_copies_;
  std::optional<protocol::OutputOffer> output_offer_;
  std::optional<protocol::OutputRangeRead> range_request_;
  ByteVector range_records_;
  std::optional<protocol::LogIndex> vote_request_index_;
  std::optional<protocol::OutputVote> output_vote_;
  ByteVector send_buffer_;
};

[[nodiscard]] bool have_all_offers(std::span<const SnapshotPeer> peers, MonotonicTime now);
// The one of two reachable `peers` that makes an OutputOffer, if the other, which runs 0.3.0 or is
// faulty, makes none.
[[nodiscard]] std::optional<protocol::ReplicaId> find_only_source(
    std::span<const SnapshotPeer> peers, MonotonicTime now);

}  // namespace slotlog::engine
