#pragma once

#include <optional>
#include <vector>

#include "common/output.h"
#include "roamlink/endpoint.h"

namespace roamlink {

/// Converts transfer events to the JSON forms that docs/cli.md describes.
class TransferDescriber {
 public:
  explicit TransferDescriber(const Endpoint& endpoint) : endpoint_(endpoint) {}

  /// Returns `std::nullopt` for the events of streams, which no command uses.
  [[nodiscard]] std::optional<Json> describe_event(const TransferEvent& event);

 private:
  [[nodiscard]] Json describe_progress(const TransferProgressEvent& event);

  const Endpoint& endpoint_;
  std::vector<LinkStatus> links_;
  TimePoint links_expiry_;
};

}  // namespace roamlink
