#include "receipt_confirmer.h"

#include <linux/sockios.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "unix_socket_queue.h"

namespace roamlink {
namespace {

using std::chrono::steady_clock;

/// The receipts of one interval share one fdatasync.
constexpr std::chrono::milliseconds kCheckInterval{20};
/// A named pipe may get another reader.
constexpr std::chrono::milliseconds kLostReaderInterval{500};

/// Returns an upper bound of the unread bytes in the socket at stdout, or nothing if a closing
/// reader may have discarded some.
std::optional<std::uint64_t> get_unread_socket_size(std::uint32_t inode) {
  int queued_size = 0;  // Includes the kernel's overhead.
  ioctl(STDOUT_FILENO, SIOCOUTQ, &queued_size);
  const std::uint32_t unread_size =
      queued_size == 0 ? 0 : query_peer_queue_size(inode).value_or(queued_size);
  pollfd request{.fd = STDOUT_FILENO};
  // A failed write may have cleared the socket's error.
  const int loss_events = get_output_status().failed_line_count > 0 ? POLLERR | POLLHUP : POLLERR;
  if (poll(&request, 1, 0) < 0 || (request.revents & loss_events) != 0) {
    return std::nullopt;
  }
  return unread_size;
}

/// Returns the size of the output that a crash of this process or of its reader cannot lose, or
/// nothing if stdout is a file that cannot be synchronized.
std::optional<std::uint64_t> commit_output() {
  const std::uint64_t written_size = get_output_status().written_size;
  struct stat status {};
  if (fstat(STDOUT_FILENO, &status) != 0 ||
      (S_ISREG(status.st_mode) && fdatasync(STDOUT_FILENO) != 0)) {
    return std::nullopt;
  }
  if (S_ISSOCK(status.st_mode)) {
    const auto unread_size = get_unread_socket_size(static_cast<std::uint32_t>(status.st_ino));
    return written_size - std::min(written_size, unread_size.value_or(written_size));
  }
  int unread_size = 0;
  if (S_ISFIFO(status.st_mode)) {
    ioctl(STDOUT_FILENO, FIONREAD, &unread_size);
  }
  return written_size - std::min(written_size, static_cast<std::uint64_t>(unread_size));
}

}  // namespace

void ReceiptConfirmer::print_receipt(bool is_json, const Json& event) {
  const std::uint64_t failed_line_count = get_output_status().failed_line_count;
  print_event(is_json, event);
  const OutputStatus output = get_output_status();
  if (output.failed_line_count == failed_line_count) {
    Json request{{"command", "confirm_transfer"}, {"id", event.at("id")}};
    if (get_event_name(event) == "transfer_failed") {
      request.update({{"command", "confirm_failure"}, {"message", event.at("message")}});
    }
    receipts_.push_back({std::move(request), output.written_size});
  } else {
    spdlog::warn("cannot write to stdout: {}; the next start repeats this event: {}",
                 std::generic_category().message(output.error_number),
                 escape_text(event.at("message").get<std::string>()));
  }
}

std::optional<Duration> ReceiptConfirmer::get_timeout() const {
  if (receipts_.empty()) {
    return std::nullopt;
  }
  return std::max<Duration>(check_time_ - steady_clock::now(), {});
}

void ReceiptConfirmer::confirm_printed_receipts() {
  if (receipts_.empty()) {
    return;
  }
  const std::optional<std::uint64_t> committed_size = commit_output();
  for (; !receipts_.empty() && receipts_.front().end_offset <= committed_size;
       receipts_.pop_front()) {
    session_.send_request(receipts_.front().request);
  }
  if (!committed_size) {
    receipts_.clear();
  }
  const bool has_lost_reader = get_output_status().error_number == EPIPE;
  check_time_ = steady_clock::now() + (has_lost_reader ? kLostReaderInterval : kCheckInterval);
}

}  // namespace roamlink
