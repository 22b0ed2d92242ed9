#include "daemon/client_handler.h"

#include <fmt/format.h>

#include <limits>
#include <stdexcept>

#include "control/protocol.h"
#include "daemon/status_json.h"

namespace roamlink {
namespace {

using std::chrono::milliseconds;

Json make_reply(Json value) { return {{"event", "reply"}, {"value", std::move(value)}}; }

/// Throws std::out_of_range unless the member `key` is an integer from 0 to `max_value`.
template <typename Integer>
Integer get_integer(const Json& request, const char* key,
                    Integer max_value = std::numeric_limits<Integer>::max()) {
  const Json& value = request.at(key);
  if (!value.is_number_unsigned() || value.get<std::uint64_t>() > max_value) {
    throw std::out_of_range(fmt::format("{} is not an integer from 0 to {}", key, max_value));
  }
  return value.get<Integer>();
}

milliseconds get_duration(const Json& request, const char* key) {
  return milliseconds(get_integer<std::uint64_t>(request, key, kMaxCallDuration / milliseconds(1)));
}

Result<Transfer> find_transfer(const Endpoint& endpoint, const Json& request) {
  const std::string text = request.at("id");
  const std::optional<TransferId> id = parse_transfer_id(text);
  if (!id || !endpoint.get_transfer(*id).get_status()) {
    return make_error(ErrorCode::kNotFound,
                      fmt::format("no transfer has id {}; 'roamlink status' lists them", text));
  }
  return endpoint.get_transfer(*id);
}

}  // namespace

ClientHandler::ClientHandler(DaemonContext context, CallManager& calls, SendTracker& sends,
                             FileDescriptor socket, Callback on_close)
    : context_(context),
      calls_(calls),
      sends_(sends),
      connection_(context.loop, std::move(socket),
                  std::bind_front(&ClientHandler::handle_request, this), std::move(on_close)) {}

ClientHandler::~ClientHandler() {
  sends_.remove_client(*this);
  calls_.hang_up(conversation_);
  if (probe_call_) {
    probe_call_->close();
  }
}

void ClientHandler::handle_request(const Json& request) {
  Result<void> result;
  try {
    result = dispatch_request(request);
  } catch (const std::exception& error) {
    result = make_error(ErrorCode::kCorruptData, fmt::format("invalid request: {}", error.what()));
  }
  if (!result) {
    send_event(make_error_event(result.error()));
  }
}

Result<void> ClientHandler::dispatch_request(const Json& request) {
  using Method = Result<void> (ClientHandler::*)(const Json&);
  static const std::map<std::string, Method> kMethods{
      {"call", &ClientHandler::start_call},
      {"hang_up", &ClientHandler::hang_up},
      {"probe", &ClientHandler::start_probe},
      {"send_mtu_probe", &ClientHandler::send_mtu_probe},
      {"lookup", &ClientHandler::start_lookup},
      {"send_file", &ClientHandler::send_file},
      {"confirm_transfer", &ClientHandler::confirm_transfer},
      {"confirm_sent_files", &ClientHandler::confirm_sent_files},
      {"cancel_transfer", &ClientHandler::cancel_transfer},
      {"status", &ClientHandler::report_status},
      {"ping", &ClientHandler::answer_ping}};
  const auto method = kMethods.find(request.value("command", ""));
  if (request.at("version") != kControlProtocolVersion || method == kMethods.end()) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the running Endpoint is another version of roamlink; restart 'roamlink up'");
  }
  return std::invoke(method->second, this, request);
}

Result<void> ClientHandler::start_call(const Json& request) {
  ConversationOptions options{.media = parse_media_options(request.at("media")),
                              .peers = request.at("peers"),
                              .deadline = get_duration(request, "deadline_ms")};
  if (const milliseconds duration = get_duration(request, "duration_ms"); duration.count() > 0) {
    options.duration = duration;
  }
  calls_.hang_up(conversation_);
  conversation_ = calls_.start_conversation(std::move(options),
                                            [weak_self = weak_from_this()](const Json& event) {
                                              if (const auto self = weak_self.lock()) {
                                                self->send_event(event);
                                              }
                                            });
  return {};
}

Result<void> ClientHandler::hang_up(const Json& /*request*/) {
  calls_.hang_up(conversation_);
  return {};
}

Result<void> ClientHandler::start_probe(const Json& request) {
  return context_.endpoint
      .open_call(request.at("peer").get<std::string>(), {.label = std::string(kProbeCallLabel)})
      .map([this](const Call& call) {
        if (const std::optional<Call> previous = std::exchange(probe_call_, call))
          previous->close();
        send_reply(nullptr);
      });
}

Result<void> ClientHandler::send_mtu_probe(const Json& request) {
  const LinkId link{get_integer<std::uint8_t>(request, "link")};
  const auto packet_size = get_integer<std::uint16_t>(request, "packet_size");
  send_reply(context_.endpoint.send_mtu_probe(link, packet_size).has_value());
  return {};
}

Result<void> ClientHandler::start_lookup(const Json& request) {
  return context_.endpoint.start_lookup(request.at("peer").get<std::string>())
      .map([this](LookupId id) { lookup_ = id; });
}

void ClientHandler::handle_lookup_result(const LookupCompletedEvent& event) {
  if (event.lookup != lookup_) {
    return;
  }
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

Result<void> ClientHandler::send_file(const Json& request) {
  if (request.at("peer") == context_.endpoint.get_name()) {
    return make_error(ErrorCode::kInvalidArgument,
                      fmt::format("peer '{}' is this device; name another device of the fleet",
                                  context_.endpoint.get_name()));
  }
  const bool has_more = request.value("has_more", false);
  return context_.endpoint
      .send_file(request.at("peer").get<std::string>(), request.at("path").get<std::string>(),
                 {.name = request.at("name")})
      .map([&](const Transfer& transfer) {
        sends_.add_transfer(*this, transfer.get_id(), has_more);
        send_reply(to_string(transfer.get_id()));
      });
}

Result<void> ClientHandler::confirm_transfer(const Json& request) {
  (void)find_transfer(context_.endpoint, request).and_then(&Transfer::confirm);
  return {};
}

Result<void> ClientHandler::confirm_sent_files(const Json& /*request*/) {
  sends_.confirm_transfers(*this);
  send_reply(nullptr);
  return {};
}

Result<void> ClientHandler::cancel_transfer(const Json& request) {
  const std::string id = request.at("id");
  return find_transfer(context_.endpoint, request).and_then(&Transfer::cancel).map([&] {
    send_reply({{"event", "transfer_cancelled"}, {"id", id}, {"message", "Cancelled " + id}});
  });
}

Result<void> ClientHandler::report_status(const Json& request) {
  is_watching_ = request.value("is_watching", false);
  context_.run_in_background(
      [&endpoint = context_.endpoint] {
        Bytes message;
        append_control_message(make_reply(describe_endpoint(endpoint)), message);
        return message;
      },
      [weak_self = weak_from_this()](const Bytes& message) {
        if (const auto self = weak_self.lock()) {
          self->connection_.send_encoded_message(message);
        }
      });
  return {};
}

Result<void> ClientHandler::answer_ping(const Json& /*request*/) {
  send_reply(nullptr);
  return {};
}

void ClientHandler::send_reply(const Json& value) { send_event(make_reply(value)); }

}  // namespace roamlink
