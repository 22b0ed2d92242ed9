#pragma once

#include <optional>

#include "call_core/internal/hop_baseline.h"

namespace roamlink::call_core {

/// A link report that must be sent now.
struct DueReport {
  ServerId relay{};
  HopTime echo{};
  Duration echo_age{};
  bool is_overdue = false;
  bool uses_own_link = true;
  bool uses_other_link = false;  ///< If the device has none, the own link takes its place.
};

/// The packets that one home relay sends to one local link, and the link reports that answer them.
class RelayStream {
 public:
  /// A stream without media for this long has ended; the relay starts the next one on two links.
  static constexpr Duration kIdleTimeout = 400ms;

  enum class Content : std::uint8_t { kControl, kFile, kVoice };

  struct Arrival {
    Duration extra_delay{};
    std::size_t sent_count = 0;  ///< How many packets the relay has sent since the previous one.
  };

  explicit RelayStream(ServerId relay) : relay_(relay) {}

  [[nodiscard]] ServerId get_relay() const { return relay_; }
  [[nodiscard]] TimePoint get_arrival_time() const { return arrival_time_; }
  [[nodiscard]] bool is_active(TimePoint now) const { return now - media_time_ < kIdleTimeout; }

  /// `limit` is that of the link's downlink.
  Arrival handle_trailer(const HopTrailer& trailer, Content content, const LinkLimit& limit,
                         TimePoint now);
  void restart_baseline() { baseline_.restart_baseline(); }
  /// See `HopBaseline::limit_delay`.
  void limit_delay(Duration max_delay, TimePoint now) { baseline_.limit_delay(max_delay, now); }

  /// Makes the stream overdue at `time`, unless voice arrives before. `kNever` cancels that.
  void set_overdue_time(TimePoint time) { overdue_time_ = time; }
  /// Returns true once when the stream has become overdue, and schedules the reports that say so.
  [[nodiscard]] bool poll_overdue(TimePoint now);

  /// Schedules a report soon, because its content has changed. An idle stream needs none.
  void request_report(TimePoint now);
  /// Without a working standby, the relay cannot fail over, so one report says that voice is
  /// overdue.
  [[nodiscard]] std::optional<DueReport> poll_report(bool has_standby, TimePoint now);
  [[nodiscard]] TimePoint get_report_time() const { return report_time_; }
  [[nodiscard]] TimePoint get_overdue_time() const { return overdue_time_; }

 private:
  [[nodiscard]] std::size_t count_sent_packets(const HopTrailer& trailer, TimePoint now);

  ServerId relay_;
  HopBaseline baseline_;
  HopTime echo_{};          ///< Of the trailer that arrived last.
  std::uint8_t count_ = 0;  ///< Of the trailer that was sent last.
  HopTime count_time_{};    ///< Of that trailer.
  /// How many reports have said that the stream is overdue. Absent unless it is.
  std::optional<std::uint8_t> overdue_report_count_;
  TimePoint arrival_time_ = kDistantPast;
  TimePoint media_time_ = kDistantPast;
  TimePoint overdue_time_ = kNever;
  TimePoint report_time_ = kNever;
  TimePoint last_report_time_ = kDistantPast;
};

}  // namespace roamlink::call_core
