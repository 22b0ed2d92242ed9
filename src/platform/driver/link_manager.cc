#include "platform/driver/link_manager.h"

#include <fmt/format.h>

#include <algorithm>
#include <future>

#include "crypto/pool_map.h"
#include "wire/datagram_type.h"

namespace roamlink {
namespace {

// Bounds the time for which one batch of file data holds the core's mutex.
constexpr std::size_t kReceiveMessageCount = 8;

bool is_server_protocol(ByteView datagram) {
  return !datagram.empty() && (classify_datagram(datagram[0]) == DatagramProtocol::kRegistry ||
                               classify_datagram(datagram[0]) == DatagramProtocol::kRelay);
}

}  // namespace

LinkManager::LinkManager(GuardedCore& core, EventLoop& media_loop, EventLoop& network_loop,
                         Observer& observer, LogFunction log)
    : core_(core),
      media_loop_(media_loop),
      network_loop_(network_loop),
      observer_(observer),
      log_(std::move(log)),
      receive_batch_(kReceiveMessageCount) {}

Result<LinkId> LinkManager::set_link(OpenLink link) {
  return core_.update_core(
      [&](EndpointCore& core, TimePoint now) { return apply_link(core, std::move(link), now); });
}

std::optional<OpenLink> LinkManager::find_application_link(std::string_view name) {
  return core_
      .read_core([&](EndpointCore&, TimePoint) -> Result<std::optional<OpenLink>> {
        return copy_application_link(name);
      })
      .value_or(std::nullopt);
}

std::optional<OpenLink> LinkManager::copy_application_link(std::string_view name) {
  for (const LinkId id : core_.get_links().get_link_ids()) {
    const OpenLink& link = *core_.get_links().find_link(id);
    if (link.interface_index == 0 && link.config.name == name) return link;
  }
  return std::nullopt;
}

Result<void> LinkManager::remove_link(LinkId id,
                                      const std::function<bool(const OpenLink&)>& is_removable) {
  return core_.update_core([&](EndpointCore& core, TimePoint now) -> Result<void> {
    const OpenLink* const link = core_.get_links().find_link(id);
    if (link == nullptr || !is_removable(*link)) {
      return make_error(
          ErrorCode::kNotFound,
          fmt::format("link id {} is not one that add_link returned", to_underlying(id)));
    }
    apply_removal(core, id, now);
    return {};
  });
}

void LinkManager::wait_for_closed_sockets() {
  const auto completion = std::make_shared<std::promise<void>>();
  const Result<void> is_open = core_.update_core([&](EndpointCore&, TimePoint) {
    // A removed socket passes through both loops in this order.
    media_loop_.post(
        [this, completion] { network_loop_.post([completion] { completion->set_value(); }); });
  });
  if (is_open) completion->get_future().wait();
}

void LinkManager::set_discovered_links(std::vector<OpenLink> links) {
  core_.update_core([&](EndpointCore& core, TimePoint now) {
    for (const LinkId id : core_.get_links().get_link_ids()) {
      const OpenLink& current = *core_.get_links().find_link(id);
      if (current.interface_index == 0 || current.config.is_relay_only) continue;
      const auto update = std::ranges::find_if(links, [&](const OpenLink& link) {
        return link.interface_index == current.interface_index &&
               link.config.name == current.config.name;
      });
      if (update == links.end()) {
        apply_removal(core, id, now);
      } else if (*update == current) {
        links.erase(update);
      }
    }
    for (OpenLink& link : links) {
      const Result<LinkId> id = apply_link(core, std::move(link), now);
      if (!id) log_(LogLevel::kWarning, id.error().message);
    }
  });
}

Result<LinkId> LinkManager::apply_link(EndpointCore& core, OpenLink link, TimePoint now) {
  const LinkConfig config = link.get_core_config();
  const std::size_t link_count = core_.get_links().get_link_ids().size();
  std::optional<OpenLink> replaced_link =
      link.interface_index == 0 ? copy_application_link(config.name) : std::nullopt;
  Result<LinkId> id = core_.get_links().set_link(std::move(link));
  if (!id) return id;
  media_loop_.post([this] { update_receivers(); });
  if (const Result<void> result = core.add_link(*id, config, now); !result) {
    if (replaced_link) {
      std::ignore = core_.get_links().set_link(*std::move(replaced_link));
    } else {
      apply_removal(core, *id, now);
    }
    return tl::unexpected(result.error());
  }
  if (core_.get_links().get_link_ids().size() > link_count) {
    log_(LogLevel::kInfo, fmt::format("link {:?} ({}) is up", config.name, to_string(config.kind)));
  }
  return id;
}

void LinkManager::apply_removal(EndpointCore& core, LinkId id, TimePoint now) {
  log_(LogLevel::kInfo,
       fmt::format("link {:?} is down", core_.get_links().find_link(id)->config.name));
  core_.get_links().remove_link(id);
  core.remove_link(id, now);
  media_loop_.post([this] { update_receivers(); });
}

void LinkManager::update_receivers() {
  const auto links = core_.read_core([&](EndpointCore&, TimePoint) -> Result<LinkMap> {
    LinkMap copy;
    for (const LinkId id : core_.get_links().get_link_ids()) {
      copy[id] = *core_.get_links().find_link(id);
    }
    return copy;
  });
  if (!links) return;
  auto unused_receivers = std::exchange(receivers_, {});
  for (const auto& [id, link] : *links) {
    for (const LinkSockets& sockets : link.sockets) {
      for (const std::shared_ptr<UdpSocket>& socket : {sockets.unicast, sockets.multicast}) {
        if (!socket) continue;
        receivers_.insert(unused_receivers.extract(socket.get()));
        Receiver& receiver = receivers_[socket.get()];
        receiver.socket = socket;
        receiver.link = id;
        receiver.uses_nat64 = link.uses_nat64();
        if (receiver.watcher) continue;
        socket->enable_arrival_times();
        receiver.watcher = std::make_unique<DescriptorWatcher>(
            media_loop_, socket->get_descriptor(), [this, &receiver] { read_socket(receiver); });
      }
    }
  }
  for (auto& [key, receiver] : unused_receivers) {
    receiver.watcher.reset();
    // Closing may block.
    network_loop_.post([socket = std::move(receiver.socket)]() mutable { socket.reset(); });
  }
  observer_.handle_links_changed(*links);
}

bool LinkManager::handle_stun_datagram(LinkId link, const ReceivedDatagram& datagram) {
  if (datagram.payload.empty() ||
      classify_datagram(datagram.payload[0]) != DatagramProtocol::kStun) {
    return false;
  }
  // A response leaves when the rest of the batch is delivered.
  const auto handle_datagram = [&](EndpointCore& /*core*/, TimePoint now) -> Result<bool> {
    return core_.get_links().handle_stun_datagram({link, datagram.remote}, datagram.payload, now);
  };
  return core_.read_core(handle_datagram).value_or(false);
}

void LinkManager::read_socket(const Receiver& receiver) {
  translated_datagrams_.clear();
  for (ReceivedDatagram datagram : receiver.socket->receive_batch(receive_batch_)) {
    if (handle_stun_datagram(receiver.link, datagram)) continue;
    datagram.remote = translator_.from_wire_address(datagram.remote, receiver.uses_nat64);
    if (is_server_protocol(datagram.payload)) {
      observer_.handle_server_datagram({receiver.link, datagram.remote}, datagram.payload);
    }
    translated_datagrams_.push_back(datagram);
  }
  deliver_datagrams(receiver.link, translated_datagrams_);
}

void LinkManager::deliver_datagrams(LinkId link, std::span<const ReceivedDatagram> datagrams) {
  core_.update_core([&](EndpointCore& core, TimePoint now) {
    if (core_.get_links().find_link(link) == nullptr) return;
    for (const ReceivedDatagram& datagram : datagrams) {
      core.handle_datagram({link, datagram.remote}, datagram.payload, datagram.arrival_time, now);
    }
    const PoolMap& pool_map = core.get_pool_map();
    if (std::exchange(pool_map_epoch_, pool_map.get_epoch()) != pool_map.get_epoch()) {
      media_loop_.post([this, pool_map] { observer_.handle_pool_map(pool_map); });
    }
  });
}

void LinkManager::set_translator(AddressTranslator translator) {
  translator_ = std::move(translator);
  core_.update_core(
      [&](EndpointCore&, TimePoint) { core_.get_links().set_translator(translator_); });
}

}  // namespace roamlink
