#pragma once

#include "engine_store/engine_store.h"
#include "fetch/server.h"
#include "link/link.h"

namespace slotlog::engine {

// `index` is as for get_file_path(). It and `offset` are 0 for a kIndex or a kList.
[[nodiscard]] fetch::ObjectName make_object_name(FileKind kind, const crypto::Digest& digest,
                                                 std::uint64_t index = 0, std::uint64_t offset = 0);

// Sends a fetch::Message as an EnginePeerMessage.
void send_fetch_message(link::Link& link, ByteSpan message, ByteVector& buffer);

// Serves the objects of an EngineStore on the link of one EngineMirror.
class ObjectServer final : private fetch::ObjectStore {
 public:
  // `store` must outlive the server.
  ObjectServer(std::unique_ptr<link::Link> link, const EngineStore& store);
  ObjectServer(ObjectServer&&) = delete;

  // Sends `marks` if they have changed or a heartbeat is due.
  void send_marks(const ByteVector& marks, MonotonicTime now);
  // Returns a work count.
  std::size_t serve_requests(MonotonicTime now, ring::ReadBuffer& read_buffer);
  [[nodiscard]] bool has_requests() const { return server_.has_requests(); }
  [[nodiscard]] const link::Link& get_link() const { return *link_; }

 private:
  fetch::ReadResult read_object(const fetch::ObjectName& name, std::uint64_t offset,
                                MutableByteSpan output) override;

  std::unique_ptr<link::Link> link_;
  const EngineStore* store_;
  fetch::Server server_;
  // It stays open, so that a download outlasts the deletion of its snapshot.
  std::optional<File> snapshot_file_;
  crypto::Digest snapshot_digest_{};
  MonotonicTime release_time_{};
  ByteVector sent_marks_;
  MonotonicTime heartbeat_time_{};
  ByteVector send_buffer_;
};

}  // namespace slotlog::engine
