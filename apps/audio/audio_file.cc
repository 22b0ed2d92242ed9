#include "audio/audio_file.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <samplerate.h>
#include <sndfile.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <optional>
#include <thread>
#include <vector>

namespace roamlink {
namespace {

using SoundFile = std::unique_ptr<SNDFILE, int (*)(SNDFILE*)>;

/// Divides real time into frames, from the first call of `wait_for_frame_end`.
class FrameClock {
 public:
  TimePoint wait_for_frame_end() {
    end_time_ = end_time_.value_or(std::chrono::steady_clock::now()) + kFrameDuration;
    std::this_thread::sleep_until(*end_time_);
    return *end_time_;
  }

 private:
  std::optional<TimePoint> end_time_;
};

class FileSource final : public AudioSource {
 public:
  FileSource(std::string path, SoundFile file, const SF_INFO& info, bool is_looping)
      : path_(std::move(path)),
        file_(std::move(file)),
        channel_count_(info.channels),
        ratio_(static_cast<double>(kSampleRate) / info.samplerate),
        is_looping_(is_looping),
        buffer_(kFrameSampleCount * static_cast<std::size_t>(channel_count_)),
        resampler_(src_callback_new(supply_samples, SRC_SINC_FASTEST, 1, nullptr, this),
                   src_delete) {}

  Result<CapturedFrame> read_frame(std::span<float> samples) override {
    std::ranges::fill(samples, 0);
    const auto sample_count = std::ssize(samples);
    const auto read_count =
        src_callback_read(resampler_.get(), ratio_, sample_count, samples.data());
    if (sf_error(file_.get()) != SF_ERR_NO_ERROR) {
      return make_error(ErrorCode::kIo, fmt::format("cannot read audio file '{}': {}", path_,
                                                    sf_strerror(file_.get())));
    }
    return CapturedFrame{clock_.wait_for_frame_end(), /*is_last=*/read_count < sample_count};
  }

 private:
  static long supply_samples(void* context, float** samples) {  // NOLINT(google-runtime-int)
    auto& source = *static_cast<FileSource*>(context);
    *samples = source.buffer_.data();
    return source.read_mono_samples();
  }

  /// Fills the start of `buffer_` with the mean of all channels. Returns the sample count.
  sf_count_t read_mono_samples() {
    sf_count_t sample_count = sf_readf_float(file_.get(), buffer_.data(), kFrameSampleCount);
    if (sample_count == 0 && is_looping_ && sf_seek(file_.get(), 0, SEEK_SET) == 0) {
      sample_count = sf_readf_float(file_.get(), buffer_.data(), kFrameSampleCount);
    }
    for (sf_count_t index = 0; index < sample_count; ++index) {
      const auto channels = buffer_.begin() + index * channel_count_;
      buffer_[static_cast<std::size_t>(index)] =
          std::reduce(channels, channels + channel_count_) / static_cast<float>(channel_count_);
    }
    return sample_count;
  }

  std::string path_;
  SoundFile file_;
  int channel_count_;
  double ratio_;
  bool is_looping_;
  std::vector<float> buffer_;
  std::unique_ptr<SRC_STATE, SRC_STATE* (*)(SRC_STATE*)> resampler_;
  FrameClock clock_;
};

class FileSink final : public AudioSink {
 public:
  FileSink(std::string path, int format) : path_(std::move(path)), format_(format) {}

  Result<PlaybackBlock> wait_for_block() override {
    if (!file_) {
      SF_INFO info{.samplerate = kSampleRate, .channels = 1, .format = format_};
      file_.reset(sf_open(path_.c_str(), SFM_WRITE, &info));
      if (!file_) {
        return make_write_error();
      }
      sf_command(file_.get(), SFC_SET_CLIPPING, nullptr, SF_TRUE);
      if ((format_ & SF_FORMAT_TYPEMASK) == SF_FORMAT_WAV) {
        sf_command(file_.get(), SFC_SET_UPDATE_HEADER_AUTO, nullptr, SF_TRUE);
      }
    }
    return PlaybackBlock{clock_.wait_for_frame_end() - kFrameDuration, kFrameSampleCount};
  }

  Result<void> write_block(std::span<const float> samples) override {
    if (sf_writef_float(file_.get(), samples.data(), std::ssize(samples)) != std::ssize(samples)) {
      return make_write_error();
    }
    return {};
  }

 private:
  [[nodiscard]] tl::unexpected<Error> make_write_error() const {
    return make_error(ErrorCode::kIo, fmt::format("cannot write audio file '{}': {}", path_,
                                                  sf_strerror(file_.get())));
  }

  std::string path_;
  int format_;
  SoundFile file_{nullptr, sf_close};
  FrameClock clock_;
};

}  // namespace

Result<std::unique_ptr<AudioSource>> open_audio_file_source(const std::filesystem::path& path,
                                                            bool is_looping) {
  const auto make_read_error = [&](std::string_view cause) {
    return make_error(ErrorCode::kIo,
                      fmt::format("cannot read audio file '{}': {}", path.string(), cause));
  };
  std::error_code error;
  if (!std::filesystem::is_regular_file(path, error)) {
    return make_read_error(error ? error.message() : "not a regular file");
  }
  SF_INFO info{};
  SoundFile file(sf_open(path.c_str(), SFM_READ, &info), sf_close);
  if (!file) {
    return make_read_error(
        fmt::format("{} Supported formats include WAV, FLAC, Ogg and MP3.", sf_strerror(nullptr)));
  }
  if (src_is_valid_ratio(static_cast<double>(kSampleRate) / info.samplerate) == 0) {
    return make_read_error(fmt::format("unsupported sample rate {} Hz", info.samplerate));
  }
  return std::make_unique<FileSource>(path.string(), std::move(file), info, is_looping);
}

Result<std::unique_ptr<AudioSink>> open_audio_file_sink(const std::filesystem::path& path) {
  const std::map<std::string, int> formats{{".wav", SF_FORMAT_WAV | SF_FORMAT_PCM_16},
                                           {".flac", SF_FORMAT_FLAC | SF_FORMAT_PCM_16},
                                           {".ogg", SF_FORMAT_OGG | SF_FORMAT_VORBIS},
                                           {".opus", SF_FORMAT_OGG | SF_FORMAT_OPUS}};
  const auto make_write_error = [&](ErrorCode code, std::string_view cause) {
    return make_error(code, fmt::format("cannot write audio file '{}': {}", path.string(), cause));
  };
  const auto format = formats.find(absl::AsciiStrToLower(path.extension().string()));
  if (format == formats.end()) {
    return make_write_error(ErrorCode::kInvalidArgument,
                            "the name must end in .wav, .flac, .ogg or .opus");
  }
  std::error_code error;
  const std::filesystem::file_status status = std::filesystem::status(path, error);
  if (exists(status) && !is_regular_file(status)) {
    return make_write_error(ErrorCode::kIo, "not a regular file");
  }
  if (access((exists(status) ? path : absolute(path).parent_path() / "").c_str(), W_OK) != 0) {
    return make_write_error(ErrorCode::kIo, std::generic_category().message(errno));
  }
  return std::make_unique<FileSink>(path.string(), format->second);
}

}  // namespace roamlink
