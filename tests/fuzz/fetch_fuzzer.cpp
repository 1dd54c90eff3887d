// Lets the input control one of two sources, and one requester. The download must end with the true
// object, and the server must answer within its limits.
#include "fuzz/fuzz_support.h"
#include "unit/fetch/fetch_network.h"

namespace slotlog::fuzz {
namespace {

using namespace fetch;
using namespace fetch::testing;

struct Action {
  std::uint8_t delay_ms = 0;
  // Added to the sequence number of the oldest request.
  std::int8_t sequence_offset = 0;
  bool is_last = false;
  // Otherwise the bytes are the true ones.
  bool is_false = false;
  std::uint8_t size = 0;
};

void answer_oldest_request(FetchNetwork& network, const Action& action, ByteSpan object,
                           std::vector<ReadRequest>& requests) {
  if (requests.empty()) return;
  const ReadRequest request = requests.front();
  requests.erase(requests.begin());
  ByteVector bytes(action.size);
  if (!action.is_false) bytes.resize(read_from_memory(object, request.offset, bytes).size);
  ByteVector buffer;
  const ReadResponse response{request.sequence + action.sequence_offset, action.is_last, bytes};
  network.fetcher->handle_message(0, protocol::encode_message<Message>(response, buffer),
                                  network.now);
}

void feed_fetcher(ByteSpan input) {
  static const ByteVector object = make_object(2000);
  FetchNetwork network(2, {.max_chunk_size = 64});
  std::vector<ReadRequest> requests;
  network.peers[0].is_lost = [&](ByteSpan message) {
    requests.push_back(std::get<ReadRequest>(protocol::decode_message<Message>(message).value()));
    return true;
  };
  const std::array downloads{network.add_object(object), network.add_object(object, 4000)};
  network.fetcher->handle_message(0, input, network.now);
  protocol::visit_list<Action>(input, [&](const Action& action) {
    network.run_step(std::chrono::milliseconds(action.delay_ms));
    answer_oldest_request(network, action, object, requests);
  });
  network.run_until_idle(60s, 20ms);
  for (const auto& download : downloads) {
    check_property(download->get_outcome() == Outcome::kVerified, "one correct source suffices");
    check_property(download->take_bytes() == object, "a faulty source never alters an object");
  }
}

void feed_server(ByteSpan input) {
  MemoryStore store;
  store.objects[0] = make_object(100);
  Server server(store, [](ByteSpan message) {
    check_property(message.size() <= 100 + kMessageOverhead &&
                       protocol::decode_message<Message>(message).has_value(),
                   "a response is well-formed, and holds only bytes of the object");
  });
  server.handle_message(input.first(std::min(input.size(), kMessageOverhead)));
  server.serve_requests({});
}

}  // namespace
}  // namespace slotlog::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  slotlog::fuzz::feed_fetcher(slotlog::fuzz::cast_to_bytes(data, size));
  slotlog::fuzz::feed_server(slotlog::fuzz::cast_to_bytes(data, size));
  return 0;
}
