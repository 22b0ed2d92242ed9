#include "monitoring_server.h"

#include "bounded_http_server.h"
#include "platform/io/file_descriptor.h"
#include "platform/io/native_address.h"

namespace roamlink {
namespace {

constexpr int kServiceUnavailable = 503;

void answer_health_check(const ServerSnapshot& snapshot, httplib::Response& response) {
  const std::string state(get_health_name(snapshot));
  if (state != "ok") response.status = kServiceUnavailable;
  response.set_content(state + "\n", "text/plain");
}

}  // namespace

Result<std::unique_ptr<MonitoringServer>> MonitoringServer::start(
    const SocketAddress& address, const std::function<ServerSnapshot()>& take_snapshot) {
  auto server = std::make_unique<BoundedHttpServer>();
  // The library's default, SO_REUSEPORT, would let two servers share the port unnoticed.
  server->set_socket_options(
      [](int descriptor) { set_socket_option(descriptor, SOL_SOCKET, SO_REUSEADDR, 1); });
  server->Get("/metrics", [take_snapshot](const httplib::Request&, httplib::Response& response) {
    response.set_content(format_metrics(take_snapshot()), "text/plain; version=0.0.4");
  });
  server->Get("/healthz", [take_snapshot](const httplib::Request&, httplib::Response& response) {
    answer_health_check(take_snapshot(), response);
  });
  if (!server->bind_to_port(format_ip_address(address), address.get_port())) {
    const int error_number = errno;
    return make_system_error("cannot serve metrics on TCP address " + address.to_string(),
                             error_number);
  }
  return std::unique_ptr<MonitoringServer>(new MonitoringServer(std::move(server)));
}

MonitoringServer::MonitoringServer(std::unique_ptr<httplib::Server> server)
    : server_(std::move(server)), thread_([this] { server_->listen_after_bind(); }) {
  // `stop` has no effect before this.
  while (!server_->is_running()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

MonitoringServer::~MonitoringServer() {
  server_->stop();
  thread_.join();
}

}  // namespace roamlink
