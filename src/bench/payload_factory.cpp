#include "bench/payload_factory.h"

#include <algorithm>
#include <cstring>
#include <random>

#include "bench/hash_words.h"

namespace slotlog::bench {
namespace {

constexpr std::size_t kOffsetCount = 4096;

}  // namespace

PayloadFactory::PayloadFactory(std::uint64_t seed)
    : seed_(seed), random_bytes_(kOffsetCount + kMaxOrderSize) {
  std::mt19937_64 random(seed);
  std::ranges::generate(random_bytes_, [&] { return static_cast<std::byte>(random()); });
}

// A payload is a 64-bit key that is unique to the order, then a slice that the key selects.
ByteSpan PayloadFactory::make_payload(const SessionIdentity& session, std::uint64_t sequence,
                                      std::size_t size) {
  const std::uint64_t key =
      hash_words(seed_, session.firm, session.number, session.generation, sequence);
  std::memcpy(payload_.data(), &random_bytes_[key % kOffsetCount], size);
  std::memcpy(payload_.data(), &key, sizeof key);
  return {payload_.data(), size};
}

}  // namespace slotlog::bench
