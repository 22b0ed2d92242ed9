#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/ids.h"
#include "base/time_util.h"
#include "wire/realtime_payload.h"

namespace roamlink::call_core {

/// The realtime packets with media or a request that one connection has sent recently.
class PacketLog {
 public:
  enum class Fate : std::uint8_t {
    kUnknown,
    kArrived,
    kMissing,  ///< A packet with a higher number has arrived, possibly over a faster path.
    kSettled,  ///< An earlier feedback has decided.
  };
  struct Entry {
    std::uint64_t number = 0;
    TimePoint send_time;
    PathId path{};
    Fate fate{};
    bool is_copied = false;  ///< It was sent on further paths, so its arrival proves none.
    /// If the newest feedback has it: the time from the arrival to that feedback.
    std::optional<std::chrono::duration<std::uint8_t, std::milli>> age;
  };

  void record_packet(std::uint64_t number, PathId path, TimePoint now);
  /// Sets the fates by `feedback`, and returns all entries, oldest first. An entry is `kArrived`
  /// only once.
  std::span<Entry> apply_feedback(const Feedback& feedback);
  [[nodiscard]] std::optional<TimePoint> find_send_time(std::uint64_t number) const;
  void clear_packets() { entries_ = std::vector<Entry>(); }

 private:
  std::vector<Entry> entries_;
};

}  // namespace roamlink::call_core
