#pragma once

#include <deque>
#include <optional>
#include <string>

#include "device_session.h"

namespace roamlink {

/// Prints the events of received files and of failed transfers, and confirms each once its line has
/// left this process for good: the reader of a pipe or a socket has read it, or it is durable in a
/// file. An unconfirmed event repeats at the next start.
class ReceiptConfirmer {
 public:
  explicit ReceiptConfirmer(DeviceSession& session) : session_(session) {}

  void print_receipt(bool is_json, const Json& event);
  /// Returns the time until `confirm_printed_receipts` is due, or nothing if no receipt waits.
  [[nodiscard]] std::optional<Duration> get_timeout() const;
  void confirm_printed_receipts();

 private:
  struct Receipt {
    Json request;                  ///< Confirms the event.
    std::uint64_t end_offset = 0;  ///< Of its line in the output.
  };

  DeviceSession& session_;
  std::deque<Receipt> receipts_;
  TimePoint check_time_;
};

}  // namespace roamlink
