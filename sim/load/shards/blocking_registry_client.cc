#include "sim/load/shards/blocking_registry_client.h"

#include "base/time_util.h"
#include "crypto/certificate.h"
#include "server/registry_service/wait_for_input.h"

namespace roamlink::load {
namespace {

/// Enough for a handshake and a request to try every home server several times.
constexpr Duration kRequestTimeout = 20s;

}  // namespace

BlockingRegistryClient::BlockingRegistryClient(DeviceIdentity identity, UdpSocket socket)
    : socket_(std::move(socket)),
      client_(std::make_shared<const DeviceIdentity>(std::move(identity)), *this, random_, *this,
              defects_, drop_counters_, read_clock()) {
  client_.add_link(LinkId{0}, {.addresses = {socket_.get_local_address()}}, read_clock());
}

template <typename Event>
Result<Event> BlockingRegistryClient::wait_for_event() {
  for (const TimePoint deadline = read_clock() + kRequestTimeout; read_clock() < deadline;) {
    for (const ReceivedDatagram& datagram : socket_.receive_batch(batch_)) {
      if (datagram.payload.empty()) continue;
      client_.handle_datagram({LinkId{0}, datagram.remote}, datagram.payload, read_clock());
    }
    client_.advance(read_clock());
    while (std::optional<RegistryEvent> event = client_.poll_event()) {
      if (auto* const expected_event = std::get_if<Event>(&*event)) return *expected_event;
    }
    wait_for_input(std::array{socket_.get_descriptor()},
                   std::min(deadline, client_.get_next_timeout()));
  }
  return make_error(ErrorCode::kUnavailable,
                    "the pool does not answer; check it with 'roamlink pool status'");
}

Result<void> BlockingRegistryClient::publish_record(ByteView content) {
  client_.publish_record(content, /*has_path=*/true, read_clock());
  return wait_for_event<directory_event::RecordAcknowledged>().map([](const auto& /*event*/) {});
}

Result<Bytes> BlockingRegistryClient::look_up_record(std::string_view name) {
  client_.start_lookup(compute_device_id(name), read_clock());
  return wait_for_event<directory_event::LookupCompleted>()
      .and_then([](const auto& completed) { return completed.record; })
      .map([](const DirectoryRecord& record) { return record.content; });
}

void BlockingRegistryClient::send_datagram(const Route& route, TrafficClass /*traffic_class*/,
                                           ByteView payload) {
  socket_.send_datagram(route.remote, payload);
}

}  // namespace roamlink::load
