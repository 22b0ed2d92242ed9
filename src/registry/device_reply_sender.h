#pragma once

#include "crypto/pool_key.h"
#include "crypto/sealed_datagram.h"
#include "registry/pool_view.h"
#include "registry/recent_devices.h"
#include "wire/registry_messages.h"

namespace roamlink {

/// Where and how to answer one authenticated request.
struct Requester {
  Route route;
  SymmetricKey key{};
  std::uint64_t request_id = 0;
};

class DeviceReplySender {
 public:
  DeviceReplySender(const PoolView& pool, DatagramSink& sink, RandomSource& random)
      : pool_(pool), sink_(sink), nonces_(random) {}

  [[nodiscard]] Requester make_requester(const DeviceContact& contact) const {
    return {contact.route,
            derive_registry_key(pool_.get_identity().pool_secret, contact.serial, contact.device),
            contact.request_id};
  }

  /// Fills in the fields that describe the pool map.
  void send_reply(const Requester& requester, RegistryReply reply) {
    reply.epoch = pool_.get_epoch();
    if (reply.epoch > 1) reply.map_fingerprint = pool_.get_offered_fingerprint();
    reply.is_unreplicated = pool_.is_only_replica();
    SealedDatagramWriter datagram;
    encode_reply_header(requester.request_id, datagram.get_writer());
    datagram.begin_plaintext(nonces_.generate_nonce());
    encode_registry_reply(reply, datagram.get_writer());
    sink_.send_datagram(requester.route, TrafficClass::kRegistration,
                        datagram.seal_datagram(requester.key));
  }

  void send_unsealed(const Route& route, const UnsealedRegistryDatagram& datagram) {
    sink_.send_datagram(route, TrafficClass::kRegistration, encode_unsealed_datagram(datagram));
  }

 private:
  const PoolView& pool_;
  DatagramSink& sink_;
  NonceSequence nonces_;
};

}  // namespace roamlink
