#pragma once

#include <string>
#include <string_view>

#include "roamlink/transfer_types.h"

namespace roamlink {

/// No received file gets a name with this prefix.
inline constexpr std::string_view kPartialFilePrefix = ".roamlink-";

/// Returns the name of the file that holds the bytes of an unfinished transfer.
[[nodiscard]] inline std::string get_partial_name(TransferId id) {
  return std::string(kPartialFilePrefix) + to_string(id) + ".part";
}

[[nodiscard]] inline std::string get_partial_path(const std::string& directory, TransferId id) {
  return directory + "/" + get_partial_name(id);
}

}  // namespace roamlink
