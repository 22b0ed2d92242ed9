#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/ids.h"
#include "clock/offset_filter.h"
#include "wire/clock_report.h"

namespace roamlink {

/// What one round trip to a server shows of a link.
struct LinkDelays {
  /// The RTT without queues, if it is not the lowest one: that included a queue, or both directions
  /// have been slower for seconds.
  std::optional<Duration> base_rtt;
  Duration min_downlink_queue{};
  LinkAsymmetry asymmetry;  ///< Without jitter.
};

/// The offsets from a device's monotonic clock to the clocks that its peers may know too: those of
/// its home servers, the pool's common time if the servers state error bounds, and a time
/// reference.
///
/// The offsets outlast links and connections, so a call that starts behind a queue is judged by the
/// round trips from before that queue. Performs no I/O and reads no clock.
class DeviceClock {
 public:
  struct Offset {
    ClockSource source{};
    OffsetEstimate estimate;  ///< The source's time minus the local time.
  };
  using Offsets = absl::InlinedVector<Offset, kMaxClockReadingCount>;

  /// Records the answer of `server` to a request that was sent at `send_time`. `route` is equal for
  /// requests over the same link and network. Returns `std::nullopt` if the round trip spans a
  /// discontinuity.
  std::optional<LinkDelays> add_sample(ServerId server, std::uint64_t route, TimePoint send_time,
                                       const ServerTime& time, TimePoint now);
  /// Records that UTC was within `max_error` of `utc_time` at `now`. Returns false, and discards
  /// the reference, if that contradicts the round trips to synchronized servers.
  [[nodiscard]] bool set_reference(Duration utc_time, Duration max_error, TimePoint now);
  /// Discards all offsets, because the local clock has gained or lost an unknown time.
  void handle_discontinuity(TimePoint now);
  /// Counts a reference that has contradicted the round trips of a connection.
  void record_reference_conflict() { ++reference_conflict_count_; }

  [[nodiscard]] Offsets get_offsets(TimePoint now) const;
  /// Returns the offsets that a peer with the home servers `peer_servers` may know too, for a
  /// packet whose timestamp is that of `now`.
  [[nodiscard]] ClockReport make_report(std::span<const ServerId> peer_servers,
                                        TimePoint now) const;
  /// Changes with every sample.
  [[nodiscard]] std::uint32_t get_sample_count() const { return sample_count_; }
  /// Changes when earlier reports lack the reference, or are wrong by more than jitter.
  [[nodiscard]] std::uint32_t get_revision() const { return revision_; }
  [[nodiscard]] std::uint64_t get_reference_conflict_count() const {
    return reference_conflict_count_;
  }
  /// Returns the current error bound of the reference, or `std::nullopt` if there is none.
  [[nodiscard]] std::optional<Duration> get_reference_error(TimePoint now) const;

 private:
  /// A longer base delay of a link counts only once its RTT recurs.
  static constexpr Duration kMaxUndoubtedDelay = 25ms;

  /// A round trip without a queue.
  struct IdleSample {
    std::uint64_t route = 0;
    TimePoint time;
    Duration offset{};
  };

  struct Server {
    ServerId id{};
    OffsetFilter filter{kMaxUndoubtedDelay, Duration{}};
    std::optional<Duration> max_error;
    TimePoint sample_time;
    TimePoint step_time = kDistantPast;
    /// The highest likely lower bound since the last change of `revision_`. Peers rely on it.
    std::optional<Duration> reported_lower;
    std::optional<IdleSample> drift_origin;

    void update_drift(const IdleSample& sample);
  };

  Server& ensure_server(ServerId id);
  /// Records that the offset to `server` has stepped.
  void handle_step(Server& server, TimePoint now);
  /// Returns `std::nullopt` unless two servers state an error bound.
  [[nodiscard]] std::optional<OffsetEstimate> get_pool_offset(TimePoint now) const;
  [[nodiscard]] std::optional<OffsetEstimate> get_reference_offset(TimePoint now) const;
  void record_change(const std::optional<OffsetEstimate>& before, const OffsetEstimate& after);

  std::vector<Server> servers_;
  std::optional<OffsetRange> reference_;
  TimePoint reference_time_;
  TimePoint discontinuity_time_ = kDistantPast;
  std::uint32_t sample_count_ = 0;
  std::uint32_t revision_ = 0;
  std::uint64_t reference_conflict_count_ = 0;
};

}  // namespace roamlink
