#include "sim/record/copy_detector.h"

#include "sim/record/phone_random.h"

namespace roamlink::sim {

bool CopyDetector::detect_copy(const DatagramOrigin& origin) {
  if (origin.traffic_class != TrafficClass::kVoice || !origin.connection_id) return false;
  const auto [entry, is_new] = connections_.try_emplace({origin.phone, *origin.connection_id});
  SentFrames& sent = entry->second;
  if (is_new) {
    for (const Index call : world_.phones[origin.phone].calls) {
      const Index stream = 2 * call + (world_.calls[call].source == origin.phone ? 0 : 1);
      if (PhoneRandom::is_chosen_by(*origin.connection_id, world_.get_receiver(stream)))
        sent.streams.push_back(stream);
    }
  }
  std::size_t frame_count = 0;
  for (const Index stream : sent.streams)
    frame_count += record_.call_ends[stream].submit_times.size();
  return std::exchange(sent.frame_count, frame_count) == frame_count;
}

}  // namespace roamlink::sim
