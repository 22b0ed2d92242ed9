#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "base/ids.h"
#include "base/lease_rtt.h"
#include "base/time_util.h"
#include "roamlink/address.h"
#include "wire/hop_messages.h"

namespace roamlink::call_core {

/// How long a direct lease lasts, from the send time of its challenge. A relay's is shorter.
inline constexpr Duration kLeaseDuration = 5s;

/// The media to one destination that no answer has followed.
class UnansweredMedia {
 public:
  [[nodiscard]] bool is_empty() const { return first_time_ == kNever; }
  /// Returns a lower bound of the oldest send time, or `kNever`.
  [[nodiscard]] TimePoint get_first_time() const { return first_time_; }
  [[nodiscard]] TimePoint get_last_time() const { return last_time_; }
  /// Returns when media must stop on a path with `rtt`, or `kNever`.
  [[nodiscard]] TimePoint get_end_time(const LeaseRtt& rtt) const;

  void record_media(TimePoint now, LimitExtension extension = LimitExtension::kNone);
  /// Records the answer to a packet of `send_time`. Later media counts as sent at that time.
  void record_answer(TimePoint send_time);

 private:
  TimePoint first_time_ = kNever;
  TimePoint last_time_ = kDistantPast;
  TimePoint strict_time_ = kDistantPast;  ///< Of the last media with `LimitExtension::kNone`.
  TimePoint voice_time_ = kDistantPast;   ///< Likewise with `LimitExtension::kCurrentRtt`.
};

/// The unanswered media of one connection by destination, for handovers. Without them, every relay
/// would give the new owner of an address its own 300 ms.
///
/// An answer at one address vouches for no other, and not for the address that a relay has: the
/// link may have moved. Nor does one relay vouch for another.
class MediaLedger {
 public:
  using FarEnd = std::variant<ServerId, SocketAddress>;

  /// `link` is the peer's. `relay_delay` is the base delay to `far_end`, if that is a relay.
  /// The media may be unanswered for `limit`.
  void record_media(LinkId link, const FarEnd& far_end, TimePoint now, Duration relay_delay = {},
                    Duration limit = kUnansweredMediaLimit);
  void record_answer(const SocketAddress& address, TimePoint send_time);
  /// Makes every relay suspend each link of the peer until that link has answered something that
  /// the relay sent from `time` on. No answer to this device ends that, since it is of one link.
  void suspend_links(TimePoint time, TimePoint now) { suspension_ = Suspension{time, now}; }
  /// Applies what `relay` knew of the links when the packet of `send_time` arrived.
  void record_report(ServerId relay, const FlowReport& report, TimePoint send_time);
  /// Forgets media that is older than the proof that any relay requires.
  void remove_expired_records(TimePoint now);

  /// Returns what `relay` must be told, if other paths have had unanswered media after
  /// `handover_time`. The packet with it reaches the relay at `arrival_time`, and `relay_delay` is
  /// the base delay of that hop. Ignores the media to `excluded_address`.
  [[nodiscard]] std::optional<Handover> make_handover(
      ServerId relay, TimePoint handover_time, TimePoint arrival_time,
      const SocketAddress* excluded_address = nullptr, Duration relay_delay = {}) const;

 private:
  struct Record {
    LinkId link{};
    FarEnd far_end;
    UnansweredMedia media;
    Duration relay_delay = Duration::max();  ///< The least of all media.
    Duration limit = kUnansweredMediaLimit;  ///< Of the last media.
    /// The relay's last report said so, and thereby named every link that is suspended.
    bool is_suspended = false;
    /// The packet with the longest transit time to the relay, among those that arrived within
    /// `kUnansweredMediaLimit`.
    TimePoint slowest_send_time = kDistantPast;
    HopTime slowest_arrival{};

    /// Records an echoed packet, and returns by how much a recent one was slower.
    Duration compare_transit(TimePoint send_time, HopTime arrival);
  };

  struct Suspension {
    TimePoint min_answer_time;
    TimePoint start_time;
  };

  Record& ensure_record(LinkId link, const FarEnd& far_end);

  std::vector<Record> records_;
  std::optional<Suspension> suspension_;
};

}  // namespace roamlink::call_core
