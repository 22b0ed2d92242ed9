#include "platform/network/udp_link.h"

#include <fmt/format.h>
#include <netinet/ip.h>

#include <system_error>

#include "base/ids.h"
#include "platform/io/clock.h"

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
  DscpPolicy::Decision decision;
  if (traffic_class == TrafficClass::kVoice && remote.get_scope() != AddressScope::kLoopback) {
    decision = dscp_policy_.record_voice(remote, read_clock());
  } else if (is_call_traffic(traffic_class)) {
    dscp_policy_.record_feedback(remote, read_clock());
  }
  const DatagramHeader plain{remote, queue.source};
  const DatagramHeader marked{remote, queue.source, IPTOS_DSCP_EF};
  SendBatch& batch = traffic_class == TrafficClass::kFile ? queue.bulk : queue.urgent;
  batch.add_datagram(decision.is_marked ? marked : plain, payload);
  if (decision.probe) batch.add_datagram(marked, encode_stun_request(*decision.probe));
}

bool UdpLink::handle_stun_datagram(const SocketAddress& remote, ByteView datagram, TimePoint now) {
  if (const std::optional<StunTransactionId> id = decode_stun_response(datagram)) {
    return dscp_policy_.handle_response(remote, *id, now);
  }
  std::array<std::uint8_t, kMaxStunResponseSize> buffer{};
  ByteWriter writer(buffer);
  if (!write_stun_response(datagram, remote, writer)) return false;
  if (dscp_policy_.admit_request(remote, now)) {
    queue_datagram(remote, TrafficClass::kCheck, writer.get_written());
  }
  return true;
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
