#include "audio_io/audio_device.h"

#include <alsa/asoundlib.h>
#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <future>
#include <optional>
#include <system_error>
#include <thread>

#include "roamlink/call_types.h"

namespace roamlink {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

/// ALSA uses four periods per buffer. Periods of 10 ms end on frame boundaries and add no delay.
constexpr microseconds kCaptureBufferDuration = milliseconds(40);
/// All of the playback buffer counts toward the mouth-to-ear delay.
constexpr microseconds kPlaybackBufferDuration = milliseconds(20);
constexpr std::size_t kPlaybackBlockSampleCount = kFrameSampleCount / 4;
/// Above the start time of a Bluetooth headset or a suspended sound server.
constexpr milliseconds kDeviceTimeout{3000};
/// A timeout is counted in these steps, so that a suspension of this process takes only one.
constexpr milliseconds kWaitStep{100};
constexpr int kWaitStepCount = kDeviceTimeout / kWaitStep;

/// Runs `work` on a new thread, and returns its result unless `kDeviceTimeout` passes first. ALSA
/// blocks for 30 s to open or close a device of a sound server that hangs.
template <typename Work>
auto run_with_timeout(const Work& work) -> std::optional<decltype(work())> {
  std::packaged_task<decltype(work())()> task(work);
  auto result = task.get_future();
  std::thread thread;
  try {
    thread = std::thread(std::move(task));
  } catch (const std::system_error&) {
    return work();  // The process is at its limit of threads.
  }
  for (int step = 0; step < kWaitStepCount; ++step) {
    if (result.wait_for(kWaitStep) == std::future_status::ready) {
      thread.join();
      return result.get();
    }
  }
  thread.detach();
  return std::nullopt;
}

void close_device(snd_pcm_t* handle) {
  std::ignore = run_with_timeout([handle] { return snd_pcm_close(handle); });
}

using PcmHandle = std::unique_ptr<snd_pcm_t, void (*)(snd_pcm_t*)>;

/// Returns the handle, and 0 or a negative error number.
std::pair<PcmHandle, int> open_device(const std::string& name, snd_pcm_stream_t direction,
                                      microseconds buffer_duration) {
  snd_pcm_t* handle = nullptr;
  int status = snd_pcm_open(&handle, name.c_str(), direction, SND_PCM_NONBLOCK);
  // The previous call may still play its last frames on a device that has one user at a time.
  for (int step = 0; status == -EBUSY && step < kMaxFrameDeadline / kWaitStep + 2; ++step) {
    std::this_thread::sleep_for(kWaitStep);
    status = snd_pcm_open(&handle, name.c_str(), direction, SND_PCM_NONBLOCK);
  }
  if (status != 0) {
    return {PcmHandle(nullptr, close_device), status};
  }
  status = snd_pcm_set_params(handle, SND_PCM_FORMAT_FLOAT, SND_PCM_ACCESS_RW_INTERLEAVED, 1,
                              kSampleRate, /*soft_resample=*/1,
                              static_cast<unsigned>(buffer_duration.count()));
  return {PcmHandle(handle, close_device), status};
}

/// Replaces ALSA's handler, which prints several lines to stderr for each error that it returns.
void ignore_alsa_message(const char* /*file*/, int /*line*/,  // NOLINT(cert-dcl50-cpp)
                         const char* /*function*/, int /*error*/, const char* /*format*/, ...) {}

/// A non-blocking ALSA stream that restarts after an overrun or an underrun.
class PcmStream {
 public:
  static Result<PcmStream> open(const std::string& name, snd_pcm_stream_t direction,
                                microseconds buffer_duration) {
    snd_lib_error_set_handler(ignore_alsa_message);
    PcmStream stream;
    stream.description_ = fmt::format(
        "{} '{}'", direction == SND_PCM_STREAM_CAPTURE ? "microphone" : "speaker", name);
    auto device = run_with_timeout([=] { return open_device(name, direction, buffer_duration); });
    if (const int status = device ? device->second : -ETIMEDOUT; status < 0) {
      return stream.make_device_error(status);
    }
    stream.handle_ = std::move(device->first);
    return stream;
  }

  /// Blocks until samples can be transferred. Returns the duration of those samples.
  Result<Duration> wait_until_ready() {
    while (true) {
      if (snd_pcm_stream(handle_.get()) == SND_PCM_STREAM_CAPTURE &&
          snd_pcm_state(handle_.get()) == SND_PCM_STATE_PREPARED) {
        snd_pcm_start(handle_.get());
      }
      int status = 0;
      for (int step = 0; status == 0 && step < kWaitStepCount; ++step) {
        status = snd_pcm_wait(handle_.get(), static_cast<int>(kWaitStep.count()));
      }
      if (status == 0) {
        return make_device_error(-ETIMEDOUT);
      }
      const snd_pcm_sframes_t sample_count = status < 0 ? status : snd_pcm_avail(handle_.get());
      if (sample_count >= 0) {
        return to_duration(static_cast<std::size_t>(sample_count));
      }
      if (Result<void> result = recover_from_error(sample_count); !result) {
        return tl::unexpected(result.error());
      }
    }
  }

  /// Calls `transfer` (snd_pcm_readi or snd_pcm_writei) until all of `samples` is transferred.
  template <typename Sample, typename Transfer>
  Result<void> transfer_samples(std::span<Sample> samples, Transfer transfer) {
    while (!samples.empty()) {
      if (Result<Duration> result = wait_until_ready(); !result) {
        return tl::unexpected(result.error());
      }
      const snd_pcm_sframes_t count = transfer(handle_.get(), samples.data(), samples.size());
      if (count >= 0) {
        samples = samples.subspan(static_cast<std::size_t>(count));
      } else if (Result<void> result = recover_from_error(count); !result) {
        return result;
      }
    }
    return {};
  }

  [[nodiscard]] Duration get_available_duration() const {
    return to_duration(static_cast<std::size_t>(std::max(snd_pcm_avail(handle_.get()), 0L)));
  }

  /// Returns the device's latency plus the duration of all unread samples, which a sound server
  /// also keeps outside the ALSA buffer. It is zero for a device that has no clock.
  [[nodiscard]] Duration get_delay() const {
    snd_pcm_sframes_t sample_count = 0;
    const int status = snd_pcm_delay(handle_.get(), &sample_count);
    return to_duration(static_cast<std::size_t>(status < 0 ? 0 : std::max(sample_count, 0L)));
  }

 private:
  Result<void> recover_from_error(snd_pcm_sframes_t error) {
    const int status =
        error == -EAGAIN ? 0 : snd_pcm_recover(handle_.get(), static_cast<int>(error), 1);
    if (status < 0) {
      return make_device_error(status);
    }
    return {};
  }

  [[nodiscard]] tl::unexpected<Error> make_device_error(int status) const {
    return make_error(ErrorCode::kUnavailable,
                      fmt::format("cannot use {}: {}; 'arecord -L' and 'aplay -L' list the devices",
                                  description_, snd_strerror(status)));
  }

  std::string description_;
  PcmHandle handle_{nullptr, close_device};
};

/// Limits a device that has no clock, such as "null", to about real time.
class RateLimit {
 public:
  void wait_for_samples(std::size_t sample_count) {
    // Allows any real device's clock error, and its largest burst.
    constexpr int kMaxSpeedPercent = 102;
    constexpr Duration kMaxBurst = milliseconds(200);
    next_time_ = std::max(next_time_, std::chrono::steady_clock::now() - kMaxBurst) +
                 to_duration(sample_count) * 100 / kMaxSpeedPercent;
    std::this_thread::sleep_until(next_time_);
  }

 private:
  TimePoint next_time_;
};

class Microphone final : public AudioSource {
 public:
  explicit Microphone(PcmStream stream) : stream_(std::move(stream)) {}

  Result<CapturedFrame> read_frame(std::span<float> samples) override {
    if (!has_backlog_) {
      rate_limit_.wait_for_samples(samples.size());
    }
    return stream_.transfer_samples(samples, snd_pcm_readi).map([this] {
      const Duration unread_duration = measure_unread_duration();
      return CapturedFrame{std::chrono::steady_clock::now() - unread_duration};
    });
  }

 private:
  /// Excludes the device's own latency, which no deadline covers.
  Duration measure_unread_duration() {
    constexpr std::size_t kLatencySampleCount = 50;
    const Duration available = stream_.get_available_duration();
    const Duration delay = stream_.get_delay();
    has_backlog_ = available >= kFrameDuration && delay >= kFrameDuration;
    if (available < kFrameDuration) {
      latencies_.push_back(std::max(delay - available, {}));
    }
    if (latencies_.size() > kLatencySampleCount) {
      latencies_.pop_front();
    }
    const Duration backlog = latencies_.empty() ? available : delay - std::ranges::min(latencies_);
    // Less than a full buffer is the jitter of the sound server's estimate.
    return backlog > kCaptureBufferDuration ? backlog : available;
  }

  PcmStream stream_;
  RateLimit rate_limit_;
  bool has_backlog_ = false;
  std::deque<Duration> latencies_;  ///< At the latest reads that left no frame unread.
};

class Speaker final : public AudioSink {
 public:
  explicit Speaker(PcmStream stream) : stream_(std::move(stream)) {}

  Result<PlaybackBlock> wait_for_block() override {
    rate_limit_.wait_for_samples(kPlaybackBlockSampleCount);
    return stream_.wait_until_ready().map([](Duration free_duration) {
      // Dates the block by its position in the buffer, so that times stay evenly spaced when
      // several blocks are written at once.
      const Duration lag = std::max(free_duration - to_duration(kPlaybackBlockSampleCount), {});
      // The capture of a frame, the default deadline and the playback buffer take all 150 ms from
      // mouth to ear, so the codec's delay counts toward the deadline.
      return PlaybackBlock{{.start_time = std::chrono::steady_clock::now() - lag,
                            .lookahead = to_duration(kPlaybackBlockSampleCount),
                            .deadline_margin = kCodecDelay},
                           kPlaybackBlockSampleCount};
    });
  }

  Result<void> write_block(std::span<const float> samples) override {
    return stream_.transfer_samples(samples, snd_pcm_writei);
  }

 private:
  PcmStream stream_;
  RateLimit rate_limit_;
};

}  // namespace

Result<std::unique_ptr<AudioSource>> open_microphone(const std::string& name) {
  return PcmStream::open(name, SND_PCM_STREAM_CAPTURE, kCaptureBufferDuration)
      .map([](PcmStream stream) -> std::unique_ptr<AudioSource> {
        return std::make_unique<Microphone>(std::move(stream));
      });
}

Result<std::unique_ptr<AudioSink>> open_speaker(const std::string& name) {
  return PcmStream::open(name, SND_PCM_STREAM_PLAYBACK, kPlaybackBufferDuration)
      .map([](PcmStream stream) -> std::unique_ptr<AudioSink> {
        return std::make_unique<Speaker>(std::move(stream));
      });
}

}  // namespace roamlink
