#include "fetch/replica_objects.h"

#include "protocol/peer_messages.h"
#include "protocol/view.h"

namespace slotlog::fetch {

using namespace protocol;

SendMessage make_peer_sender(ReplicaId peer, SendToPeer send) {
  return [peer, send = std::move(send), buffer = ByteVector()](ByteSpan message) mutable {
    send(peer, encode_message<PeerMessage>(ObjectMessage{message}, buffer));
  };
}

ByteSpan unwrap_peer_message(ByteSpan message) {
  if (message.empty() || message.front() != kMessageType<PeerMessage, ObjectMessage>) return {};
  return decode_value<ObjectMessage>(message.subspan(1)).value_or(ObjectMessage{}).payload;
}

std::vector<Source> make_replica_sources(ReplicaId id, const SendToPeer& send,
                                         ObjectStore& own_store) {
  std::vector<Source> sources(kReplicaCount, &own_store);
  for (const ReplicaId peer : list_peers(id))
    sources[get_value(peer)] = make_peer_sender(peer, send);
  return sources;
}

}  // namespace slotlog::fetch
