#pragma once

#include <array>
#include <cstdint>

#include "base/bytes.h"

namespace slotlog::crypto {

using PublicKey = std::array<std::byte, 32>;
using Signature = std::array<std::byte, 64>;
using KeySeed = std::array<std::byte, 32>;

// An Ed25519 private key. The destructor erases it.
class SecretKey {
 public:
  explicit SecretKey(const KeySeed& seed);
  SecretKey(const SecretKey&) = default;
  SecretKey& operator=(const SecretKey&) = default;
  ~SecretKey();

  static SecretKey generate_key();

  // An independent key for each `number`, which reveals nothing about this one.
  [[nodiscard]] SecretKey derive_key(std::uint64_t number) const;

  [[nodiscard]] KeySeed get_seed() const;
  [[nodiscard]] PublicKey get_public_key() const;
  [[nodiscard]] Signature sign_message(ByteSpan message) const;

 private:
  std::array<unsigned char, 64> key_{};
};

[[nodiscard]] bool verify_signature(const PublicKey& key, ByteSpan message,
                                    const Signature& signature);

// False for most bytes that are not a public key, such as a mistyped one.
[[nodiscard]] bool is_valid_public_key(const PublicKey& key);

// Fills `output` from the system's cryptographic random source.
void fill_random(MutableByteSpan output);

}  // namespace slotlog::crypto
