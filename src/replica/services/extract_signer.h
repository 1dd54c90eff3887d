#pragma once

#include <future>
#include <map>

#include "base/time.h"
#include "link/identity.h"
#include "protocol/authenticator.h"
#include "protocol/service_messages.h"
#include "storage/replica_storage.h"

namespace slotlog::replica {

// Signs extracts, one at a time for each requester. A thread of low priority reads the log for
// each, so that neither its disk reads nor its work delay the engine's stream. One thread calls the
// methods.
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
  [[nodiscard]] protocol::ExtractAnswer answer_query(const link::PeerIdentity& requester,
                                                     const protocol::ExtractQuery& query,
                                                     MonotonicTime now);
  // Waits for the threads.
  void stop_scan();

 private:
  // The other members describe `result` while it is valid.
  struct Scan {
    protocol::ExtractQuery query;
    std::atomic<MonotonicTime> expiry_time;
    std::atomic<protocol::LogIndex> next_index;
    std::future<protocol::ExtractAnswer> result;
  };
  struct Requester {
    // The latest one, for concurrent exports of the same query.
    std::optional<protocol::ExtractAnswer> signed_answer;
    Scan scan;
  };

  [[nodiscard]] protocol::ExtractAnswer scan_log(Scan& scan, const protocol::ExtractQuery& query);

  const storage::ReplicaStorage* storage_;
  protocol::ClusterId cluster_;
  const protocol::Keyring* keyring_;
  std::map<link::PeerIdentity, Requester> requesters_;
};

}  // namespace slotlog::replica
