#include "server/relay_service/relay_service.h"

#include <array>
#include <map>

#include "base/ids.h"
#include "platform/io/socket_group.h"
#include "server/relay_service/xdp_interface.h"
#include "wire/relay_messages.h"

namespace roamlink {
namespace {

// About 40 ms of voice packets at the rate of one core, with the kernel's overhead per packet.
constexpr int kSocketBufferSize = 4 << 20;

/// Appends one socket on `address` to the list of each thread. The kernel chooses among them as
/// `get_shard_byte` does. The workers pass on whatever it misdirects: gateway envelopes, and
/// datagrams that arrive coalesced.
Result<void> open_sockets(const SocketAddress& address,
                          std::vector<std::vector<UdpSocket>>& sockets) {
  std::array<sock_filter, 3> program{
      {{BPF_LD | BPF_B | BPF_ABS, 0, 0, kShardByteOffset},
       {BPF_ALU | BPF_MOD | BPF_K, 0, 0, static_cast<std::uint32_t>(sockets.size())},
       {BPF_RET | BPF_A, 0, 0, 0}}};
  const UdpSocketOptions options{.address = address,
                                 .reports_local_address = is_wildcard_address(address),
                                 .buffer_size = kSocketBufferSize};
  return open_socket_group(options, sockets.size(), program).map([&](std::vector<UdpSocket> group) {
    for (std::size_t index = 0; index < group.size(); ++index) {
      sockets[index].push_back(std::move(group[index]));
    }
  });
}

/// Leaves out the addresses of a family that the relay no longer listens on, and replaces a local
/// address that it no longer has, as behind a 1:1 NAT after the machine was recreated.
std::vector<BoundAddress> load_reachable_addresses(const RelayServiceConfig& config) {
  std::vector<BoundAddress> addresses = BindingJournal::load_addresses(config.journal_path);
  std::erase_if(addresses, [&](const BoundAddress& address) {
    return std::ranges::count(config.bind_addresses, address.flow.local.get_family(),
                              &SocketAddress::get_family) == 0;
  });
  std::map<SocketAddress, bool> is_local;
  for (BoundAddress& address : addresses) {
    UdpFlow& flow = address.flow;
    const SocketAddress& bind_address = *std::ranges::find(
        config.bind_addresses, flow.local.get_family(), &SocketAddress::get_family);
    const auto [entry, is_new] = is_local.try_emplace(flow.local);
    if (is_new) entry->second = UdpSocket::open({flow.local.with_port(0)}).has_value();
    if (!entry->second || !is_wildcard_address(bind_address)) flow.local = bind_address;
  }
  return addresses;
}

}  // namespace

Result<std::unique_ptr<RelayService>> RelayService::start(const ServerIdentity& identity,
                                                          const RelayServiceConfig& config) {
  std::vector<std::vector<UdpSocket>> sockets(config.thread_count);
  for (const SocketAddress& address : config.bind_addresses) {
    if (const Result<void> opened = open_sockets(address, sockets); !opened)
      return tl::unexpected(opened.error());
  }
  std::unique_ptr<RelayService> service(new RelayService);
  std::vector<BoundAddress> previous_addresses;
  RelayServer::AddressObserver observe_address;
  if (!config.journal_path.empty()) {
    previous_addresses = load_reachable_addresses(config);
    observe_address = std::bind_front(&BindingJournal::add_address,
                                      &service->journal_.emplace(config.journal_path));
  }
  for (std::vector<UdpSocket>& thread_sockets : sockets) {
    service->workers_.push_back(std::make_unique<RelayWorker>(identity, std::move(thread_sockets),
                                                              service->workers_, observe_address));
  }
  if (const Result<void> started = service->start_xdp(config); !started)
    return tl::unexpected(started.error());
  for (const auto& worker : service->workers_) {
    service->threads_.push_back(std::make_unique<LoopThread>(worker->get_loop(), "relay"));
  }
  service->workers_.front()->request_proofs(std::move(previous_addresses));
  return service;
}

Result<void> RelayService::start_xdp(const RelayServiceConfig& config) {
  if (config.xdp_interface.empty()) return {};
  return open_xdp_interface(config.xdp_interface, config.bind_addresses)
      .map([this](XdpInterface&& interface) {
        for (std::size_t queue = 0; queue < interface.sockets.size(); ++queue) {
          workers_[queue % workers_.size()]->add_xdp_socket(std::move(interface.sockets[queue]));
        }
        xdp_program_ = std::move(interface.program);
      });
}

void RelayService::set_pool_map(const std::shared_ptr<const PoolMap>& pool_map) {
  for (const auto& worker : workers_) worker->set_pool_map(pool_map);
}

std::vector<RelayStats> RelayService::get_stats() const {
  std::vector<RelayStats> stats;
  stats.reserve(workers_.size());
  for (const auto& worker : workers_) stats.push_back(worker->get_stats());
  return stats;
}

}  // namespace roamlink
