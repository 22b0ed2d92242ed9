#pragma once

#include <cstring>

#include "base/ids.h"
#include "crypto/primitives.h"
#include "sim/world/sampler.h"
#include "sim/world/world.h"

namespace roamlink::sim {

/// The random source of one phone. It puts 12 bits of the phone's index into every value of the
/// size of a connection id. Ids are exchanged under encryption, so this is how an outside observer
/// knows which phone a packet is meant for.
class PhoneRandom final : public RandomSource {
 public:
  PhoneRandom(std::uint64_t seed, Index phone)
      : random_(derive_seed(seed, SeedPurpose::kPhone, phone)),
        phone_(phone),
        counter_(static_cast<std::uint32_t>(random_())) {}

  void fill_bytes(MutableByteView output) override {
    if (output.size() == sizeof(PrivateKey)) ++private_key_count_;
    if (output.size() != sizeof(ConnectionId)) {
      random_.fill_bytes(output);
      return;
    }
    const std::uint32_t bits = permute_bits(counter_++);
    const std::uint32_t value = (bits >> 10 << 22) | get_mark(phone_) | (bits & 0x3ff);
    std::memcpy(output.data(), &value, sizeof(value));
  }

  /// Each side of a handshake draws one ephemeral key.
  [[nodiscard]] std::uint64_t get_private_key_count() const { return private_key_count_; }

  /// Exact among any 4,096 consecutive phones.
  [[nodiscard]] static bool is_chosen_by(ConnectionId id, Index phone) {
    return (to_underlying(id) & kMask) == get_mark(phone);
  }

 private:
  /// The middle bits, so that a remainder or a fraction of the value stays nearly uniform.
  static constexpr std::uint32_t kMask = 0x003f'fc00;

  static std::uint32_t get_mark(Index phone) { return (phone << 10) & kMask; }

  /// A bijection on 20 bits. Independent draws of so few bits would repeat far more often than
  /// real ids do.
  static std::uint32_t permute_bits(std::uint32_t value) {
    for (const std::uint32_t odd_factor : {0x9e377U, 0x85ebdU}) {
      value = (value * odd_factor) & 0xf'ffff;
      value ^= value >> 10;
    }
    return value;
  }

  SeededRandom random_;
  Index phone_;
  std::uint32_t counter_;
  std::uint64_t private_key_count_ = 0;
};

}  // namespace roamlink::sim
