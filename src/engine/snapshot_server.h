#pragma once

#include <memory>

#include "base/rate_limiter.h"
#include "engine/output_copier.h"
#include "engine/snapshot_store.h"
#include "link/link.h"

namespace slotlog::engine {

inline constexpr std::size_t kSnapshotChunkBytes = 128 * 1024;

// Sends this engine's snapshot status, and its snapshots and output on request, to one peer.
class SnapshotServer {
 public:
  // The references must outlive the server.
  SnapshotServer(std::unique_ptr<link::Link> link, const Context& context, SnapshotStore& store)
      : link_(std::move(link)), context_(&context), store_(&store), output_copier_(context) {
    link_->set_refusal_counters(context.get_refusal_counters(link_->get_peer()));
  }

  // Sends an encoded SnapshotStatus and `offer` if either has changed or they are due again.
  void publish_status(const ByteVector& status, const protocol::OutputOffer& offer,
                      MonotonicTime now);
  // It signs no output above `verified_index`. Returns a work count.
  std::size_t serve_requests(MonotonicTime now, std::uint64_t verified_index,
                             ring::ReadBuffer& read_buffer);
  [[nodiscard]] const link::Link& get_link() const { return *link_; }
  [[nodiscard]] bool is_closed() const { return link_->is_closed(); }

 private:
  void serve_read(const protocol::SnapshotRead& request, MonotonicTime now);
  void serve_read(const protocol::OutputBlockRead& request, MonotonicTime now);
  void serve_read(const protocol::OutputRangeRead& request, MonotonicTime now);
  void serve_read(const protocol::OutputVoteRead& request, MonotonicTime now);
  void charge_copy(MonotonicTime start_time);

  std::unique_ptr<link::Link> link_;
  const Context* context_;
  SnapshotStore* store_;
  std::uint64_t verified_index_ = 0;
  OutputCopier output_copier_;
  // One request may scan a whole segment, so copying gets at most half of the thread's time.
  RateLimiter copy_limiter_;
  ByteVector sent_status_;
  protocol::OutputOffer sent_offer_;
  MonotonicTime repeat_time_{};
  // The verified snapshot that the peer is reading. It may have left the store meanwhile.
  protocol::LogIndex served_index_{};
  ByteVector served_bytes_;
  MonotonicTime release_time_{};
  // Limits the loads of older snapshots, which a faulty peer could request alternately.
  MonotonicTime older_load_time_{};
  ByteVector send_buffer_;
};

}  // namespace slotlog::engine
