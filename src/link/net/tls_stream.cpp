#include "link/net/tls_stream.h"

#include <openssl/err.h>
#include <openssl/x509.h>
#include <sys/socket.h>

#include <cerrno>
#include <climits>

namespace slotlog::link {
namespace {

// Each direction's buffer holds two TLS records, or eight after enlarge_buffers().
constexpr std::size_t kSmallBufferBytes = std::size_t{34} << 10;
constexpr std::size_t kLargeBufferBytes = std::size_t{128} << 10;
// Covers a TLS record's header and tag, and a key update that OpenSSL may send before it.
constexpr std::size_t kRecordOverheadBytes = 256;
// AES-GCM may protect 2^24.5 records with one key, and OpenSSL does not update it by itself.
constexpr std::uint64_t kRecordsPerKey = std::uint64_t{1} << 22;

// Moves what `source` can read to the BIO that is paired with `destination`.
void move_pending_bytes(BIO* source, BIO* destination) {
  char* data = nullptr;
  for (int size = 0; (size = BIO_nread(source, &data, INT_MAX)) > 0;) {
    check_openssl_call(BIO_write(destination, data, size) == size, "BIO_write");
  }
}

}  // namespace

TlsStream::TlsStream(int socket, const TlsContext& context)
    : socket_(socket), session_(context.create_session()) {
  replace_buffers(kSmallBufferBytes);
}

void TlsStream::enlarge_buffers() { replace_buffers(kLargeBufferBytes); }

void TlsStream::replace_buffers(std::size_t buffer_bytes) {
  BIO* session_end = nullptr;
  BIO* socket_end = nullptr;
  check_openssl_call(BIO_new_bio_pair(&session_end, buffer_bytes, &socket_end, buffer_bytes) == 1,
                     "BIO_new_bio_pair");
  OpenSslPointer<BIO, BIO_free> session_owner(session_end);
  OpenSslPointer<BIO, BIO_free> socket_owner(socket_end);
  if (ciphertext_) {
    move_pending_bytes(ciphertext_.get(), session_end);
    move_pending_bytes(SSL_get_rbio(session_.get()), socket_end);
  }
  SSL_set_bio(session_.get(), session_end, session_owner.release());
  ciphertext_ = std::move(socket_owner);
  buffer_bytes_ = buffer_bytes;
}

// Decides without SSL_get_error, which depends on the calling thread's error queue.
TlsStream::Status TlsStream::classify_error() const {
  if (SSL_want_read(session_.get())) return Status::kPending;
  ERR_clear_error();
  return Status::kFailed;
}

TlsStream::Status TlsStream::advance_handshake() {
  ERR_clear_error();
  if (SSL_do_handshake(session_.get()) == 1) return Status::kDone;
  check_openssl_call(SSL_want_read(session_.get()), "the TLS handshake");
  return Status::kPending;
}

crypto::Digest TlsStream::export_secret(std::string_view label) const {
  crypto::Digest output{};
  check_openssl_call(
      SSL_export_keying_material(session_.get(), reinterpret_cast<unsigned char*>(output.data()),
                                 output.size(), label.data(), label.size(), nullptr, 0, 0) == 1,
      "SSL_export_keying_material");
  return output;
}

std::optional<crypto::PublicKey> TlsStream::get_acceptor_key() const {
  const X509* certificate = SSL_get0_peer_certificate(session_.get());
  const EVP_PKEY* key = certificate != nullptr ? X509_get0_pubkey(certificate) : nullptr;
  crypto::PublicKey bytes{};
  std::size_t size = bytes.size();
  if (key == nullptr || EVP_PKEY_get_id(key) != EVP_PKEY_ED25519 ||
      EVP_PKEY_get_raw_public_key(key, reinterpret_cast<unsigned char*>(bytes.data()), &size) !=
          1) {
    return std::nullopt;
  }
  return bytes;
}

bool TlsStream::has_write_capacity() const {
  return get_buffered_output_bytes() + kMaxWriteBytes + kRecordOverheadBytes <= buffer_bytes_;
}

bool TlsStream::write_record(ByteSpan plaintext) {
  if (++record_count_ % kRecordsPerKey == 0) {
    SSL_key_update(session_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
  }
  std::size_t written_size = 0;
  if (SSL_write_ex(session_.get(), plaintext.data(), plaintext.size(), &written_size) == 1) {
    return true;
  }
  ERR_clear_error();
  return false;
}

bool TlsStream::send_ciphertext() {
  while (get_buffered_output_bytes() > 0) {
    char* data = nullptr;
    const int size = BIO_nread0(ciphertext_.get(), &data);
    const ssize_t sent_size = ::send(socket_, data, size, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (sent_size > 0) BIO_nread(ciphertext_.get(), &data, static_cast<int>(sent_size));
    if (sent_size < size) return false;
  }
  return true;
}

TlsStream::Status TlsStream::receive_ciphertext() {
  char* data = nullptr;
  const int capacity = BIO_nwrite0(ciphertext_.get(), &data);
  if (capacity <= 0) return Status::kPending;
  const ssize_t size = ::recv(socket_, data, capacity, MSG_DONTWAIT);
  if (size < 0) return errno == EAGAIN ? Status::kPending : Status::kFailed;
  if (size == 0) return Status::kFailed;
  BIO_nwrite(ciphertext_.get(), &data, static_cast<int>(size));
  return Status::kDone;
}

TlsStream::Status TlsStream::read_record(MutableByteSpan buffer, std::size_t& size) {
  size = 0;
  if (!has_buffered_input()) return Status::kPending;
  if (SSL_read_ex(session_.get(), buffer.data(), buffer.size(), &size) == 1) return Status::kDone;
  const Status status = classify_error();
  return status == Status::kPending && has_buffered_input() ? Status::kDone : status;
}

bool TlsStream::has_buffered_input() const { return BIO_ctrl_wpending(ciphertext_.get()) > 0; }

}  // namespace slotlog::link
