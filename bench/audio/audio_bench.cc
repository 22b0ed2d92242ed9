// The CPU time of the audio library for each block of samples.

#include <benchmark/benchmark.h>

#include <cmath>
#include <string>

#include "audio/rtp_packet.h"
#include "audio_api/call_audio.h"

namespace roamlink {
namespace {

template <typename Sample>
std::vector<Sample> create_chirp(std::size_t sample_count, double amplitude) {
  std::vector<Sample> samples(sample_count);
  for (std::size_t index = 0; index < sample_count; ++index) {
    const auto time = static_cast<double>(index);
    samples[index] = static_cast<Sample>(amplitude * std::sin(time * (0.02 + time * 1e-4)));
  }
  return samples;
}

/// The arguments are the sample rate, and the duration of a block in ms.
void measure_writing(benchmark::State& state) {
  const auto audio = CallAudio::create({static_cast<std::uint32_t>(state.range(0))}).value();
  const auto samples = create_chirp<std::int16_t>(state.range(0) * state.range(1) / 1000, 8000);
  while (state.KeepRunning()) {
    audio->write_samples(samples);
  }
}

void measure_reading_silence(benchmark::State& state) {
  const auto audio = CallAudio::create({static_cast<std::uint32_t>(state.range(0))}).value();
  std::vector<std::int16_t> samples(state.range(0) * state.range(1) / 1000);
  while (state.KeepRunning()) {
    audio->read_samples(samples);
  }
}

/// The argument is the count of speakers.
void measure_mixing(benchmark::State& state) {
  const Bytes packet = SpeechEncoder().encode_frame(create_chirp<float>(kFrameSampleCount, 0.2),
                                                    kDefaultMaxSpeechBitrate);
  AudioMixer mixer;
  std::vector<float> output(kFrameSampleCount);
  TimePoint now;
  for (std::uint64_t sequence = 0; state.KeepRunning(); ++sequence, now += kFrameDuration) {
    for (std::int64_t index = 0; index < state.range(0); ++index) {
      mixer.add_frame({std::to_string(index), CallId{}}, kDefaultFrameDeadline,
                      {sequence, now, packet});
    }
    mixer.mix_samples({now}, output);
  }
}

/// The argument is the size of the payload.
void measure_rtp_parsing(benchmark::State& state) {
  const Bytes datagram = encode_rtp_packet({{}, Bytes(state.range(0))});
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(parse_rtp_packet(datagram));
  }
}

const std::vector<std::vector<std::int64_t>> kRatesAndBlocks{{16'000, 48'000, 192'000}, {20, 100}};
BENCHMARK(measure_writing)->ArgsProduct(kRatesAndBlocks)->Unit(benchmark::kMicrosecond);
BENCHMARK(measure_reading_silence)->ArgsProduct(kRatesAndBlocks)->Unit(benchmark::kMicrosecond);
BENCHMARK(measure_rtp_parsing)->Arg(80)->Arg(65'000);
BENCHMARK(measure_mixing)->Arg(1)->Arg(4)->Arg(63)->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace roamlink
