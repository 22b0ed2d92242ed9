#include "platform/driver/inspection_handler.h"

#include <algorithm>
#include <array>

#include "platform/control/protocol.h"
#include "platform/control/status_json.h"
#include "platform/driver/endpoint_driver.h"

namespace roamlink {
namespace {

// The size of a frame of the CLI's audio.
constexpr std::size_t kProbeFrameSize = 80;

Json make_reply(Json value) { return {{"event", "reply"}, {"value", std::move(value)}}; }

Bytes encode_status_reply(EndpointDriver& driver) {
  const auto get_call_stats = [&](CallId call) {
    return driver.get_core()
        .read_core([=](EndpointCore& core, TimePoint /*now*/) { return core.get_call_stats(call); })
        .value_or(CallStats{});
  };
  Bytes message;
  append_control_message(
      make_reply(describe_endpoint(driver.get_status(), driver.list_transfers(), get_call_stats)),
      message);
  return message;
}

}  // namespace

InspectionHandler::InspectionHandler(EndpointDriver& driver, EventLoop& loop, EventLoop& worker,
                                     FileDescriptor socket, Callback on_close)
    : driver_(driver),
      loop_(loop),
      worker_(worker),
      connection_(loop, std::move(socket),
                  std::bind_front(&InspectionHandler::handle_request, this), std::move(on_close)) {}

void InspectionHandler::handle_request(const Json& request) {
  Result<void> result;
  try {
    result = dispatch_request(request);
  } catch (const std::exception& error) {
    result = make_error(ErrorCode::kCorruptData, fmt::format("invalid request: {}", error.what()));
  }
  if (!result) send_event(make_error_event(result.error()));
}

Result<void> InspectionHandler::dispatch_request(const Json& request) {
  using Method = Result<void> (InspectionHandler::*)(const Json&);
  static constexpr auto kMethods = std::to_array<std::pair<std::string_view, Method>>(
      {{"probe", &InspectionHandler::start_probe},
       {"send_probe_frame", &InspectionHandler::send_probe_frame},
       {"send_mtu_probe", &InspectionHandler::send_mtu_probe},
       {"lookup", &InspectionHandler::start_lookup},
       {"status", &InspectionHandler::report_status},
       {"ping", &InspectionHandler::answer_ping}});
  if (request.at("version") != kControlProtocolVersion) return make_version_error();
  const std::string command = request.value("command", "");
  const auto* const method =
      std::ranges::find(kMethods, command, [](const auto& each) { return each.first; });
  return method == kMethods.end() ? execute_other_request(command, request)
                                  : std::invoke(method->second, this, request);
}

Result<void> InspectionHandler::execute_other_request(const std::string& /*command*/,
                                                      const Json& /*request*/) {
  return make_error(ErrorCode::kAlreadyExists,
                    "an application's Endpoint is running on this state directory; only 'status', "
                    "'lookup' and 'doctor' work beside it");
}

Result<void> InspectionHandler::start_probe(const Json& request) {
  const std::string peer = request.at("peer");
  close_probe_call();
  const auto open_call = [&](EndpointCore& core, TimePoint now) {
    // With a shorter deadline, no frame would be sent on a slow path.
    const CallOptions options{.deadline = kMaxFrameDeadline, .label = std::string(kProbeCallLabel)};
    return core.open_call(peer, options, now).map([&](CallId call) {
      driver_.get_core().get_event_filter().hide_call(call);
      probe_call_ = call;
    });
  };
  return driver_.get_core().update_core(open_call).map([this] { send_reply(nullptr); });
}

void InspectionHandler::close_probe_call() {
  if (const std::optional<CallId> call = std::exchange(probe_call_, std::nullopt)) {
    driver_.get_core().update_core(
        [&](EndpointCore& core, TimePoint now) { core.close_call(*call, now); });
  }
}

Result<void> InspectionHandler::send_probe_frame(const Json& /*request*/) {
  const auto send_frame = [call = probe_call_.value_or(CallId{})](EndpointCore& core,
                                                                  TimePoint now) {
    return core.send_frame(call, Bytes(kProbeFrameSize), {}, now);
  };
  send_reply(driver_.get_core().update_core(send_frame).has_value());
  return {};
}

Result<void> InspectionHandler::send_mtu_probe(const Json& request) {
  const LinkId link{get_integer<std::uint8_t>(request, "link")};
  const auto packet_size = get_integer<std::uint16_t>(request, "packet_size");
  const auto send_probe = [&](EndpointCore& core, TimePoint now) {
    return core.send_mtu_probe(link, packet_size, now);
  };
  send_reply(driver_.get_core().update_core(send_probe).has_value());
  return {};
}

Result<void> InspectionHandler::start_lookup(const Json& request) {
  const std::string peer = request.at("peer");
  const auto post_result = [&loop = loop_,
                            weak_self = weak_from_this()](const LookupCompletedEvent& event) {
    loop.post([weak_self, event] {
      if (const auto self = weak_self.lock()) self->handle_lookup_result(event);
    });
  };
  return driver_.get_core().update_core([&](EndpointCore& core, TimePoint now) {
    return core.start_lookup(peer, now).map([&](LookupId lookup) {
      driver_.get_core().get_event_filter().divert_lookup(lookup, post_result);
    });
  });
}

void InspectionHandler::handle_lookup_result(const LookupCompletedEvent& event) {
  if (event.record) {
    send_reply(describe_peer_record(event.peer, *event.record));
    return;
  }
  const Error& error = event.record.error();
  const std::string_view remedy = error.code == ErrorCode::kNotFound
                                      ? "check the name, and run 'roamlink up' on that device once"
                                      : "try again, or run 'roamlink doctor'";
  send_event(make_error_event(
      {error.code, fmt::format("cannot look up '{}': {}; {}", event.peer, error.message, remedy)}));
}

Result<void> InspectionHandler::report_status(const Json& request) {
  is_watching_ = request.value("is_watching", false);
  worker_.post([&driver = driver_, &loop = loop_, weak_self = weak_from_this()] {
    loop.post([weak_self, message = encode_status_reply(driver)] {
      if (const auto self = weak_self.lock()) self->connection_.send_encoded_message(message);
    });
  });
  return {};
}

Result<void> InspectionHandler::answer_ping(const Json& /*request*/) {
  send_reply(nullptr);
  return {};
}

void InspectionHandler::send_reply(const Json& value) { send_event(make_reply(value)); }

}  // namespace roamlink
