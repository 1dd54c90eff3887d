#include "crypto/digest.h"

// The EVP interface of OpenSSL 3.0 allocates per digest, which costs as much as hashing an order.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/sha.h>

namespace slotlog::crypto {

Digest compute_digest(std::initializer_list<ByteSpan> parts) {
  SHA256_CTX context;
  SHA256_Init(&context);
  for (const ByteSpan part : parts) SHA256_Update(&context, part.data(), part.size());
  Digest digest;
  SHA256_Final(reinterpret_cast<unsigned char*>(digest.data()), &context);
  return digest;
}

}  // namespace slotlog::crypto
