#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "directory/directory_client.h"

namespace roamlink {

/// What the relay client and the beacon client share with the DirectoryClient that composes them.
class DirectoryContext {
 public:
  /// References must outlive the context.
  DirectoryContext(std::shared_ptr<const DeviceIdentity> identity, DatagramSink& sink,
                   RandomSource& random, StateCache& cache, DropCounters& drop_counters,
                   std::function<const PoolMap&()> get_pool_map);

  [[nodiscard]] const DeviceIdentity& get_identity() const { return *identity_; }
  [[nodiscard]] ByteView get_encoded_certificate() const { return encoded_certificate_; }
  [[nodiscard]] const PoolMap& get_pool_map() const { return get_pool_map_(); }
  [[nodiscard]] DatagramSink& get_sink() const { return sink_; }
  [[nodiscard]] RandomSource& get_random() const { return random_; }
  [[nodiscard]] StateCache& get_cache() const { return cache_; }
  [[nodiscard]] DeviceClock& get_clock() { return clock_; }
  [[nodiscard]] DropCounters& get_drop_counters() const { return drop_counters_; }

  /// Returns the certificate if it is that of an unrevoked device of the fleet, else counts a drop.
  [[nodiscard]] std::optional<Certificate> verify_device_certificate(ByteView encoded);

  /// Sends `message` under the beacon key.
  void send_local_message(const Route& route, const LocalMessage& message);
  /// Returns the message if its MAC is valid, else counts a drop.
  [[nodiscard]] std::optional<LocalMessage> open_local_message(ByteView datagram);

  void raise_event(DirectoryEvent event);
  [[nodiscard]] std::optional<DirectoryEvent> poll_event();

 private:
  /// Covers a crew, whose members are heard on several links.
  static constexpr std::size_t kVerifiedDigestCount = 16;

  std::shared_ptr<const DeviceIdentity> identity_;
  Bytes encoded_certificate_;
  DatagramSink& sink_;
  RandomSource& random_;
  StateCache& cache_;
  DropCounters& drop_counters_;
  std::function<const PoolMap&()> get_pool_map_;
  /// The hashes of the last certificates whose signature was valid, oldest first.
  std::vector<Digest> verified_digests_;
  DeviceClock clock_;
  std::deque<DirectoryEvent> events_;
};

}  // namespace roamlink
