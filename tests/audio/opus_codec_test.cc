#include "audio/opus_codec.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numeric>

#include "audio/sample_format.h"

namespace roamlink {
namespace {

TEST(SpeechEncoderTest, PacketSizeFollowsEachFramesBitrateWithinTheSupportedRange) {
  std::vector<float> tone(kFrameSampleCount);
  for (std::size_t index = 0; index < tone.size(); ++index)
    tone[index] = 0.5F * std::sin(static_cast<float>(index) * 0.0523599F);  // 400 Hz.
  SpeechEncoder encoder;
  SpeechDecoder decoder;
  const std::vector<std::pair<std::uint32_t, std::size_t>> sizes = {
      {32'000, 80}, {8'000, 20}, {12'399, 30}, {400, 15}, {384'000, 320}, {32'000, 80}};
  for (const auto& [bitrate, expected_size] : sizes) {
    const Bytes packet = encoder.encode_frame(tone, bitrate);
    EXPECT_EQ(packet.size(), expected_size) << bitrate;
    const std::vector<float> samples = decoder.decode_frame(packet);
    ASSERT_EQ(samples.size(), kFrameSampleCount);
    EXPECT_GT(std::inner_product(samples.begin(), samples.end(), samples.begin(), 0.0), 1.0);
  }
}

}  // namespace
}  // namespace roamlink
