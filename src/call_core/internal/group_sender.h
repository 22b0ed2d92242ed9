#pragma once

#include <map>
#include <memory>
#include <vector>

#include "call/member_call.h"
#include "call_core/internal/fan_out_router.h"
#include "crypto/packet_protector.h"
#include "crypto/relay_authentication.h"
#include "wire/realtime_payload.h"

namespace roamlink::call_core {

/// Seals the frames of a group call once for all listeners, and sends the packets that the
/// connections of this device add between two flushes in as few fan-out requests as possible.
class GroupSender {
 public:
  /// Only stores its arguments, which must outlive it.
  GroupSender(const CoreContext& context, LinkTable& links) : context_(context), links_(links) {}

  /// Returns the shared packet for `payload`, in `buffer`, or nothing if it does not fit one. Takes
  /// the next realtime number of `protector`. Precondition: `member` has a cipher.
  [[nodiscard]] ByteView seal_packet(const MemberCall& member, const RealtimePayload& payload,
                                     PacketProtector& protector, DatagramBuffer& buffer);
  /// Precondition: `link` exists.
  [[nodiscard]] FanOutRouter& get_router(LinkId link);
  /// Adds `flow` to a request on its sender link. Precondition: its packet is a result of
  /// `seal_packet`.
  void add_packet(LongFlowPacket flow, FanOutRoute route, bool is_primary, TimePoint now);

  void remove_link(LinkId link);
  void flush_packets(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const {
    return requests_.empty() ? kNever : kDistantPast;
  }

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
    Bytes entries;  ///< Starts with the fields that they have in common.
    std::vector<std::pair<ServerId, DeviceId>> listeners;
    bool has_primary = false;
  };

  /// Returns the same bytes for the same frames, until the next flush.
  [[nodiscard]] ByteView seal_frames(const MemberCall& member, const RealtimePayload& payload);
  void send_request(const Request& request);

  const CoreContext& context_;
  LinkTable& links_;
  std::map<LinkId, FanOutRouter> routers_;
  std::vector<Body> bodies_;
  std::vector<Request> requests_;
  std::uint16_t stream_ = 0;
  std::uint32_t sequence_ = 0;
};

}  // namespace roamlink::call_core
