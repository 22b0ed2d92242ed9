#include "audio/frame_format.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "audio/opus_codec.h"
#include "audio/sample_format.h"
#include "wire/byte_io.h"

namespace roamlink {
namespace {

Bytes generate_bytes(std::mt19937& random, std::size_t size) {
  Bytes bytes(size);
  std::ranges::generate(bytes, [&] { return static_cast<std::uint8_t>(random()); });
  return bytes;
}

TEST(FrameFormatTest, PlaysEveryFrameOfTheEncoderAtAnyBitrate) {
  std::mt19937 random(1);
  SpeechEncoder encoder;
  FrameFormatChecker checker;
  std::vector<float> samples(kFrameSampleCount);
  for (int index = 0; index < 300; ++index) {
    const float amplitude = index % 60 < 30 ? 0.3F : 0;
    std::ranges::generate(samples,
                          [&] { return amplitude * std::sin(static_cast<float>(random())); });
    const auto bitrate = static_cast<std::uint32_t>(random() % 64'000);
    ASSERT_TRUE(checker.check_frame(encoder.encode_frame(samples, bitrate))) << index;
  }
}

TEST(FrameFormatTest, PlaysOpusOfEveryConfiguration) {
  std::mt19937 random(2);
  for (unsigned configuration = 0; configuration < 64; ++configuration) {
    FrameFormatChecker checker;
    for (int index = 0; index < 200; ++index) {
      Bytes packet = generate_bytes(random, 40);
      packet[0] = static_cast<std::uint8_t>(configuration << 2U);
      ASSERT_TRUE(checker.check_frame(packet) || index < 16) << configuration;
    }
  }
}

TEST(FrameFormatTest, PlaysNoPacketOfInterleavedRtpStreams) {
  std::mt19937 random(3);
  for (const std::uint8_t first_byte : {0x80, 0x90, 0xa0, 0xb0}) {
    for (std::uint32_t stream_count = 1; stream_count <= 8; ++stream_count) {
      FrameFormatChecker checker;
      for (std::uint32_t index = 0; index <= stream_count; ++index) {
        Bytes packet = generate_bytes(random, 80);
        ByteWriter writer(packet);
        writer.write(first_byte);
        writer.write(std::uint8_t{97});
        writer.write(static_cast<std::uint16_t>(UINT16_MAX + index / stream_count));
        writer.write(index / stream_count * 960);
        writer.write(index % stream_count);
        EXPECT_FALSE(checker.check_frame(packet));
      }
      EXPECT_EQ(checker.get_foreign_format(), ForeignFormat::kRtp);
    }
  }
}

Bytes create_mixer_packet(unsigned source_count, std::uint8_t payload_type, std::uint16_t index) {
  Bytes packet(177 + 4 * source_count, 0x55);
  ByteWriter writer(packet);
  writer.write(0x90U | source_count, 1);
  writer.write(payload_type);
  writer.write(index);
  writer.write(index * 160U);
  for (unsigned count = 0; count <= source_count; ++count) writer.write(count);
  writer.write(0xbede'0001U);
  return packet;
}

TEST(FrameFormatTest, PlaysNoRtpWithAnExtensionAndAnyCountOfContributingSources) {
  for (unsigned source_count = 0; source_count < 16; ++source_count) {
    for (const std::uint8_t payload_type : {0, 1, 2, 8, 111}) {
      FrameFormatChecker checker;
      for (std::uint16_t index = 0; index < 40; ++index) {
        ASSERT_FALSE(checker.check_frame(create_mixer_packet(source_count, payload_type, index)))
            << source_count;
      }
      EXPECT_TRUE(checker.get_foreign_format());
    }
  }
}

TEST(FrameFormatTest, PlaysASpeakerThatChangesToOpus) {
  FrameFormatChecker checker;
  for (std::uint16_t index = 0; index < 25; ++index) {
    EXPECT_FALSE(checker.check_frame(create_mixer_packet(0, 0, index)));
  }
  const Bytes packet = SpeechEncoder().encode_frame(std::vector<float>(kFrameSampleCount), 32'000);
  for (int count = 1; count <= 20; ++count) EXPECT_EQ(checker.check_frame(packet), count >= 16);
  EXPECT_FALSE(checker.get_foreign_format());
}

TEST(FrameFormatTest, RefusesRandomBytesWithinASecondAndPlaysAlmostNone) {
  std::mt19937 random(4);
  int played_count = 0;
  for (int stream_index = 0; stream_index < 200; ++stream_index) {
    FrameFormatChecker checker;
    for (int index = 0; index < 50; ++index) {
      played_count += checker.check_frame(generate_bytes(random, 160)) ? 1 : 0;
    }
    EXPECT_EQ(checker.get_foreign_format(), ForeignFormat::kUnknown);
  }
  EXPECT_LT(played_count, 200);
}

}  // namespace
}  // namespace roamlink
