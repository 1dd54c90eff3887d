#include "link/net/tls_context.h"

#include <openssl/err.h>
#include <openssl/x509.h>

#include <cerrno>
#include <string>
#include <system_error>

namespace slotlog::link {
namespace {

using KeyPointer = OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;
using CertificatePointer = OpenSslPointer<X509, X509_free>;

// 112 bits. The only algorithms that are enabled have 128.
constexpr int kSecurityLevel = 2;

KeyPointer import_secret_key(const crypto::SecretKey& secret_key) {
  crypto::KeySeed seed = secret_key.get_seed();
  KeyPointer key(EVP_PKEY_new_raw_private_key(
      EVP_PKEY_ED25519, nullptr, reinterpret_cast<const unsigned char*>(seed.data()), seed.size()));
  OPENSSL_cleanse(seed.data(), seed.size());
  check_openssl_call(key != nullptr, "importing the Ed25519 key");
  return key;
}

CertificatePointer create_certificate(EVP_PKEY* key) {
  CertificatePointer certificate(X509_new());
  check_openssl_call(certificate != nullptr &&
                         X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0) != nullptr &&
                         X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 0) != nullptr &&
                         X509_set_pubkey(certificate.get(), key) == 1 &&
                         X509_sign(certificate.get(), key, nullptr) > 0,
                     "creating a self-signed certificate");
  return certificate;
}

SSL_CTX* create_context() {
  // The dialer thread may still use OpenSSL while the process exits.
  OPENSSL_init_ssl(OPENSSL_INIT_NO_ATEXIT, nullptr);
  return SSL_CTX_new(TLS_method());
}

}  // namespace

void check_openssl_call(bool has_succeeded, const char* operation) {
  if (has_succeeded) return;
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  throw std::system_error(EIO, std::generic_category(),
                          std::string("OpenSSL failed in ") + operation + " (" +
                              (reason != nullptr ? reason : "no reason given") + ")");
}

// A new context has the system_default section of openssl.cnf, so every parameter is set here.
TlsContext::TlsContext() : context_(create_context()) {
  SSL_CTX* context = context_.get();
  check_openssl_call(context != nullptr &&
                         SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
                         SSL_CTX_set_max_proto_version(context, TLS1_3_VERSION) == 1 &&
                         SSL_CTX_set_block_padding(context, 0) == 1 &&
                         SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
                         SSL_CTX_set1_groups_list(context, "X25519") == 1 &&
                         SSL_CTX_set1_sigalgs_list(context, "ed25519") == 1 &&
                         SSL_CTX_set_num_tickets(context, 0) == 1,
                     "configuring TLS 1.3");
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_clear_options(context, SSL_CTX_get_options(context));
  SSL_CTX_set_security_level(context, kSecurityLevel);
  SSL_CTX_set_verify(context, SSL_VERIFY_NONE, nullptr);
  // Each read handles one TLS record, so that the caller can bound a flood of key updates.
  SSL_CTX_clear_mode(context, SSL_MODE_AUTO_RETRY);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
}

TlsContext::TlsContext(const crypto::SecretKey& key) : TlsContext() {
  is_acceptor_ = true;
  const KeyPointer imported_key = import_secret_key(key);
  const CertificatePointer certificate = create_certificate(imported_key.get());
  check_openssl_call(SSL_CTX_use_certificate(context_.get(), certificate.get()) == 1 &&
                         SSL_CTX_use_PrivateKey(context_.get(), imported_key.get()) == 1,
                     "installing the certificate");
}

const TlsContext& TlsContext::get_dialer_context() {
  static const auto* const context = new TlsContext();
  return *context;
}

OpenSslPointer<SSL, SSL_free> TlsContext::create_session() const {
  OpenSslPointer<SSL, SSL_free> session(SSL_new(context_.get()));
  check_openssl_call(session != nullptr, "SSL_new");
  if (is_acceptor_) {
    SSL_set_accept_state(session.get());
  } else {
    SSL_set_connect_state(session.get());
  }
  return session;
}

}  // namespace slotlog::link
