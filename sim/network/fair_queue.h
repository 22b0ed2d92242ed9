#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <set>

#include "sim/network/datagram.h"

namespace roamlink::sim {

/// One FIFO for each device, served in equal shares of bytes (start-time fair queueing).
class FairQueue {
 public:
  struct Entry {
    DatagramPointer datagram;
    const LinkEpoch* epoch = nullptr;  ///< Of the device's link at `entry_time`.
    RunTime entry_time{};
  };

  [[nodiscard]] bool is_empty() const { return start_tags_.empty(); }
  [[nodiscard]] std::size_t get_queued_bytes(Index device) const;
  void push_entry(Index device, Entry entry);
  /// Precondition for both: the queue is not empty.
  [[nodiscard]] const Entry& get_next_entry() const;
  /// An entry that is not `is_served` costs its device none of its share.
  [[nodiscard]] Entry pop_entry(bool is_served);

 private:
  struct DeviceQueue {
    std::deque<Entry> entries;
    std::size_t queued_bytes = 0;
    std::uint64_t finish_tag = 0;  ///< Of the last entry served.
  };

  absl::flat_hash_map<Index, DeviceQueue> devices_;
  std::set<std::pair<std::uint64_t, Index>> start_tags_;  ///< Of each device that has entries.
  std::uint64_t virtual_time_ = 0;                        ///< In bytes, as all tags are.
};

}  // namespace roamlink::sim
