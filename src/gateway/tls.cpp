#include "gateway/tls.h"

#include <fmt/format.h>
#include <openssl/err.h>

#include <algorithm>
#include <array>
#include <system_error>

#include "base/errors.h"

namespace slotlog::gateway {
namespace {

// Empties the thread's error queue, and returns the text of its oldest entry.
std::string take_openssl_error() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "unknown error";
}

std::time_t convert_time(const ASN1_TIME* time) {
  std::tm fields{};
  ASN1_TIME_to_tm(time, &fields);
  return ::timegm(&fields);
}

}  // namespace

TlsServer::TlsServer(const std::filesystem::path& certificate_path,
                     const std::filesystem::path& key_path)
    : context_(SSL_CTX_new(TLS_server_method())) {
  link::check_openssl_call(context_ != nullptr, "creating a TLS context");
  SSL_CTX* context = context_.get();
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  link::check_openssl_call(SSL_CTX_set_cipher_list(context, "ECDHE+AESGCM:ECDHE+CHACHA20") == 1,
                           "selecting the ciphers of TLS 1.2");
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);
  // By default, an encrypted key makes OpenSSL prompt on the terminal.
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return 0; });
  if (SSL_CTX_use_certificate_chain_file(context, certificate_path.c_str()) != 1) {
    throw InputError(fmt::format("cannot read a PEM certificate from {}: {}",
                                 certificate_path.string(), take_openssl_error()));
  }
  if (SSL_CTX_use_PrivateKey_file(context, key_path.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    throw InputError(fmt::format("{} is not the unencrypted PEM key of {}: {}", key_path.string(),
                                 certificate_path.string(), take_openssl_error()));
  }
  const auto add_period = [this](const X509* certificate) {
    start_time_ = std::max(start_time_, convert_time(X509_get0_notBefore(certificate)));
    expiry_time_ = std::min(expiry_time_, convert_time(X509_get0_notAfter(certificate)));
  };
  add_period(SSL_CTX_get0_certificate(context));
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context, &chain);
  for (int index = 0; index < sk_X509_num(chain); ++index) add_period(sk_X509_value(chain, index));
}

TlsSession::TlsSession(const TlsServer& server) : session_(SSL_new(server.context_.get())) {
  link::check_openssl_call(session_ != nullptr, "creating a TLS session");
  SSL* session = session_.get();
  SSL_set_bio(session, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  link::check_openssl_call(SSL_get_rbio(session) != nullptr && SSL_get_wbio(session) != nullptr,
                           "creating the buffers of a TLS session");
  SSL_set_accept_state(session);
}

bool TlsSession::decrypt_input(ByteSpan input, ByteVector& plaintext, ByteVector& ciphertext) {
  SSL* session = session_.get();
  std::size_t size = 0;
  link::check_openssl_call(
      BIO_write_ex(SSL_get_rbio(session), input.data(), input.size(), &size) == 1,
      "buffering TLS input");
  std::array<std::byte, SSL3_RT_MAX_PLAIN_LENGTH> record;
  while (SSL_read_ex(session, record.data(), record.size(), &size) == 1) {
    plaintext.insert(plaintext.end(), record.data(), record.data() + size);
  }
  const int status = SSL_get_error(session, 0);
  take_ciphertext(ciphertext);
  if (status == SSL_ERROR_WANT_READ) return true;
  if (status != SSL_ERROR_ZERO_RETURN) error_ = take_openssl_error();
  return false;
}

bool TlsSession::can_write() const {
  return error_.empty() && SSL_is_init_finished(session_.get()) == 1;
}

void TlsSession::encrypt_output(ByteSpan plaintext, ByteVector& ciphertext) {
  if (plaintext.empty() || !can_write()) return;
  std::size_t size = 0;
  if (SSL_write_ex(session_.get(), plaintext.data(), plaintext.size(), &size) != 1) {
    error_ = take_openssl_error();
  }
  take_ciphertext(ciphertext);
}

void TlsSession::append_close_notify(ByteVector& ciphertext) {
  if (!can_write()) return;
  if (SSL_shutdown(session_.get()) < 0) ERR_clear_error();
  take_ciphertext(ciphertext);
}

void TlsSession::take_ciphertext(ByteVector& ciphertext) {
  BIO* output = SSL_get_wbio(session_.get());
  std::size_t size = BIO_ctrl_pending(output);
  if (size == 0) return;
  ciphertext.resize(ciphertext.size() + size);
  BIO_read_ex(output, ciphertext.data() + ciphertext.size() - size, size, &size);
}

}  // namespace slotlog::gateway
