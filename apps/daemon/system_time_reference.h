#pragma once

#include <optional>

#include "platform/io/event_loop.h"
#include "roamlink/endpoint.h"

namespace roamlink {

/// Gives an Endpoint the system clock as its time reference, once per second.
class SystemTimeReference {
 public:
  /// References must outlive this object. Without `max_error`, the kernel's bound is used.
  SystemTimeReference(EventLoop& loop, Endpoint& endpoint, std::optional<Duration> max_error);

 private:
  [[nodiscard]] Result<void> set_reference();
  void handle_timer();

  Endpoint& endpoint_;
  std::optional<Duration> max_error_;
  Timer timer_;
  bool has_failed_ = false;  ///< The last update failed, and that was logged.
};

}  // namespace roamlink
