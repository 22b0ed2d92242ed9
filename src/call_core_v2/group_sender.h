#pragma once

#include <map>
#include <memory>
#include <vector>

#include "call/member_call.h"
#include "call_core_v2/relay_prober.h"
#include "crypto/packet_protector.h"
#include "crypto/relay_authentication.h"
#include "wire/realtime_payload.h"

namespace roamlink::v2 {

/// Seals the frames of a group call once for all listeners, and sends the packets that the
/// connections of this device add between two flushes in as few fan-out requests as possible.
class GroupSender {
 public:
  struct Destination {
    LinkId link{};
    DeviceId listener{};
    ServerId relay{};  ///< The listener's.
    /// Gets the request: the result of `select_relay`, or `relay`.
    ServerId first_relay{};
    bool needs_recent_proof = false;
    bool is_primary = false;
    bool avoids_copying_relay = false;  ///< The hop from it has failed for this listener.
  };

  /// Only stores its arguments, which must outlive it.
  GroupSender(const CoreContext& context, LinkTable& links) : context_(context), links_(links) {}

  /// Returns the shared packet for `payload`, in `buffer`, or nothing if it does not fit one. Takes
  /// the next realtime number of `protector`. Precondition: `member` has a cipher.
  [[nodiscard]] ByteView seal_packet(const MemberCall& member, const RealtimePayload& payload,
                                     PacketProtector& protector, DatagramBuffer& buffer);
  /// Returns the relay that copies on `link`, if any; or `listener_relay` if that is much nearer.
  [[nodiscard]] std::optional<ServerId> select_relay(LinkId link, ServerId listener_relay,
                                                     TimePoint now);
  /// Precondition: `packet` is a result of `seal_packet`.
  void add_packet(ByteView packet, const Destination& destination, TimePoint now);
  /// Checks `relay` with the next packets on `link`, because a listener of it misses frames.
  void request_probe(LinkId link, ServerId relay);
  /// Returns whether a listener may probe its own path now. One may in each request interval.
  [[nodiscard]] bool reserve_probe(TimePoint now);
  /// Returns what the probes have shown.
  [[nodiscard]] PathState get_relay_state(LinkId link, ServerId relay, TimePoint now) const;
  /// Returns whether the entries of recent requests have outweighed their headers and body.
  [[nodiscard]] bool has_many_listeners() const;
  /// Returns whether a relay has failed at `time` or later.
  [[nodiscard]] bool has_failure_since(TimePoint time) const;

  void remove_link(LinkId link);
  void flush_packets(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  struct Body {
    std::shared_ptr<GroupCipher> cipher;
    Bytes plaintext;
    Bytes sealed;
  };
  struct Request {
    LinkId link{};
    ServerId relay{};
    /// The relay of all listeners, if they have the same. The request then needs no hop.
    std::optional<ServerId> common_relay;
    Bytes body;
    Bytes entries;
    std::vector<DeviceId> listeners;
    std::size_t avoiding_count = 0;
    bool has_primary = false;
  };

  /// Returns the same bytes for the same frames, until the next flush.
  [[nodiscard]] ByteView seal_frames(const MemberCall& member, const RealtimePayload& payload);
  [[nodiscard]] RelayProber& get_prober(LinkId link);
  void send_request(const Request& request);
  /// Sends the probes of `link`, and replaces a copying relay that most listeners avoid.
  void check_relays(LinkId link, RelayProber& prober, TimePoint now);

  const CoreContext& context_;
  LinkTable& links_;
  std::map<LinkId, RelayProber> probers_;
  std::vector<Body> bodies_;
  std::vector<Request> requests_;
  std::size_t listener_count_ = 0;  ///< The most in one flush since `count_time_`.
  TimePoint count_time_ = kDistantPast;
  TimePoint listener_probe_time_ = kDistantPast;
  std::uint16_t stream_ = 0;
  std::uint32_t sequence_ = 0;
};

}  // namespace roamlink::v2
