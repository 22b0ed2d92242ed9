#pragma once

#include <map>

#include "relay_fixture.h"

namespace roamlink::test {

inline constexpr LinkId kWifi{2};
inline constexpr LinkId kCellular{0};
inline constexpr LinkId kTunnel{5};

/// Alice speaks to Bob, who has three links.
class HopFixture : public RelayFixture {
 protected:
  struct ListenerLink {
    SocketAddress address;
    LinkRank rank{};
    AddressCookie cookie{};
    std::optional<HopTrailer> trailer;  ///< The newest.
    TimePoint trailer_time;
  };

  HopFixture() {
    links_[kWifi] = {parse_address("198.51.100.2:2000"), LinkRank::kPreferred};
    links_[kCellular] = {parse_address("203.0.113.2:3000"), LinkRank::kStandby};
    links_[kTunnel] = {parse_address("203.0.113.9:4000"), LinkRank::kLastResort};
  }

  /// Returns a frame packet that differs from all before it.
  Bytes make_voice(ConnectionId connection = kConnection) {
    return make_unique_packet(
        {.has_media = true, .connection_id = connection, .is_frame_packet = true});
  }

  Bytes make_unique_packet(const PacketHeader& header, std::size_t size = 60) {
    Bytes packet(size);
    ByteWriter writer(packet);
    encode_packet_header(header, writer);
    randomize_tag(packet, random_);
    return packet;
  }

  Bytes seal_long_packet(ByteView packet, const Member& speaker) {
    LongFlowPacket request = flow_;
    request.listener = bob_.request.device;
    request.sender_serial = speaker.request.serial;
    request.packet = packet;
    return copy_bytes(seal_long_flow_packet(request, speaker.keys.forwarding_key, buffer_, now_));
  }

  Bytes seal_short_packet(ByteView packet, FlowId id) {
    return copy_bytes(seal_short_flow_packet(bob_.request.device, id, flow_.fields, packet,
                                             alice_.keys.forwarding_key, buffer_, now_));
  }

  Bytes create_proof(LinkId link) {
    bob_.request.link = link;
    bob_.request.link_rank = to_underlying(links_[link].rank);
    bob_.request.cookie = links_[link].cookie;
    return create_bind_request(bob_);
  }

  /// Returns the report of the newest trailer on `link`, with the other fields of `report_`.
  Bytes create_link_report(LinkId link, bool is_overdue = false, bool is_from_other_link = false) {
    LinkReport report = report_;
    report.binding = make_binding_id(bob_.request.device, link);
    report.echo = links_[link].trailer.value().fields.time;
    report.echo_age = now_ - links_[link].trailer_time;
    report.is_overdue = is_overdue;
    report.is_from_other_source = is_from_other_link;
    report.bind_sequence = bob_.request.sequence;
    return copy_bytes(seal_link_report(report, bob_.hop_key, buffer_));
  }

  static Bytes copy_bytes(ByteView view) { return {view.begin(), view.end()}; }

  std::map<LinkId, ListenerLink> links_;
  /// The header of Alice's next packet.
  LongFlowPacket flow_{.fields = {.interval = 20ms}};
  /// The fields of Bob's next report.
  LinkReport report_{.status = {.level = 1}, .preferred_link = kWifi, .standby_link = kCellular};
  DatagramBuffer buffer_{};
};

}  // namespace roamlink::test
