#include "audio_io/audio_file.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <samplerate.h>
#include <sndfile.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <map>
#include <numeric>
#include <optional>
#include <utility>
#include <vector>

#include "audio_io/audio_container.h"
#include "audio_io/frame_clock.h"

namespace roamlink {
namespace {

using SoundFile = std::unique_ptr<SNDFILE, int (*)(SNDFILE*)>;
using Stream = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

/// Covers the time from a call's connection until the callee's refusal arrives.
constexpr std::chrono::seconds kMaxDeferredSilence{10};
/// Samples of 16 bits that fit the format's 32-bit sizes, with room for the header.
constexpr std::size_t kMaxWavSampleCount = (std::size_t{1} << 31) - 4096;

class FileSource final : public AudioSource {
 public:
  FileSource(std::string path, Stream stream, SoundFile file, const SF_INFO& info, bool is_looping)
      : path_(std::move(path)),
        stream_(std::move(stream)),
        file_(std::move(file)),
        format_(info.format),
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
    if (has_undecoded_audio_) {
      return make_error(ErrorCode::kIo,
                        fmt::format("cannot decode audio file '{}' to its end: it is several files "
                                    "joined, or an MP3 without a length; convert it to WAV or FLAC",
                                    path_));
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
    decoded_count_ += sample_count;
    if (sample_count == 0 && !std::exchange(has_reached_end_, true)) {
      has_undecoded_audio_ = !is_fully_decoded();
    }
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

  /// Precondition: `file_` is at its end for the first time.
  [[nodiscard]] bool is_fully_decoded() const {
    const int descriptor = fileno(stream_.get());
    if ((format_ & SF_FORMAT_TYPEMASK) == SF_FORMAT_MPEG) {
      // The encoder's header frame, delay and padding, at the lowest sample rate.
      constexpr std::chrono::milliseconds kMaxPadding{300};
      const std::chrono::duration<double> decoded(static_cast<double>(decoded_count_) * ratio_ /
                                                  kSampleRate);
      return measure_mp3_duration(descriptor) < decoded + kMaxPadding;
    }
    if ((format_ & SF_FORMAT_TYPEMASK) == SF_FORMAT_OGG) {
      return !has_chained_ogg_stream(descriptor);
    }
    return true;
  }

  std::string path_;
  Stream stream_;
  SoundFile file_;
  int format_;
  sf_count_t decoded_count_ = 0;
  bool has_reached_end_ = false;
  bool has_undecoded_audio_ = false;
  int channel_count_;
  double ratio_;
  bool is_looping_;
  std::vector<float> buffer_;
  std::unique_ptr<SRC_STATE, SRC_STATE* (*)(SRC_STATE*)> resampler_;
  FrameClock clock_;
};

/// The file under an encoder. It keeps the first error, because libsndfile ignores those of the
/// writes that complete an Ogg or FLAC file.
class OutputFile {
 public:
  /// Creates or empties `path`. Returns null after an error. This object must outlive the result.
  SNDFILE* open_encoder(const std::string& path, int format) {
    stream_.reset(std::fopen(path.c_str(), "w+be"));
    if (check_result(stream_ ? 0 : -1) < 0) {
      return nullptr;
    }
    SF_VIRTUAL_IO functions{.get_filelen = get_size,
                            .seek = set_offset,
                            .read = read_data,
                            .write = write_data,
                            .tell = [](void* self) { return set_offset(0, SEEK_CUR, self); }};
    SF_INFO info{.samplerate = kSampleRate, .channels = 1, .format = format};
    return sf_open_virtual(&functions, SFM_WRITE, &info, this);
  }

  void sync_data() { check_result(fdatasync(get_descriptor(this))); }
  [[nodiscard]] std::error_code get_error() const { return error_; }

 private:
  static int get_descriptor(void* self) {
    return fileno(static_cast<OutputFile*>(self)->stream_.get());
  }

  static sf_count_t get_size(void* self) {
    struct stat status {};
    return fstat(get_descriptor(self), &status) == 0 ? status.st_size : -1;
  }

  static sf_count_t set_offset(sf_count_t offset, int origin, void* self) {
    return lseek(get_descriptor(self), offset, origin);
  }

  static sf_count_t read_data(void* data, sf_count_t size, void* self) {
    return std::max<sf_count_t>(read(get_descriptor(self), data, static_cast<std::size_t>(size)),
                                0);
  }

  static sf_count_t write_data(const void* data, sf_count_t size, void* self) {
    std::string_view rest(static_cast<const char*>(data), static_cast<std::size_t>(size));
    while (!rest.empty()) {
      const ssize_t written_size = write(get_descriptor(self), rest.data(), rest.size());
      if (static_cast<OutputFile*>(self)->check_result(written_size) <= 0) {
        break;
      }
      rest.remove_prefix(static_cast<std::size_t>(written_size));
    }
    return size - std::ssize(rest);
  }

  ssize_t check_result(ssize_t result) {
    if (result < 0 && !error_) {
      error_ = std::error_code(errno, std::generic_category());
    }
    return result;
  }

  Stream stream_{nullptr, std::fclose};
  std::error_code error_;
};

class FileSink final : public AudioSink {
 public:
  FileSink(std::string path, int format) : path_(std::move(path)), format_(format) {
    std::error_code error;
    is_reserved_ = std::filesystem::file_size(path_, error) == 0;
    replaces_file_ = !error && !is_reserved_;
  }

  void set_start_time(TimePoint time) override { clock_.set_start_time(time); }
  void set_deferred(bool is_deferred) override { is_deferred_ = is_deferred; }
  [[nodiscard]] bool replaces_file() const override { return replaces_file_; }

  Result<PlaybackBlock> wait_for_block() override {
    return PlaybackBlock{{clock_.wait_for_frame_end() - kFrameDuration}, kFrameSampleCount};
  }

  Result<void> write_block(std::span<const float> samples) override {
    has_sound_ =
        has_sound_ || std::ranges::any_of(samples, [](float sample) { return sample != 0; });
    const bool awaits_sound =
        !is_reserved_ && !has_sound_ && to_duration(deferred_samples_.size()) < kMaxDeferredSilence;
    if (!file_ && (is_deferred_ || awaits_sound)) {
      deferred_samples_.insert(deferred_samples_.end(), samples.begin(), samples.end());
      return {};
    }
    return ensure_file_is_open().and_then([&] { return write_samples(samples); });
  }

  Result<void> finish() override {
    return ensure_file_is_open().and_then([this]() -> Result<void> {
      const int status = sf_close(file_.release());
      output_.sync_data();
      if (status != SF_ERR_NO_ERROR || output_.get_error()) {
        return make_write_error(sf_error_number(status));
      }
      return {};
    });
  }

 private:
  Result<void> ensure_file_is_open() {
    if (file_) {
      return {};
    }
    file_.reset(output_.open_encoder(path_, format_));
    if (!file_) {
      return make_write_error(sf_strerror(nullptr));
    }
    sf_command(file_.get(), SFC_SET_CLIPPING, nullptr, SF_TRUE);
    if (is_wav()) {
      sf_command(file_.get(), SFC_SET_UPDATE_HEADER_AUTO, nullptr, SF_TRUE);
    }
    const std::vector<float> samples = std::exchange(deferred_samples_, {});
    Result<void> result;
    while (result && written_sample_count_ < samples.size()) {
      const auto rest = std::span(samples).subspan(written_sample_count_);
      result = write_samples(rest.first(std::min(rest.size(), kFrameSampleCount)));
    }
    return result;
  }

  Result<void> write_samples(std::span<const float> samples) {
    written_sample_count_ += samples.size();
    if (is_wav() && written_sample_count_ > kMaxWavSampleCount) {
      return make_write_error("a WAV file holds at most 4 GiB, or 12 hours; record as .flac");
    }
    if (sf_writef_float(file_.get(), samples.data(), std::ssize(samples)) != std::ssize(samples) ||
        output_.get_error()) {
      return make_write_error(sf_strerror(file_.get()));
    }
    return {};
  }

  [[nodiscard]] bool is_wav() const { return (format_ & SF_FORMAT_TYPEMASK) == SF_FORMAT_WAV; }

  [[nodiscard]] tl::unexpected<Error> make_write_error(std::string_view cause) const {
    return make_error(
        ErrorCode::kIo,
        fmt::format("cannot write audio file '{}': {}", path_,
                    output_.get_error() ? output_.get_error().message() : std::string(cause)));
  }

  std::string path_;
  int format_;
  bool is_reserved_;  ///< The file exists and is empty, so replacing it loses nothing.
  bool replaces_file_;
  bool is_deferred_ = false;
  bool has_sound_ = false;
  std::vector<float> deferred_samples_;
  std::size_t written_sample_count_ = 0;
  OutputFile output_;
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
  Stream stream(std::fopen(path.c_str(), "rbe"), std::fclose);
  if (!stream) {
    return make_read_error(std::generic_category().message(errno));
  }
  SoundFile file(sf_open(path.c_str(), SFM_READ, &info), sf_close);
  const int descriptor = fileno(stream.get());
  if (has_second_top_level_chunk(descriptor) ||
      ((info.format & SF_FORMAT_TYPEMASK) == SF_FORMAT_FLAC &&
       has_second_flac_stream(descriptor))) {
    return make_read_error("it is several files joined, so it cannot be decoded to its end");
  }
  if (!file) {
    return make_read_error(
        fmt::format("{} Supported formats include WAV, FLAC, Ogg and MP3.", sf_strerror(nullptr)));
  }
  if (src_is_valid_ratio(static_cast<double>(kSampleRate) / info.samplerate) == 0) {
    return make_read_error(fmt::format("unsupported sample rate {} Hz", info.samplerate));
  }
  return std::make_unique<FileSource>(path.string(), std::move(stream), std::move(file), info,
                                      is_looping);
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
