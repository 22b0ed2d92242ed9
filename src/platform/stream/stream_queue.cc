#include "platform/stream/stream_queue.h"

#include <algorithm>

#include "base/ids.h"
#include "roamlink/environment.h"

namespace roamlink {

void StreamQueue::Level::pop_entry() {
  byte_count -= entries.front().encoded.size();
  entries.pop_front();
}

void StreamQueue::push_frame(StreamChannel channel, FramePriority priority, ByteView payload,
                             TimePoint now) {
  if (payload.empty() || payload.size() > kMaxDatagramSize) return;
  Level& level = levels_.at(to_underlying(priority));
  level.entries.push_back(
      {encode_stream_frame(channel, payload), now + kMaxDelays.at(to_underlying(priority))});
  level.byte_count += level.entries.back().encoded.size();
  while (level.byte_count > kMaxByteCount || level.entries.front().expiry_time < now) {
    level.pop_entry();
  }
}

Bytes StreamQueue::pop_frames(std::size_t target_size, TimePoint now) {
  Bytes output;
  for (Level& level : levels_) {
    for (; !level.entries.empty() && output.size() < target_size; level.pop_entry()) {
      const auto& [encoded, expiry_time] = level.entries.front();
      if (now <= expiry_time) output.insert(output.end(), encoded.begin(), encoded.end());
    }
  }
  return output;
}

bool StreamQueue::is_empty() const {
  return std::ranges::all_of(levels_, [](const Level& level) { return level.entries.empty(); });
}

}  // namespace roamlink
