#pragma once

#include "fetch/fetcher.h"
#include "protocol/certificates.h"
#include "protocol/session_table.h"

// The objects that a replica serves, and the channel between replicas.
namespace slotlog::fetch {

enum class ReplicaObject : std::uint8_t {
  // The encoded session table of the checkpoint at batch `last`.
  kTable,
  // The batch records from `first` to `last`. Only a read at offset 0, or at the end of the
  // previous
  // read, succeeds.
  kLogRange,
  // The encoded LogTip at which a range of about one segment starts that ends with batch `last`.
  // Empty if that batch is trimmed.
  kRangeBegin,
};

constexpr ObjectName make_name(ReplicaObject kind, std::uint64_t first, std::uint64_t last) {
  return {static_cast<std::uint8_t>(kind), first, last};
}

constexpr ObjectName make_table_name(const protocol::Checkpoint& checkpoint) {
  return {static_cast<std::uint8_t>(ReplicaObject::kTable), 0, checkpoint.position.batch_number,
          checkpoint.table_digest};
}

// Above the size of any encoded table. Bounds the memory that a faulty peer's bytes take.
constexpr std::uint64_t get_max_table_size(std::uint64_t slot_count) {
  return 16 * kMebibyte +
         slot_count * protocol::kSessionWindow * 2 * sizeof(protocol::Acknowledgment);
}

// The log link's ring of 8 MiB also holds a catch-up's responses. A larger chunk leaves the
// cache between its copies, and a network link unpacks it again for each part that arrives.
inline constexpr Settings kReplicaSettings{.max_chunk_size = 32 * kKibibyte,
                                           .max_window_bytes = 3 * kMebibyte};

// Sends an encoded PeerMessage, which may be lost.
using SendToPeer = std::function<void(protocol::ReplicaId, ByteSpan)>;

// Wraps each message in an ObjectMessage.
SendMessage make_peer_sender(protocol::ReplicaId peer, SendToPeer send);
// The payload of an encoded ObjectMessage. Empty for any other message.
ByteSpan unwrap_peer_message(ByteSpan message);

// The sources of replica `id`, whose indexes are the replica ids. `own_store` is its own.
std::vector<Source> make_replica_sources(protocol::ReplicaId id, const SendToPeer& send,
                                         ObjectStore& own_store);

constexpr SourceSet make_source_set(protocol::ReplicaId id) {
  return make_source_set(std::size_t{get_value(id)});
}

}  // namespace slotlog::fetch
