#pragma once

#include <mutex>

#include "roamlink/endpoint_options.h"

namespace roamlink {

/// Runs NetworkOptions::bind_socket, one call at a time. A link's probes can outlive their Endpoint
/// on a background thread, so links share this object, and closing it ends the calls.
class SocketBinder {
 public:
  explicit SocketBinder(BindSocketFunction function) : function_(std::move(function)) {}

  /// Returns false if the application refuses, and after `close`.
  [[nodiscard]] bool bind_socket(std::string_view link_name, int descriptor) {
    const std::scoped_lock lock(mutex_);
    return function_ && function_(link_name, descriptor);
  }

  /// Waits for a call in progress.
  void close() {
    const std::scoped_lock lock(mutex_);
    function_ = nullptr;
  }

 private:
  std::mutex mutex_;
  BindSocketFunction function_;
};

}  // namespace roamlink
