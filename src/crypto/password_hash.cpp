#include "crypto/password_hash.h"

#include <argon2.h>

#include <array>
#include <new>

#include "crypto/sodium.h"

namespace slotlog::crypto {
namespace {

using PaddedHash = std::array<char, crypto_pwhash_STRBYTES>;
using BoxKey = std::array<unsigned char, crypto_box_PUBLICKEYBYTES>;

constexpr unsigned kPassCount = 1;
constexpr std::size_t kMemoryBytes = 4 << 20;

static_assert(sizeof(SealedPasswordHash) == sizeof(PaddedHash) + crypto_box_SEALBYTES);

}  // namespace

std::string hash_password(std::string_view password) {
  initialize_sodium();
  PaddedHash hash{};
  if (crypto_pwhash_str_alg(hash.data(), password.data(), password.size(), kPassCount, kMemoryBytes,
                            crypto_pwhash_ALG_ARGON2ID13) != 0) {
    throw std::bad_alloc();
  }
  return hash.data();
}

bool is_password_hash(const std::string& hash) {
  initialize_sodium();
  return hash.size() < sizeof(PaddedHash) && hash.find('\0') == std::string::npos &&
         hash.starts_with(crypto_pwhash_argon2id_STRPREFIX) &&
         crypto_pwhash_str_needs_rehash(hash.c_str(), kPassCount, kMemoryBytes) >= 0;
}

// libargon2 reuses the heap. libsodium maps and unmaps its memory for each hash, and the kernel's
// lock on the address space then serializes all threads (journal/gateway-logins.md).
bool verify_password(const std::string& hash, std::string_view password) {
  return argon2id_verify(hash.c_str(), password.data(), password.size()) == ARGON2_OK;
}

SealedPasswordHash seal_password_hash(const std::string& hash, const PublicKey& key) {
  initialize_sodium();
  PaddedHash padded_hash{};
  hash.copy(padded_hash.data(), padded_hash.size() - 1);
  BoxKey box_key;
  SealedPasswordHash sealed_hash;
  if (crypto_sign_ed25519_pk_to_curve25519(box_key.data(), cast_input(key)) != 0 ||
      crypto_box_seal(cast_output(sealed_hash), cast_input(std::as_bytes(std::span(padded_hash))),
                      padded_hash.size(), box_key.data()) != 0) {
    throw std::invalid_argument("cannot encrypt a password hash: the public key is invalid");
  }
  return sealed_hash;
}

std::optional<std::string> open_password_hash(const SealedPasswordHash& sealed_hash,
                                              const SecretKey& key) {
  // An Ed25519 secret key is its seed and its public key.
  std::array<std::byte, crypto_sign_ed25519_SECRETKEYBYTES> signing_key{};
  copy_bytes(key.get_seed(), signing_key.data());
  copy_bytes(key.get_public_key(), signing_key.data() + sizeof(KeySeed));
  BoxKey secret_key;
  BoxKey public_key;
  PaddedHash hash{};
  const bool is_opened =
      crypto_sign_ed25519_sk_to_curve25519(secret_key.data(), cast_input(signing_key)) == 0 &&
      crypto_scalarmult_base(public_key.data(), secret_key.data()) == 0 &&
      crypto_box_seal_open(cast_output(std::as_writable_bytes(std::span(hash))),
                           cast_input(sealed_hash), sealed_hash.size(), public_key.data(),
                           secret_key.data()) == 0;
  sodium_memzero(signing_key.data(), signing_key.size());
  sodium_memzero(secret_key.data(), secret_key.size());
  hash.back() = '\0';
  return is_opened ? std::optional<std::string>(hash.data()) : std::nullopt;
}

}  // namespace slotlog::crypto
