#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "roamlink/address.h"
#include "roamlink/link.h"

namespace roamlink {

inline constexpr std::size_t kMaxCandidateSetSize = 640;

/// A home relay at which a link is bound. Its binding id follows from the device and the link.
struct RelayBinding {
  ServerId server{};
  /// How much longer the one-way delay to this relay is than to the link's nearest.
  std::chrono::duration<std::uint8_t, std::ratio<1, 125>> extra_delay{};

  friend bool operator==(const RelayBinding&, const RelayBinding&) = default;
};

/// The addresses at which one link of a device may be reachable.
struct LinkCandidates {
  LinkId id{};
  LinkKind kind{};
  bool is_metered = false;
  /// The link runs over another link or another phone, so it is a last resort.
  bool is_dependent = false;
  /// The device hears nothing on this link.
  bool is_silent = false;
  /// Only servers can use the reflexive IPv4 address.
  bool has_symmetric_nat = false;
  /// Only `id` and `is_silent` are valid; the rest is as in the last set that the peer
  /// acknowledged.
  bool is_unchanged = false;
  /// Half of the RTT to the nearest relay, in whole milliseconds; zero if unknown.
  Duration pool_delay{};
  absl::InlinedVector<SocketAddress, 2> host_addresses;
  /// Equal to a host address if there is no NAT.
  absl::InlinedVector<SocketAddress, 2> reflexive_addresses;
  absl::InlinedVector<RelayBinding, 3> bindings;

  friend bool operator==(const LinkCandidates&, const LinkCandidates&) = default;
};

/// Returns whether a link has a different reflexive address in some family, as after a NAT rebind.
[[nodiscard]] bool has_new_mapping(const LinkCandidates& before, const LinkCandidates& after);

/// All candidates of a device. A set replaces any set with a lower version.
struct CandidateSet {
  std::uint32_t version = 0;
  std::vector<LinkCandidates> links;

  [[nodiscard]] const LinkCandidates* find_link(LinkId id) const;
};

/// Omits the links that do not fit in `kMaxCandidateSetSize`, from the end.
[[nodiscard]] Bytes encode_candidate_set(const CandidateSet& set);
[[nodiscard]] std::optional<CandidateSet> decode_candidate_set(ByteView encoded);
/// Returns whether `encoded` has format 1, which only devices with wire version 1 write.
[[nodiscard]] bool is_from_wire_version_1(ByteView encoded);

}  // namespace roamlink
