#include "platform/traversal/stream_tunnel.h"

#include "platform/io/clock.h"

namespace roamlink {

StreamTunnel::StreamTunnel(EventLoop& loop, const OpenLink& link,
                           const AddressTranslator& translator, TlsContext tls, Listener listener,
                           std::function<void(const std::string&)> report_version_mismatch)
    : context_{.loop = loop,
               .link = link,
               .translator = translator,
               .tls = std::move(tls),
               .deliver_datagrams = std::move(listener),
               .schedule_timer = std::bind_front(&StreamTunnel::schedule_timer, this),
               .report_version_mismatch = std::move(report_version_mismatch)},
      timer_(loop, [this] { advance_streams(); }) {}

ServerStream* StreamTunnel::ensure_stream(const ServerInfo& server) {
  const auto existing = streams_.find(server.id);
  if (existing != streams_.end() && existing->second.serves_server(server)) {
    return &existing->second;
  }
  std::erase_if(streams_, [&, now = read_clock()](const auto& entry) {
    return entry.first == server.id || entry.second.has_ended(now);
  });
  if (streams_.size() >= kMaxConnectedAddressCount) return nullptr;
  return &streams_.try_emplace(server.id, context_, server).first->second;
}

void StreamTunnel::connect_to_server(const ServerInfo& server) {
  if (ServerStream* const stream = ensure_stream(server)) stream->start_attempts(read_clock());
}

void StreamTunnel::send_datagram(const ServerInfo& server, const SocketAddress& ip,
                                 StreamChannel channel, FramePriority priority, ByteView payload,
                                 TimePoint queue_time) {
  if (ServerStream* const stream = ensure_stream(server)) {
    stream->send_datagram(ip, channel, priority, payload, queue_time);
  }
}

void StreamTunnel::replace_outdated_connections() {
  for (auto& [id, stream] : streams_) stream.replace_outdated_connections(read_clock());
}

void StreamTunnel::schedule_timer(TimePoint time) {
  if (time >= timer_deadline_) return;
  timer_deadline_ = time;
  timer_.set_deadline(time);
}

void StreamTunnel::advance_streams() {
  timer_deadline_ = kNever;
  for (auto& [id, stream] : streams_) stream.advance(read_clock());
}

}  // namespace roamlink
