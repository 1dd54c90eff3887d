// Offers the input to the decoder of every channel. A message has exactly one encoding, so whatever
// decodes must encode to the input again.

#include <algorithm>

#include "fuzz/fuzz_support.h"
#include "protocol/client_messages.h"
#include "protocol/codec.h"
#include "protocol/engine_messages.h"
#include "protocol/memnode_messages.h"
#include "protocol/peer_messages.h"
#include "protocol/service_messages.h"

namespace slotlog::protocol {
namespace {

template <class Channel>
void check_channel(ByteSpan input) {
  const std::optional<Channel> message = decode_message<Channel>(input);
  if (!message) return;
  ByteVector buffer;
  fuzz::check_property(std::ranges::equal(encode_message<Channel>(*message, buffer), input),
                       "a decoded message encodes to the input");
}

template <class... Channels>
void check_channels(ByteSpan input) {
  (check_channel<Channels>(input), ...);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  check_channels<ClientRequest, ClientResponse, PeerMessage, MemnodeRequest, MemnodeResponse,
                 SubscriberRequest, SubscriberResponse, OperatorRequest, OperatorResponse,
                 OutputRequest, OutputResponse, EnginePeerMessage>(fuzz::cast_to_bytes(data, size));
  return 0;
}

}  // namespace slotlog::protocol
