#pragma once

#include <absl/container/flat_hash_map.h>

#include "sim/record/run_record.h"

namespace roamlink::sim {

/// Tells copies and retransmissions of frames from first transmissions, without decrypting them: a
/// voice datagram is a copy if its application submitted no frame since the connection's last one.
class CopyDetector {
 public:
  CopyDetector(const World& world, const RunRecord& record) : world_(world), record_(record) {}

  /// Call it for each datagram that a phone sends, in order, on that phone's thread.
  [[nodiscard]] bool detect_copy(const DatagramOrigin& origin);

 private:
  struct SentFrames {
    std::vector<Index> streams;  ///< Those to the phone that chose the connection id.
    std::size_t frame_count = 0;
  };

  const World& world_;
  const RunRecord& record_;
  absl::flat_hash_map<std::pair<Index, ConnectionId>, SentFrames> connections_;
};

}  // namespace roamlink::sim
