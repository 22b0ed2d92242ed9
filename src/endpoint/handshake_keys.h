#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>

#include "call_core/completed_handshake.h"
#include "crypto/identity.h"
#include "wire/peer_datagram.h"

namespace roamlink {

/// The Noise prologue of handshakes between devices.
inline constexpr std::array<std::uint8_t, 5> kPeerPrologue{'p', 'e', 'e', 'r', kHandshakeFormat};

/// The secrets with which a device handshakes and resets.
class HandshakeKeys {
 public:
  explicit HandshakeKeys(std::shared_ptr<const DeviceIdentity> identity, InstanceId instance = {},
                         bool may_be_copy = false)
      : identity_(std::move(identity)),
        instance_(instance),
        may_be_copy_(may_be_copy),
        fleet_tag_key_(derive_key(identity_->beacon_key, "handshake tag")),
        reset_key_(derive_key(identity_->private_key, "stateless reset")) {}

  [[nodiscard]] const DeviceIdentity& get_identity() const { return *identity_; }
  [[nodiscard]] InstanceId get_instance() const { return instance_; }
  /// Returns whether another process may run as this device. See
  /// `EndpointOptions::keeps_existing_record`.
  [[nodiscard]] bool may_be_copy() const { return may_be_copy_; }

  [[nodiscard]] std::uint64_t compute_fleet_tag(ByteView noise_message) const {
    return compute_short_mac(fleet_tag_key_, noise_message);
  }

  /// The token depends only on the device's key and `id`, so it survives a restart.
  [[nodiscard]] ResetToken compute_reset_token(ConnectionId id) const {
    std::array<std::uint8_t, sizeof(id)> encoded_id{};
    ByteWriter(encoded_id).write(id);
    const Digest mac = compute_mac(reset_key_, {encoded_id});
    return ByteReader(mac).read_array<sizeof(ResetToken)>();
  }

 private:
  std::shared_ptr<const DeviceIdentity> identity_;
  InstanceId instance_;
  bool may_be_copy_;
  SymmetricKey fleet_tag_key_;
  SymmetricKey reset_key_;
};

}  // namespace roamlink
