#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "crypto/signature.h"

namespace slotlog::crypto {

// Argon2id with a random salt, in the PHC string format. The cost, 2 to 4 ms, suits generated
// passwords of 50 bits or more, not user-chosen passwords.
[[nodiscard]] std::string hash_password(std::string_view password);

// Whether `hash` is a well-formed Argon2id hash.
[[nodiscard]] bool is_password_hash(const std::string& hash);

// False also for a malformed `hash`.
[[nodiscard]] bool verify_password(const std::string& hash, std::string_view password);

// A sealed box of libsodium, around a hash that is padded to its largest size.
using SealedPasswordHash = std::array<std::byte, 176>;

// Requires is_password_hash(hash). Throws std::invalid_argument for an invalid `key`.
[[nodiscard]] SealedPasswordHash seal_password_hash(const std::string& hash, const PublicKey& key);

// Nothing if `sealed_hash` was sealed to another key.
[[nodiscard]] std::optional<std::string> open_password_hash(const SealedPasswordHash& sealed_hash,
                                                            const SecretKey& key);

}  // namespace slotlog::crypto
