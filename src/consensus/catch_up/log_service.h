#pragma once

#include <functional>

#include "protocol/peer_messages.h"
#include "protocol/store.h"

namespace slotlog::consensus {

// Answers one peer's requests for the committed log.
class LogService {
 public:
  // Takes an encoded PeerMessage for the peer.
  using Send = std::function<void(ByteSpan)>;

  // Whether `message`, which is not empty, has a type that serve_request() answers.
  [[nodiscard]] static bool is_log_request(ByteSpan message);
  // Answers an encoded FetchRequest or PositionQuery. Returns false for any other message.
  bool serve_request(ByteSpan message, protocol::CommittedLog& log, const Send& send);

 private:
  void serve_fetch(const protocol::FetchRequest& request, protocol::CommittedLog& log,
                   const Send& send);
  void serve_position(const protocol::PositionQuery& query, protocol::CommittedLog& log,
                      const Send& send);

  // The last request, and the batch after its responses.
  std::uint64_t request_id_ = 0;
  std::uint64_t next_batch_number_ = 0;
  ByteVector buffer_;
};

}  // namespace slotlog::consensus
