#pragma once

#include <functional>

#include "base/units.h"
#include "crypto/digest.h"
#include "protocol/codec.h"

// The messages between a Fetcher and a Server. The caller carries them as opaque bytes, over a
// channel that may lose messages but does not reorder them.
namespace slotlog::fetch {

struct ObjectName {
  // These tell an ObjectStore where to look. Each user of the library defines their meaning.
  std::uint8_t kind = 0;
  std::uint64_t first = 0;
  std::uint64_t last = 0;
  crypto::Digest digest{};

  bool operator==(const ObjectName&) const = default;
};

inline constexpr std::uint32_t kMaxChunkSize = 128 * kKibibyte;
// Of one Fetcher at one source.
inline constexpr std::size_t kMaxOutstandingRequests = 256;

// A request of size 0 is a ping, whose response proves that earlier unanswered requests are lost.
struct ReadRequest {
  std::uint64_t sequence = 0;
  ObjectName name;
  std::uint64_t offset = 0;
  std::uint32_t size = 0;
};

constexpr bool is_valid(const ReadRequest& request) { return request.size <= kMaxChunkSize; }

struct ReadResponse {
  std::uint64_t sequence = 0;
  // The object ends with `bytes`.
  bool is_last = false;
  // At most the requested size. Fewer without `is_last` mean that the source lacks the next byte.
  ByteSpan bytes;
};

using Message = std::variant<ReadRequest, ReadResponse>;

// A message is at most this much longer than its chunk.
inline constexpr std::size_t kMessageOverhead = 1 + protocol::get_encoded_size(ReadRequest{});

// Sends one encoded Message, which may be lost. It must not call its owner.
using SendMessage = std::function<void(ByteSpan)>;

}  // namespace slotlog::fetch
