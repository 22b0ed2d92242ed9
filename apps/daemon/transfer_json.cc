#include "daemon/transfer_json.h"

#include <fmt/format.h>

#include <cmath>

#include "base/overloaded.h"
#include "platform/control/status_json.h"
#include "platform/io/clock.h"

namespace roamlink {
namespace {

/// Reading the links also copies every peer's status, which is too slow for each event.
constexpr std::chrono::seconds kLinkCacheDuration{2};

Json make_event(std::string_view name, TransferId id, const Json& fields) {
  Json event{{"event", name}};
  event.update(fields);
  event["id"] = to_string(id);
  return event;
}

Json describe(const TransferStartedEvent& event) {
  return make_event("transfer_started", event.transfer,
                    {{"offset_bytes", event.offset_bytes},
                     {"size_bytes", event.size_bytes},
                     {"is_delivered", event.is_delivered}});
}

Json describe(const TransferInterruptedEvent& event) {
  return make_event("transfer_interrupted", event.transfer, Json::object());
}

Json describe(const TransferDataLostEvent& event) {
  return make_event(
      "receiver_data_lost", event.transfer,
      {{"acknowledged_bytes", event.acknowledged_bytes},
       {"offset_bytes", event.offset_bytes},
       {"message", fmt::format("the receiver lost acknowledged bytes {} to {}; they are sent again",
                               event.offset_bytes, event.acknowledged_bytes)}});
}

Json describe(const TransferCompletedEvent& event) {
  return make_event("transfer_completed", event.transfer,
                    {{"size_bytes", event.size_bytes},
                     {"peer", event.peer},
                     {"name", event.name},
                     {"message", fmt::format("Sent {} ({} bytes) to {}", event.name,
                                             event.size_bytes, event.peer)}});
}

Json describe(const TransferFailedEvent& event) {
  return make_event("transfer_failed", event.transfer,
                    {{"direction", to_string(event.direction)},
                     {"reason", to_string(event.reason)},
                     {"peer", event.peer},
                     {"name", event.name},
                     {"message", event.message}});
}

Json describe(const FileReceivedEvent& event) {
  return make_event(event.is_directory ? "directory_received" : "file_received", event.transfer,
                    {{"path", event.path},
                     {"size_bytes", event.size_bytes},
                     {"peer", event.peer},
                     {"message", fmt::format("Received {} ({} bytes) from {}", event.path,
                                             event.size_bytes, event.peer)}});
}

}  // namespace

std::optional<Json> TransferDescriber::describe_event(const TransferEvent& event) {
  std::optional<Json> description;
  std::visit(Overloaded{[&](const TransferProgressEvent& progress) {
                          description = describe_progress(progress);
                        },
                        [&](const auto& specific) {
                          if constexpr (requires { describe(specific); }) {
                            description = describe(specific);
                          }
                        }},
             event);
  return description;
}

Json TransferDescriber::describe_progress(const TransferProgressEvent& event) {
  if (const TimePoint now = read_clock(); now >= links_expiry_) {
    links_ = endpoint_.get_status().links;
    links_expiry_ = now + kLinkCacheDuration;
  }
  const TransferStatus status =
      endpoint_.get_transfer(event.transfer).get_status().value_or(TransferStatus{});
  return make_event("progress", event.transfer,
                    {{"acknowledged_bytes", event.acknowledged_bytes},
                     {"size_bytes", event.size_bytes},
                     {"bytes_per_second", std::llround(status.bytes_per_second)},
                     {"links", list_link_names(status.links, links_)}});
}

}  // namespace roamlink
