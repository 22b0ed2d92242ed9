#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <list>

#include "base/token_bucket.h"
#include "call_core/internal/link_monitor.h"
#include "crypto/relay_authentication.h"

namespace roamlink::call_core {

/// In descending order.
enum class Priority : std::uint8_t {
  kProof,           ///< Proofs and link reports.
  kEmergency,       ///< Frames of emergency calls.
  kVoice,           ///< Frames and their feedback.
  kResponse,        ///< Answers to challenges, which the peer would otherwise repeat.
  kSignaling,       ///< The first transmissions of a changed call list.
  kSilentResponse,  ///< Answers to the challenges of a silent connection.
  kRecovery,        ///< Probes, repeated call lists, checks of a talking connection.
  kPreparation,     ///< Checks and announcements for the direct paths that a later talkspurt needs.
  kCopy,            ///< Copies of frames on a standby.
  kFile,            ///< Limited by the file allowance, at their source.
  kUpkeep,          ///< Keepalives, announcements to silent peers, the search in a hold.
  kExploration,     ///< Other checks, and lookups of held peers.
};

struct Transmit {
  Route route;
  TrafficClass traffic_class{};
  ByteView datagram;
};

class PacketSource {
 public:
  /// Builds one due packet. It is polled again, after the other sources, until it returns nothing.
  /// It may call `mark_due` and `send_datagram` of any egress, but not `flush_packets`.
  virtual std::optional<Transmit> poll_transmit(LinkId link, Priority priority,
                                                DatagramBuffer& buffer, TimePoint now) = 0;

 protected:
  ~PacketSource() = default;
};

/// The output of one link. A source marks a priority as due, and builds its packet when it is
/// polled, so repeated triggers merge and nothing is dropped here. The work per packet is constant.
///
/// Voice, copies and files are limited at their sources. Responses, signaling and recovery have a
/// budget each. Silent responses take the top half of the first, and preparation the top quarter of
/// the last. Upkeep and exploration share a smaller one, and pause after a move and while input
/// waits for the CPU. All but the responses of a talking connection slow down with the backlog.
class LinkEgress {
 public:
  /// `sink` and `monitor` must outlive the egress.
  LinkEgress(LinkId link, DatagramSink& sink, LinkMonitor& monitor);

  /// Idempotent. Both take constant time.
  void mark_due(PacketSource& source, Priority priority);
  void remove_source(PacketSource& source);
  /// Sends and charges a datagram that was built elsewhere, whatever the budget.
  void send_datagram(const Transmit& transmit, Priority priority, TimePoint now);
  /// Charges `size` bytes if the budget of `priority` allows a packet now.
  [[nodiscard]] bool try_consume(Priority priority, std::size_t size, TimePoint now);
  /// Returns the cost of a signaling packet of `size` bytes to its budget, because the peer has
  /// acknowledged it. Answers thus clock a burst of call lists at the rate of the link.
  void record_signaling_answer(std::size_t size, TimePoint now);
  void pause_upkeep(TimePoint end_time) { pause_end_time_ = end_time; }
  /// Scales the budgets.
  void set_connection_count(std::size_t connection_count, TimePoint now);

  /// Polls the due sources by priority, each priority in the order of marking, within the budgets.
  void flush_packets(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return next_timeout_; }

 private:
  static constexpr std::size_t kPriorityCount = to_underlying(Priority::kExploration) + 1;
  using Queue = std::list<PacketSource*>;

  /// Returns the earliest time, not before `now`, at which `priority` may send a packet.
  [[nodiscard]] TimePoint get_ready_time(Priority priority, TimePoint now) const;
  /// Returns how many bytes of a budget one byte of a request takes.
  [[nodiscard]] double get_cost_factor(TimePoint now) const;
  /// As `get_cost_factor`, for packets that must pass beside a queue that never ends.
  [[nodiscard]] double get_bounded_cost_factor(TimePoint now) const;
  void charge_bytes(Priority priority, std::size_t size, TimePoint now);
  void flush_queue(Priority priority, TimePoint now);

  LinkId link_;
  DatagramSink& sink_;
  LinkMonitor& monitor_;
  std::array<Queue, kPriorityCount> queues_;
  absl::flat_hash_map<std::pair<PacketSource*, Priority>, Queue::iterator> entries_;
  TokenBucket response_budget_;
  TokenBucket signaling_budget_;
  TokenBucket recovery_budget_;
  TokenBucket upkeep_budget_;
  std::size_t connection_count_ = 0;
  TimePoint pause_end_time_ = kDistantPast;
  TimePoint exploration_time_ = kDistantPast;  ///< The earliest on a contended link.
  TimePoint next_timeout_ = kNever;
};

}  // namespace roamlink::call_core
