#include <array>

#include "base/ids.h"
#include "roamlink/call_types.h"
#include "roamlink/group_types.h"
#include "roamlink/link.h"
#include "roamlink/status.h"

namespace roamlink {
namespace {

constexpr std::array kLinkKindNames{"wifi", "cellular", "mesh", "wired"};
constexpr std::array kCandidateKindNames{"host", "reflexive", "relay"};
constexpr std::array kPathRoleNames{"active", "standby", "other"};
constexpr std::array kConnectionStateNames{"connecting", "connected", "held"};
constexpr std::array kCloseReasonNames{
    "local_close",    "peer_close", "unknown_peer", "peer_unreachable",    "hold_expired",
    "peer_restarted", "revoked",    "declined",     "unsupported_version", "unsupported_format"};
constexpr std::array kCallPriorityNames{"low", "normal", "high", "emergency"};
constexpr std::array kMemberStateNames{"connecting", "connected", "held", "disconnected", "left"};

template <typename Enum, std::size_t Size>
std::optional<Enum> parse_name(const std::array<const char*, Size>& names, std::string_view text) {
  for (std::size_t index = 0; index < Size; ++index) {
    if (text == names.at(index)) return static_cast<Enum>(index);
  }
  return std::nullopt;
}

}  // namespace

std::string_view to_string(LinkKind kind) { return kLinkKindNames.at(to_underlying(kind)); }
std::string_view to_string(PathRole role) { return kPathRoleNames.at(to_underlying(role)); }

std::string_view to_string(CandidateKind kind) {
  return kCandidateKindNames.at(to_underlying(kind));
}

std::string_view to_string(ConnectionState state) {
  return kConnectionStateNames.at(to_underlying(state));
}

std::string_view to_string(CloseReason reason) {
  return kCloseReasonNames.at(to_underlying(reason));
}

std::string_view to_string(MemberState state) { return kMemberStateNames.at(to_underlying(state)); }

std::optional<LinkKind> parse_link_kind(std::string_view text) {
  return parse_name<LinkKind>(kLinkKindNames, text);
}

std::string_view to_string(CallPriority priority) {
  return kCallPriorityNames.at(to_underlying(priority));
}

std::optional<CallPriority> parse_call_priority(std::string_view text) {
  return parse_name<CallPriority>(kCallPriorityNames, text);
}

}  // namespace roamlink
