#pragma once

#include <list>

#include "fetch/server.h"
#include "replica/runtime/channels.h"
#include "replica/runtime/stage_thread.h"
#include "storage/replica_storage.h"

namespace slotlog::replica {

// Serves session tables to standbys that start on a trimmed log. It reads the disk, so it does not
// share the thread that delivers the log to the engine.
class TableStage final : public Stage {
 public:
  // The references must outlive this object.
  TableStage(storage::ReplicaStorage& storage, LinkInbox& links)
      : storage_(&storage), links_(&links) {}

  std::size_t run_pass(MonotonicTime now) override;
  [[nodiscard]] MonotonicTime get_next_deadline() const override { return next_deadline_; }

 private:
  struct Requester {
    Requester(LinkLease lease, const storage::ReplicaStorage& storage);
    Requester(Requester&&) = delete;

    template <class Message>
    void send_message(const Message& message);

    LinkLease link;
    std::unique_ptr<fetch::ObjectStore> store;
    fetch::Server server;
    ByteVector send_buffer;
    MonotonicTime offer_time{};
  };

  std::size_t serve_requester(Requester& requester, MonotonicTime now);

  storage::ReplicaStorage* storage_;
  LinkInbox* links_;
  std::list<Requester> requesters_;
  ring::ReadBuffer read_buffer_{link::kMaxRecordBytes};
  MonotonicTime next_deadline_ = MonotonicTime::max();
};

}  // namespace slotlog::replica
