#include "crypto/random_sources.h"

#include <sodium.h>

#include <algorithm>
#include <bit>
#include <cstring>

namespace roamlink {

void SystemRandom::fill_bytes(MutableByteView output) {
  if (!output.empty()) randombytes_buf(output.data(), output.size());
}

SeededRandom::SeededRandom(std::uint64_t seed) {
  constexpr std::uint64_t kSplitMixIncrement = 0x9e3779b97f4a7c15;
  for (std::uint64_t& word : state_) word = mix_bits(seed += kSplitMixIncrement);
}

void SeededRandom::fill_bytes(MutableByteView output) {
  for (std::size_t offset = 0; offset < output.size(); offset += sizeof(result_type)) {
    const result_type word = (*this)();
    std::memcpy(&output[offset], &word, std::min(sizeof(word), output.size() - offset));
  }
}

SeededRandom::result_type SeededRandom::operator()() {
  const std::uint64_t result = std::rotl(state_[0] + state_[3], 23) + state_[0];
  const std::uint64_t shifted = state_[1] << 17;
  state_[2] ^= state_[0];
  state_[3] ^= state_[1];
  state_[1] ^= state_[2];
  state_[0] ^= state_[3];
  state_[2] ^= shifted;
  state_[3] = std::rotl(state_[3], 45);
  return result;
}

}  // namespace roamlink
