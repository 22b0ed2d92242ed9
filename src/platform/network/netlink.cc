#include "platform/network/netlink.h"

#include <fmt/format.h>
#include <libmnl/libmnl.h>
#include <linux/fib_rules.h>
#include <linux/if.h>
#include <linux/rtnetlink.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <optional>
#include <set>

#include "platform/io/file_descriptor.h"
#include "platform/io/native_address.h"

namespace roamlink {
namespace {

// The largest batch of a dump that the kernel writes.
constexpr std::size_t kDumpBufferSize = 32768;

using InterfaceMap = std::map<int, NetworkInterface>;
using Attributes = std::map<std::uint16_t, const nlattr*>;

struct NetworkDump {
  InterfaceMap interfaces;
  /// The family and id of each table to which a policy rule can send this host's own traffic.
  std::set<std::pair<std::uint8_t, std::uint32_t>> policy_tables;
};

Result<NetlinkSocket> open_netlink_socket(unsigned groups) {
  NetlinkSocket socket(mnl_socket_open2(NETLINK_ROUTE, SOCK_CLOEXEC), mnl_socket_close);
  if (!socket || mnl_socket_bind(socket.get(), groups, MNL_SOCKET_AUTOPID) != 0) {
    return make_system_error("cannot open a netlink socket to list the network interfaces");
  }
  return socket;
}

Attributes parse_attributes(const void* payload, std::size_t size) {
  Attributes attributes;
  const auto add_attribute = [](const nlattr* attribute, void* output) {
    (*static_cast<Attributes*>(output))[mnl_attr_get_type(attribute)] = attribute;
    return MNL_CB_OK;
  };
  mnl_attr_parse_payload(payload, size, add_attribute, &attributes);
  return attributes;
}

template <typename Header>
std::pair<const Header&, Attributes> parse_message(const nlmsghdr* message) {
  return {*static_cast<const Header*>(mnl_nlmsg_get_payload(message)),
          parse_attributes(mnl_nlmsg_get_payload_offset(message, sizeof(Header)),
                           mnl_nlmsg_get_payload_len(message) - MNL_ALIGN(sizeof(Header)))};
}

std::uint32_t get_number(const Attributes& attributes, std::uint16_t type) {
  return attributes.contains(type) ? mnl_attr_get_u32(attributes.at(type)) : 0;
}

std::string get_text(const Attributes& attributes, std::uint16_t type) {
  return attributes.contains(type) ? mnl_attr_get_str(attributes.at(type)) : "";
}

std::optional<SocketAddress> find_ip(const Attributes& attributes, std::uint16_t type) {
  if (!attributes.contains(type)) return std::nullopt;
  const ByteView ip(static_cast<const std::uint8_t*>(mnl_attr_get_payload(attributes.at(type))),
                    mnl_attr_get_payload_len(attributes.at(type)));
  if (ip.size() != sizeof(in_addr) && ip.size() != sizeof(in6_addr)) return std::nullopt;
  return SocketAddress(ip, 0);
}

std::string read_device_type(const NetworkInterface& interface) {
  constexpr std::string_view kTypeKey = "DEVTYPE=";
  std::ifstream file(fmt::format("/sys/class/net/{}/uevent", interface.name));
  std::string type;
  bool has_same_index = false;  // The mounted sysfs may be that of another network namespace.
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(kTypeKey)) type = line.substr(kTypeKey.size());
    has_same_index |= line == fmt::format("IFINDEX={}", interface.index);
  }
  return has_same_index ? type : "";
}

void add_interface(const nlmsghdr* message, InterfaceMap& interfaces) {
  const auto [header, attributes] = parse_message<ifinfomsg>(message);
  NetworkInterface& interface = interfaces[header.ifi_index] = {
      .index = header.ifi_index,
      .name = get_text(attributes, IFLA_IFNAME),
      .master_index = static_cast<int>(get_number(attributes, IFLA_MASTER)),
      .mtu = get_number(attributes, IFLA_MTU),
      .is_loopback = (header.ifi_flags & IFF_LOOPBACK) != 0,
      // IFF_RUNNING follows the carrier only after up to a second.
      .is_up = (header.ifi_flags & IFF_UP) != 0 && (header.ifi_flags & IFF_LOWER_UP) != 0,
      .lacks_carrier = (header.ifi_flags & (IFF_UP | IFF_LOWER_UP)) == IFF_UP};
  if (const auto info = attributes.find(IFLA_LINKINFO); info != attributes.end()) {
    interface.driver_kind = get_text(parse_attributes(mnl_attr_get_payload(info->second),
                                                      mnl_attr_get_payload_len(info->second)),
                                     IFLA_INFO_KIND);
  }
  if (interface.driver_kind.empty()) interface.device_type = read_device_type(interface);
}

void add_address(const nlmsghdr* message, InterfaceMap& interfaces) {
  const auto [header, attributes] = parse_message<ifaddrmsg>(message);
  // On a point-to-point interface, IFA_ADDRESS is the address of the other end.
  const auto ip = find_ip(attributes, attributes.contains(IFA_LOCAL) ? IFA_LOCAL : IFA_ADDRESS);
  const auto interface = interfaces.find(static_cast<int>(header.ifa_index));
  const bool is_tentative =
      (header.ifa_flags & (IFA_F_TENTATIVE | IFA_F_OPTIMISTIC)) == IFA_F_TENTATIVE;
  if (!ip || interface == interfaces.end() || is_tentative) return;
  // For IPv4, the bit of IFA_F_TEMPORARY means a secondary address.
  interface->second.addresses.push_back(
      {*ip, header.ifa_prefixlen, (header.ifa_flags & IFA_F_DEPRECATED) != 0,
       header.ifa_family == AF_INET6 && (header.ifa_flags & IFA_F_TEMPORARY) != 0});
}

void add_rule(const nlmsghdr* message, NetworkDump& dump) {
  const auto [header, attributes] = parse_message<fib_rule_hdr>(message);
  const std::uint32_t table = get_number(attributes, FRA_TABLE);
  // A multihomed host has a rule per source address or interface, for sockets that are bound to it.
  const bool is_for_bound_sockets = header.src_len != 0 || attributes.contains(FRA_OIFNAME);
  const bool is_for_forwarding =
      attributes.contains(FRA_IIFNAME) && get_text(attributes, FRA_IIFNAME) != "lo";
  if (header.action == FR_ACT_TO_TBL && table != RT_TABLE_MAIN && table != RT_TABLE_DEFAULT &&
      !is_for_bound_sockets && !is_for_forwarding) {
    dump.policy_tables.emplace(header.family, table);
  }
}

/// Precondition: `dump` has all rules.
void add_route(const nlmsghdr* message, NetworkDump& dump) {
  InterfaceMap& interfaces = dump.interfaces;
  const auto [header, attributes] = parse_message<rtmsg>(message);
  const auto interface = interfaces.find(static_cast<int>(get_number(attributes, RTA_OIF)));
  const bool is_ip = header.rtm_family == AF_INET || header.rtm_family == AF_INET6;
  const std::optional<SocketAddress> next_hop = find_ip(attributes, RTA_GATEWAY);
  if (!is_ip || header.rtm_type != RTN_UNICAST || interface == interfaces.end()) return;
  const bool is_on_link = !next_hop && header.rtm_dst_len != 0;
  // A modem needs no next hop, so there a route that a program added can lead anywhere.
  const bool is_added = header.rtm_protocol == RTPROT_BOOT || header.rtm_protocol == RTPROT_STATIC;
  const bool is_overriding =
      header.rtm_table == RT_TABLE_MAIN
          ? header.rtm_dst_len != 0
          : dump.policy_tables.contains({header.rtm_family, get_number(attributes, RTA_TABLE)});
  interface->second.has_overriding_route |= is_overriding && (!is_on_link || is_added);
  if (is_on_link) return;
  const auto family = header.rtm_family == AF_INET ? AddressFamily::kIpv4 : AddressFamily::kIpv6;
  const SocketAddress gateway = next_hop.value_or(make_wildcard_address(family, 0));
  if (header.rtm_table == RT_TABLE_MAIN && header.rtm_dst_len == 0) {
    const std::uint32_t metric = get_number(attributes, RTA_PRIORITY);
    std::uint32_t& lowest =
        interface->second.default_route_metrics.try_emplace(family, metric).first->second;
    lowest = std::min(lowest, metric);
  }
  std::vector<SocketAddress>& gateways = interface->second.gateways;
  if (std::ranges::find(gateways, gateway) == gateways.end()) gateways.push_back(gateway);
}

int handle_dump_message(const nlmsghdr* message, void* context) {
  auto& dump = *static_cast<NetworkDump*>(context);
  if (message->nlmsg_type == RTM_NEWLINK) add_interface(message, dump.interfaces);
  if (message->nlmsg_type == RTM_NEWADDR) add_address(message, dump.interfaces);
  if (message->nlmsg_type == RTM_NEWRULE) add_rule(message, dump);
  if (message->nlmsg_type == RTM_NEWROUTE) add_route(message, dump);
  return MNL_CB_OK;
}

/// Returns false and sets errno on failure; EINTR means that the table changed during the dump.
bool dump_table(mnl_socket* socket, std::uint16_t request_type, NetworkDump& dump) {
  Bytes buffer(kDumpBufferSize);
  nlmsghdr* const request = mnl_nlmsg_put_header(buffer.data());
  request->nlmsg_type = request_type;
  request->nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP;
  mnl_nlmsg_put_extra_header(request, sizeof(rtgenmsg));
  if (mnl_socket_sendto(socket, request, request->nlmsg_len) < 0) return false;
  int status = MNL_CB_OK;
  while (status > MNL_CB_STOP) {
    const ssize_t size = mnl_socket_recvfrom(socket, buffer.data(), buffer.size());
    if (size < 0) return false;
    status = mnl_cb_run(buffer.data(), size, 0, 0, handle_dump_message, &dump);
  }
  return status == MNL_CB_STOP;
}

}  // namespace

Result<std::vector<NetworkInterface>> read_network_interfaces() {
  while (true) {
    const Result<NetlinkSocket> socket = open_netlink_socket(0);
    if (!socket) return tl::unexpected(socket.error());
    NetworkDump dump;
    // A kernel without policy routing refuses to list rules.
    if (dump_table(socket->get(), RTM_GETLINK, dump) &&
        dump_table(socket->get(), RTM_GETADDR, dump) &&
        (dump_table(socket->get(), RTM_GETRULE, dump) || errno == EOPNOTSUPP) &&
        dump_table(socket->get(), RTM_GETROUTE, dump)) {
      std::vector<NetworkInterface> result;
      for (auto& [index, interface] : dump.interfaces) result.push_back(std::move(interface));
      return result;
    }
    if (errno != EINTR) return make_system_error("cannot list the network interfaces");
  }
}

Result<NetworkChangeSubscription> NetworkChangeSubscription::open() {
  return open_netlink_socket(RTMGRP_LINK | RTMGRP_IPV4_IFADDR | RTMGRP_IPV6_IFADDR |
                             RTMGRP_IPV4_ROUTE | RTMGRP_IPV6_ROUTE | RTMGRP_IPV4_RULE |
                             1U << (RTNLGRP_IPV6_RULE - 1))
      .map([](NetlinkSocket socket) { return NetworkChangeSubscription(std::move(socket)); });
}

int NetworkChangeSubscription::get_descriptor() const { return mnl_socket_get_fd(socket_.get()); }

void NetworkChangeSubscription::discard_notifications() const {
  while (recv(get_descriptor(), nullptr, 0, MSG_DONTWAIT) >= 0 || errno == ENOBUFS) {
  }
}

}  // namespace roamlink
