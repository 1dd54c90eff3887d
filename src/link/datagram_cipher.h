#pragma once

#include <openssl/evp.h>

#include <cstdint>

#include "crypto/digest.h"
#include "link/tls_context.h"

namespace slotlog::link {

// AES-128-GCM for one direction of one connection. The packet number is the nonce, and its high
// bits select the key, so that no key protects more than AES-GCM's usage limit.
class DatagramCipher {
 public:
  static constexpr std::size_t kTagBytes = 16;
  static constexpr unsigned kEpochShift = 22;

  explicit DatagramCipher(const crypto::Digest& secret);

  // Both work in place on `packet`, whose last kTagBytes are the tag. `packet_number` must differ
  // for each packet that is sealed.
  [[nodiscard]] bool seal_packet(std::uint64_t packet_number, MutableByteSpan packet);
  [[nodiscard]] bool open_packet(std::uint64_t packet_number, MutableByteSpan packet);

 private:
  [[nodiscard]] bool transform_body(std::uint64_t packet_number, MutableByteSpan body,
                                    bool is_sealing);

  crypto::Digest secret_;
  OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context_;
  std::uint64_t key_epoch_ = UINT64_MAX;
};

}  // namespace slotlog::link
