#pragma once

#include <cereal/archives/binary.hpp>
#include <cereal/types/array.hpp>
#include <cereal/types/chrono.hpp>
#include <cereal/types/string.hpp>
#include <cereal/types/utility.hpp>
#include <cereal/types/vector.hpp>
#include <sstream>

// The encoding of messages between shards. All shards of a run are the same build of the program.

namespace roamlink::load {

template <typename... Values>
[[nodiscard]] std::string encode_message(const Values&... values) {
  std::ostringstream stream;
  cereal::BinaryOutputArchive{stream}(values...);
  return std::move(stream).str();
}

/// Throws `cereal::Exception` if `message` is too short.
template <typename... Values>
void decode_message(std::string message, Values&&... values) {
  std::istringstream stream(std::move(message));
  cereal::BinaryInputArchive{stream}(values...);
}

}  // namespace roamlink::load
