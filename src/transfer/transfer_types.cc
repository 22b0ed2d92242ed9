#include "roamlink/transfer_types.h"

#include <fmt/format.h>

#include <array>
#include <charconv>

#include "base/ids.h"

namespace roamlink {
namespace {

constexpr std::size_t kTransferIdDigitCount = 16;
constexpr std::array kDirectionNames{"outgoing", "incoming"};
constexpr std::array kKindNames{"file", "directory", "stream"};
constexpr std::array kStateNames{"waiting", "active", "suspended", "completed"};
constexpr std::array kFailureNames{"cancelled",
                                   "cancelled_by_peer",
                                   "unknown_peer",
                                   "peer_unreachable",
                                   "refused",
                                   "invalid_name",
                                   "size_limit_exceeded",
                                   "too_many_transfers",
                                   "disk_full",
                                   "receiver_io_error",
                                   "source_unreadable",
                                   "source_changed",
                                   "hash_mismatch",
                                   "expired",
                                   "revoked",
                                   "quota_exceeded"};

}  // namespace

std::string to_string(TransferId id) { return fmt::format("{:016x}", to_underlying(id)); }

std::optional<TransferId> parse_transfer_id(std::string_view text) {
  std::uint64_t value = 0;
  if (text.size() != kTransferIdDigitCount ||
      std::from_chars(text.begin(), text.end(), value, 16).ptr != text.end()) {
    return std::nullopt;
  }
  return TransferId{value};
}

std::string_view to_string(TransferDirection direction) {
  return kDirectionNames.at(to_underlying(direction));
}

std::string_view to_string(TransferKind kind) { return kKindNames.at(to_underlying(kind)); }
std::string_view to_string(TransferState state) { return kStateNames.at(to_underlying(state)); }

std::string_view to_string(TransferFailure failure) {
  return kFailureNames.at(to_underlying(failure));
}

}  // namespace roamlink
