#pragma once

#include <string>
#include <string_view>

#include "roamlink/transfer_types.h"

namespace roamlink {

/// No received file gets a name with this prefix.
inline constexpr std::string_view kPartialFilePrefix = ".roamlink-";

/// Returns the path of the file in `directory` that holds the bytes of an unfinished transfer.
[[nodiscard]] inline std::string get_partial_path(const std::string& directory, TransferId id) {
  return directory + "/" + std::string(kPartialFilePrefix) + to_string(id) + ".part";
}

}  // namespace roamlink
