#include "engine/snapshot_server.h"

#include "engine/output_votes.h"
#include "protocol/codec.h"

namespace slotlog::engine {
namespace {

using namespace protocol;

constexpr Duration kStatusRepeatInterval = Duration(kEngineStallTimeout) / 4;
constexpr Duration kReleaseTimeout = std::chrono::seconds(5);
constexpr Duration kOlderLoadInterval = std::chrono::seconds(5);
constexpr std::size_t kRequestsPerPass = 8;

}  // namespace

void SnapshotServer::publish_status(const ByteVector& status, const OutputOffer& offer,
                                    MonotonicTime now) {
  if (status == sent_status_ && offer == sent_offer_ && now < repeat_time_) return;
  sent_status_ = status;
  sent_offer_ = offer;
  repeat_time_ = now + kStatusRepeatInterval;
  // These precede the status, so a peer that has a status without one knows that there is none.
  link_->send(encode_message<SnapshotResponse>(offer, send_buffer_));
  if (const std::optional<LogIndex> index = store_->get_last_legacy_index()) {
    link_->send(encode_message<SnapshotResponse>(LegacyBoundary{*index}, send_buffer_));
  }
  link_->send(status);
  link_->flush();
}

std::size_t SnapshotServer::serve_requests(MonotonicTime now, std::uint64_t verified_index,
                                           ring::ReadBuffer& read_buffer) {
  verified_index_ = verified_index;
  std::size_t request_count = 0;
  for (; request_count < kRequestsPerPass && !copy_limiter_.is_overdrawn(now); ++request_count) {
    const std::optional<ByteSpan> record = link_->receive(read_buffer);
    if (!record) break;
    const bool is_decoded = dispatch_message<SnapshotRequest>(
        *record, [&](const auto& request) { this->serve_read(request, now); });
    if (!is_decoded) link_->count_malformed_message();
  }
  link_->flush();
  if (now >= release_time_) {
    served_index_ = {};
    served_bytes_ = ByteVector();
  }
  return request_count;
}

void SnapshotServer::serve_read(const SnapshotRead& request, MonotonicTime now) {
  release_time_ = now + kReleaseTimeout;
  const bool is_newest = request.index == store_->get_newest().snapshot.index;
  if (request.index != served_index_ && (is_newest || now >= older_load_time_)) {
    if (!is_newest) older_load_time_ = now + kOlderLoadInterval;
    served_bytes_ = store_->load_snapshot(request.index).value_or(ByteVector());
    served_index_ = served_bytes_.empty() ? LogIndex{} : request.index;
  }
  SnapshotChunk chunk{request.index, request.offset, {}};
  if (request.index == served_index_ && request.offset < served_bytes_.size()) {
    const ByteSpan rest = ByteSpan(served_bytes_).subspan(request.offset);
    chunk.bytes = rest.first(std::min(rest.size(), kSnapshotChunkBytes));
  }
  link_->send(encode_message<SnapshotResponse>(chunk, send_buffer_));
}

void SnapshotServer::serve_read(const OutputBlockRead& request, MonotonicTime /*now*/) {
  const MonotonicTime start_time = MonotonicTime::clock::now();
  const ByteVector bytes = output_copier_.copy_block(request);
  charge_copy(start_time);
  link_->send(encode_message<SnapshotResponse>(OutputBlockCopy{request, bytes}, send_buffer_));
}

void SnapshotServer::serve_read(const OutputRangeRead& request, MonotonicTime /*now*/) {
  const MonotonicTime start_time = MonotonicTime::clock::now();
  const ByteVector records = output_copier_.copy_range(request);
  charge_copy(start_time);
  link_->send(encode_message<SnapshotResponse>(OutputRangeCopy{request, records}, send_buffer_));
}

void SnapshotServer::serve_read(const OutputVoteRead& request, MonotonicTime /*now*/) try {
  const MonotonicTime start_time = MonotonicTime::clock::now();
  const OutputVote vote =
      sign_output_segment(*context_, get_value(request.first_index), verified_index_)
          .value_or(OutputVote{.segment = {.first_index = request.first_index}});
  charge_copy(start_time);
  link_->send(encode_message<SnapshotResponse>(vote, send_buffer_));
} catch (const std::system_error&) {
  return;  // The peer asks again later.
}

void SnapshotServer::charge_copy(MonotonicTime start_time) {
  copy_limiter_.force_charge(start_time, 2 * (MonotonicTime::clock::now() - start_time),
                             kStatusRepeatInterval);
}

}  // namespace slotlog::engine
