#pragma once

#include <future>

#include "base/time.h"
#include "protocol/authenticator.h"
#include "protocol/service_messages.h"
#include "storage/replica_storage.h"

namespace slotlog::replica {

// Signs extracts, one at a time. A thread of low priority reads the log, so that neither its disk
// reads nor its work delay the engine's stream. One thread calls the methods.
class ExtractSigner {
 public:
  // The references must outlive this object.
  ExtractSigner(const storage::ReplicaStorage& storage, const protocol::ClusterId& cluster,
                const protocol::Keyring& keyring)
      : storage_(&storage), cluster_(cluster), keyring_(&keyring) {}
  ExtractSigner(const ExtractSigner&) = delete;
  ExtractSigner& operator=(const ExtractSigner&) = delete;
  ~ExtractSigner() { stop_scan(); }

  // Never blocks. A scan ends early unless its query is repeated.
  [[nodiscard]] protocol::ExtractAnswer answer_query(const protocol::ExtractQuery& query,
                                                     MonotonicTime now);
  // Waits for the thread.
  void stop_scan();

 private:
  [[nodiscard]] protocol::ExtractAnswer scan_log(const protocol::ExtractQuery& query);

  const storage::ReplicaStorage* storage_;
  protocol::ClusterId cluster_;
  const protocol::Keyring* keyring_;

  // These describe `scan_` while it is valid.
  protocol::ExtractQuery query_;
  // The latest one, for concurrent exports of the same query.
  std::optional<protocol::ExtractAnswer> signed_answer_;
  std::atomic<MonotonicTime> expiry_time_;
  std::atomic<protocol::LogIndex> next_index_;
  std::future<protocol::ExtractAnswer> scan_;
};

}  // namespace slotlog::replica
