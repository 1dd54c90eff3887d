#pragma once

#include "fetch/messages.h"

namespace slotlog::fetch {

struct ReadResult {
  // Fewer than requested without `is_last` mean that the store lacks the next byte. So the default
  // value means "not here".
  std::size_t size = 0;
  // No byte of the object follows. May be false if `size` is the requested one.
  bool is_last = false;
  // What a search has cost beyond `size`. The Server charges it to the requester.
  std::size_t overhead_bytes = 0;
};

// What a source holds. It need not verify anything, because the requester does.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // Copies the bytes from `offset` on. All arguments are untrusted. The work of a call must not
  // depend on the object's size. A std::system_error counts as "not here".
  virtual ReadResult read_object(const ObjectName& name, std::uint64_t offset,
                                 MutableByteSpan output) = 0;
  // No request has come for a while, so the store may release files and caches.
  virtual void close_objects() {}
};

// read_object() for an object in memory.
ReadResult read_from_memory(ByteSpan object, std::uint64_t offset, MutableByteSpan output);

struct Answer {
  // An encoded ReadResponse.
  ByteSpan message;
  std::size_t overhead_bytes = 0;
};

// The message is in `buffer`.
Answer answer_request(ObjectStore& store, const ReadRequest& request, ByteVector& buffer);

}  // namespace slotlog::fetch
