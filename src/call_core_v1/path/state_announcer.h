#pragma once

#include <bitset>
#include <cstdint>
#include <vector>

#include "path/packet_sender.h"
#include "path/path_selector.h"
#include "wire/call_list.h"

namespace roamlink {

/// Repeats this device's candidate set and call list to one peer until it acknowledges them.
class StateAnnouncer {
 public:
  /// `candidate_version` is the version that the handshake carried.
  StateAnnouncer(const PathContext& context, PacketSender& sender, std::uint32_t candidate_version)
      : context_(context), sender_(sender) {
    handle_acknowledgement({candidate_version, 0});
  }

  void handle_candidate_change(CandidateChange change, TimePoint now);
  void set_call_list(const CallList& list, TimePoint now);
  /// While `is_withheld`, packets omit the call list.
  void set_call_list_withheld(bool is_withheld, TimePoint now);
  void handle_acknowledgement(const StateAcknowledgement& acknowledgement);
  /// Returns whether the peer has not acknowledged the newest call list.
  [[nodiscard]] bool has_new_calls() const { return call_version_ > acknowledged_.call_version; }

  /// Makes the unacknowledged call list reach the peer no later than the frames of `payload`, which
  /// the caller sends on `path` next: in the same packet if both fit every MTU, else in its own.
  void send_call_list(Path& path, RealtimePayload& payload, TimePoint now);
  /// Adds the unacknowledged call list to `payload`, which has no frames, if it fits.
  void attach_call_list(RealtimePayload& payload) const;
  /// Also adds the unacknowledged candidate set, unless it was sent a moment ago.
  void attach_state(RealtimePayload& payload, TimePoint now);

  /// Adds all unacknowledged state that fits.
  void attach_all_state(RealtimePayload& payload, TimePoint now);

  /// Sends the announcement that is due.
  void advance(const PathSelector& selector, const PathDemand& demand, TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return announce_time_; }

 private:
  [[nodiscard]] bool has_new_candidates() const;
  /// Returns whether a link has moved, and the peer's routes lead to no link that works.
  [[nodiscard]] bool is_unreachable() const;
  /// Returns whether a link works to which the peer has no route.
  [[nodiscard]] bool has_unrouted_link() const;
  [[nodiscard]] bool is_unannounced(const SupervisedLink& link) const;
  /// Encodes the candidate set, without the addresses that the peer has acknowledged.
  [[nodiscard]] ByteView encode_candidate_update();
  void schedule_announcement(TimePoint time);
  /// Returns `now`, or when to try again if a link's pacer has refused an announcement of the class
  /// kOverdue.
  [[nodiscard]] TimePoint send_announcement(const PathSelector& selector,
                                            ControlClass control_class, TimePoint now);

  const PathContext& context_;
  PacketSender& sender_;
  StateAcknowledgement acknowledged_;
  /// The links to which the peer has routes. A new network that takes such an id takes them over.
  std::bitset<kMaxLinkCount> routed_links_;
  std::uint32_t reachable_version_ = 0;  ///< The newest version with a new address.
  std::uint32_t call_version_ = 0;
  Bytes call_list_;
  bool is_call_list_withheld_ = false;
  std::vector<CallNumber> offered_numbers_;  ///< The calls that `call_list_` opens.
  bool prefers_fan_out_ = false;
  /// Alternates while the call list and the candidate set do not fit every MTU together.
  bool omits_call_list_ = false;
  TimePoint candidate_send_time_ = kDistantPast;
  TimePoint announce_time_ = kNever;
  TimePoint silent_announce_time_ = kDistantPast;  ///< The earliest, without media.
  bool is_paced_ = false;  ///< `announce_time_` is a delay that media does not wait for.
  std::uint32_t attempt_count_ = 0;
  bool has_deferred_addition_ = false;
  Bytes candidate_update_;  ///< What the last payload's `candidate_set` points to.
};

}  // namespace roamlink
