#pragma once

#include <cstdint>
#include <type_traits>

namespace roamlink {

/// A hash of a device's name, unique within a fleet. See `compute_device_id`.
enum class DeviceId : std::uint64_t {};
/// Identifies a server in every epoch of the pool map. Never reused.
enum class ServerId : std::uint16_t {};
/// Names one link of one device on every relay. See `make_binding_id`.
enum class BindingId : std::uint64_t {};
/// Chosen at random by the receiver of a connection's packets.
enum class ConnectionId : std::uint32_t {};
/// Identifies a path within one connection. Never reused.
enum class PathId : std::uint32_t {};

template <typename Enum>
[[nodiscard]] constexpr auto to_underlying(Enum value) {
  return static_cast<std::underlying_type_t<Enum>>(value);
}

}  // namespace roamlink
