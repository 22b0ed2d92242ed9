#include "roamlink/endpoint_core.h"

#include <fmt/format.h>

#include <algorithm>

#include "endpoint/device.h"

namespace roamlink {
namespace {

// The minimum of IPv4.
constexpr std::uint16_t kMinMtu = 576;
// A time outside this range has another origin or unit than Unix time.
constexpr UtcTime kMinReferenceTime = std::chrono::sys_days(std::chrono::year(2020) / 1 / 1);
constexpr UtcTime kMaxReferenceTime = std::chrono::sys_days(std::chrono::year(2100) / 1 / 1);

Result<void> validate_link(LinkId id, const LinkConfig& config) {
  const auto& addresses = config.addresses;
  const bool has_distinct_families =
      addresses.size() == 1 ||
      (addresses.size() == 2 && addresses[0].get_family() != addresses[1].get_family());
  if (to_underlying(id) < kMaxPhysicalLinkCount && has_distinct_families && config.mtu >= kMinMtu)
    return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      fmt::format(
          "link {:?} has id {}, {} addresses and MTU {}: expected an id below {}, one or two "
          "addresses of distinct families, and an MTU of at least {}",
          config.name, to_underlying(id), addresses.size(), config.mtu, kMaxPhysicalLinkCount,
          kMinMtu));
}

/// Returns `deadline` in the whole milliseconds in which the peer learns it.
Result<Duration> normalize_deadline(Duration deadline) {
  if (deadline >= kMinFrameDeadline && deadline <= kMaxFrameDeadline) {
    return std::chrono::floor<std::chrono::milliseconds>(deadline);
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      fmt::format("deadline {} ms is outside the range from {} to {} ms", to_milliseconds(deadline),
                  to_milliseconds(kMinFrameDeadline), to_milliseconds(kMaxFrameDeadline)));
}

/// Returns `options` as the peer learns them.
Result<CallOptions> normalize_options(CallOptions options, const Certificate& certificate) {
  if (options.label.size() > kMaxCallLabelSize) {
    return make_error(ErrorCode::kLimitExceeded,
                      fmt::format("call label size {} exceeds the limit of {} bytes",
                                  options.label.size(), kMaxCallLabelSize));
  }
  if (!has_valid_bitrates(options)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        fmt::format("min_bitrate {} and max_bitrate {} are not a range within {} to {} bit/s; set "
                    "both to 0 for frames of a fixed size",
                    options.min_bitrate, options.max_bitrate, kMinCallBitrate, kMaxCallBitrate));
  }
  if (options.priority == CallPriority::kEmergency && !certificate.allows_emergency) {
    return make_error(ErrorCode::kPermissionDenied,
                      "priority emergency needs a certificate that allows it; enroll this device "
                      "with `roamlink fleet enroll --emergency`, or use priority high");
  }
  return normalize_deadline(options.deadline).map([&](Duration deadline) {
    options.deadline = deadline;
    return options;
  });
}

Result<OpenCall> find_open_call(ConnectionTable& connections, CallId id) {
  if (const std::optional<OpenCall> open = connections.find_call(id)) return *open;
  return make_error(ErrorCode::kClosed, "the call is closed");
}

Result<GroupSession*> find_open_group(Device& device, CallId id) {
  if (GroupSession* group = device.get_groups().find_group(id)) return group;
  return find_open_call(device.get_connections(), id)
      .and_then([id](const OpenCall& /*open*/) -> Result<GroupSession*> {
        return make_error(ErrorCode::kInvalidArgument,
                          fmt::format("call {} is not a group call", to_underlying(id)));
      });
}

tl::unexpected<Error> make_decline_error(CallId call) {
  return make_error(ErrorCode::kInvalidArgument,
                    fmt::format("call {} is outgoing; only an incoming call can be declined",
                                to_underlying(call)));
}

}  // namespace

class EndpointCore::Implementation final : public Device {
 public:
  using Device::Device;

  FramePayload received_payload;  ///< Of the last frame that `receive_frame` returned.
};

EndpointCore::EndpointCore(const std::shared_ptr<const DeviceIdentity>& identity,
                           EndpointEnvironment environment, const EndpointSettings& settings,
                           TimePoint now)
    : implementation_(std::make_unique<Implementation>(identity, environment, settings, now)) {}

EndpointCore::~EndpointCore() = default;

Result<void> EndpointCore::add_link(LinkId id, const LinkConfig& config, TimePoint now) {
  return validate_link(id, config).map([&] { implementation_->add_link(id, config, now); });
}

void EndpointCore::remove_link(LinkId id, TimePoint now) { implementation_->remove_link(id, now); }

Result<void> EndpointCore::add_peer_candidate(std::string_view peer, const SocketAddress& address,
                                              TimePoint now) {
  const DeviceId device = compute_device_id(peer);
  return implementation_->validate_peer_name(peer)
      .and_then([&] { return implementation_->get_peers().add_address(device, address); })
      .map([&] {
        ConnectionTable& connections = implementation_->get_connections();
        if (Connection* connection = connections.find_by_peer(device)) {
          connection->add_address(address, std::nullopt, now);
          connections.request_advance(*connection);
        }
      });
}

void EndpointCore::handle_datagram(const Route& route, MutableByteView datagram, TimePoint now) {
  handle_datagram(route, datagram, now, now);
}

void EndpointCore::handle_datagram(const Route& route, MutableByteView datagram,
                                   TimePoint arrival_time, TimePoint now) {
  implementation_->handle_datagram(route, datagram, arrival_time, now);
}

void EndpointCore::handle_clock_discontinuity(TimePoint now) {
  implementation_->handle_clock_discontinuity(now);
}

Result<void> EndpointCore::set_time_reference(UtcTime time, Duration max_error, TimePoint now) {
  if (time < kMinReferenceTime || time > kMaxReferenceTime || max_error < Duration{} ||
      max_error > kMaxTimeReferenceError) {
    return make_error(
        ErrorCode::kInvalidArgument,
        fmt::format("time reference has Unix time {:.3f} s and max_error {} ms: expected a time in "
                    "the years 2020 to 2099, and a max_error from 0 to {} ms",
                    to_seconds(time.time_since_epoch()), to_milliseconds(max_error),
                    to_milliseconds(kMaxTimeReferenceError)));
  }
  if (implementation_->get_clock().set_reference(time.time_since_epoch(), max_error, now))
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    fmt::format("time reference with Unix time {:.3f} s and max_error {} ms "
                                "contradicts the round trips to the servers, and is discarded",
                                to_seconds(time.time_since_epoch()), to_milliseconds(max_error)));
}

void EndpointCore::advance(TimePoint now) { implementation_->advance(now); }
TimePoint EndpointCore::get_next_timeout() const { return implementation_->get_next_timeout(); }
std::optional<Event> EndpointCore::poll_event() { return implementation_->poll_event(); }

Result<CallId> EndpointCore::open_call(std::string_view peer, const CallOptions& options,
                                       TimePoint now) {
  return normalize_options(options, implementation_->get_certificate())
      .and_then([&](const CallOptions& normalized) {
        return implementation_->ensure_connection(peer).and_then(
            [&](Connection* connection) { return connection->open_call(normalized, now); });
      });
}

Result<CallId> EndpointCore::open_group_call(std::span<const std::string> members,
                                             const CallOptions& options, TimePoint now) {
  for (const std::string& member : members) {
    if (const Result<void> valid = implementation_->validate_peer_name(member); !valid)
      return tl::unexpected(valid.error());
  }
  return normalize_options(options, implementation_->get_certificate())
      .and_then([&](const CallOptions& normalized) {
        return implementation_->get_groups().open_group(members, normalized, now);
      });
}

Result<void> EndpointCore::add_member(CallId call, std::string_view peer, TimePoint now) {
  return implementation_->validate_peer_name(peer)
      .and_then([&] { return find_open_group(*implementation_, call); })
      .and_then([&](GroupSession* group) { return group->add_member(peer, now); });
}

Result<void> EndpointCore::remove_member(CallId call, std::string_view peer, TimePoint /*now*/) {
  return find_open_group(*implementation_, call).and_then([&](GroupSession* group) {
    return group->remove_member(peer);
  });
}

Result<void> EndpointCore::disconnect_call(CallId call, TimePoint now,
                                           std::optional<Duration> decline_duration) {
  return find_open_group(*implementation_, call).and_then([&](GroupSession* group) -> Result<void> {
    if (!group->get_definition().owner) {
      return make_error(ErrorCode::kInvalidArgument,
                        fmt::format("this device is the owner of group call {}; close it instead",
                                    to_underlying(call)));
    }
    if (decline_duration) {
      group->decline_for(*decline_duration, now);
    } else {
      group->close(CloseReason::kLocalClose, now, /*is_temporary=*/true);
    }
    return {};
  });
}

Result<std::vector<MemberStatus>> EndpointCore::list_members(CallId call) const {
  return find_open_group(*implementation_, call).map(&GroupSession::list_members);
}

Result<void> EndpointCore::send_frame(CallId call, ByteView payload, FrameOptions options,
                                      TimePoint now) {
  if (GroupSession* group = implementation_->get_groups().find_group(call))
    return group->send_frame(payload, options, now);
  ConnectionTable& connections = implementation_->get_connections();
  return find_open_call(connections, call).and_then([&](const OpenCall& open) -> Result<void> {
    // PeerStatus shows such ids. A frame of its own would shift its sequence against the group's.
    if (open.call.member) {
      return make_error(
          ErrorCode::kInvalidArgument,
          fmt::format("call {} connects a member of a group call; send on the group call",
                      to_underlying(call)));
    }
    connections.request_advance(open.connection);
    return open.connection.send_frame(open.call, payload, options, now);
  });
}

std::optional<ReceivedFrame> EndpointCore::receive_frame(CallId call, TimePoint now) {
  if (GroupSession* group = implementation_->get_groups().find_group(call))
    return group->receive_frame(implementation_->received_payload, now);
  const Result<OpenCall> open = find_open_call(implementation_->get_connections(), call);
  if (!open) return std::nullopt;
  auto frame = open->call.reorder_buffer.take_frame(implementation_->received_payload, now);
  if (frame) frame->deadline = open->call.entry.options.deadline;
  return frame;
}

void EndpointCore::report_playout(CallId call, std::string_view speaker, Duration margin,
                                  std::uint32_t late_frame_count) {
  const CallId id = implementation_->get_groups().find_member_call(call, speaker).value_or(call);
  if (const std::optional<OpenCall> open = implementation_->get_connections().find_call(id))
    open->call.reorder_buffer.record_playout(margin, late_frame_count);
}

bool EndpointCore::is_call_ending(CallId call, std::string_view peer) const {
  const CallId id = implementation_->get_groups().find_member_call(call, peer).value_or(call);
  const std::optional<OpenCall> open = implementation_->get_connections().find_call(id);
  return open ? open->call.is_closing() : implementation_->get_groups().find_group(call) == nullptr;
}

std::string_view EndpointCore::get_call_peer(CallId call) const {
  const std::optional<OpenCall> open = implementation_->get_connections().find_call(call);
  return open ? std::string_view(open->connection.get_calls().get_peer_name()) : "";
}

Result<std::uint32_t> EndpointCore::get_target_bitrate(CallId call, TimePoint now) const {
  if (const GroupSession* group = implementation_->get_groups().find_group(call))
    return group->get_target_bitrate(now);
  return find_open_call(implementation_->get_connections(), call).map([now](const OpenCall& open) {
    const CallOptions& options = open.call.entry.options;
    return allocate_bitrate(open.connection.get_share(now), options.min_bitrate,
                            options.max_bitrate);
  });
}

Result<void> EndpointCore::set_call_deadline(CallId call, Duration deadline, TimePoint now) {
  ConnectionTable& connections = implementation_->get_connections();
  return normalize_deadline(deadline).and_then([&](Duration normalized) -> Result<void> {
    if (GroupSession* group = implementation_->get_groups().find_group(call)) {
      group->set_deadline(normalized, now);
      return {};
    }
    return find_open_call(connections, call).map([&](const OpenCall& open) {
      open.connection.get_calls().set_deadline(open.call, normalized);
      connections.request_advance(open.connection);
    });
  });
}

void EndpointCore::close_call(CallId call, TimePoint now) {
  if (GroupSession* group = implementation_->get_groups().find_group(call))
    return group->close(CloseReason::kLocalClose, now);
  ConnectionTable& connections = implementation_->get_connections();
  const Result<OpenCall> open = find_open_call(connections, call);
  if (!open) return;
  open->connection.flush_call(open->call, now);
  connections.close_call(call);
}

Result<void> EndpointCore::decline_call(CallId call, TimePoint now) {
  if (GroupSession* group = implementation_->get_groups().find_group(call)) {
    if (!group->get_definition().owner) return make_decline_error(call);
    group->decline(now);
    return {};
  }
  ConnectionTable& connections = implementation_->get_connections();
  const Result<OpenCall> open = find_open_call(connections, call);
  if (!open) return {};
  if (open->call.is_outgoing) return make_decline_error(call);
  open->connection.get_calls().decline_call(open->call);
  connections.request_advance(open->connection);
  return {};
}

Result<void> EndpointCore::reject_call_format(CallId call, TimePoint now) {
  if (implementation_->get_groups().find_group(call) != nullptr) return decline_call(call, now);
  ConnectionTable& connections = implementation_->get_connections();
  if (const Result<OpenCall> open = find_open_call(connections, call)) {
    open->connection.get_calls().close_call(call, CloseReason::kUnsupportedFormat);
    connections.request_advance(open->connection);
  }
  return {};
}

Result<CallStats> EndpointCore::get_call_stats(CallId call) const {
  if (const GroupSession* group = implementation_->get_groups().find_group(call))
    return group->get_stats();
  return find_open_call(implementation_->get_connections(), call).map([](const OpenCall& open) {
    return open.call.stats;
  });
}

Result<LookupId> EndpointCore::start_lookup(std::string_view peer, TimePoint now) {
  return validate_device_name(peer).and_then(
      [&] { return implementation_->get_peers().start_reported_lookup(peer, now); });
}

Result<void> EndpointCore::send_mtu_probe(LinkId link, std::uint16_t packet_size, TimePoint now) {
  return implementation_->get_mtu_prober().send_probe(link, packet_size, now);
}

TransferManager& EndpointCore::get_transfers() { return implementation_->get_transfers(); }
const PoolMap& EndpointCore::get_pool_map() const { return implementation_->get_pool_map(); }
std::string_view EndpointCore::get_pool_error() const { return implementation_->get_pool_error(); }

std::string_view EndpointCore::get_peer_version_error() const {
  return implementation_->get_peer_version_error();
}
std::uint64_t EndpointCore::get_time_reference_conflict_count() const {
  return implementation_->get_clock().get_reference_conflict_count();
}

bool EndpointCore::is_link_lossy(LinkId id) const { return implementation_->is_link_lossy(id); }

EndpointStatus EndpointCore::get_status(TimePoint now) const {
  EndpointStatus status = implementation_->get_status(now);
  status.time_reference_error = implementation_->get_clock().get_reference_error(now);
  status.time_reference_conflict_count = get_time_reference_conflict_count();
  return status;
}

std::optional<PeerStatus> EndpointCore::get_peer_status(std::string_view peer,
                                                        TimePoint now) const {
  const Connection* connection =
      implementation_->get_connections().find_by_peer(compute_device_id(peer));
  if (connection == nullptr || !connection->is_in_use()) return std::nullopt;
  return connection->get_status(now);
}

void EndpointCore::close_calls(TimePoint now) {
  implementation_->get_groups().close_groups(now);
  ConnectionTable& connections = implementation_->get_connections();
  for (Connection* connection : connections.list_connections()) {
    CallTable& calls = connection->get_calls();
    for (CallState& call : calls.get_calls()) connection->flush_call(call, now);
    calls.close_calls(CloseReason::kLocalClose);
    connections.request_advance(*connection);
  }
}

bool EndpointCore::has_unacknowledged_calls(TimePoint now) const {
  // More than the interval of renewals.
  constexpr Duration kMaxAnswerAge = 6s;
  return std::ranges::any_of(implementation_->get_connections().list_connections(),
                             [&](const Connection* connection) {
                               const Channel* channel = connection->get_channel();
                               return channel != nullptr && channel->has_unacknowledged_calls() &&
                                      now - channel->get_answer_time() < kMaxAnswerAge;
                             });
}

void EndpointCore::close_connections(TimePoint now) {
  implementation_->get_groups().close_groups(now);
  ConnectionTable& connections = implementation_->get_connections();
  for (Connection* connection : connections.list_connections()) {
    connection->close(CloseReason::kLocalClose, now);
    connections.request_advance(*connection);
  }
  implementation_->announce_stop(now);
}

}  // namespace roamlink
