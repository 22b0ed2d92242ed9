#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <vector>

#include "crypto/replay_window.h"
#include "wire/fan_out.h"

namespace roamlink {

/// Accepts each fan-out request once, so that a captured one cannot make the pool send more copies.
class FanOutReplayFilter {
 public:
  /// A sender starts a stream with each process.
  static constexpr std::size_t kMaxStreamCountPerSender = 8;
  /// The filter restarts at this size, about 50 MB if each sender has two streams.
  static constexpr std::size_t kMaxSenderCount = 150'000;

  /// Precondition: `request` is authentic.
  [[nodiscard]] bool accept_request(const FanOutRequest& request) {
    if (senders_.size() >= kMaxSenderCount) senders_.clear();
    std::vector<Stream>& streams = senders_[request.sender_serial];
    auto stream = std::ranges::find(streams, request.stream, &Stream::id);
    if (stream == streams.end()) {
      if (streams.size() == kMaxStreamCountPerSender) streams.pop_back();
      stream = streams.insert(streams.begin(), Stream{request.stream});
    }
    if (!stream->window.is_fresh(request.sequence)) return false;
    stream->window.record_number(request.sequence);
    return true;
  }

 private:
  struct Stream {
    std::uint16_t id = 0;
    ReplayWindow window;
  };

  absl::flat_hash_map<std::uint32_t, std::vector<Stream>> senders_;  ///< The newest stream first.
};

}  // namespace roamlink
