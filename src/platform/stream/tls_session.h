#pragma once

#include <memory>
#include <string>

#include "roamlink/error.h"
#include "roamlink/types.h"

struct ssl_st;
struct ssl_ctx_st;

// TLS only carries datagrams through firewalls that admit nothing else. The datagrams are already
// authenticated and encrypted, so the server's certificate is self-signed and is not verified.

namespace roamlink {

using TlsContext = std::shared_ptr<ssl_ctx_st>;

/// Reads OpenSSL's configuration, which blocks.
[[nodiscard]] Result<TlsContext> create_tls_client_context();
/// Generates a key and a certificate for `host`.
[[nodiscard]] Result<TlsContext> create_tls_server_context(const std::string& host);

/// One end of a TLS connection, as a transformation of bytes. Performs no I/O.
class TlsSession {
 public:
  /// `server_name` may be empty.
  [[nodiscard]] static TlsSession create_client(const TlsContext& context,
                                                const std::string& server_name);
  [[nodiscard]] static TlsSession create_server(const TlsContext& context);

  /// Appends what `ciphertext` completes to `plaintext`. Returns false if the connection has ended.
  [[nodiscard]] bool decrypt_bytes(ByteView ciphertext, Bytes& plaintext);
  /// Appends pending handshake messages and the records of `plaintext`, which may be empty, to
  /// `ciphertext`. Plaintext is held back until the handshake is complete.
  void encrypt_bytes(ByteView plaintext, Bytes& ciphertext);

 private:
  explicit TlsSession(const TlsContext& context);

  std::unique_ptr<ssl_st, void (*)(ssl_st*)> ssl_;
  Bytes held_plaintext_;
};

}  // namespace roamlink
