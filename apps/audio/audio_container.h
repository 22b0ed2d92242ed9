#pragma once

#include <chrono>

// Finds the audio that libsndfile leaves out: it ends an MP3 file at its estimated length, and an
// Ogg file after its first stream. Neither function changes the offset of `descriptor`.

namespace roamlink {

/// Returns the duration of all MPEG Layer III frames that another frame follows.
[[nodiscard]] std::chrono::duration<double> measure_mp3_duration(int descriptor);

/// Returns true if a stream begins after a page that begins none (RFC 3533).
[[nodiscard]] bool has_chained_ogg_stream(int descriptor);

}  // namespace roamlink
