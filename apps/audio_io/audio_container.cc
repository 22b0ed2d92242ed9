#include "audio_io/audio_container.h"

#include <absl/strings/match.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace roamlink {
namespace {

constexpr std::size_t kChunkSize = 65536;

/// Returns fewer than `size` bytes at the end of the file or after an error.
std::string read_bytes(int descriptor, off_t offset, std::size_t size) {
  std::string bytes(size, '\0');
  bytes.resize(static_cast<std::size_t>(
      std::max<ssize_t>(pread(descriptor, bytes.data(), size, offset), 0)));
  return bytes;
}

struct Mp3Frame {
  std::size_t size = 0;
  std::size_t sample_count = 0;
  std::size_t sample_rate = 0;
};

/// Parses the Layer III header at `offset`, if there is one.
std::optional<Mp3Frame> parse_mp3_header(std::string_view bytes, std::size_t offset) {
  if (offset + 3 > bytes.size()) {
    return std::nullopt;
  }
  const auto get_byte = [&](std::size_t index) -> unsigned {
    return static_cast<std::uint8_t>(bytes[offset + index]);
  };
  const unsigned version = get_byte(1) >> 3U & 3U;
  const unsigned rate_index = get_byte(2) >> 2U & 3U;
  const bool is_version_1 = version == 3;
  // In kbit/s; 0 is the free format or invalid.
  constexpr std::array<std::size_t, 16> kVersion1Bitrates{0,   32,  40,  48,  56,  64,  80,  96,
                                                          112, 128, 160, 192, 224, 256, 320, 0};
  constexpr std::array<std::size_t, 16> kVersion2Bitrates{0,  8,  16, 24,  32,  40,  48,  56,
                                                          64, 80, 96, 112, 128, 144, 160, 0};
  constexpr std::array<std::size_t, 3> kSampleRates{44100, 48000, 32000};
  constexpr std::array<std::size_t, 4> kRateDivisors{4, 0, 2, 1};  // By version.
  const std::size_t bitrate =
      (is_version_1 ? kVersion1Bitrates : kVersion2Bitrates).at(get_byte(2) >> 4U);
  if (get_byte(0) != 0xff || (get_byte(1) & 0xe6U) != 0xe2 || version == 1 || rate_index == 3 ||
      bitrate == 0) {
    return std::nullopt;
  }
  Mp3Frame frame{.sample_count = is_version_1 ? 1152U : 576U,
                 .sample_rate = kSampleRates.at(rate_index) / kRateDivisors.at(version)};
  frame.size =
      frame.sample_count / 8 * bitrate * 1000 / frame.sample_rate + (get_byte(2) >> 1U & 1U);
  return frame;
}

}  // namespace

std::chrono::duration<double> measure_mp3_duration(int descriptor) {
  constexpr std::size_t kLookaheadSize = 2048;  // Above the largest frame and the next header.
  double seconds = 0;
  for (off_t chunk_offset = 0;;) {
    const std::string bytes = read_bytes(descriptor, chunk_offset, kChunkSize + kLookaheadSize);
    if (bytes.empty()) {
      return std::chrono::duration<double>(seconds);
    }
    std::size_t offset = 0;
    while (offset < std::min(kChunkSize, bytes.size())) {
      const std::optional<Mp3Frame> frame = parse_mp3_header(bytes, offset);
      const auto next = frame ? parse_mp3_header(bytes, offset + frame->size) : std::nullopt;
      if (frame && next && next->sample_rate == frame->sample_rate) {
        seconds +=
            static_cast<double>(frame->sample_count) / static_cast<double>(frame->sample_rate);
        offset += frame->size;
      } else {
        ++offset;
      }
    }
    chunk_offset += static_cast<off_t>(offset);
  }
}

bool has_chained_ogg_stream(int descriptor) {
  constexpr std::size_t kHeaderSize = 27;
  constexpr std::size_t kFlagsOffset = 5;
  bool has_data_page = false;
  for (off_t offset = 0;;) {
    const std::string page = read_bytes(descriptor, offset, kHeaderSize + UINT8_MAX);
    if (page.size() < kHeaderSize || !page.starts_with("OggS")) {
      return false;
    }
    const bool begins_stream = (static_cast<std::uint8_t>(page[kFlagsOffset]) & 2U) != 0;
    if (begins_stream && has_data_page) {
      return true;
    }
    has_data_page |= !begins_stream;
    offset += kHeaderSize;
    for (const char segment_size :
         page.substr(kHeaderSize, static_cast<std::uint8_t>(page[kHeaderSize - 1]))) {
      offset += 1 + static_cast<std::uint8_t>(segment_size);
    }
  }
}

bool has_second_flac_stream(int descriptor) {
  using namespace std::string_view_literals;
  // The block header's first bit is set if no other block follows.
  constexpr std::array kSignatures{"fLaC\x00\x00\x00\x22"sv, "fLaC\x80\x00\x00\x22"sv};
  int stream_count = 0;
  for (off_t offset = 0; stream_count < 2; offset += kChunkSize) {
    const std::string bytes =
        read_bytes(descriptor, offset, kChunkSize + kSignatures[0].size() - 1);
    if (bytes.empty()) {
      return false;
    }
    for (const std::string_view signature : kSignatures) {
      for (std::size_t index = bytes.find(signature); index != std::string::npos;
           index = bytes.find(signature, index + 1)) {
        ++stream_count;
      }
    }
  }
  return true;
}

bool has_second_top_level_chunk(int descriptor) {
  constexpr std::size_t kFieldSize = 4;
  const std::string type = read_bytes(descriptor, 0, kFieldSize);
  std::string size_field = read_bytes(descriptor, kFieldSize, kFieldSize);
  if (type == "RIFF") {
    std::ranges::reverse(size_field);  // AIFF is big-endian.
  } else if (type != "FORM") {
    return false;
  }
  off_t size = 0;
  for (const char byte : size_field) {
    size = size * 256 + static_cast<std::uint8_t>(byte);
  }
  // Some writers omit the padding byte after an odd size.
  return absl::StrContains(read_bytes(descriptor, size + off_t{2 * kFieldSize}, kFieldSize + 1),
                           type);
}

}  // namespace roamlink
