#pragma once

#include "registry/coordinator.h"
#include "registry/load_shedder.h"
#include "registry/pool_handshake_responder.h"
#include "registry/recent_devices.h"

namespace roamlink {

/// Admits, authenticates and dispatches the datagrams of devices.
class RequestHandler {
 public:
  RequestHandler(ReplicaContext& context, Coordinator& coordinator, DeviceReplySender& replies,
                 RecentDevices& devices, bool is_shedding_enabled);

  void handle_datagram(const Route& route, MutableByteView datagram, Duration queueing_delay,
                       TimePoint now);
  [[nodiscard]] std::size_t get_queue_limit(TimePoint now) const {
    return shedder_.get_queue_limit(now);
  }

 private:
  void handle_handshake(const Route& route, ByteView datagram, Duration queueing_delay,
                        TimePoint now);
  void handle_sealed_request(const Route& route, const RegistryRequestHeader& header,
                             AeadNonce nonce, MutableByteView datagram, TimePoint now);
  void dispatch_request(const Requester& requester, const RegistryRequestHeader& header,
                        const RegistryRequest& request, TimePoint now);
  void handle_update(const Requester& requester, const RegistryRequestHeader& header,
                     const RegistryRequest& request, TimePoint now);
  /// Returns the id in hexadecimal if this server has no record of `device`.
  [[nodiscard]] std::string find_device_name(DeviceId device) const;
  /// Returns whether a replacement of the sender has written the record, although the sender's
  /// revocation has not arrived yet. A replacement has a higher serial, and its certificate names
  /// the sender or this server has seen it overwrite the sender's record.
  [[nodiscard]] bool is_replaced(const RegistryRequestHeader& header) const;
  [[nodiscard]] bool may_coordinate(DeviceId device) const;
  [[nodiscard]] bool should_shed(Duration queueing_delay, bool is_urgent, TimePoint now);
  void shed_request(const Route& route, std::uint64_t request_id, TimePoint now);

  ReplicaContext& context_;
  Coordinator& coordinator_;
  DeviceReplySender& replies_;
  RecentDevices& devices_;
  bool is_shedding_enabled_;
  LoadShedder shedder_;
  TokenBucket retry_after_budget_;
  PoolHandshakeResponder handshakes_;
};

}  // namespace roamlink
