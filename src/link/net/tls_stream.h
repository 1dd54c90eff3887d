#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/bytes.h"
#include "crypto/digest.h"
#include "link/net/tls_context.h"

namespace slotlog::link {

// A TLS session over a non-blocking socket that it does not own. Encryption and system calls are
// separate steps with bounded buffers between them, so that one call moves many TLS records.
class TlsStream {
 public:
  enum class Status : std::uint8_t { kDone, kPending, kFailed };

  // The most plaintext that fits one TLS record.
  static constexpr std::size_t kMaxWriteBytes = 16384;

  TlsStream(int socket, const TlsContext& context);

  // For a link with large rings, which then needs fewer system calls. Keeps the buffered bytes.
  void enlarge_buffers();

  // Processes the buffered part of the TLS handshake.
  [[nodiscard]] Status advance_handshake();
  [[nodiscard]] bool is_acceptor() const { return SSL_is_server(session_.get()) == 1; }
  [[nodiscard]] crypto::Digest export_secret(std::string_view label) const;
  // The Ed25519 key that the acceptor proved.
  [[nodiscard]] std::optional<crypto::PublicKey> get_acceptor_key() const;

  // Whether the output buffer has room for a write of kMaxWriteBytes.
  [[nodiscard]] bool has_write_capacity() const;
  // Encrypts at most kMaxWriteBytes as one TLS record into the output buffer, which must have
  // capacity.
  [[nodiscard]] bool write_record(ByteSpan plaintext);
  // Sends the output buffer. Returns false if some remains. If the socket has failed, receiving
  // reports that after the input that has already arrived.
  [[nodiscard]] bool send_ciphertext();
  [[nodiscard]] std::size_t get_buffered_output_bytes() const {
    return BIO_ctrl_pending(ciphertext_.get());
  }

  // One receive call into the input buffer. kPending means that nothing was added.
  [[nodiscard]] Status receive_ciphertext();
  // Decrypts the next buffered TLS record into `buffer`, and sets `size`. That is 0 for a record
  // without application data. kPending means that no whole record is buffered.
  [[nodiscard]] Status read_record(MutableByteSpan buffer, std::size_t& size);
  // Whether the last record was longer than the buffer.
  [[nodiscard]] bool has_unread_plaintext() const { return SSL_pending(session_.get()) > 0; }

 private:
  void replace_buffers(std::size_t buffer_bytes);
  [[nodiscard]] Status classify_error() const;
  [[nodiscard]] bool has_buffered_input() const;

  int socket_;
  OpenSslPointer<SSL, SSL_free> session_;
  // The socket's end of a BIO pair whose other end belongs to the session.
  OpenSslPointer<BIO, BIO_free> ciphertext_;
  std::size_t buffer_bytes_ = 0;
  std::uint64_t record_count_ = 0;
};

}  // namespace slotlog::link
