#include "platform/traversal/port_mapper.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/close_range.h>
#include <miniupnpc/miniupnpc.h>
#include <miniupnpc/upnpcommands.h>
#include <natpmp.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <random>
#include <system_error>
#include <thread>

#include "base/time_util.h"
#include "platform/io/clock.h"
#include "wire/byte_io.h"

namespace roamlink {
namespace {

constexpr std::chrono::seconds kRequestedLifetime = 20min;
constexpr Duration kMinRenewalInterval = 30s;
// The interval after a failed request doubles, since most routers never answer.
constexpr Duration kMinRetryInterval = 10s;
constexpr Duration kMaxRetryInterval = 10min;
// Covers three transmissions (RFC 6886, section 3.1).
constexpr Duration kNatPmpTimeout = 1500ms;
constexpr int kNatPmpPollIntervalMs = 50;
constexpr int kSsdpTimeoutMs = 1000;
constexpr unsigned char kSsdpHopLimit = 1;
constexpr std::array kSsdpSearchTargets{"urn:schemas-upnp-org:device:InternetGatewayDevice:1",
                                        "upnp:rootdevice", static_cast<const char*>(nullptr)};
constexpr int kUpnpConflictError = 718;  // ConflictInMappingEntry: another host has the port.
constexpr int kMaxUpnpPortCount = 8;
constexpr unsigned kFirstDynamicPort = 49152;

struct Mapping {
  SocketAddress address;
  Duration lifetime{};
};

std::string format_ip(const SocketAddress& address) {
  const std::string text = address.to_string();
  return text.substr(0, text.rfind(':'));
}

std::optional<natpmpresp_t> wait_for_response(natpmp_t& client, std::uint16_t type) {
  for (const TimePoint deadline = read_clock() + kNatPmpTimeout; read_clock() < deadline;) {
    pollfd entry{.fd = client.s, .events = POLLIN};
    poll(&entry, 1, kNatPmpPollIntervalMs);
    natpmpresp_t response{};
    const int status = readnatpmpresponseorretry(&client, &response);
    if (status == 0 && response.type == type) return response;
    if (status != NATPMP_TRYAGAIN) break;
  }
  return std::nullopt;
}

std::optional<Mapping> request_nat_pmp_mapping(const SocketAddress& local,
                                               const SocketAddress& gateway) {
  natpmp_t client{};
  const in_addr gateway_ip = to_native_address(gateway, AddressFamily::kIpv4).ipv4.sin_addr;
  const int status = initnatpmp(&client, /*forcegw=*/1, gateway_ip.s_addr);
  const FileDescriptor socket(client.s);
  // Two links may have the same subnet, and the routing table may have chosen the other.
  const Result<SocketAddress> source = read_local_address(client.s);
  if (status != 0 || !source || !source->has_same_ip(local)) return std::nullopt;

  sendpublicaddressrequest(&client);
  const auto address = wait_for_response(client, NATPMP_RESPTYPE_PUBLICADDRESS);
  if (!address) return std::nullopt;
  sendnewportmappingrequest(&client, NATPMP_PROTOCOL_UDP, local.get_port(), local.get_port(),
                            kRequestedLifetime.count());
  const auto response = wait_for_response(client, NATPMP_RESPTYPE_UDPPORTMAPPING);
  if (!response) return std::nullopt;
  const auto& mapping = response->pnu.newportmapping;
  return Mapping{to_socket_address(address->pnu.publicaddress.addr, mapping.mappedpublicport),
                 std::chrono::seconds(mapping.lifetime)};
}

bool is_url_of_host(const char* url, const SocketAddress& host) {
  const std::string prefix = "http://" + format_ip(host);
  const std::string_view text = url == nullptr ? "" : url;
  return text.starts_with(prefix + ":") || text.starts_with(prefix + "/");
}

std::optional<Mapping> add_upnp_mapping(const char* control_url, const char* service_type,
                                        const SocketAddress& local) {
  std::array<char, INET6_ADDRSTRLEN> public_ip{};
  if (UPNP_GetExternalIPAddress(control_url, service_type, public_ip.data()) != 0)
    return std::nullopt;
  const std::string local_port = std::to_string(local.get_port());
  const std::string lifetime = std::to_string(kRequestedLifetime.count());
  // The same sequence for each renewal, and another for each host of the subnet.
  std::minstd_rand port_generator(ByteReader(local.get_ip()).read<std::uint32_t>() ^
                                  local.get_port());
  std::string port = local_port;
  for (int count = 0; count < kMaxUpnpPortCount; ++count) {
    const int status =
        UPNP_AddPortMapping(control_url, service_type, port.c_str(), local_port.c_str(),
                            format_ip(local).c_str(), "Roamlink", "UDP", nullptr, lifetime.c_str());
    if (status == 0) {
      const auto address = SocketAddress::parse(fmt::format("{}:{}", public_ip.data(), port));
      return address ? std::optional(Mapping{*address, kRequestedLifetime}) : std::nullopt;
    }
    if (status != kUpnpConflictError) break;
    port = std::to_string(kFirstDynamicPort + port_generator() % (UINT16_MAX - kFirstDynamicPort));
  }
  return std::nullopt;
}

std::optional<Mapping> request_upnp_mapping(const SocketAddress& local,
                                            const SocketAddress& gateway) {
  const std::unique_ptr<UPNPDev, decltype(&freeUPNPDevlist)> devices(
      upnpDiscoverDevices(kSsdpSearchTargets.data(), kSsdpTimeoutMs, format_ip(local).c_str(),
                          /*minissdpdsock=*/"", UPNP_LOCAL_PORT_ANY, /*ipv6=*/0, kSsdpHopLimit,
                          nullptr, /*searchalltypes=*/1),
      freeUPNPDevlist);
  for (const UPNPDev* device = devices.get(); device != nullptr; device = device->pNext) {
    // Any host of the subnet can answer SSDP, so only URLs on the gateway are followed.
    UPNPUrls urls{};
    IGDdatas description{};
    if (!is_url_of_host(device->descURL, gateway) ||
        UPNP_GetIGDFromUrl(device->descURL, &urls, &description, nullptr, 0) != 1) {
      continue;
    }
    const std::unique_ptr<UPNPUrls, decltype(&FreeUPNPUrls)> url_owner(&urls, FreeUPNPUrls);
    if (!is_url_of_host(urls.controlURL, gateway)) continue;
    if (auto mapping = add_upnp_mapping(urls.controlURL, description.first.servicetype, local)) {
      return mapping;
    }
  }
  return std::nullopt;
}

/// miniupnpc reports socket errors with perror, which would write to the application's stderr.
/// Gives the calling thread a descriptor table of its own, in which stderr is /dev/null and no
/// other descriptor of the process exists. Needs Linux 5.9.
bool detach_descriptor_table() {
  if (syscall(SYS_close_range, STDERR_FILENO, ~0U, CLOSE_RANGE_UNSHARE) != 0) return false;
  return dup2(open("/dev/null", O_WRONLY | O_CLOEXEC), STDERR_FILENO) == STDERR_FILENO;
}

std::optional<Mapping> request_mapping(const SocketAddress& local,
                                       const SocketAddress& gateway) try {
  std::optional<Mapping> mapping = request_nat_pmp_mapping(local, gateway);
  if (mapping) return mapping;
  // The calling thread still needs its descriptors, to wake the event loop.
  std::thread([&] {
    if (detach_descriptor_table()) mapping = request_upnp_mapping(local, gateway);
  }).join();
  return mapping;
} catch (const std::system_error&) {
  return std::nullopt;  // No thread is available now.
}

std::optional<SocketAddress> find_router(const OpenLink& link) {
  const auto gateway = std::ranges::find_if(link.gateways, [](const SocketAddress& address) {
    return address.get_family() == AddressFamily::kIpv4 && !is_wildcard_address(address);
  });
  const bool has_own_router = !link.config.is_tunnel && (link.config.kind == LinkKind::kWifi ||
                                                         link.config.kind == LinkKind::kWired);
  return has_own_router && gateway != link.gateways.end() ? std::optional(*gateway) : std::nullopt;
}

}  // namespace

PortMapper::PortMapper(EventLoop& loop, const OpenLink& link, Listener listener)
    : local_address_(link.find_address(AddressFamily::kIpv4)),
      gateway_(find_router(link)),
      listener_(std::move(listener)),
      runner_(loop),
      timer_(loop, [this] { start_request(); }) {}

bool PortMapper::serves_link(const OpenLink& link) const {
  return link.find_address(AddressFamily::kIpv4) == local_address_ && find_router(link) == gateway_;
}

void PortMapper::handle_observed_address(const SocketAddress& server,
                                         const SocketAddress& address) {
  if (!local_address_ || !gateway_ || address.get_family() != AddressFamily::kIpv4 ||
      address.has_same_ip(*local_address_)) {
    return;
  }
  std::uint16_t& port = observed_ports_.try_emplace(server, address.get_port()).first->second;
  const bool has_new_port = std::exchange(port, address.get_port()) != address.get_port();
  if (observed_address_ && observed_address_->has_same_ip(address)) {
    if (read_clock() >= retry_time_) {
      start_request();
    } else if (has_new_port && mapped_address_) {
      // A router that has lost the state of its NAT, as in a restart, may have lost the mapping.
      timer_.set_deadline(std::max(read_clock(), request_time_ + kMinRetryInterval));
    }
    return;
  }
  observed_address_ = address;
  retry_interval_ = {};
  report_mapping();
  // A router that has a new public address may also have lost its mappings.
  timer_.set_deadline(std::max(read_clock(), request_time_ + kMinRenewalInterval));
}

void PortMapper::start_request() {
  request_time_ = read_clock();
  timer_.set_deadline(kNever);
  retry_interval_ = std::clamp(2 * retry_interval_, kMinRetryInterval, kMaxRetryInterval);
  retry_time_ = request_time_ + retry_interval_;
  runner_.start_task([this, local = local_address_.value(), gateway = gateway_.value()] {
    return [this, mapping = request_mapping(local, gateway)] {
      if (mapping) {
        retry_interval_ = {};
        retry_time_ = kNever;
        timer_.set_deadline(read_clock() + std::max(mapping->lifetime / 2, kMinRenewalInterval));
      }
      mapped_address_ = mapping ? std::optional(mapping->address) : std::nullopt;
      report_mapping();
    };
  });
}

void PortMapper::report_mapping() {
  // Behind a second NAT, or after a change of the public address, the mapping is of no use to
  // peers.
  const bool is_usable = mapped_address_ && observed_address_ && mapped_address_->get_port() != 0 &&
                         mapped_address_->has_same_ip(*observed_address_);
  const std::optional<SocketAddress> address = is_usable ? mapped_address_ : std::nullopt;
  if (std::exchange(reported_address_, address) != address) listener_(address);
}

}  // namespace roamlink
