#pragma once

#include <filesystem>
#include <memory>

#include "audio_io/audio_stream.h"

namespace roamlink {

/// Opens a regular file in any format of libsndfile, at any sample rate and channel count. If
/// `is_looping`, the file repeats forever. Reading fails where libsndfile would end it early.
[[nodiscard]] Result<std::unique_ptr<AudioSource>> open_audio_file_source(
    const std::filesystem::path& path, bool is_looping);

/// Checks that `path` is writable and ends in .wav, .flac, .ogg or .opus. The file is created or
/// replaced by `finish`, or unless it is deferred, at the first sound or after 10 s of silence.
/// From then on, a WAV file is valid at all times.
[[nodiscard]] Result<std::unique_ptr<AudioSink>> open_audio_file_sink(
    const std::filesystem::path& path);

}  // namespace roamlink
