#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "slotlog/types.h"

namespace slotlog::bench {

// Derives each order's bytes from the seed, its session and its sequence, so that verification can
// derive them again instead of storing them.
class PayloadFactory {
 public:
  explicit PayloadFactory(std::uint64_t seed);

  // The result is valid until the next call. `size` is at most kMaxOrderSize.
  [[nodiscard]] ByteSpan make_payload(const SessionIdentity& session, std::uint64_t sequence,
                                      std::size_t size);
  // Whether make_payload() would return `payload`. It is faster than a comparison with that copy.
  [[nodiscard]] bool is_payload(const SessionIdentity& session, std::uint64_t sequence,
                                ByteSpan payload) const;

 private:
  [[nodiscard]] std::uint64_t make_key(const SessionIdentity& session,
                                       std::uint64_t sequence) const;

  std::uint64_t seed_;
  ByteVector random_bytes_;
  // Not an array: with a known bound, GCC expands memcpy to a slow `rep movs`.
  ByteVector payload_ = ByteVector(kMaxOrderSize);
};

}  // namespace slotlog::bench
