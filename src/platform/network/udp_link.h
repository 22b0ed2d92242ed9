#pragma once

#include <array>
#include <optional>

#include "base/time_util.h"
#include "platform/network/dscp_policy.h"
#include "platform/network/link_sockets.h"
#include "roamlink/endpoint_options.h"
#include "roamlink/environment.h"

namespace roamlink {

[[nodiscard]] constexpr bool is_call_traffic(TrafficClass traffic_class) {
  return traffic_class == TrafficClass::kVoice || traffic_class == TrafficClass::kFeedback;
}

/// The send queues of one link's UDP sockets. Not thread-safe.
///
/// File data leaves after all other traffic. While the kernel has no buffer space, file data is
/// dropped, which slows the transfer, and other traffic is retried on a timer until it expires.
class UdpLink {
 public:
  static constexpr Duration kRetryInterval = 4ms;
  /// A frame that waited longer would miss its deadline on a cellular path.
  static constexpr Duration kMaxQueueDelay = 60ms;
  static constexpr Duration kErrorLogInterval = 30s;

  /// `log` must not block.
  UdpLink(OpenLink link, LogFunction log);

  [[nodiscard]] const OpenLink& get_link() const { return link_; }

  /// Drops the datagram if the link has no socket for the family of `remote`.
  void queue_datagram(const SocketAddress& remote, TrafficClass traffic_class, ByteView payload);
  /// Answers a peer's DSCP probe, or records the answer to this link's. Returns false for any
  /// other datagram.
  bool handle_stun_datagram(const SocketAddress& remote, ByteView datagram, TimePoint now);
  /// Returns the time at which `flush` must run again, or `kNever`.
  TimePoint flush(TimePoint now);

 private:
  struct SendQueue {
    UdpSocket* socket = nullptr;
    std::optional<SocketAddress> source;
    SendBatch urgent;
    SendBatch bulk;
    /// When `urgent` is dropped if it stays blocked.
    TimePoint expiry_time = kNever;
  };

  void flush_queue(SendQueue& queue, TimePoint now);
  void log_failure(const SendReport& report, TimePoint now);

  OpenLink link_;
  LogFunction log_;
  std::array<SendQueue, 2> queues_;  // By address family.
  DscpPolicy dscp_policy_;
  TimePoint error_log_time_ = kDistantPast;
  std::size_t failure_count_ = 0;
};

}  // namespace roamlink
