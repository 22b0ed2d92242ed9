#pragma once

#include <absl/functional/function_ref.h>

#include "crypto/random_sources.h"
#include "directory/registry_client.h"
#include "platform/io/udp_socket.h"

namespace roamlink::load {

/// Publishes and looks up single records, on the calling thread.
class BlockingRegistryClient final : private DatagramSink, private StateCache {
 public:
  BlockingRegistryClient(DeviceIdentity identity, UdpSocket socket);

  /// Returns when the pool has acknowledged `content`.
  [[nodiscard]] Result<void> publish_record(ByteView content);
  /// Returns the content of the record of the device `name`.
  [[nodiscard]] Result<Bytes> look_up_record(std::string_view name);

 private:
  /// Runs the client until it raises an `Event`, or for the request timeout.
  template <typename Event>
  Result<Event> wait_for_event();

  void send_datagram(const Route& route, TrafficClass traffic_class, ByteView payload) override;
  [[nodiscard]] std::optional<Bytes> load_value(std::string_view /*key*/) override { return {}; }
  void store_value(std::string_view /*key*/, ByteView /*value*/) override {}

  UdpSocket socket_;
  ReceiveBatch batch_;
  SystemRandom random_;
  InjectedDefects defects_;
  DropCounters drop_counters_;
  RegistryClient client_;
};

}  // namespace roamlink::load
