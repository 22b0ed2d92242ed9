#pragma once

#include <array>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <variant>

#include "base/time_util.h"
#include "roamlink/link.h"
#include "wire/downlink_status.h"
#include "wire/features.h"
#include "wire/relay_messages.h"

// The messages that carry and measure media between a device and a relay (docs/formats/relay.md).
// Encoders omit the tag, and decoders skip it; crypto/hop_authentication.h seals and verifies.
// Views point into the datagram.

namespace roamlink {

/// The low 16 bits of its writer's monotonic clock, in timestamp ticks. Wraps after 16.4 s.
enum class HopTime : std::uint16_t {};
/// The low 32 bits of that clock. Tags cover it, so a message is invalid once its HopTime wraps.
enum class WideHopTime : std::uint32_t {};
enum class HopId : std::uint16_t {};   ///< Unique among the open flows of a speaker.
enum class FlowId : std::uint16_t {};  ///< Unique within a shard byte of a relay.

/// With a handover and the tag.
inline constexpr std::size_t kLongFlowHeaderSize = 31;
inline constexpr std::size_t kHandoverSize = 4;
inline constexpr std::size_t kShortFlowTagSize = 4;
/// What the short form adds to a frame packet, whose first five bytes it replaces.
inline constexpr std::size_t kShortFlowOverhead = 6;
inline constexpr std::size_t kHopTrailerSize = 6;
inline constexpr std::size_t kHopTrailerTagSize = 3;
/// Decoded in place of an unanswered age above 1,016 ms. It exceeds every limit.
inline constexpr Duration kExpiredUnansweredAge = std::chrono::hours(1);

struct HopFields {
  bool requests_report = false;
  /// The writer's next voice packet follows within this time; 0 announces none. The encoder rounds
  /// it up to a multiple of 20 ms, and announces none above 140 ms.
  Duration interval{};
  HopTime time{};

  friend bool operator==(const HopFields&, const HopFields&) = default;
};

/// Media to the listener that is unanswered on other paths.
struct Handover {
  LinkMask suspended_links = 0;
  Duration unanswered_age{};  ///< The encoder rounds it up to a multiple of 4 ms.
  /// No path has sent any of that media for this long. The encoder rounds it down to a multiple of
  /// 20 ms. Flow reports omit it.
  Duration pause{};

  friend bool operator==(const Handover&, const Handover&) = default;
};

struct FlowOptions {
  bool is_copy = false;
  bool is_emergency = false;
  bool allows_long_timeout = false;
  LinkId primary_link{};  ///< With `is_copy`: the listener's link that the original reaches.

  friend bool operator==(const FlowOptions&, const FlowOptions&) = default;
};

struct LongFlowPacket {
  DeviceId listener{};
  std::uint32_t sender_serial = 0;
  HopId hop{};
  HopFields fields;
  TrafficClass traffic_class{};
  LinkId sender_link{};
  LinkId file_link{};  ///< The listener's link, for TrafficClass::kFile.
  FlowOptions options;
  std::optional<Handover> handover;
  ByteView packet;  ///< Empty in a probe.
  /// The 16 bits above `fields.time`. `seal_long_flow_packet` sets both.
  std::uint16_t time_wrap_count = 0;
  /// Set if another relay passes the packet on: the speaker's binding there. The report is then
  /// returned in a forward request for it.
  std::optional<BindingId> report_binding;

  void set_wide_time(WideHopTime time) {
    fields.time = static_cast<HopTime>(time);
    time_wrap_count = to_underlying(time) >> 16;
  }
  [[nodiscard]] WideHopTime get_wide_time() const {
    return WideHopTime{std::uint32_t{time_wrap_count} << 16 | to_underlying(fields.time)};
  }
};

struct ShortFlowPacket {
  std::uint8_t shard = 0;  ///< The first byte of the listener's device id.
  FlowId flow{};
  HopFields fields;
  std::uint8_t first_byte = 0;  ///< Of the frame packet.
  ByteView body;                ///< The frame packet from its number on.
};

/// Tells a speaker whether a relay sees it at a known address, in fewer bytes than the address has.
struct AddressDigest {
  std::uint8_t ip = 0;
  std::uint8_t port = 0;

  friend bool operator==(const AddressDigest&, const AddressDigest&) = default;
};

[[nodiscard]] AddressDigest compute_address_digest(const SocketAddress& address);

struct FlowReport {
  HopId hop{};
  HopTime echo{};     ///< The speaker's time in the packet that is answered.
  HopTime arrival{};  ///< The relay's time at which that packet arrived.
  /// The transit times of the flow's two previous packets minus that packet's, newest first. On the
  /// wire, multiples of 0.5 ms up to 63.5 ms either way.
  std::array<std::optional<Duration>, 2> transit_differences;
  std::uint8_t packet_count = 0;  ///< Of the flow, truncated.
  std::optional<DownlinkStatus> listener;
  bool is_undeliverable = false;
  Handover unanswered;
  std::optional<FlowId> flow;
  /// Of the packet's source address, in the first reports to that address.
  std::optional<AddressDigest> source;

  friend bool operator==(const FlowReport&, const FlowReport&) = default;
};

struct HopTrailer {
  HopFields fields;
  std::uint8_t count = 0;  ///< Of the binding's trailers, modulo 16 on the wire.

  friend bool operator==(const HopTrailer&, const HopTrailer&) = default;
};

struct LinkReport {
  BindingId binding{};
  HopTime echo{};       ///< The relay's time in the newest trailer on the binding's link.
  Duration echo_age{};  ///< Since that trailer arrived. Whole milliseconds, at most 255.
  DownlinkStatus status;
  LinkId preferred_link{};
  LinkId standby_link{};  ///< `preferred_link` if there is none.
  bool is_overdue = false;
  bool is_from_other_source = false;  ///< Sent from another link or address family.
  /// `BindRequest::sequence` of the device's latest request, to any relay. A relay ignores a report
  /// that is older than the binding's last proof, so none is valid once `echo` wraps.
  std::uint32_t bind_sequence = 0;

  friend bool operator==(const LinkReport&, const LinkReport&) = default;
};

using HopRequest = std::variant<LongFlowPacket, ShortFlowPacket, LinkReport>;

[[nodiscard]] HopTime make_hop_time(TimePoint time);
[[nodiscard]] WideHopTime make_wide_hop_time(TimePoint time);
/// Returns the latest tick up to `now` that has `time`.
[[nodiscard]] TimePoint expand_hop_time(HopTime time, TimePoint now);
/// Returns the value nearest to `reference` that has `time`.
[[nodiscard]] WideHopTime widen_hop_time(HopTime time, WideHopTime reference);

/// Returns whether the first byte of `datagram` is that of a flow packet or a report.
[[nodiscard]] bool is_hop_message(ByteView datagram);

void encode_handover(const Handover& handover, ByteWriter& writer);
[[nodiscard]] Handover decode_handover(ByteReader& reader);
/// These concern what lies between the hop id of a long flow packet and the packet inside.
void encode_flow_fields(const LongFlowPacket& packet, ByteWriter& writer);
void decode_flow_fields(ByteReader& reader, LongFlowPacket& packet);

void encode_hop_request(const HopRequest& request, ByteWriter& writer);
void encode_flow_report(const FlowReport& report, ByteWriter& writer);
void encode_hop_trailer(const HopTrailer& trailer, ByteWriter& writer);
/// Each takes a whole datagram.
[[nodiscard]] std::optional<HopRequest> decode_hop_request(ByteView datagram);
[[nodiscard]] std::optional<FlowReport> decode_flow_report(ByteView datagram);
[[nodiscard]] std::optional<HopTrailer> decode_hop_trailer(ByteView datagram);

/// Writes the frame packet that `packet` carries for `connection`.
void restore_frame_packet(const ShortFlowPacket& packet, ConnectionId connection,
                          ByteWriter& writer);

}  // namespace roamlink
