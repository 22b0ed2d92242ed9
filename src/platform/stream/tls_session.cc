#include "platform/stream/tls_session.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>
#include <new>

namespace roamlink {
namespace {

constexpr long kCertificateLifetimeSeconds = 10L * 365 * 24 * 3600;  // NOLINT(google-runtime-int)
constexpr std::size_t kMaxCommonNameSize = 64;                       // RFC 5280, ub-common-name.

tl::unexpected<Error> make_tls_error() {
  const char* const reason = ERR_reason_error_string(ERR_get_error());
  return make_error(ErrorCode::kIo,
                    fmt::format("cannot set up TLS: {}", reason == nullptr ? "unknown" : reason));
}

Result<TlsContext> create_context(const SSL_METHOD* method) {
  TlsContext context(SSL_CTX_new(method), SSL_CTX_free);
  if (!context) return make_tls_error();
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context.get(), 0);
  return context;
}

bool sign_certificate(X509* certificate, EVP_PKEY* key, const std::string& host) {
  const std::string common_name = host.substr(0, kMaxCommonNameSize);
  X509_NAME* const name = X509_get_subject_name(certificate);
  return X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC,
                                    reinterpret_cast<const unsigned char*>(common_name.c_str()), -1,
                                    -1, 0) == 1 &&
         X509_set_issuer_name(certificate, name) == 1 &&
         ASN1_INTEGER_set(X509_get_serialNumber(certificate), 1) == 1 &&
         X509_gmtime_adj(X509_getm_notBefore(certificate), 0) != nullptr &&
         X509_gmtime_adj(X509_getm_notAfter(certificate), kCertificateLifetimeSeconds) != nullptr &&
         X509_set_pubkey(certificate, key) == 1 && X509_sign(certificate, key, EVP_sha256()) > 0;
}

}  // namespace

Result<TlsContext> create_tls_client_context() { return create_context(TLS_client_method()); }

Result<TlsContext> create_tls_server_context(const std::string& host) {
  Result<TlsContext> context = create_context(TLS_server_method());
  if (!context) return context;
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), X509_free);
  if (!key || !certificate || !sign_certificate(certificate.get(), key.get(), host) ||
      SSL_CTX_use_certificate(context->get(), certificate.get()) != 1 ||
      SSL_CTX_use_PrivateKey(context->get(), key.get()) != 1) {
    return make_tls_error();
  }
  return context;
}

TlsSession::TlsSession(const TlsContext& context) : ssl_(SSL_new(context.get()), SSL_free) {
  if (!ssl_) throw std::bad_alloc();
  SSL_set_bio(ssl_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
}

TlsSession TlsSession::create_client(const TlsContext& context, const std::string& server_name) {
  TlsSession session(context);
  if (!server_name.empty()) SSL_set_tlsext_host_name(session.ssl_.get(), server_name.c_str());
  SSL_connect(session.ssl_.get());
  return session;
}

TlsSession TlsSession::create_server(const TlsContext& context) {
  TlsSession session(context);
  SSL_set_accept_state(session.ssl_.get());
  return session;
}

bool TlsSession::decrypt_bytes(ByteView ciphertext, Bytes& plaintext) {
  ERR_clear_error();
  BIO_write(SSL_get_rbio(ssl_.get()), ciphertext.data(), static_cast<int>(ciphertext.size()));
  std::array<std::uint8_t, SSL3_RT_MAX_PLAIN_LENGTH> buffer;  // NOLINT(*-member-init): output.
  while (true) {
    const int size = SSL_read(ssl_.get(), buffer.data(), buffer.size());
    if (size <= 0) return SSL_get_error(ssl_.get(), size) == SSL_ERROR_WANT_READ;
    plaintext.insert(plaintext.end(), buffer.begin(), buffer.begin() + size);
  }
}

void TlsSession::encrypt_bytes(ByteView plaintext, Bytes& ciphertext) {
  held_plaintext_.insert(held_plaintext_.end(), plaintext.begin(), plaintext.end());
  if (!held_plaintext_.empty() && SSL_is_init_finished(ssl_.get()) == 1) {
    SSL_write(ssl_.get(), held_plaintext_.data(), static_cast<int>(held_plaintext_.size()));
    held_plaintext_.clear();
  }
  BIO* const output = SSL_get_wbio(ssl_.get());
  const std::size_t size = BIO_ctrl_pending(output);
  if (size == 0) return;
  ciphertext.resize(ciphertext.size() + size);
  BIO_read(output, std::span(ciphertext).last(size).data(), static_cast<int>(size));
}

}  // namespace roamlink
