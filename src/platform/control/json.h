#pragma once

#include <nlohmann/json.hpp>

namespace roamlink {

/// Keeps keys in insertion order, so that "event" comes first.
using Json = nlohmann::ordered_json;

}  // namespace roamlink
