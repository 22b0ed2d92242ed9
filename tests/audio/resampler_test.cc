#include "audio/resampler.h"

#include <gtest/gtest.h>

#include "audio/sample_format.h"

namespace roamlink {
namespace {

TEST(ResamplerTest, EachBlockOfTwentyMillisecondsCompletesOneFrame) {
  for (const std::uint32_t sample_rate : {8'000, 16'000, 22'050, 44'100, 48'000, 96'000, 192'000}) {
    Resampler resampler(sample_rate, kSampleRate);
    const std::vector<float> block(sample_rate / 50, 0.5F);
    std::vector<float> output;
    for (std::size_t count = 1; count <= 50; ++count) {
      resampler.convert_samples(block, output);
      ASSERT_EQ(output.size() / kFrameSampleCount, count) << sample_rate;
    }
    EXPECT_NEAR(output.at(SampleCount(Resampler::kMaxDelay).count()), 0.5, 0.05) << sample_rate;
  }
}

}  // namespace
}  // namespace roamlink
