#include <array>

#include "base/ids.h"
#include "roamlink/call_types.h"
#include "roamlink/link.h"
#include "roamlink/status.h"

namespace roamlink {
namespace {

constexpr std::array kLinkKindNames{"wifi", "cellular", "mesh", "wired"};
constexpr std::array kCandidateKindNames{"host", "reflexive", "relay"};
constexpr std::array kPathRoleNames{"active", "standby", "other"};
constexpr std::array kConnectionStateNames{"connecting", "connected", "held"};
constexpr std::array kCloseReasonNames{"local_close",      "peer_close",   "unknown_peer",
                                       "peer_unreachable", "hold_expired", "peer_restarted",
                                       "revoked",          "declined"};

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

std::optional<LinkKind> parse_link_kind(std::string_view text) {
  for (std::size_t index = 0; index < kLinkKindNames.size(); ++index) {
    if (text == kLinkKindNames.at(index)) return static_cast<LinkKind>(index);
  }
  return std::nullopt;
}

}  // namespace roamlink
