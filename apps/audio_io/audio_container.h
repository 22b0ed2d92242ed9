#pragma once

#include <chrono>

// Finds the audio that libsndfile leaves out: it ends an MP3 file at its estimated length, and
// other files after their first stream. No function changes the offset of `descriptor`.

namespace roamlink {

/// Returns the duration of all MPEG Layer III frames that another frame follows.
[[nodiscard]] std::chrono::duration<double> measure_mp3_duration(int descriptor);

/// Returns true if a stream begins after a page that begins none (RFC 3533).
[[nodiscard]] bool has_chained_ogg_stream(int descriptor);

/// Returns true if the file has two stream markers, each with a STREAMINFO block (RFC 9639).
[[nodiscard]] bool has_second_flac_stream(int descriptor);

/// Returns true if the top-level chunk of a WAV or AIFF file is followed by one of the same type.
[[nodiscard]] bool has_second_top_level_chunk(int descriptor);

}  // namespace roamlink
