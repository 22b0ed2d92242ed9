#include "platform/io/host_lookup.h"

#include <fmt/format.h>
#include <netdb.h>

#include <algorithm>
#include <memory>
#include <set>

#include "platform/io/native_address.h"

namespace roamlink {

Result<std::vector<SocketAddress>> resolve_host_name(const std::string& host, std::uint16_t port) {
  const addrinfo hints{.ai_socktype = SOCK_DGRAM};
  addrinfo* first = nullptr;
  if (const int status = getaddrinfo(host.c_str(), nullptr, &hints, &first); status != 0) {
    return make_error(status == EAI_AGAIN ? ErrorCode::kUnavailable : ErrorCode::kNotFound,
                      fmt::format("cannot resolve host '{}': {}; correct the name or give an IP "
                                  "address",
                                  host, gai_strerror(status)));
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(first, freeaddrinfo);
  std::set<SocketAddress> unique_addresses;
  for (const addrinfo* entry = first; entry != nullptr; entry = entry->ai_next) {
    unique_addresses.insert(to_socket_address(*entry->ai_addr).with_port(port));
  }
  std::vector<SocketAddress> addresses(unique_addresses.begin(), unique_addresses.end());
  std::ranges::stable_sort(addresses, {}, &SocketAddress::get_family);
  return addresses;
}

}  // namespace roamlink
