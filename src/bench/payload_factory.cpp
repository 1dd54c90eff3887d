#include "bench/payload_factory.h"

#include <algorithm>
#include <cstring>
#include <random>

#include "bench/session_history.h"

namespace slotlog::bench {
namespace {

constexpr std::size_t kOffsetCount = 4096;

}  // namespace

PayloadFactory::PayloadFactory(std::uint64_t seed)
    : seed_(seed), random_bytes_(kOffsetCount + kMaxOrderSize) {
  std::mt19937_64 random(seed);
  std::ranges::generate(random_bytes_, [&] { return static_cast<std::byte>(random()); });
}

std::uint64_t PayloadFactory::make_key(const SessionIdentity& session,
                                       std::uint64_t sequence) const {
  return hash_words(seed_, get_session_key(session), sequence);
}

// A payload is a 64-bit key that is unique to the order, then a slice that the key selects.
ByteSpan PayloadFactory::make_payload(const SessionIdentity& session, std::uint64_t sequence,
                                      std::size_t size) {
  const std::uint64_t key = make_key(session, sequence);
  std::memcpy(payload_.data(), &random_bytes_[key % kOffsetCount], size);
  std::memcpy(payload_.data(), &key, sizeof key);
  return {payload_.data(), size};
}

bool PayloadFactory::is_payload(const SessionIdentity& session, std::uint64_t sequence,
                                ByteSpan payload) const {
  if (payload.empty() || payload.size() > kMaxOrderSize) return false;
  const std::uint64_t key = make_key(session, sequence);
  if (payload.size() <= sizeof key) return std::memcmp(payload.data(), &key, payload.size()) == 0;
  return std::memcmp(payload.data(), &key, sizeof key) == 0 &&
         std::memcmp(payload.data() + sizeof key, &random_bytes_[key % kOffsetCount + sizeof key],
                     payload.size() - sizeof key) == 0;
}

}  // namespace slotlog::bench
