#include "platform/network/udp_link.h"

#include <fmt/format.h>
#include <netinet/ip.h>

#include <system_error>

#include "base/ids.h"

namespace roamlink {

UdpLink::UdpLink(OpenLink link, LogFunction log) : link_(std::move(link)), log_(std::move(log)) {
  for (std::size_t index = 0; index < link_.sockets.size(); ++index) {
    const SocketAddress& address = link_.config.addresses[index];
    SendQueue& queue = queues_.at(to_underlying(address.get_family()));
    queue.socket = link_.sockets[index].unicast.get();
    // Without an explicit source, policy rules of the form "from ADDRESS" would not match.
    if (link_.interface_index != 0) queue.source = address;
  }
}

void UdpLink::queue_datagram(const SocketAddress& remote, TrafficClass traffic_class,
                             ByteView payload) {
  SendQueue& queue = queues_.at(to_underlying(remote.get_family()));
  if (queue.socket == nullptr) return;
  // Expedited forwarding (RFC 3246) selects a priority queue of a Wi-Fi driver.
  const std::uint8_t type_of_service = traffic_class == TrafficClass::kVoice ? IPTOS_DSCP_EF : 0;
  SendBatch& batch = traffic_class == TrafficClass::kFile ? queue.bulk : queue.urgent;
  batch.add_datagram({remote, queue.source, type_of_service}, payload);
}

TimePoint UdpLink::flush(TimePoint now) {
  TimePoint retry_time = kNever;
  for (SendQueue& queue : queues_) {
    flush_queue(queue, now);
    if (!queue.urgent.is_empty()) retry_time = now + kRetryInterval;
  }
  return retry_time;
}

void UdpLink::flush_queue(SendQueue& queue, TimePoint now) {
  if (now > queue.expiry_time) queue.urgent.clear();
  if (!queue.urgent.is_empty()) {
    log_failure(queue.socket->send_batch(queue.urgent, BlockedSendPolicy::kKeep), now);
  }
  if (!queue.urgent.is_empty()) {
    queue.expiry_time = std::min(queue.expiry_time, now + kMaxQueueDelay);
    queue.bulk.clear();
    return;
  }
  queue.expiry_time = kNever;
  if (!queue.bulk.is_empty()) log_failure(queue.socket->send_batch(queue.bulk), now);
}

void UdpLink::log_failure(const SendReport& report, TimePoint now) {
  // EMSGSIZE is the expected result of an MTU probe that is too large.
  if (report.error_number == 0 || report.error_number == EMSGSIZE) return;
  failure_count_ += std::max<std::size_t>(report.dropped_count, 1);
  if (now - error_log_time_ < kErrorLogInterval) return;
  error_log_time_ = now;
  log_(LogLevel::kWarning,
       fmt::format("cannot send on link {:?}: {} (errno {}; failures since the last report: {})",
                   link_.config.name, std::generic_category().message(report.error_number),
                   report.error_number, std::exchange(failure_count_, 0)));
}

}  // namespace roamlink
