#pragma once

#include <ctime>
#include <filesystem>
#include <limits>
#include <string>

#include "base/bytes.h"
#include "link/net/tls_context.h"

namespace slotlog::gateway {

// A server's certificate chain and key, for TLS 1.2 and later.
class TlsServer {
 public:
  // Throws InputError.
  TlsServer(const std::filesystem::path& certificate_path, const std::filesystem::path& key_path);

  // The period in which every certificate of the chain is valid.
  [[nodiscard]] std::time_t get_start_time() const { return start_time_; }
  [[nodiscard]] std::time_t get_expiry_time() const { return expiry_time_; }
  [[nodiscard]] bool is_valid_at(std::time_t time) const {
    return start_time_ <= time && time <= expiry_time_;
  }

 private:
  friend class TlsSession;

  link::OpenSslPointer<SSL_CTX, SSL_CTX_free> context_;
  std::time_t start_time_ = 0;
  std::time_t expiry_time_ = std::numeric_limits<std::time_t>::max();
};

// The server's end of one TLS connection. It has no I/O, so the work of a call is bounded by its
// input. Each function appends the bytes for the client to `ciphertext`.
class TlsSession {
 public:
  // The session may outlive `server`.
  explicit TlsSession(const TlsServer& server);

  // Appends the payload of each complete record to `plaintext`. Returns false at the client's
  // close_notify or an error.
  [[nodiscard]] bool decrypt_input(ByteSpan input, ByteVector& plaintext, ByteVector& ciphertext);
  // Discards `plaintext` before the end of the handshake and after an error.
  void encrypt_output(ByteSpan plaintext, ByteVector& ciphertext);
  void append_close_notify(ByteVector& ciphertext);
  // Empty unless decrypt_input() has failed with an error.
  [[nodiscard]] const std::string& get_error() const { return error_; }

 private:
  [[nodiscard]] bool can_write() const;
  void take_ciphertext(ByteVector& ciphertext);

  link::OpenSslPointer<SSL, SSL_free> session_;
  std::string error_;
};

}  // namespace slotlog::gateway
