#pragma once

#include "client/replica_channel.h"
#include "config/node_keyring.h"
#include "fetch/fetcher.h"

namespace slotlog::audit {

// Fetches, from any replica, a session table whose digest two replicas have signed.
class TableDownload {
 public:
  struct Table {
    protocol::Checkpoint checkpoint;
    ByteVector bytes;
  };

  // `poller` must outlive this object.
  TableDownload(const config::ClusterConfig& config, std::uint32_t subscriber_id,
                link::Poller& poller, MonotonicTime now);
  TableDownload(TableDownload&&) = delete;

  // Call it at least every 100 ms. Returns whether a replica sent something.
  bool poll_replicas(MonotonicTime now);
  // Nothing until a table from `lowest_batch_number` on has arrived, so call it again.
  std::optional<Table> take_table(std::uint64_t lowest_batch_number);

 private:
  struct Source {
    client::ReplicaChannel channel;
    // Unverified.
    std::optional<protocol::CheckpointCertificate> offer;
    // Of an earlier offer, and only from this replica.
    protocol::Checkpoint checkpoint;
    std::shared_ptr<fetch::DigestDownload> download;
  };

  std::vector<fetch::Source> create_senders();
  bool read_messages(std::size_t number, MonotonicTime now);

  config::NodeKeyring keyring_;
  protocol::Authenticator authenticator_;
  std::uint64_t max_table_size_;
  std::vector<Source> sources_;
  fetch::Fetcher fetcher_;
  // The offers take turns, because a liar may make one that nobody serves.
  std::size_t offer_count_ = 0;
  MonotonicTime now_;
  // Of the latest download.
  MonotonicTime start_time_{};
  ring::ReadBuffer read_buffer_{link::kMaxRecordBytes};
};

}  // namespace slotlog::audit
