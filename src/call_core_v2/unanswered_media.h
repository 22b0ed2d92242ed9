#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/time_util.h"
#include "wire/hop_messages.h"

namespace roamlink::v2 {

/// How long media to one destination may go unanswered (P1).
inline constexpr Duration kUnansweredMediaLimit = 300ms;
/// Twice the longest one-way delay with which a frame meets the default deadline.
inline constexpr Duration kMaxVoiceRtt = 220ms;

/// The media to one destination that no answer has followed.
class UnansweredMedia {
 public:
  [[nodiscard]] bool is_empty() const { return first_time_ == kNever; }
  /// Returns a lower bound of the oldest send time, or `kNever`.
  [[nodiscard]] TimePoint get_first_time() const { return first_time_; }
  [[nodiscard]] TimePoint get_last_time() const { return last_time_; }
  /// Returns when media must stop on a path whose least RTT is `base_rtt`, or `kNever`.
  [[nodiscard]] TimePoint get_end_time(Duration base_rtt) const;

  /// `allows_long_timeout` is set for files, and for calls with more than the default deadline.
  void record_media(TimePoint now, bool allows_long_timeout = false);
  /// Records the answer to a packet of `send_time`. Later media counts as sent at that time.
  void record_answer(TimePoint send_time);

 private:
  TimePoint first_time_ = kNever;
  TimePoint last_time_ = kDistantPast;
  TimePoint strict_time_ = kDistantPast;  ///< Of the last media without the long timeout.
};

/// The unanswered media to each link of the peer, over all paths, for handovers. Without them,
/// every relay would give the new owner of an address its own 300 ms.
///
/// An answer at a host address does not vouch for the link's public address, and no direct answer
/// vouches for the address that a relay has, so each of the three is recorded apart.
class MediaLedger {
 public:
  struct Destination {
    LinkId link{};
    bool is_public = false;
  };

  void record_direct_media(Destination destination, TimePoint now);
  void record_relayed_media(LinkId link, ServerId relay, TimePoint now);
  void record_answer(Destination destination, TimePoint send_time);
  /// Makes every relay wait for a recent answer of `link`.
  void suspend_link(LinkId link, TimePoint now);
  /// Applies what `relay` knew of the links when the packet of `send_time` arrived. It knew the
  /// media of other paths only up to `handover_time`, so it cannot vouch for a link with later
  /// media.
  void record_report(ServerId relay, const Handover& unanswered, TimePoint send_time,
                     TimePoint handover_time);

  /// Returns what `relay` must be told, if other paths have had unanswered media after
  /// `handover_time`. The packet with it takes `transit_time` to the relay.
  [[nodiscard]] std::optional<Handover> make_handover(ServerId relay, TimePoint handover_time,
                                                      Duration transit_time, TimePoint now) const;

 private:
  struct Record {
    LinkId link{};
    std::optional<ServerId> last_relay;
    TimePoint other_relay_time = kDistantPast;  ///< Of the last media through another relay.
    UnansweredMedia host_media;
    UnansweredMedia public_media;
    UnansweredMedia relayed_media;

    /// Returns the oldest send time of the unanswered media, if some that was sent after `time` has
    /// not crossed `relay`. Otherwise, returns `kNever`.
    [[nodiscard]] TimePoint get_other_time(ServerId relay, TimePoint time) const;
    [[nodiscard]] bool has_other_relay(ServerId relay, TimePoint time) const;
  };

  Record& ensure_record(LinkId link);
  void remove_empty_records();

  std::vector<Record> records_;  ///< Only of links with unanswered media.
};

}  // namespace roamlink::v2
