#pragma once

#include <deque>
#include <utility>

#include "base/lease_rtt.h"
#include "relay/hop_link.h"
#include "relay/relay_types.h"
#include "relay/send_queue.h"
#include "wire/relay_messages.h"

namespace roamlink {

/// P1 for the hop to another relay: its address in the pool map may have changed owner, so media
/// goes there only while that relay answers challenges.
class RelayLease {
 public:
  struct HeldDatagram {
    std::uint32_t sender_serial = 0;
    LimitExtension extension{};
    TimePoint arrival_time;
    Bytes payload;
  };

  /// Responses must have `shard_byte`, so that they reach the thread that owns this lease.
  RelayLease(const UdpFlow& flow, std::uint8_t shard_byte) : flow_(flow), shard_byte_(shard_byte) {}

  [[nodiscard]] const UdpFlow& get_flow() const { return flow_; }
  [[nodiscard]] std::uint8_t get_shard_byte() const { return shard_byte_; }

  /// Returns the time from which media that is sent at `now` must not leave.
  [[nodiscard]] TimePoint get_expiry_time(LimitExtension extension, TimePoint now) const {
    const TimePoint unanswered_time = std::min(hop_.get_unanswered_time({}, {}), now);
    return std::min(hop_.get_answer_time() + kMediaLeaseDuration,
                    unanswered_time + rtt_.get_limit(extension, unanswered_time));
  }
  void record_media(TimePoint now) {
    hop_.record_packet(/*has_media=*/true, /*requests_report=*/false, {}, now);
  }

  void hold_datagram(HeldDatagram datagram) {
    while (!held_.empty() &&
           (held_.size() == kMaxHeldCount ||
            datagram.arrival_time - held_.front().arrival_time > SendQueue::kMaxMediaAge)) {
      held_.pop_front();
    }
    held_.push_back(std::move(datagram));
  }
  /// Records the response to the challenge of `send_time`, and returns the held datagrams.
  [[nodiscard]] std::deque<HeldDatagram> accept_response(TimePoint send_time, TimePoint now) {
    if (send_time <= hop_.get_answer_time()) return {};
    hop_.record_proof(send_time, /*is_new_address=*/false, now);
    rtt_.add_sample(now - send_time, now);
    return std::exchange(held_, {});
  }

  /// The lease is renewed also without media, so that no talkspurt waits for it.
  [[nodiscard]] TimePoint get_challenge_time() const {
    const bool is_pressing = !held_.empty() || hop_.has_unanswered_media();
    const bool was_answering = challenge_time_ < hop_.get_answer_time() + kMediaLeaseDuration;
    return challenge_time_ +
           (is_pressing && was_answering ? kProofRequestInterval : kRenewalInterval);
  }
  void record_challenge(TimePoint now) { challenge_time_ = now; }

 private:
  /// The lease outlasts two lost challenges.
  static constexpr Duration kRenewalInterval = 1s;
  static constexpr std::size_t kMaxHeldCount = 256;

  UdpFlow flow_;
  std::uint8_t shard_byte_;
  HopLink hop_;
  LeaseRtt rtt_;
  TimePoint challenge_time_ = kDistantPast;
  std::deque<HeldDatagram> held_;  ///< Oldest first.
};

}  // namespace roamlink
