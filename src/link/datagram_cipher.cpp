#include "link/datagram_cipher.h"

#include <openssl/hmac.h>

#include <array>
#include <boost/endian/conversion.hpp>

namespace slotlog::link {
namespace {

using KeyBytes = std::array<unsigned char, 32>;

unsigned char* to_openssl(MutableByteSpan bytes) {
  return reinterpret_cast<unsigned char*>(bytes.data());
}

bool derive_key(const crypto::Digest& secret, std::uint64_t epoch, KeyBytes& key) {
  std::array<unsigned char, sizeof(epoch)> label{};
  boost::endian::store_little_u64(label.data(), epoch);
  return HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()), label.data(),
              label.size(), key.data(), nullptr) != nullptr;
}

}  // namespace

DatagramCipher::DatagramCipher(const crypto::Digest& secret)
    : secret_(secret), context_(EVP_CIPHER_CTX_new()) {
  check_openssl_call(context_ != nullptr && EVP_CipherInit_ex(context_.get(), EVP_aes_128_gcm(),
                                                              nullptr, nullptr, nullptr, 1) == 1,
                     "initializing AES-GCM");
}

bool DatagramCipher::transform_body(std::uint64_t packet_number, MutableByteSpan body,
                                    bool is_sealing) {
  const std::uint64_t epoch = packet_number >> kEpochShift;
  KeyBytes key{};
  const bool needs_key = epoch != key_epoch_;
  if (needs_key && !derive_key(secret_, epoch, key)) return false;
  std::array<unsigned char, 12> nonce{};
  boost::endian::store_little_u64(nonce.data(), packet_number);
  if (EVP_CipherInit_ex(context_.get(), nullptr, nullptr, needs_key ? key.data() : nullptr,
                        nonce.data(), is_sealing ? 1 : 0) != 1) {
    return false;
  }
  key_epoch_ = epoch;
  int size = static_cast<int>(body.size());
  return EVP_CipherUpdate(context_.get(), to_openssl(body), &size, to_openssl(body), size) == 1;
}

bool DatagramCipher::seal_packet(std::uint64_t packet_number, MutableByteSpan packet) {
  unsigned char* tag = to_openssl(packet.last(kTagBytes));
  int size = 0;
  return transform_body(packet_number, packet.first(packet.size() - kTagBytes), true) &&
         EVP_CipherFinal_ex(context_.get(), tag, &size) == 1 &&
         EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1;
}

bool DatagramCipher::open_packet(std::uint64_t packet_number, MutableByteSpan packet) {
  unsigned char* tag = to_openssl(packet.last(kTagBytes));
  int size = 0;
  return transform_body(packet_number, packet.first(packet.size() - kTagBytes), false) &&
         EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) == 1 &&
         EVP_CipherFinal_ex(context_.get(), tag, &size) == 1;
}

}  // namespace slotlog::link
