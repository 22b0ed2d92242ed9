#pragma once

#include <array>
#include <functional>
#include <optional>
#include <utility>

#include "clock/peer_clock.h"
#include "crypto/random_sources.h"

namespace roamlink {

/// How the clocks of the two phones' home servers are related.
enum class PoolKind : std::uint8_t {
  kCommonServers,  ///< The same three servers, with arbitrary clocks.
  kSynchronized,   ///< Six servers that state an error of 1 ms.
  kUnrelated,      ///< Six servers with arbitrary clocks.
  kAbsent,
};

/// A queue as a function of the true time.
using QueueFunction = std::function<Duration(Duration)>;

inline QueueFunction make_constant_queue(Duration delay) {
  return [delay](Duration) { return delay; };
}

/// Returns a queue that rises and falls between `low` and `high` by 100 ms per second.
inline QueueFunction make_oscillating_queue(Duration low, Duration high) {
  return [=](Duration time) {
    const Duration range = high - low;
    return low + std::chrono::abs(time / 10 % (2 * range) - range);
  };
}

struct ModelPhone {
  Duration offset{};
  std::int64_t drift_ppm = 0;
  Duration link_delay = 25ms;
  QueueFunction uplink_queue = make_constant_queue({});
  QueueFunction downlink_queue = make_constant_queue({});
  /// If set, the phone gets a reference with this error at each probe.
  std::optional<Duration> reference_error;
  Duration max_reference_error = 1ms;
  std::uint64_t link_route = 0;
  Duration lowest_rtt = Duration::max();
  LinkDelays delays;
  DeviceClock clock;

  [[nodiscard]] TimePoint read_clock(Duration time) const {
    return TimePoint(time + offset + time / 1'000'000 * drift_ppm);
  }
  /// Attaches to another network. The queues stay.
  void replace_link(Duration delay) {
    link_delay = delay;
    ++link_route;
    lowest_rtt = Duration::max();
  }
  void remove_queues() { uplink_queue = downlink_queue = make_constant_queue({}); }
};

struct FrameCounts {
  int late_count = 0;  ///< Delivered after the deadline.
  int dropped_count = 0;
  int round_trip_count = 0;
  Duration max_lateness{};
};

/// A speaker, a silent listener and their home servers, on the true clock. Each packet has up to
/// 4 ms of jitter. The listener has regular round trips, and one whenever its clock asks.
class CallModel {
 public:
  static constexpr Duration kDeadline = 110ms;
  static constexpr Duration kFrameInterval = 20ms;

  explicit CallModel(PoolKind pool_kind) : pool_kind_(pool_kind) {}

  /// Passes `duration` without a connection.
  void run_idle(Duration duration) {
    for (const Duration end_time = time_ + duration; time_ < end_time;) {
      probe_servers();
      time_ = std::min(time_ + 20s, end_time);
    }
  }

  /// Connects if necessary, and sends frames for `duration`.
  FrameCounts run_call(Duration duration) {
    if (!peer_clock_) peer_clock_.emplace(listener.clock, listener.read_clock(time_ - 1s));
    FrameCounts counts;
    for (const Duration end_time = time_ + duration; time_ < end_time; time_ += kFrameInterval) {
      if (time_ - probe_time_ >= 4s || speaker.lowest_rtt == Duration::max() ||
          listener.lowest_rtt == Duration::max()) {
        probe_servers();
      }
      receive_frame(counts);
    }
    return counts;
  }

  /// Suspends `phone` for no time, after which its clock has gained `step`.
  void suspend_phone(ModelPhone& phone, Duration step) {
    phone.offset += step;
    phone.clock.handle_discontinuity(phone.read_clock(time_));
    if (peer_clock_ && &phone == &listener) {
      peer_clock_->handle_local_discontinuity(phone.read_clock(time_));
    } else if (peer_clock_) {
      peer_clock_->handle_peer_discontinuity();
    }
    probe_time_ = time_ - 3500ms;
  }

  [[nodiscard]] const PeerClock& get_peer_clock() const { return peer_clock_.value(); }
  [[nodiscard]] Duration get_time() const { return time_; }

  ModelPhone speaker{.offset = 7654321ms};
  ModelPhone listener{.offset = 12345ms};
  Duration pool_distance = 1ms;
  bool is_direct = false;
  Duration core_delay{};  ///< Of the call in each direction. No round trip to a server has it.
  bool is_pool_reachable = true;
  Duration round_trip_interval = 4s;
  /// If set, frames have their submit time as their timestamp, wait for up to this long, and take a
  /// route that no answer takes.
  std::optional<Duration> max_frame_wait;
  /// Added to the clocks of the speaker's three servers, and then the listener's.
  std::array<Duration, 6> server_errors{};

 private:
  /// Includes the servers that only the speaker has, which the listener then ignores.
  static constexpr std::array kListenerServers{ServerId{0}, ServerId{1}, ServerId{2}};

  Duration draw_jitter() { return random_() % 4000 * 1us; }

  [[nodiscard]] ServerTime read_server_clock(std::size_t index, Duration time) const {
    const Duration true_time = time + server_errors.at(index);
    if (pool_kind_ == PoolKind::kSynchronized) return {true_time, 1ms};
    return {true_time + static_cast<std::int64_t>(index + 1) * 1234567ms};
  }

  void probe_servers() {
    probe_time_ = time_;
    for (ModelPhone* phone : {&speaker, &listener}) {
      const bool has_own_servers = phone == &listener && pool_kind_ != PoolKind::kCommonServers;
      const std::size_t first_index = has_own_servers ? 3 : 0;
      for (std::size_t index = first_index;
           index < first_index + 3 && pool_kind_ != PoolKind::kAbsent && is_pool_reachable; ++index)
        probe_server(*phone, index);
      if (phone->reference_error) {
        std::ignore = phone->clock.set_reference(
            time_ + *phone->reference_error, phone->max_reference_error, phone->read_clock(time_));
      }
    }
  }

  void probe_server(ModelPhone& phone, std::size_t index) {
    const Duration base_delay = phone.link_delay + pool_distance;
    const Duration answer_time = time_ - base_delay - phone.downlink_queue(time_) - draw_jitter();
    const Duration send_time = answer_time - base_delay - phone.uplink_queue(time_) - draw_jitter();
    phone.lowest_rtt = std::min(phone.lowest_rtt, time_ - send_time);
    phone.delays =
        phone.clock
            .add_sample(static_cast<ServerId>(index), phone.link_route, phone.read_clock(send_time),
                        read_server_clock(index, answer_time), phone.read_clock(time_))
            .value_or(phone.delays);
  }

  Duration draw_delay(const ModelPhone& source, const ModelPhone& target) {
    return source.link_delay + source.uplink_queue(time_) + target.link_delay +
           target.downlink_queue(time_) + (is_direct ? Duration{} : 2 * pool_distance) +
           core_delay + draw_jitter();
  }

  [[nodiscard]] RouteBaseline get_baseline() const {
    RouteBaseline baseline{
        .route = speaker.link_route << 32 | listener.link_route,
        .max_inbound_excess = Duration(speaker.delays.asymmetry.max_uplink_excess) +
                              listener.delays.asymmetry.max_downlink_excess,
        .max_outbound_excess = Duration(listener.delays.asymmetry.max_uplink_excess) +
                               speaker.delays.asymmetry.max_downlink_excess};
    if (speaker.lowest_rtt != Duration::max() && listener.lowest_rtt != Duration::max()) {
      baseline.may_be_longer = pool_kind_ != PoolKind::kCommonServers;
      baseline.may_be_shorter = is_direct;
      baseline.max_base_delay = (speaker.delays.base_rtt.value_or(speaker.lowest_rtt) +
                                 listener.delays.base_rtt.value_or(listener.lowest_rtt)) /
                                2;
    }
    return baseline;
  }

  void receive_frame(FrameCounts& counts) {
    PeerClock& clock = peer_clock_.value();
    const TimePoint now = listener.read_clock(time_);
    // A new path is challenged.
    const std::uint64_t route = get_baseline().route;
    if (std::exchange(route_, route) != route) request_time_ = std::min(request_time_, time_);
    Duration delay = draw_delay(speaker, listener);
    const Duration rtt = delay + draw_delay(listener, speaker);
    const bool has_answer =
        time_ >= std::min(request_time_ + rtt, round_trip_time_ + round_trip_interval);
    const bool has_new_report =
        std::exchange(revision_, speaker.clock.get_revision()) != speaker.clock.get_revision();
    const bool is_bare_frame = max_frame_wait && !has_answer && !has_new_report;
    if (is_bare_frame) delay += *max_frame_wait * static_cast<int>(random_() % 101) / 100;
    const TimePoint speaker_time = speaker.read_clock(time_ - delay);
    const PeerTime send_time =
        clock.record_inbound(PeerClock::make_timestamp(speaker_time) % (1 << kTimestampBits), now,
                             is_bare_frame ? UINT64_MAX : route);
    if (has_new_report || (has_answer && clock.needs_report(now))) {
      Bytes bytes(estimate_clock_report_size(kMaxClockReadingCount));
      ByteWriter writer(bytes);
      encode_clock_report(speaker.clock.make_report(kListenerServers, speaker_time), writer);
      ByteReader reader(writer.get_written());
      clock.record_report(decode_clock_report(reader));
    }
    if (has_answer) {
      clock.record_outbound(listener.read_clock(time_ - rtt), send_time, get_baseline());
      round_trip_time_ = time_;
      request_time_ = time_ + 1h;
      ++counts.round_trip_count;
    }
    const Duration slack =
        clock.to_local_time(send_time) + kDeadline - clock.get_deadline_margin() - now;
    if (slack < Duration{}) {
      ++counts.dropped_count;
    } else if (delay > kDeadline) {
      ++counts.late_count;
      counts.max_lateness = std::max(counts.max_lateness, delay - kDeadline);
    }
    if (clock.needs_round_trip(slack)) request_time_ = std::min(request_time_, time_);
  }

  PoolKind pool_kind_;
  SeededRandom random_{3};
  Duration time_ = 1000s;
  Duration probe_time_{};
  Duration request_time_ = time_ + 1h;
  Duration round_trip_time_{};
  std::uint32_t revision_ = 0;
  std::uint64_t route_ = 0;
  std::optional<PeerClock> peer_clock_;
};

}  // namespace roamlink
