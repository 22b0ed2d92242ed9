#include "platform/relay_service/relay_service.h"

namespace roamlink {
namespace {

// About 40 ms of voice packets at the rate of one core, with the kernel's overhead per packet.
constexpr int kSocketBufferSize = 4 << 20;

}  // namespace

Result<std::unique_ptr<RelayService>> RelayService::start(const ServerIdentity& identity,
                                                          const RelayServiceConfig& config) {
  std::vector<UdpSocket> sockets;
  for (const SocketAddress& address : config.bind_addresses) {
    Result<UdpSocket> socket = UdpSocket::open(
        {.address = address, .reports_local_address = true, .buffer_size = kSocketBufferSize});
    if (!socket) return tl::unexpected(socket.error());
    sockets.push_back(*std::move(socket));
  }
  std::unique_ptr<RelayService> service(new RelayService);
  service->worker_ = std::make_unique<RelayWorker>(identity, std::move(sockets));
  service->thread_ = std::make_unique<LoopThread>(service->worker_->get_loop(), "relay");
  return service;
}

void RelayService::set_pool_map(const std::shared_ptr<const PoolMap>& pool_map) {
  worker_->set_pool_map(pool_map);
}

RelayStats RelayService::get_stats() const { return worker_->get_stats(); }

}  // namespace roamlink
