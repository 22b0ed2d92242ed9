#include <fmt/format.h>

#include "base/ids.h"
#include "c_api/boundary.h"

using namespace roamlink;         // NOLINT(google-build-using-namespace): C functions are global.
using namespace roamlink::c_api;  // NOLINT(google-build-using-namespace)

namespace {

constexpr std::size_t kMinEndpointOptionsSize =
    offsetof(roamlink_endpoint_options, excluded_link_count) + sizeof(std::size_t);

std::vector<std::string> convert_strings(const char* const* strings, std::size_t count,
                                         const char* parameter) {
  std::vector<std::string> result;
  for (const char* text :
       require_array<const char*>(static_cast<const void*>(strings), count, parameter)) {
    result.emplace_back(require_pointer(text, parameter));
  }
  return result;
}

EndpointOptions convert_options(const roamlink_endpoint_options& source) {
  EndpointOptions options{.state_directory = to_string_or_empty(source.state_directory)};
  options.transfer.receive_directory = to_string_or_empty(source.receive_directory);
  options.transfer.accepts_streams = source.accepts_streams;
  if (source.max_transfer_size != 0) {
    options.transfer.max_size_bytes = source.max_transfer_size;
  }
  options.transfer.allowed_senders =
      convert_strings(source.allowed_senders, source.allowed_sender_count, "allowed_senders");
  options.transfer.refused_senders =
      convert_strings(source.refused_senders, source.refused_sender_count, "refused_senders");
  if (source.max_transfers_per_sender != 0) {
    options.transfer.max_transfers_per_sender = source.max_transfers_per_sender;
  }
  if (source.max_bytes_per_sender != 0) {
    options.transfer.max_bytes_per_sender = source.max_bytes_per_sender;
  }
  options.network = {.discovers_links = !source.disables_link_discovery,
                     .metered_links = convert_strings(source.metered_links,
                                                      source.metered_link_count, "metered_links"),
                     .excluded_links = convert_strings(
                         source.excluded_links, source.excluded_link_count, "excluded_links"),
                     .port = source.port,
                     .uses_tcp_fallback = !source.disables_tcp_fallback,
                     .uses_port_mapping = !source.disables_port_mapping};
  options.gateway.forwards_for_neighbors = !source.disables_gateway;
  options.gateway.forwards_files_over_cellular = source.forwards_files_over_cellular;
  if (source.gateway_rate_bits_per_s != 0) {
    options.gateway.rate_limit_bits_per_s = source.gateway_rate_bits_per_s;
  }
  if (source.bind_socket != nullptr) {
    options.network.bind_socket = [source](std::string_view link_name, int socket) {
      return source.bind_socket(source.bind_socket_context, std::string(link_name).c_str(), socket);
    };
  }
  if (source.log != nullptr) {
    options.log = [source](LogLevel level, std::string_view message) {
      source.log(source.log_context, level == LogLevel::kWarning, std::string(message).c_str());
    };
  }
  return options;
}

Result<LinkConfig> convert_options(const roamlink_link_options& source) {
  const std::optional<LinkKind> kind = parse_link_kind(require_pointer(source.kind, "kind"));
  if (!kind) {
    return make_error(ErrorCode::kInvalidArgument,
                      fmt::format("kind '{}' is not wifi, cellular, mesh or wired", source.kind));
  }
  LinkConfig config{
      .name = require_pointer(source.name, "name"), .kind = *kind, .is_metered = source.is_metered};
  if (source.mtu != 0) {
    config.mtu = source.mtu;
  }
  for (const std::string& text :
       convert_strings(source.addresses, source.address_count, "addresses")) {
    const Result<SocketAddress> address = SocketAddress::parse(text);
    if (!address) {
      return tl::unexpected(address.error());
    }
    config.addresses.push_back(*address);
  }
  return config;
}

}  // namespace

const char* roamlink_get_version() { return ROAMLINK_VERSION; }

const char* roamlink_get_last_error() { return get_last_error(); }

void roamlink_set_last_error(const char* message) {
  set_last_error(message != nullptr ? message : "");
}

roamlink_status roamlink_open_endpoint(const roamlink_endpoint_options* options,
                                       roamlink_endpoint** endpoint) {
  return run_guarded([&] {
    *require_pointer(endpoint, "endpoint") = nullptr;
    return Endpoint::open(
               convert_options(read_grown_struct(options, "options", kMinEndpointOptionsSize)))
        .map([&](Endpoint opened) {
          *endpoint = std::make_unique<roamlink_endpoint>(std::move(opened)).release();
        });
  });
}

roamlink_status roamlink_close_endpoint(roamlink_endpoint* endpoint) {
  return use_endpoint(endpoint, [&](Endpoint& self) {
    endpoint->is_closed = true;
    self.close();
  });
}

void roamlink_free_endpoint(roamlink_endpoint* endpoint) {
  std::default_delete<roamlink_endpoint>()(endpoint);
}

roamlink_status roamlink_get_device_name(roamlink_endpoint* endpoint, const char** name) {
  return use_endpoint(
      endpoint, [&](Endpoint& self) { *require_pointer(name, "name") = self.get_name().c_str(); });
}

roamlink_status roamlink_add_link(roamlink_endpoint* endpoint, const roamlink_link_options* options,
                                  uint8_t* link) {
  return use_endpoint(endpoint, [&](Endpoint& self) {
    require_pointer(link, "link");
    return convert_options(require_struct(options, "options"))
        .and_then([&](const LinkConfig& config) {
          return self.add_link(
              config, require_array<int>(options->sockets, options->socket_count, "sockets"));
        })
        .map([&](LinkId id) { *link = to_underlying(id); });
  });
}

roamlink_status roamlink_remove_link(roamlink_endpoint* endpoint, uint8_t link) {
  return use_endpoint(endpoint, [&](Endpoint& self) { return self.remove_link(LinkId{link}); });
}

roamlink_status roamlink_add_peer_candidate(roamlink_endpoint* endpoint, const char* peer,
                                            const char* address) {
  return use_endpoint(endpoint, [&](Endpoint& self) {
    return SocketAddress::parse(require_pointer(address, "address"))
        .and_then([&](const SocketAddress& parsed) {
          return self.add_peer_candidate(require_pointer(peer, "peer"), parsed);
        });
  });
}

roamlink_status roamlink_set_time_reference(roamlink_endpoint* endpoint, int64_t unix_time_us,
                                            int64_t max_error_us) {
  return use_endpoint(endpoint, [&](Endpoint& self) {
    // `to_duration` would saturate at a valid time.
    constexpr int64_t kMaxMicroseconds = Duration::max() / std::chrono::microseconds(1);
    const std::chrono::microseconds time(
        std::clamp(unix_time_us, -kMaxMicroseconds, kMaxMicroseconds));
    return self.set_time_reference(UtcTime(time), to_duration(max_error_us));
  });
}

roamlink_status roamlink_start_lookup(roamlink_endpoint* endpoint, const char* peer,
                                      uint64_t* lookup) {
  return use_endpoint(endpoint, [&](Endpoint& self) {
    require_pointer(lookup, "lookup");
    return self.start_lookup(require_pointer(peer, "peer")).map([&](LookupId id) {
      *lookup = to_underlying(id);
    });
  });
}

roamlink_status roamlink_list_paths(roamlink_endpoint* endpoint, const char* peer,
                                    void (*visit)(void* context, const roamlink_path* path),
                                    void* context) {
  return use_endpoint(endpoint, [&](Endpoint& self) {
    require_pointer(visit, "visit");
    const PeerStatus status =
        self.get_peer_status(require_pointer(peer, "peer")).value_or(PeerStatus{});
    for (const PathStatus& path : status.paths) {
      const std::string remote = path.remote.address.to_string();
      const std::string kind(to_string(path.remote.kind));
      const std::string role(to_string(path.role));
      const roamlink_path converted{.link = path.link_name.c_str(),
                                    .remote = remote.c_str(),
                                    .kind = kind.c_str(),
                                    .role = role.c_str(),
                                    .rtt_us = to_microseconds(path.rtt),
                                    .loss_ratio = path.loss_ratio,
                                    .has_lease = path.has_lease};
      visit(context, &converted);
    }
    return check_is_open(*endpoint);
  });
}
