#include "sim/fuzz/network_variants.h"

#include <fmt/format.h>

#include <array>
#include <cassert>
#include <string_view>

namespace roamlink::sim {
namespace {

// The times after which a device adds its TCP link, and removes it again.
constexpr double kTcpConnectSeconds = 0.7;
constexpr double kTcpOverlapSeconds = 2;

struct NetworkVariant {
  std::string_view links;
  std::string_view tables;
};

constexpr std::array<NetworkVariant, kNetworkVariantCount> kVariants{{
    // Only a crewmate keeps an uplink.
    {"'lte', 'wifi', 'crew'", R"(
[links.crew]
like = 'mesh'
share = 1

[faults.uplinks]
{link_failure}
indexes = [0]
links = ['lte', 'wifi']
start_s = {start:.3f}
)"},
    // A firewall blocks UDP, and a stream, which loses nothing, stands in.
    {"'access', 'tcp'", R"(
[links.tcp]
like = 'wifi'
share = 1
is_relay_only = true
crew_lan_share = 0
loss = 0
reorder_share = 0
duplicate_share = 0

[faults.firewall]
{link_failure}
links = ['access']
start_s = {start:.3f}
duration_s = {duration:.3f}

[faults.before_tcp]
{link_failure}
links = ['tcp']
signal_delay_s = 0
start_s = 0
duration_s = {tcp_start:.3f}

[faults.after_tcp]
{link_failure}
links = ['tcp']
signal_delay_s = 0
start_s = {tcp_end:.3f}
)"},
    // A move to an IPv6-only network with NAT64.
    {"'access'", R"(
[links.nat64]
like = 'wifi'
uses_nat64 = true
ipv4_share = 1
ipv6_share = 1
nat = {{ port_restricted = 0.5, symmetric = 0.5 }}

[faults.roaming]
{link_failure}
start_s = {start:.3f}
reattach_link = 'nat64'
reattach_delay_s = [0.05, {duration:.3f}]
)"},
    // A mapped port, whose public address goes to another phone.
    {"'mapped', 'lte'", R"(
[links.mapped]
like = 'wifi'
share = 1
has_port_mapping = true
crew_lan_share = 0
nat = {{ full_cone = 1 }}

[faults.router]
type = 'nat_rebind'
population = 'guest'
links = ['mapped']
reassigns_addresses = true
start_s = {start:.3f}
)"},
    // A tunnel that fails with its carrier, among a captive portal and bridges.
    {"'bridge', 'bridge', 'portal', 'tunnel', 'access', 'lte'", R"(
[links.bridge]
kind = 'wired'
has_uplink = false

[links.portal]
kind = 'wifi'
has_uplink = false

[links.tunnel]
like = 'wifi'
share = 1
is_tunnel = true
crew_lan_share = 0

[faults.carrier]
{link_failure}
links = ['access', 'tunnel']
start_s = {start:.3f}
duration_s = {duration:.3f}
)"},
}};

constexpr std::string_view kCommonTables = R"(
[links.access]
like = 'wifi'
share = 1

[populations.guest]
count = 4
crew_size = 4
links = [{links}]
start_s = [0, 0.5]

[calls.guest]
from = 'guest'
to = 'phone'
pairing = 'in_order'
start_s = [0, 2]

[transfers.guest]
from = 'guest'
to = 'phone'
pairing = 'in_order'
size_mb = [0.1, 0.5]
start_s = [{transfer_start:.3f}, {tcp_start:.3f}]
)";

}  // namespace

std::string format_network_variant(std::size_t index, double start_s, double duration_s) {
  assert(index < kNetworkVariantCount);
  const NetworkVariant& variant = kVariants.at(index);
  return fmt::format(fmt::runtime(fmt::format("{}{}", kCommonTables, variant.tables)),
                     fmt::arg("links", variant.links),
                     fmt::arg("link_failure", "type = 'link_failure'\npopulation = 'guest'"),
                     fmt::arg("start", start_s), fmt::arg("duration", duration_s),
                     fmt::arg("transfer_start", start_s - 1),
                     fmt::arg("tcp_start", start_s + kTcpConnectSeconds),
                     fmt::arg("tcp_end", start_s + duration_s + kTcpOverlapSeconds));
}

}  // namespace roamlink::sim
