#include "crypto/primitives.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>
#include <sodium.h>

#include <numeric>
#include <set>

#include "base/random.h"
#include "crypto/random_sources.h"
#include "crypto/replay_window.h"
#include "wire/byte_io.h"

namespace roamlink {
namespace {

std::string format_hex(ByteView bytes) {
  return absl::BytesToHexString(std::string(as_string_view(bytes)));
}

TEST(AeadTest, MatchesRfc8439Section282) {
  SymmetricKey key{};
  std::iota(key.begin(), key.end(), 0x80);
  const AeadNonce nonce{.domain = 7, .counter = 0x4746454443424140};
  const std::string associated_data = absl::HexStringToBytes("50515253c0c1c2c3c4c5c6c7");
  const std::string_view plaintext =
      "Ladies and Gentlemen of the class of '99: If I could offer you only one tip for the "
      "future, sunscreen would be it.";
  Bytes buffer(plaintext.begin(), plaintext.end());
  buffer.resize(buffer.size() + kAeadTagSize);

  seal_in_place(key, nonce, as_byte_view(associated_data), buffer);
  EXPECT_EQ(format_hex(ByteView(buffer).last(kAeadTagSize)), "1ae10b594f09e26a7e902ecbd0600691");

  const Bytes sealed = buffer;
  EXPECT_FALSE(open_in_place(key, nonce, {}, buffer));
  EXPECT_EQ(buffer, sealed);
  EXPECT_EQ(
      as_string_view(open_in_place(key, nonce, as_byte_view(associated_data), buffer).value()),
      plaintext);
}

TEST(AeadTest, MatchesLibsodiumAtEverySize) {
  constexpr AeadNonce kNonce{0x04030201, 0x0c0b0a0908070605};
  constexpr std::array<std::uint8_t, 12> kEncodedNonce{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12};
  SeededRandom random(1);
  for (std::size_t size = 0; size < 2100; ++size) {
    const auto key = generate_random<SymmetricKey>(random);
    Bytes associated_data(size % 37);
    Bytes buffer(size + kAeadTagSize);
    random.fill_bytes(associated_data);
    random.fill_bytes(buffer);
    const Bytes plaintext(buffer.begin(), buffer.end() - kAeadTagSize);
    Bytes expected(buffer.size());
    crypto_aead_chacha20poly1305_ietf_encrypt(expected.data(), nullptr, buffer.data(), size,
                                              associated_data.data(), associated_data.size(),
                                              nullptr, kEncodedNonce.data(), key.data());

    seal_in_place(key, kNonce, associated_data, buffer);
    ASSERT_EQ(buffer, expected) << "size " << size;
    Bytes corrupt = buffer;
    corrupt[random() % corrupt.size()] ^= 1;
    ASSERT_FALSE(open_in_place(key, kNonce, associated_data, corrupt)) << "size " << size;
    const MutableByteView opened = open_in_place(key, kNonce, associated_data, buffer).value();
    ASSERT_EQ(Bytes(opened.begin(), opened.end()), plaintext) << "size " << size;
  }
}

TEST(KeyDerivationTest, SeparatesLabelFromContext) {
  EXPECT_NE(derive_key({}, "ab", as_byte_view("c")), derive_key({}, "a", as_byte_view("bc")));
}

TEST(SeededRandomTest, DependsOnlyOnSeed) {
  const auto generate_bytes = [](std::uint64_t seed) {
    Bytes bytes(13);
    SeededRandom(seed).fill_bytes(bytes);
    return bytes;
  };
  EXPECT_EQ(generate_bytes(0), generate_bytes(0));
  EXPECT_NE(generate_bytes(0), generate_bytes(1));
}

TEST(ReplayWindowTest, MatchesReferenceSet) {
  SeededRandom random(1);
  ReplayWindow window;
  std::set<std::uint64_t> recorded;
  std::uint64_t highest = 0;
  for (int step = 0; step < 200'000; ++step) {
    const std::uint64_t max_advance = random() % 100 == 0 ? 3 * ReplayWindow::kSize : 4;
    const std::uint64_t number = random() % 2 == 0 ? highest + random() % max_advance
                                                   : highest - std::min(highest, random() % 1100);
    const bool is_fresh = !recorded.contains(number) && number + ReplayWindow::kSize > highest;
    ASSERT_EQ(window.is_fresh(number), is_fresh) << "number " << number << ", highest " << highest;
    if (!is_fresh) continue;
    window.record_number(number);
    recorded.insert(number);
    highest = std::max(highest, number);
  }
}

}  // namespace
}  // namespace roamlink
