#pragma once

#include <cstdint>
#include <optional>

#include "base/lease_rtt.h"
#include "base/time_util.h"
#include "wire/hop_messages.h"

namespace roamlink {

/// The values of `BindRequest::link_rank`.
enum class LinkRank : std::uint8_t { kPreferred, kStandby, kOther, kLastResort };

[[nodiscard]] constexpr LinkMask get_link_bit(LinkId link) {
  return static_cast<LinkMask>(1U << to_underlying(link));
}

/// A speaker's unanswered media on other paths to the listener, on the relay's clock.
struct HandoverRecord {
  /// The unanswered media to these links is older than any limit.
  LinkMask suspended_links = 0;
  /// The send time of the oldest unanswered media to the other links.
  TimePoint unanswered_time = kNever;
  /// An answer to anything that was sent from this time on ends the record for that link.
  TimePoint receive_time = kDistantPast;
};

/// What a sender asks of the delivery of its packet.
struct Delivery {
  /// The time to the sender's next voice packet, or zero for none. If absent, it is estimated.
  std::optional<Duration> interval;
  FlowOptions options;
  LinkId link{};  ///< For a packet outside PacketSpace::kRealtime.
  HandoverRecord handover;
  /// Set by the Downlink: the unanswered media of the listener's links that may share an address.
  HandoverRecord shared_media{};
};

/// Longer than a usual round trip, so that one proof answers a burst of packets.
inline constexpr Duration kProofRequestInterval = 100ms;

/// What a relay knows of the hop to a binding: which media the device has
/// answered, and which requests for an answer are outstanding. All times are on the relay's clock.
class HopLink {
 public:
  static constexpr Duration kUnansweredTimeout = kUnansweredMediaLimit;

  /// Records an accepted proof. With `is_new_address`, earlier media and round trips are discarded.
  void record_proof(TimePoint cookie_time, bool is_new_address, TimePoint now);
  /// Applies `BindRequest::base_rtt`. The device measures it also while no media flows.
  void set_reported_rtt(Duration base_rtt, TimePoint now);
  /// Applies an authentic `report`. Returns false, and changes nothing, unless it is the newest.
  bool accept_report(const LinkReport& report, TimePoint now);

  /// Records a packet that is sent at `now`, and returns its trailer.
  HopTrailer record_packet(bool has_media, bool requests_report, Duration interval, TimePoint now);

  [[nodiscard]] bool has_unanswered_media() const { return unanswered_time_ != kNever; }
  /// Returns whether media went unanswered at an earlier address that other relays may still use.
  [[nodiscard]] bool has_unanswered_former_address(TimePoint now) const;
  /// Returns the send time of the oldest media that is unanswered here or in `handover`, or kNever.
  [[nodiscard]] TimePoint get_unanswered_time(LinkId link, const HandoverRecord& handover) const;
  /// Makes the unanswered media count for every link to which `record` is applied.
  void share_unanswered_media(HandoverRecord& record) const;
  [[nodiscard]] const LeaseRtt& get_lease_rtt() const { return lease_rtt_; }
  /// Returns the latest send time up to which the device has answered.
  [[nodiscard]] TimePoint get_answer_time() const { return answer_time_; }

  /// Returns whether an answer must be requested at `time` to arrive before `expiry_time`, with
  /// time for one more request.
  [[nodiscard]] bool is_answer_due(TimePoint expiry_time, TimePoint time) const;
  /// Returns whether the next media must request a report, given that one `is_due` or not.
  /// `interval` is the time until the media after that.
  [[nodiscard]] bool needs_report(bool is_due, LimitExtension extension, Duration interval,
                                  TimePoint now) const;
  [[nodiscard]] bool has_report_timed_out(TimePoint now) const;
  /// Returns by how much the latest round trip exceeded the base RTT.
  [[nodiscard]] Duration get_extra_rtt() const { return latest_rtt_ - base_rtt_; }
  /// Returns whether the latest round trip was too fast to have met a queue of `queue_delay`.
  [[nodiscard]] bool contradicts_queue(Duration queue_delay) const;
  /// Returns false if the last proof request is too recent for another.
  bool try_start_proof_request(TimePoint now);

  /// The last report says that a packet on this link is overdue.
  [[nodiscard]] bool is_overdue() const { return is_overdue_; }

  void set_rank(LinkRank rank, TimePoint now);
  [[nodiscard]] LinkRank get_rank() const { return rank_; }
  /// Of two links with one rank, the one that got it last is better.
  [[nodiscard]] bool is_better_than(const HopLink& other) const;

 private:
  [[nodiscard]] Duration get_queue_delay() const { return latest_rtt_ - base_rtt_; }
  /// The device has received, at the bound address, a datagram that was sent at `send_time`.
  void record_answer(TimePoint send_time);
  void record_rtt(Duration rtt, TimePoint now);

  /// Until the first report. It only times the requests.
  static constexpr Duration kInitialRtt = 80ms;

  TimePoint answer_time_ = kDistantPast;
  TimePoint unanswered_time_ = kNever;
  TimePoint unanswered_move_time_ = kDistantPast;  ///< Of the last move with unanswered media.
  TimePoint last_media_time_ = kDistantPast;
  TimePoint last_packet_time_ = kDistantPast;
  TimePoint first_request_time_ = kNever;  ///< Of the unanswered requests for a report.
  TimePoint last_request_time_ = kDistantPast;
  TimePoint proof_request_time_ = kDistantPast;
  Duration base_rtt_ = kInitialRtt;
  Duration latest_rtt_ = kInitialRtt;
  Duration min_rtt_ = Duration::max();  ///< Unlike `base_rtt_`, it never rises within a queue.
  TimePoint base_rtt_time_ = kDistantPast;
  LeaseRtt lease_rtt_;
  TimePoint echo_time_ = kDistantPast;
  Duration echo_age_{};
  TimePoint rank_time_ = kDistantPast;
  LinkRank rank_{};
  std::uint8_t trailer_count_ = 0;
  bool is_overdue_ = false;
};

}  // namespace roamlink
