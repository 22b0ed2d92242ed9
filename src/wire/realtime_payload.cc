#include "wire/realtime_payload.h"

#include <algorithm>
#include <bit>
#include <tuple>

#include "base/ids.h"

namespace roamlink {
namespace {

using std::chrono::milliseconds;

// The presence mask is a varint, so the fields of frequent packets have the low seven bits.
enum Field : unsigned {
  kFrames = 1 << 0,
  kFeedback = 1 << 1,
  kChallenge = 1 << 2,
  kResponses = 1 << 3,
  kRequestsFeedback = 1 << 4,
  kPrecedesPair = 1 << 5,
  kAcknowledgement = 1 << 7,
  kCandidateSet = 1 << 8,
  kCallList = 1 << 9,
  kRequestsChallenge = 1 << 10,
  kIsUrgent = 1 << 12,
  kReception = 1 << 13,
  kClosesConnection = 1 << 14,
  kDeadlineMargin = 1 << 15,
  kHasFullSequences = 1 << 16,
  kLinkAsymmetry = 1 << 17,
  kClockEpoch = 1 << 18,
  kClockReport = 1 << 19,
  kRequestsClockReport = 1 << 20,
  kLinkStatus = 1 << 21,
  kPackingSlack = 1 << 22,
  kRefusesFramePackets = 1 << 23,
};
// Each higher bit of the mask stands for a sized field of a later release, which is skipped.
constexpr unsigned kKnownFieldCount = 24;

enum LinkStatusFlag : unsigned { kIsCongested = 1, kHasCopyStandby = 2, kIsContended = 4 };
constexpr std::size_t kLinkStatusSize = 6;

// A frame starts with a varint that holds these flags below the call number.
enum FrameFlag : unsigned {
  kFrameEndsTalkspurt = 1 << 0,
  kFrameHasNoPredecessor = 1 << 1,
  kFrameHasAge = 1 << 2,
  kFrameHasSize = 1 << 3,  // Clear in the last frame, which extends to the end of the payload.
  kFrameIsFallback = 1 << 4,
};
constexpr unsigned kFrameFlagBits = 5;
// Feedback has a varint that holds the arrival count and a reserved bit below the missing mask.
constexpr unsigned kArrivalCountBits = 3;
static_assert(kMaxArrivalCount == (1 << kArrivalCountBits) - 1);

unsigned get_presence_mask(const RealtimePayload& payload) {
  return select_bit(!payload.frames.empty(), kFrames) |
         select_bit(payload.feedback.has_value(), kFeedback) |
         select_bit(payload.feedback && payload.feedback->reception, kReception) |
         select_bit(payload.feedback && payload.feedback->deadline_margin != Duration{},
                    kDeadlineMargin) |
         select_bit(payload.feedback && payload.feedback->link_status, kLinkStatus) |
         select_bit(payload.feedback && payload.feedback->packing_slack, kPackingSlack) |
         select_bit(payload.refuses_frame_packets, kRefusesFramePackets) |
         select_bit(payload.clock_epoch != 0, kClockEpoch) |
         select_bit(payload.link_asymmetry != LinkAsymmetry{}, kLinkAsymmetry) |
         select_bit(!payload.clock_report.empty(), kClockReport) |
         select_bit(payload.requests_clock_report, kRequestsClockReport) |
         select_bit(payload.has_full_sequences, kHasFullSequences) |
         select_bit(payload.challenge.has_value(), kChallenge) |
         select_bit(!payload.responses.empty(), kResponses) |
         select_bit(payload.requests_feedback, kRequestsFeedback) |
         select_bit(payload.precedes_pair, kPrecedesPair) |
         select_bit(payload.is_urgent, kIsUrgent) |
         select_bit(payload.acknowledgement.has_value(), kAcknowledgement) |
         select_bit(!payload.candidate_set.empty(), kCandidateSet) |
         select_bit(!payload.call_list.empty(), kCallList) |
         select_bit(payload.requests_challenge, kRequestsChallenge) |
         select_bit(payload.closes_connection, kClosesConnection);
}

void encode_link_status(const ListenerStatus& status, ByteWriter& writer) {
  writer.write(select_bit(status.downlink.is_congested, kIsCongested) |
                   select_bit(status.downlink.has_copy_standby, kHasCopyStandby) |
                   select_bit(status.downlink.is_contended, kIsContended),
               1);
  write_downlink_values(status.downlink, writer);
  writer.write(status.arrival_links);
}

ListenerStatus decode_link_status(ByteReader& reader) {
  const unsigned flags = reader.read<std::uint8_t>();
  return {read_downlink_values(reader, (flags & kIsCongested) != 0, (flags & kHasCopyStandby) != 0,
                               (flags & kIsContended) != 0),
          reader.read<LinkMask>()};
}

void encode_feedback(const Feedback& feedback, ByteWriter& writer) {
  writer.write(feedback.largest_number);
  writer.write_varint(std::uint64_t{feedback.missing_mask} << (kArrivalCountBits + 1) |
                      feedback.arrivals.size());
  for (const ArrivalReport& arrival : feedback.arrivals) {
    writer.write(arrival.number_offset);
    writer.write(arrival.age / milliseconds(1), 1);
  }
  if (feedback.deadline_margin != Duration{})
    writer.write_varint(feedback.deadline_margin / milliseconds(1));
  if (feedback.link_status) encode_link_status(*feedback.link_status, writer);
  if (feedback.packing_slack) write_milliseconds(*feedback.packing_slack, writer);
  if (!feedback.reception) return;
  writer.write_varint(to_underlying(feedback.reception->call));
  writer.write_varint(feedback.reception->frame_count);
  writer.write_varint(feedback.reception->frame_count - feedback.reception->on_time_count);
}

Feedback decode_feedback(ByteReader& reader, std::uint64_t mask) {
  Feedback feedback{.largest_number = reader.read<std::uint16_t>()};
  const std::uint64_t mask_and_count = reader.read_varint();
  feedback.missing_mask = static_cast<std::uint32_t>(mask_and_count >> (kArrivalCountBits + 1));
  const std::size_t arrival_count = mask_and_count % (1 << kArrivalCountBits);
  while (reader.is_valid() && feedback.arrivals.size() < arrival_count) {
    feedback.arrivals.push_back({.number_offset = reader.read<std::uint8_t>(),
                                 .age = milliseconds(reader.read<std::uint8_t>())});
  }
  if ((mask & kDeadlineMargin) != 0)
    feedback.deadline_margin = milliseconds(static_cast<std::uint16_t>(reader.read_varint()));
  if ((mask & kLinkStatus) != 0) feedback.link_status = decode_link_status(reader);
  if ((mask & kPackingSlack) != 0) feedback.packing_slack = read_milliseconds(reader);
  if ((mask & kReception) != 0) {
    ReceptionReport& report = feedback.reception.emplace();
    report.call = static_cast<CallNumber>(reader.read_varint());
    report.frame_count = static_cast<std::uint32_t>(reader.read_varint());
    report.on_time_count = report.frame_count - static_cast<std::uint32_t>(reader.read_varint());
  }
  return feedback;
}

void decode_responses(ByteReader& reader, RealtimePayload& payload) {
  const std::size_t response_count = reader.read<std::uint8_t>();
  if (response_count > kMaxResponseCount) reader.invalidate();
  while (reader.is_valid() && payload.responses.size() < response_count) {
    payload.responses.push_back({.token = reader.read<ChallengeToken>(),
                                 .delay = milliseconds(reader.read<std::uint8_t>())});
  }
}

void encode_frame(const VoiceFrame& frame, bool has_full_sequence, bool is_last,
                  ByteWriter& writer) {
  const auto age_ticks = static_cast<std::uint64_t>(frame.age / kTimestampTick);
  writer.write_varint(std::uint64_t{to_underlying(frame.call)} << kFrameFlagBits |
                      select_bit(frame.ends_talkspurt, kFrameEndsTalkspurt) |
                      select_bit(frame.has_no_predecessor, kFrameHasNoPredecessor) |
                      select_bit(frame.is_fallback, kFrameIsFallback) |
                      select_bit(age_ticks != 0, kFrameHasAge) |
                      select_bit(!is_last, kFrameHasSize));
  writer.write(frame.sequence);
  if (has_full_sequence) writer.write_varint(frame.sequence_wrap_count);
  if (age_ticks != 0) writer.write_varint(age_ticks);
  if (!is_last) writer.write_varint(frame.payload.size());
  writer.write_bytes(frame.payload);
}

void decode_frames(ByteReader& reader, RealtimePayload& payload) {
  for (bool has_size = true; has_size && reader.is_valid();) {
    const std::uint64_t flags = reader.read_varint();
    has_size = (flags & kFrameHasSize) != 0;
    VoiceFrame frame{.call = static_cast<CallNumber>(flags >> kFrameFlagBits),
                     .sequence = reader.read<std::uint16_t>(),
                     .ends_talkspurt = (flags & kFrameEndsTalkspurt) != 0,
                     .has_no_predecessor = (flags & kFrameHasNoPredecessor) != 0,
                     .is_fallback = (flags & kFrameIsFallback) != 0};
    if (payload.has_full_sequences)
      frame.sequence_wrap_count = static_cast<std::uint32_t>(reader.read_varint());
    const std::uint64_t age_ticks = (flags & kFrameHasAge) != 0 ? reader.read_varint() : 0;
    frame.age = static_cast<std::uint16_t>(age_ticks) * kTimestampTick;
    frame.payload = has_size ? reader.read_sized_bytes(kMaxFrameSize) : reader.read_remaining();
    if (age_ticks > UINT16_MAX || frame.payload.size() > kMaxFrameSize) reader.invalidate();
    payload.frames.push_back(frame);
  }
}

}  // namespace

std::size_t estimate_encoded_size(const RealtimePayload& payload) {
  std::size_t size = kRealtimePrefixSize + 3;
  if (payload.challenge) size += sizeof(ChallengeToken);
  if (!payload.responses.empty()) size += 1 + payload.responses.size() * 9;
  if (payload.feedback) size += 7 + payload.feedback->arrivals.size() * 2;
  if (payload.feedback && payload.feedback->reception) size += 15;
  if (payload.feedback && payload.feedback->deadline_margin != Duration{}) size += 3;
  // Each of the next three fields can also add a fourth byte to the presence mask.
  if (payload.feedback && payload.feedback->link_status) size += 1 + kLinkStatusSize;
  if (payload.feedback && payload.feedback->packing_slack) size += 2;
  if (payload.refuses_frame_packets) size += 1;
  if (payload.has_full_sequences) size += 5 * payload.frames.size();
  if (payload.acknowledgement) size += 10;
  size += 10;
  if (!payload.responses.empty() || payload.link_asymmetry != LinkAsymmetry{}) size += 6;
  if (!payload.clock_report.empty())
    size += estimate_clock_report_size(payload.clock_report.size());
  size += payload.candidate_set.size() + payload.call_list.size() + 4;
  for (const VoiceFrame& frame : payload.frames) size += estimate_frame_size(frame.payload.size());
  return size;
}

void encode_realtime_payload(const RealtimePayload& payload, ByteWriter& writer) {
  writer.write(to_underlying(payload.sender_link) << kTimestampBits |
                   payload.timestamp % (1 << kTimestampBits),
               kRealtimePrefixSize);
  writer.write_varint(get_presence_mask(payload));
  if (payload.challenge) writer.write(*payload.challenge);
  if (!payload.responses.empty()) writer.write(payload.responses.size(), 1);
  for (const ChallengeResponse& response : payload.responses) {
    writer.write(response.token);
    writer.write(response.delay / milliseconds(1), 1);
  }
  if (payload.feedback) encode_feedback(*payload.feedback, writer);
  if (payload.acknowledgement) {
    writer.write_varint(payload.acknowledgement->candidate_version);
    writer.write_varint(payload.acknowledgement->call_version);
  }
  if (!payload.candidate_set.empty()) writer.write_sized_bytes(payload.candidate_set);
  if (!payload.call_list.empty()) writer.write_sized_bytes(payload.call_list);
  if (payload.link_asymmetry != LinkAsymmetry{}) {
    writer.write_varint(payload.link_asymmetry.max_uplink_excess.count());
    writer.write_varint(payload.link_asymmetry.max_downlink_excess.count());
  }
  if (payload.clock_epoch != 0) writer.write_varint(payload.clock_epoch);
  if (!payload.clock_report.empty()) encode_clock_report(payload.clock_report, writer);
  for (const VoiceFrame& frame : payload.frames) {
    encode_frame(frame, payload.has_full_sequences, &frame == &payload.frames.back(), writer);
  }
}

std::optional<RealtimePayload> decode_realtime_payload(ByteView encoded) {
  ByteReader reader(encoded);
  const auto prefix = reader.read<std::uint32_t>(kRealtimePrefixSize);
  const std::uint64_t mask = reader.read_varint();
  const auto has_field = [mask](Field field) { return (mask & field) != 0; };

  std::optional<RealtimePayload> payload(std::in_place);
  payload->sender_link = static_cast<LinkId>(prefix >> kTimestampBits);
  payload->timestamp = prefix % (1 << kTimestampBits);
  payload->requests_feedback = has_field(kRequestsFeedback);
  payload->precedes_pair = has_field(kPrecedesPair);
  payload->is_urgent = has_field(kIsUrgent);
  payload->requests_challenge = has_field(kRequestsChallenge);
  payload->closes_connection = has_field(kClosesConnection);
  payload->has_full_sequences = has_field(kHasFullSequences);
  payload->requests_clock_report = has_field(kRequestsClockReport);
  payload->refuses_frame_packets = has_field(kRefusesFramePackets);
  if (has_field(kChallenge)) payload->challenge = reader.read<ChallengeToken>();
  if (has_field(kResponses)) decode_responses(reader, *payload);
  if (has_field(kFeedback)) payload->feedback = decode_feedback(reader, mask);
  if (has_field(kAcknowledgement)) {
    payload->acknowledgement = {
        .candidate_version = static_cast<std::uint32_t>(reader.read_varint()),
        .call_version = static_cast<std::uint32_t>(reader.read_varint())};
  }
  if (has_field(kCandidateSet)) payload->candidate_set = reader.read_sized_bytes(encoded.size());
  if (has_field(kCallList)) payload->call_list = reader.read_sized_bytes(encoded.size());
  if (has_field(kLinkAsymmetry)) {
    payload->link_asymmetry = {LinkAsymmetry::Milliseconds(reader.read_varint()),
                               LinkAsymmetry::Milliseconds(reader.read_varint())};
  }
  if (has_field(kClockEpoch)) payload->clock_epoch = reader.read_varint();
  if (has_field(kClockReport)) payload->clock_report = decode_clock_report(reader);
  for (int count = std::popcount(mask >> kKnownFieldCount); count > 0; --count) {
    std::ignore = reader.read_sized_bytes(encoded.size());
  }
  if (has_field(kFrames)) decode_frames(reader, *payload);
  if (!reader.is_complete()) payload.reset();
  return payload;
}

}  // namespace roamlink
