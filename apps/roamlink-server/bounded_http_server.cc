#include "bounded_http_server.h"

#include <poll.h>

#include <algorithm>

#include "base/time_util.h"
#include "platform/io/clock.h"
#include "platform/io/file_descriptor.h"

namespace roamlink {
namespace {

constexpr std::size_t kThreadCount = 4;
constexpr Duration kIoTimeout = 1s;
constexpr std::size_t kMaxRequestSize = 16'384;

/// When the connection that this thread serves was accepted. The read timeout counts from then, so
/// any number of stalled clients delay a later one by at most one timeout.
thread_local TimePoint accept_time;  // NOLINT(*-avoid-non-const-global-variables)

class TimestampingThreadPool final : public httplib::ThreadPool {
 public:
  TimestampingThreadPool() : ThreadPool(kThreadCount) {}

  void enqueue(std::function<void()> task) override {
    ThreadPool::enqueue([task = std::move(task), time = read_clock()] {
      accept_time = time;
      task();
    });
  }
};

class BoundedStream final : public httplib::Stream {
 public:
  explicit BoundedStream(socket_t socket) : socket_(socket) {}

  [[nodiscard]] bool is_readable() const override {
    return wait_for_event(POLLIN, accept_time + kIoTimeout);
  }
  [[nodiscard]] bool is_writable() const override {
    return wait_for_event(POLLOUT, write_deadline_);
  }

  ssize_t read(char* data, std::size_t size) override {
    if (remaining_size_ == 0 || !is_readable()) return -1;
    const ssize_t count = recv(socket(), data, std::min(size, remaining_size_), MSG_DONTWAIT);
    if (count > 0) remaining_size_ -= static_cast<std::size_t>(count);
    return count;
  }

  ssize_t write(const char* data, std::size_t size) override {
    return is_writable() ? send(socket(), data, size, MSG_DONTWAIT | MSG_NOSIGNAL) : -1;
  }

  void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  [[nodiscard]] socket_t socket() const override { return socket_.get(); }

 private:
  [[nodiscard]] bool wait_for_event(std::int16_t event, TimePoint deadline) const {
    pollfd request{.fd = socket(), .events = event};
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - read_clock());
    return poll(&request, 1, std::max(static_cast<int>(timeout.count()), 0)) > 0;
  }

  FileDescriptor socket_;
  std::size_t remaining_size_ = kMaxRequestSize;
  TimePoint write_deadline_ = accept_time + 2 * kIoTimeout;
};

}  // namespace

BoundedHttpServer::BoundedHttpServer() {
  new_task_queue = [] { return new TimestampingThreadPool(); };
  set_payload_max_length(0);
}

bool BoundedHttpServer::process_and_close_socket(socket_t socket) {
  BoundedStream stream(socket);
  bool is_closed = false;
  return process_request(stream, /*close_connection=*/true, is_closed, nullptr);
}

}  // namespace roamlink
