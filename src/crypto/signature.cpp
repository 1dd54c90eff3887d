#include "crypto/signature.h"

#include "crypto/sodium.h"

namespace slotlog::crypto {

SecretKey::SecretKey(const KeySeed& seed) {
  initialize_sodium();
  PublicKey public_key;
  crypto_sign_ed25519_seed_keypair(cast_output(public_key), key_.data(), cast_input(seed));
}

SecretKey::~SecretKey() { sodium_memzero(key_.data(), key_.size()); }

SecretKey SecretKey::generate_key() {
  KeySeed seed;
  fill_random(seed);
  SecretKey key(seed);
  sodium_memzero(seed.data(), seed.size());
  return key;
}

SecretKey SecretKey::derive_key(std::uint64_t number) const {
  KeySeed parent = get_seed();
  KeySeed seed;
  crypto_kdf_derive_from_key(cast_output(seed), seed.size(), number, "slotlog1",
                             cast_input(parent));
  SecretKey key(seed);
  sodium_memzero(parent.data(), parent.size());
  sodium_memzero(seed.data(), seed.size());
  return key;
}

KeySeed SecretKey::get_seed() const {
  KeySeed seed;
  crypto_sign_ed25519_sk_to_seed(cast_output(seed), key_.data());
  return seed;
}

PublicKey SecretKey::get_public_key() const {
  PublicKey public_key;
  crypto_sign_ed25519_sk_to_pk(cast_output(public_key), key_.data());
  return public_key;
}

Signature SecretKey::sign_message(ByteSpan message) const {
  Signature signature;
  crypto_sign_ed25519_detached(cast_output(signature), nullptr, cast_input(message), message.size(),
                               key_.data());
  return signature;
}

bool verify_signature(const PublicKey& key, ByteSpan message, const Signature& signature) {
  initialize_sodium();
  return crypto_sign_ed25519_verify_detached(cast_input(signature), cast_input(message),
                                             message.size(), cast_input(key)) == 0;
}

bool is_valid_public_key(const PublicKey& key) {
  return crypto_core_ed25519_is_valid_point(reinterpret_cast<const unsigned char*>(key.data())) ==
         1;
}

void fill_random(MutableByteSpan output) {
  initialize_sodium();
  randombytes_buf(output.data(), output.size());
}

}  // namespace slotlog::crypto
