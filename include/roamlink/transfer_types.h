#pragma once

#include <variant>

namespace roamlink {

struct TransferSettings {};

using TransferEvent = std::variant<std::monostate>;

}  // namespace roamlink
