#pragma once

#include <cstddef>

#include "roamlink/types.h"

namespace roamlink {

/// A time before which no datagram that is still in a set of receive queues has arrived. It needs
/// no kernel timestamps, so it also covers XDP sockets and a paused virtual machine.
class ArrivalBound {
 public:
  /// The queues are empty at `now`, and hold at most `capacity` datagrams.
  ArrivalBound(TimePoint now, std::size_t capacity)
      : capacity_(capacity), bound_(now), checkpoint_time_(now) {}

  [[nodiscard]] TimePoint get_time() const { return bound_; }

  /// Records reads that began at `start_time` and took `count` datagrams.
  void record_reads(TimePoint start_time, std::size_t count, bool has_emptied_queues) {
    read_count_ += count;
    if (!has_emptied_queues && read_count_ < capacity_) return;
    // Everything that was queued at the checkpoint has been read.
    bound_ = has_emptied_queues ? start_time : checkpoint_time_;
    checkpoint_time_ = start_time;
    read_count_ = has_emptied_queues ? 0 : count;
  }

 private:
  std::size_t capacity_;
  TimePoint bound_;
  TimePoint checkpoint_time_;
  std::size_t read_count_ = 0;  ///< Since `checkpoint_time_`.
};

}  // namespace roamlink
