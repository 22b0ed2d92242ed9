#pragma once

#include <absl/container/inlined_vector.h>

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "roamlink/link.h"
#include "wire/byte_io.h"
#include "wire/call_list.h"
#include "wire/clock_report.h"
#include "wire/downlink_status.h"

namespace roamlink {

/// With the largest headers, a payload of this size fits an MTU of 1,124 bytes.
inline constexpr std::size_t kMaxRealtimePayloadSize = 1024;
/// Likewise, for an MTU of 576 bytes.
inline constexpr std::size_t kMinMtuPayloadSize = 476;
/// The sender's link and the timestamp.
inline constexpr std::size_t kRealtimePrefixSize = 3;
inline constexpr unsigned kFrameSequenceBits = 16;
inline constexpr unsigned kFeedbackNumberBits = 16;
/// The packets below `Feedback::largest_number` that `Feedback::missing_mask` describes.
inline constexpr unsigned kFeedbackWindowSize = 28;
inline constexpr std::size_t kMaxArrivalCount = 7;
inline constexpr std::size_t kMaxResponseCount = 8;
/// The limit of `ArrivalReport::age` and `ChallengeResponse::delay`.
inline constexpr Duration kMaxReportedAge = std::chrono::milliseconds(255);

/// 64 random bits, sent once to one destination.
enum class ChallengeToken : std::uint64_t {};

struct ChallengeResponse {
  ChallengeToken token{};
  /// The time for which the response was deferred, in whole milliseconds. If nonzero, the response
  /// may return over another path.
  Duration delay{};
};

struct ArrivalReport {
  std::uint8_t number_offset = 0;  ///< `Feedback::largest_number` minus the packet's number.
  Duration age{};                  ///< From the arrival to the timestamp, in whole milliseconds.
};

/// What a listener has received of one call so far.
struct ReceptionReport {
  CallNumber call{};
  std::uint32_t frame_count = 0;  ///< One more than the highest sequence number.
  std::uint32_t on_time_count = 0;
};

/// The state of the links of a feedback's sender.
struct ListenerStatus {
  DownlinkStatus downlink;
  LinkMask arrival_links = 0;  ///< Those on which `Feedback::largest_number` arrived.

  friend bool operator==(const ListenerStatus&, const ListenerStatus&) = default;
};

/// The realtime packets that had arrived at the time of the payload's timestamp.
struct Feedback {
  std::uint16_t largest_number = 0;  ///< Truncated.
  std::uint32_t missing_mask = 0;    ///< Bit i: packet `largest_number` - 1 - i has not arrived.
  absl::InlinedVector<ArrivalReport, kMaxArrivalCount> arrivals;  ///< In the order of arrival.
  std::optional<ReceptionReport> reception;
  /// What the receiver subtracts from deadlines, in whole milliseconds. 0 stands for the usual
  /// margin, which the sender can compute.
  Duration deadline_margin{};
  std::optional<ListenerStatus> link_status;
  /// The least time that a frame since the last feedback had left, as if it had not waited for its
  /// packet. Whole milliseconds from 0 to 255 on the wire.
  std::optional<Duration> packing_slack;
};

struct VoiceFrame {
  CallNumber call{};
  std::uint16_t sequence = 0;  ///< Truncated.
  bool ends_talkspurt = false;
  /// No earlier frame can still arrive, so the receiver does not wait for one.
  bool has_no_predecessor = false;
  Duration age{};  ///< From the submission to the timestamp, in whole ticks.
  ByteView payload;
  /// `payload` is the smaller encoding, which is used only if the frame itself does not arrive.
  bool is_fallback = false;
  /// The bits above `sequence`. Sent only with `RealtimePayload::has_full_sequences`.
  std::uint32_t sequence_wrap_count = 0;
};

/// The highest versions of the peer's state that the sender has received.
struct StateAcknowledgement {
  std::uint32_t candidate_version = 0;
  std::uint32_t call_version = 0;

  friend bool operator==(const StateAcknowledgement&, const StateAcknowledgement&) = default;
};

/// The plaintext of a packet in PacketSpace::kRealtime. Views point into the packet.
struct RealtimePayload {
  LinkId sender_link{};
  std::uint32_t timestamp = 0;  ///< The sender's clock in ticks, truncated.

  /// Asks for feedback at once, over the reverse path.
  bool requests_feedback = false;
  /// The sender doubts its paths, so replies should not all take one route. With feedback, also
  /// says that a frame is overdue.
  bool is_urgent = false;
  /// The sender hears nothing and asks to be challenged.
  bool requests_challenge = false;
  /// The frame after the last of `frames` will wait for its successor, and share its packet.
  bool precedes_pair = false;
  bool closes_connection = false;
  /// The receiver may have missed too many frames to expand a truncated sequence number.
  bool has_full_sequences = false;
  /// Asks for `clock_report` in the next packet.
  bool requests_clock_report = false;
  /// The sender drops all further frame packets; see `PacketProtector::refuses_frame_packets`.
  bool refuses_frame_packets = false;

  /// One more than the number of the first packet after the latest discontinuity of the sender's
  /// clock. 0 if there was none, or if the receiver has answered a packet that announced it.
  std::uint64_t clock_epoch = 0;
  LinkAsymmetry link_asymmetry;  ///< That of `sender_link`. Only with `responses`.
  ClockReport clock_report;      ///< Empty if absent.

  std::optional<ChallengeToken> challenge;
  absl::InlinedVector<ChallengeResponse, 2> responses;
  std::optional<Feedback> feedback;
  std::optional<StateAcknowledgement> acknowledgement;
  ByteView candidate_set;  ///< Encoded; empty if absent.
  ByteView call_list;      ///< Encoded; empty if absent.
  absl::InlinedVector<VoiceFrame, 2> frames;
};

/// Returns an upper bound of the encoded size of `payload`, which also holds if `clock_epoch` and
/// `link_asymmetry` are set later.
[[nodiscard]] std::size_t estimate_encoded_size(const RealtimePayload& payload);
/// Returns an upper bound of the bytes that a frame of `payload_size` bytes adds to a payload.
[[nodiscard]] constexpr std::size_t estimate_frame_size(std::size_t payload_size) {
  return payload_size + 13;
}

void encode_realtime_payload(const RealtimePayload& payload, ByteWriter& writer);
[[nodiscard]] std::optional<RealtimePayload> decode_realtime_payload(ByteView encoded);

}  // namespace roamlink
