// Whatever records a replica sends, a subscriber's entries have consecutive indexes and lie inside
// the message.

#include <cstdlib>

#include "client/log_stream.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace slotlog;
  const ByteSpan records = std::as_bytes(std::span(data, size));
  std::uint64_t expected_index = 2;
  client::LogStream stream(expected_index, size);
  std::vector<Entry> entries;
  stream.handle_data({stream.restart_stream().stream_id, 0, {}, records}, entries);
  for (const Entry& entry : entries) {
    const bool is_inside = entry.payload.empty() || (entry.payload.data() >= records.data() &&
                                                     &entry.payload.back() <= &records.back());
    if (entry.index != expected_index++ || !is_inside) std::abort();
  }
  if (stream.get_next_index() != expected_index) std::abort();
  return 0;
}
