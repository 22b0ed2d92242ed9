#include "audio/playout_history.h"

#include <algorithm>
#include <string_view>

#include "audio/sample_format.h"
#include "wire/byte_io.h"

namespace roamlink {
namespace {

std::size_t hash_packet(ByteView packet) {
  return std::hash<std::string_view>()(as_string_view(packet));
}

}  // namespace

void PlayoutHistory::add_frame(const EncodedFrame& frame) {
  if (!records_.empty() && frame.sequence <= records_.back().sequence) {
    *this = {};
  }
  const std::uint64_t next_sequence = records_.empty() ? 0 : records_.back().sequence + 1;
  records_.push_back({frame.sequence, frame.sequence - next_sequence, frame.submit_time,
                      hash_packet(frame.packet)});
  while (frame.submit_time - records_.front().submit_time > kMaxFrameDeadline + kFrameDuration) {
    records_.pop_front();
  }
}

void PlayoutHistory::add_common_frame(std::uint64_t sequence, CallId other_call,
                                      std::uint64_t other_sequence) {
  sequence_offsets_[other_call] = sequence - other_sequence;
}

std::optional<std::uint64_t> PlayoutHistory::convert_sequence(CallId other_call,
                                                              const EncodedFrame& frame) const {
  const auto entry = sequence_offsets_.find(other_call);
  return entry != sequence_offsets_.end() ? std::optional(frame.sequence + entry->second)
                                          : std::nullopt;
}

std::optional<std::uint64_t> PlayoutHistory::find_copy(CallId other_call,
                                                       const EncodedFrame& frame) const {
  const std::size_t packet_hash = hash_packet(frame.packet);
  // The estimate of the peer's clock may have changed since the first copy arrived.
  const std::optional<std::uint64_t> sequence = convert_sequence(other_call, frame);
  const auto record = std::ranges::find_if(records_, [&](const Record& each) {
    return each.packet_hash == packet_hash &&
           (each.sequence == sequence ||
            std::chrono::abs(each.submit_time - frame.submit_time) < kMaxCopyTimeError);
  });
  return record != records_.end() ? std::optional(record->sequence) : std::nullopt;
}

bool PlayoutHistory::has_skipped(CallId other_call, const EncodedFrame& frame) const {
  const std::optional<std::uint64_t> sequence = convert_sequence(other_call, frame);
  if (!sequence) {
    return false;
  }
  const auto successor = std::ranges::upper_bound(records_, *sequence, {}, &Record::sequence);
  return successor != records_.end() &&
         successor->sequence - *sequence <= successor->skipped_count &&
         frame.submit_time < successor->submit_time + kMaxCopyTimeError;
}

std::optional<TimePoint> PlayoutHistory::get_last_submit_time() const {
  return records_.empty() ? std::nullopt : std::optional(records_.back().submit_time);
}

}  // namespace roamlink
