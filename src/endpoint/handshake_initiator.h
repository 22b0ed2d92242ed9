#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "call_core/local_links.h"
#include "crypto/noise.h"
#include "endpoint/handshake_keys.h"
#include "endpoint/handshake_pacer.h"

namespace roamlink {

/// Finds the certificate of one peer and repeats an initiation over every route until it is
/// answered. Each attempt waits for the HandshakePacer.
class HandshakeInitiator {
 public:
  /// What waits for the handshake, in descending order of urgency.
  enum class Demand : std::uint8_t {
    kEmergencyCall,
    kCall,
    kTransfer,
    kRetry,  ///< Only sessions that have already failed to reach the peer.
  };

  /// `request_advance` is called after each attempt, which changes the next timeout.
  HandshakeInitiator(const CoreContext& context, const HandshakeKeys& keys, HandshakePacer& pacer,
                     DeviceId peer, ConnectionId local_id, std::function<void()> request_advance,
                     TimePoint now);

  [[nodiscard]] ConnectionId get_local_id() const { return local_id_; }
  /// Returns the serial of the peer's certificate, once that is known.
  [[nodiscard]] std::optional<std::uint32_t> get_peer_serial() const {
    return certificate_ ? std::optional(certificate_->serial) : std::nullopt;
  }

  /// Uses `certificate`, which must be trusted, unless a newer one is known.
  void set_certificate(const Certificate& certificate, TimePoint now);
  /// Adds an address at which the peer may be, on `link` or on every link that can reach it.
  void add_address(const SocketAddress& address, std::optional<LinkId> link, TimePoint now);
  /// Sends the first initiation through `relay`, which has just answered for the peer.
  void prefer_relay(ServerId relay);
  /// Records a sign that the peer is online, so that even a retry makes its first attempts soon.
  void record_presence(TimePoint now);
  /// Makes the next attempt now and the following ones soon, because there is a new route.
  void restart_attempts(TimePoint now);

  /// Returns `std::nullopt` if `noise_message` is not a usable response to this initiation.
  [[nodiscard]] std::optional<CompletedHandshake> handle_response(ByteView noise_message);
  /// Returns a description, if the peer has answered with incompatible wire versions or features.
  [[nodiscard]] const std::optional<std::string>& get_mismatch() const { return mismatch_; }

  /// Sends each further attempt through every home server of the peer, because some have failed.
  void use_all_homes() { uses_all_homes_ = true; }
  void advance(Demand demand, TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return is_waiting() ? kNever : attempt_time_; }
  /// Returns whether an attempt waits for the pacer.
  [[nodiscard]] bool is_waiting() const { return pacer_client_.is_waiting(); }
  /// Returns whether the peer is taken to be offline, so that attempts are rare.
  [[nodiscard]] bool is_searching() const {
    return get_priority() == HandshakePacer::Priority::kSearch;
  }
  /// Returns the time of the first attempt, once that was made.
  [[nodiscard]] std::optional<TimePoint> get_start_time() const { return start_time_; }

 private:
  struct DirectAddress {
    SocketAddress address;
    std::optional<LinkId> link;

    friend bool operator==(const DirectAddress&, const DirectAddress&) = default;
  };

  void create_initiation(TimePoint now);
  /// The first attempt spares a crewmate's uplink if one of the device's own seems to work.
  [[nodiscard]] bool should_use_gateways() const;
  [[nodiscard]] HandshakePacer::Priority get_priority() const;
  /// These two return the IP bytes on the link that carries the most.
  std::size_t send_initiation(TimePoint now);
  std::size_t send_attempt(TimePoint now);

  const CoreContext& context_;
  const HandshakeKeys& keys_;
  DeviceId peer_;
  ConnectionId local_id_;
  std::optional<Certificate> certificate_;
  std::optional<NoiseInitiator> noise_;
  std::optional<std::string> mismatch_;
  Bytes initiation_;
  std::uint32_t announced_version_ = 0;
  TimePoint first_send_time_;
  std::vector<DirectAddress> addresses_;
  std::size_t attempt_count_ = 0;
  std::optional<ServerId> live_relay_;
  std::size_t first_home_index_ = 0;  ///< That of `live_relay_`.
  bool uses_all_homes_ = false;
  bool is_peer_present_ = false;
  Demand demand_ = Demand::kRetry;
  TimePoint attempt_time_;
  std::optional<TimePoint> start_time_;
  std::function<void()> request_advance_;
  HandshakePacer::Client pacer_client_;
};

}  // namespace roamlink
