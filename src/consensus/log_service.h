#pragma once

#include <functional>

#include "protocol/store.h"

namespace slotlog::consensus {

// Answers an encoded FetchRequest or PositionQuery from the committed log, by calling `send` with
// encoded PeerMessages for the requester. Returns false for any other message.
bool serve_log_request(ByteSpan message, protocol::CommittedLog& log,
                       const std::function<void(ByteSpan)>& send);

}  // namespace slotlog::consensus
