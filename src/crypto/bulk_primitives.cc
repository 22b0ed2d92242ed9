#include "crypto/bulk_primitives.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <memory>

#include "base/thread_object.h"

namespace roamlink {
namespace {

constexpr std::size_t kBlockCounterSize = 4;

/// These calls fail only without memory, and a packet must never leave unencrypted.
void require_success(bool is_successful) {
  if (!is_successful) std::abort();
}

// OpenSSL's exit handler would free the algorithms before a global Endpoint closes. Only its first
// initialization in the process can omit that handler.
[[gnu::constructor]] void omit_openssl_cleanup() {
  require_success(OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr) == 1);
}

struct Algorithms {
  /// Private, so that the system's configuration cannot remove an algorithm.
  OSSL_LIB_CTX* library = OSSL_LIB_CTX_new();
  EVP_CIPHER* chacha20 = EVP_CIPHER_fetch(library, "ChaCha20", nullptr);
  EVP_MAC* poly1305 = EVP_MAC_fetch(library, "Poly1305", nullptr);
};

const Algorithms& get_algorithms() {
  static const Algorithms kAlgorithms;
  return kAlgorithms;
}

class Contexts {
 public:
  Contexts() : mac_(EVP_MAC_CTX_new(get_algorithms().poly1305), EVP_MAC_CTX_free) {
    require_success(cipher_ && mac_ &&
                    EVP_EncryptInit_ex2(cipher_.get(), get_algorithms().chacha20, nullptr, nullptr,
                                        nullptr) == 1);
  }

  [[nodiscard]] EVP_CIPHER_CTX* get_cipher() const { return cipher_.get(); }
  [[nodiscard]] EVP_MAC_CTX* get_mac() const { return mac_.get(); }

 private:
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher_{EVP_CIPHER_CTX_new(),
                                                                          EVP_CIPHER_CTX_free};
  std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)> mac_;
};

const Contexts& get_thread_contexts() { return get_thread_object<Contexts>(); }

}  // namespace

void load_bulk_primitives() { get_thread_contexts(); }

void generate_bulk_keystream(const SymmetricKey& key, ByteView nonce, MutableByteView output) {
  std::array<std::uint8_t, EVP_MAX_IV_LENGTH> counter_and_nonce{};
  std::ranges::copy(nonce, &counter_and_nonce[kBlockCounterSize]);
  std::ranges::fill(output, 0);
  EVP_CIPHER_CTX* cipher = get_thread_contexts().get_cipher();
  int size = static_cast<int>(output.size());
  require_success(
      EVP_EncryptInit_ex2(cipher, nullptr, key.data(), counter_and_nonce.data(), nullptr) == 1 &&
      EVP_EncryptUpdate(cipher, output.data(), &size, output.data(), size) == 1);
}

void compute_bulk_tag(ByteView key, ByteView input, MutableByteView tag) {
  EVP_MAC_CTX* mac = get_thread_contexts().get_mac();
  std::size_t size = 0;
  require_success(EVP_MAC_init(mac, key.data(), key.size(), nullptr) == 1 &&
                  EVP_MAC_update(mac, input.data(), input.size()) == 1 &&
                  EVP_MAC_final(mac, tag.data(), &size, tag.size()) == 1);
}

}  // namespace roamlink
