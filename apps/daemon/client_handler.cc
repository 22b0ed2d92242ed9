#include "daemon/client_handler.h"

#include <fmt/format.h>

#include "platform/control/protocol.h"
#include "platform/driver/endpoint_driver.h"

namespace roamlink {
namespace {

using std::chrono::milliseconds;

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

ClientHandler::ClientHandler(const DaemonContext& context, CallManager& calls,
                             FileDescriptor socket, Callback on_close)
    : InspectionHandler(EndpointDriver::get_driver(context.endpoint), context.loop, context.worker,
                        std::move(socket), std::move(on_close)),
      context_(context),
      calls_(calls),
      sends_(EndpointDriver::get_driver(context.endpoint).get_core()) {}

ClientHandler::~ClientHandler() { calls_.hang_up(conversation_); }

void ClientHandler::handle_transfer_event(TransferId id, const TransferEvent& event,
                                          const Json& description) {
  if (sends_.follows_transfer(id) && std::holds_alternative<TransferFailedEvent>(event)) {
    sends_.handle_failure();
  }
  if (follows_transfer(id) &&
      !(std::holds_alternative<TransferProgressEvent>(event) && has_backlog())) {
    send_event(description);
  }
}

Result<void> ClientHandler::execute_other_request(const std::string& command, const Json& request) {
  using Method = Result<void> (ClientHandler::*)(const Json&);
  static const std::map<std::string, Method> kMethods{
      {"call", &ClientHandler::start_call},
      {"hang_up", &ClientHandler::hang_up},
      {"send_file", &ClientHandler::send_file},
      {"sync_transfers", &ClientHandler::sync_transfers},
      {"confirm_transfer", &ClientHandler::confirm_transfer},
      {"confirm_failure", &ClientHandler::confirm_failure},
      {"confirm_sent_files", &ClientHandler::confirm_sent_files},
      {"cancel_transfer", &ClientHandler::cancel_transfer}};
  const auto method = kMethods.find(command);
  if (method == kMethods.end()) {
    return make_version_error();
  }
  return std::invoke(method->second, this, request);
}

Result<void> ClientHandler::start_call(const Json& request) {
  const std::optional<CallPriority> priority =
      parse_call_priority(request.value("priority", "normal"));
  if (!priority) {
    return make_error(ErrorCode::kInvalidArgument,
                      "priority is not low, normal, high or emergency");
  }
  ConversationOptions options{.media = parse_media_options(request.at("media")),
                              .peers = request.at("peers"),
                              .call = {.deadline = get_duration(request, "deadline_ms"),
                                       .min_bitrate = request.value("min_bitrate", 0U),
                                       .max_bitrate = request.value("max_bitrate", 0U),
                                       .priority = *priority}};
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

Result<void> ClientHandler::send_file(const Json& request) {
  if (request.at("peer") == context_.endpoint.get_name()) {
    return make_error(ErrorCode::kInvalidArgument,
                      fmt::format("peer '{}' is this device; name another device of the fleet",
                                  context_.endpoint.get_name()));
  }
  const SourceVersion version{get_integer<std::uint64_t>(request, "size_bytes"),
                              get_integer<std::uint64_t>(request, "modification_time_ns")};
  return sends_.send_file(request.at("peer"), request.at("path"), request.at("name"), version)
      .map([this](TransferId id) { send_reply(to_string(id)); });
}

Result<void> ClientHandler::sync_transfers(const Json& /*request*/) {
  reply_after_sync(std::identity());
  return {};
}

void ClientHandler::reply_after_sync(std::function<Result<void>(const Result<void>&)> check) {
  context_.run_in_background(
      [&endpoint = context_.endpoint] { return endpoint.sync_transfers(); },
      [this, weak_self = weak_from_this(), check = std::move(check)](const Result<void>& synced) {
        if (const auto self = weak_self.lock()) {
          context_.forward_events();
          const Result<void> result = check(synced);
          result ? send_reply(nullptr) : send_event(make_error_event(result.error()));
        }
      });
}

Result<void> ClientHandler::confirm_transfer(const Json& request) {
  (void)find_transfer(context_.endpoint, request).and_then(&Transfer::confirm);
  return {};
}

Result<void> ClientHandler::confirm_failure(const Json& request) {
  const std::optional<TransferId> id = parse_transfer_id(request.at("id").get<std::string>());
  const std::string message = request.at("message");
  return EndpointDriver::get_driver(context_.endpoint)
      .get_core()
      .update_core([&](EndpointCore& core, TimePoint /*now*/) {
        if (id) core.get_transfers().confirm_failure(*id, message);
      });
}

Result<void> ClientHandler::confirm_sent_files(const Json& /*request*/) {
  sends_.confirm_transfers();
  // The sync also fails for other commands' transfers that could not be stored.
  reply_after_sync([this](const Result<void>& /*result*/) { return sends_.check_confirmations(); });
  return {};
}

Result<void> ClientHandler::cancel_transfer(const Json& request) {
  return find_transfer(context_.endpoint, request).and_then([this](const Transfer& transfer) {
    return transfer.cancel().map([&] {
      cancelled_ids_.insert(transfer.get_id());
      send_reply(nullptr);
    });
  });
}

}  // namespace roamlink
