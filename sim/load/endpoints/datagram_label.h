#pragma once

#include <optional>

#include "sim/network/datagram.h"

// A packet between phones carries a label after its last byte while it is on the real network. The
// label has what the model and the checkers know about the packet. No Endpoint sees it.

namespace roamlink::load {

/// The MTU of the modelled links, which leaves room for the largest label in 1,500 bytes.
inline constexpr std::uint16_t kLinkMtu = 1400;

enum class HopKind : std::uint8_t { kRelay, kCore, kLan };

/// The part of a modelled path that the real network carries.
struct Hop {
  HopKind kind{};
  sim::RunTime due_time{};  ///< When it ends in the model.
};

/// Appends the label to `datagram.payload`. The label of a hop through a relay has no addresses,
/// since the relay decides them.
void append_label(sim::Datagram& datagram, const Hop& hop);

/// Removes the label from `datagram.payload` and sets the fields that it has. Returns nothing if
/// the payload does not end with a label of a phone of `world`.
[[nodiscard]] std::optional<Hop> remove_label(const sim::World& world, sim::Datagram& datagram);

/// Returns `packet` with the label of a hop through a relay before its last 8 bytes, by which
/// relays detect duplicates and which their trailers authenticate.
[[nodiscard]] Bytes insert_relay_label(ByteView packet, const sim::DatagramOrigin& origin,
                                       sim::RunTime due_time);
/// As `remove_label`, for a datagram from a relay that ends with `trailer_size` bytes of its own. A
/// shared packet has its label at the end of its body.
[[nodiscard]] std::optional<Hop> remove_relay_label(const sim::World& world,
                                                    sim::Datagram& datagram,
                                                    std::size_t trailer_size);

}  // namespace roamlink::load
