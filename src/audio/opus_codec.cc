#include "audio/opus_codec.h"

#include <opus.h>

#include <algorithm>
#include <array>
#include <cassert>
#include <new>

#include "audio/sample_format.h"

namespace roamlink {
namespace {

/// The bitrate of one byte per frame.
constexpr int kBitrateStep = 8 * (std::chrono::seconds(1) / kFrameDuration);
/// The longest Opus packet has 120 ms (RFC 6716, section 3.2.5).
constexpr std::size_t kMaxPacketSampleCount = 6 * kFrameSampleCount;
constexpr std::size_t kMaxPacketFrameCount = 48;

}  // namespace

SpeechEncoder::SpeechEncoder()
    : encoder_(opus_encoder_create(kSampleRate, 1, OPUS_APPLICATION_VOIP, nullptr),
               opus_encoder_destroy) {
  if (!encoder_) {
    throw std::bad_alloc();
  }
  opus_encoder_ctl(encoder_.get(), OPUS_SET_VBR(0));
}

Bytes SpeechEncoder::encode_frame(std::span<const float> samples, std::uint32_t bitrate) {
  assert(samples.size() == kFrameSampleCount);
  const int packet_size =
      static_cast<int>(std::clamp(bitrate, kMinSpeechBitrate, kMaxSpeechBitrate)) / kBitrateStep;
  opus_encoder_ctl(encoder_.get(), OPUS_SET_BITRATE(packet_size * kBitrateStep));
  Bytes packet(static_cast<std::size_t>(packet_size));
  const int size = opus_encode_float(encoder_.get(), samples.data(),
                                     static_cast<int>(samples.size()), packet.data(), packet_size);
  packet.resize(static_cast<std::size_t>(std::max(size, 0)));
  return packet;
}

std::optional<Duration> parse_opus_duration(ByteView packet) {
  std::array<opus_int16, kMaxPacketFrameCount> frame_sizes{};
  const auto size = static_cast<int>(packet.size());
  if (packet.empty() ||
      opus_packet_parse(packet.data(), size, nullptr, nullptr, frame_sizes.data(), nullptr) <= 0) {
    return std::nullopt;
  }
  return to_duration(
      static_cast<std::size_t>(opus_packet_get_nb_samples(packet.data(), size, kSampleRate)));
}

SpeechDecoder::SpeechDecoder()
    : state_(static_cast<std::size_t>(opus_decoder_get_size(1)) / sizeof(std::max_align_t) + 1) {
  opus_decoder_init(get_decoder(), kSampleRate, 1);
}

OpusDecoder* SpeechDecoder::get_decoder() {
  return reinterpret_cast<OpusDecoder*>(state_.data());  // NOLINT(*-reinterpret-cast)
}

std::vector<float> SpeechDecoder::decode_frame(ByteView packet) {
  if (packet.empty()) {
    return conceal_frame();
  }
  std::vector<float> samples(kMaxPacketSampleCount);
  const int sample_count =
      opus_decode_float(get_decoder(), packet.data(), static_cast<int>(packet.size()),
                        samples.data(), static_cast<int>(samples.size()), /*decode_fec=*/0);
  if (sample_count <= 0) {
    return conceal_frame();
  }
  samples.resize(static_cast<std::size_t>(sample_count));
  return samples;
}

std::vector<float> SpeechDecoder::conceal_frame(std::size_t sample_count) {
  std::vector<float> samples(sample_count);
  if (opus_decode_float(get_decoder(), nullptr, 0, samples.data(), static_cast<int>(samples.size()),
                        /*decode_fec=*/0) < 0) {
    samples.assign(sample_count, 0);
  }
  return samples;
}

}  // namespace roamlink
