#pragma once
#include <cstddef>
#include <optional>

#include "base/time_util.h"

namespace roamlink {

/// The rate that files may take of a link that voice uses too. Files yield to single delayed
/// packets, and thus before voice does.
class FileAllowance {
 public:
  /// 2 kbit/s keeps a transfer alive.
  static constexpr double kMinBytesPerS = 250;

  /// Records a sent packet. The allowance grows only while it is used, and only if `may_grow`.
  void record_bytes(std::size_t size, bool may_grow, TimePoint now);
  /// Applies a delayed packet, or with `has_queue` several. Returns whether the allowance fell.
  bool decrease_rate(bool has_queue, TimePoint now);
  /// Applies a packet that met no delay. Soon after a queue, half of the rate before it returns.
  void restore_rate(TimePoint now);
  void restart_rate(TimePoint now);
  void lift_limit() { decrease_time_ = kDistantPast; }
  /// Returns nothing while files are unlimited.
  [[nodiscard]] std::optional<double> get_bytes_per_s(TimePoint now) const;

 private:
  [[nodiscard]] double get_sent_bytes_per_s(TimePoint now) const;

  double bytes_per_s_ = 0;
  double restored_bytes_per_s_ = 0;  ///< 0 unless the allowance is to return to it.
  TimePoint decrease_time_ = kDistantPast;
  double growth_duration_s_ = 0;  ///< Since `decrease_time_`.
  double sent_bytes_per_s_ = 0;   ///< An exponential average, at `send_time_`.
  TimePoint send_time_ = kDistantPast;
};

}  // namespace roamlink
