#pragma once

#include <map>
#include <memory>
#include <vector>

#include "call/member_call.h"
#include "call_core_v2/copying_relay.h"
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
  void add_packet(ByteView packet, const Destination& destination);
  /// Returns whether a listener whose relay was last probed at `probe_time` may probe it now. The
  /// listeners take turns, so the probes of a group of any size cost about as much as one stream's.
  [[nodiscard]] bool reserve_probe(LinkId link, TimePoint probe_time, TimePoint now);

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
    Bytes body;
    Bytes entries;
    std::vector<DeviceId> listeners;
    bool has_primary = false;
  };

  /// Returns the same bytes for the same frames, until the next flush.
  [[nodiscard]] ByteView seal_frames(const MemberCall& member, const RealtimePayload& payload);
  void send_request(const Request& request);
  /// Replaces a copying relay that most listeners bypass, and probes the others.
  void check_relay(LinkId link, CopyingRelay& relay, TimePoint now);

  const CoreContext& context_;
  LinkTable& links_;
  std::map<LinkId, CopyingRelay> relays_;
  std::vector<Body> bodies_;
  std::vector<Request> requests_;
  std::size_t listener_count_ = 1;  ///< The most that recent requests have had.
  TimePoint listener_count_time_ = kDistantPast;
  TimePoint next_probe_time_ = kDistantPast;
  std::uint16_t stream_ = 0;
  std::uint32_t sequence_ = 0;
};

}  // namespace roamlink::v2
