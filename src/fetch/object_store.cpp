#include "fetch/object_store.h"

#include <algorithm>
#include <system_error>

namespace slotlog::fetch {
namespace {

ReadResult try_read_object(ObjectStore& store, const ReadRequest& request,
                           MutableByteSpan output) try {
  return output.empty() ? ReadResult{} : store.read_object(request.name, request.offset, output);
} catch (const std::system_error&) {
  return {};
}

}  // namespace

ReadResult read_from_memory(ByteSpan object, std::uint64_t offset, MutableByteSpan output) {
  const ByteSpan remainder = object.subspan(std::min<std::uint64_t>(offset, object.size()));
  const std::size_t size = std::min(remainder.size(), output.size());
  copy_bytes(remainder.first(size), output.data());
  return {size, size == remainder.size()};
}

// The store writes the chunk to its final position, after the header and the chunk's length.
Answer answer_request(ObjectStore& store, const ReadRequest& request, ByteVector& buffer) {
  constexpr std::size_t kChunkOffset = 1 + protocol::get_encoded_size(ReadResponse{});
  if (buffer.size() < kChunkOffset + request.size) buffer.resize(kChunkOffset + request.size);
  const ReadResult result =
      try_read_object(store, request, std::span(buffer).subspan(kChunkOffset, request.size));
  protocol::encode_message<Message>(ReadResponse{request.sequence, result.is_last}, buffer);
  protocol::write_value(&buffer[kChunkOffset - sizeof(std::uint32_t)],
                        static_cast<std::uint32_t>(result.size));
  return {std::span(buffer).first(kChunkOffset + result.size), result.overhead_bytes};
}

}  // namespace slotlog::fetch
