#include "platform/driver/endpoint_driver.h"

#include <fmt/format.h>

#include <algorithm>
#include <system_error>

#include "platform/fleet/file_io.h"
#include "platform/fleet/state_directory.h"
#include "platform/transfer_storage/threaded_transfer_storage.h"

namespace roamlink {
namespace {

constexpr std::string_view kLockFileName = "endpoint.lock";
constexpr std::string_view kCacheDirectoryName = "cache";
// Bounds the time for which one batch of file data holds the mutex.
constexpr std::size_t kReceiveMessageCount = 8;

void make_paths_absolute(EndpointOptions& options) {
  options.state_directory = std::filesystem::absolute(options.state_directory);
  TransferSettings& transfer = options.transfer;
  transfer.record_directory = options.state_directory / transfer.record_directory;
  if (!transfer.receive_directory.empty()) {
    transfer.receive_directory = std::filesystem::absolute(transfer.receive_directory);
  }
}

Result<FileDescriptor> lock_state_directory(const std::filesystem::path& directory) {
  Result<FileDescriptor> lock = lock_file(directory / kLockFileName, LockMode::kFailIfLocked);
  if (lock || lock.error().code != ErrorCode::kUnavailable) return lock;
  return make_error(ErrorCode::kAlreadyExists,
                    fmt::format("another Endpoint is running on the state directory {:?}; stop it "
                                "or use the state directory of another device",
                                directory.string()));
}

std::vector<SocketAddress> collect_server_addresses(const PoolMap& pool_map) {
  std::vector<SocketAddress> addresses;
  for (const ServerInfo& server : pool_map.get_servers()) {
    addresses.insert(addresses.end(), server.addresses.begin(), server.addresses.end());
  }
  return addresses;
}

}  // namespace

Result<std::shared_ptr<EndpointDriver>> EndpointDriver::open(EndpointOptions options) try {
  if (options.state_directory.empty()) {
    const Result<std::filesystem::path> directory = find_default_state_directory();
    if (!directory) return tl::unexpected(directory.error());
    options.state_directory = *directory;
  }
  Result<DeviceIdentity> identity = load_device_identity(options.state_directory);
  if (!identity) return tl::unexpected(identity.error());
  Result<FileDescriptor> lock = lock_state_directory(options.state_directory);
  if (!lock) return tl::unexpected(lock.error());
  make_paths_absolute(options);
  auto driver = std::make_shared<EndpointDriver>(options, std::move(*identity), std::move(*lock));
  return driver->start(options.network).map([&] { return driver; });
} catch (const std::system_error& error) {
  return make_error(ErrorCode::kIo, fmt::format("cannot open the Endpoint: {}", error.what()));
}

EndpointDriver::EndpointDriver(const EndpointOptions& options, DeviceIdentity identity,
                               FileDescriptor directory_lock)
    : identity_(std::make_shared<const DeviceIdentity>(std::move(identity))),
      directory_lock_(std::move(directory_lock)),
      application_log_(options.log),
      log_(std::bind_front(&EndpointDriver::write_log, this)),
      cache_(options.state_directory / kCacheDirectoryName, disk_loop_, log_),
      timer_(media_loop_, [this] { handle_timeout(); }),
      transfer_storage_(create_threaded_transfer_storage(
          [this] { media_loop_.post([this] { handle_timeout(); }); })),
      links_(log_),
      receive_batch_(kReceiveMessageCount) {
  core_.emplace(identity_, EndpointEnvironment{links_, random_, cache_, *transfer_storage_},
                EndpointSettings{options.transfer, options.tuning}, read_clock());
}

Result<void> EndpointDriver::start(const NetworkOptions& options) {
  if (options.discovers_links) {
    Result<NetworkChangeSubscription> subscription = NetworkChangeSubscription::open();
    if (!subscription) return tl::unexpected(subscription.error());
    discovery_.emplace(network_loop_, std::move(*subscription), options,
                       collect_server_addresses(*identity_->pool_map),
                       std::bind_front(&EndpointDriver::handle_discovered_links, this), log_);
    if (Result<void> result = discovery_->update_links(); !result) return result;
  }
  handle_timeout();
  disk_thread_.emplace(disk_loop_, "roamlink-disk");
  network_thread_.emplace(network_loop_, "roamlink-net");
  media_thread_.emplace(media_loop_, "roamlink-media");
  return {};
}

void EndpointDriver::close() {
  std::call_once(close_flag_, [this] {
    update_core([this](EndpointCore& core, TimePoint now) -> Result<void> {
      core.close_connections(now);
      is_closed_ = true;
      return {};
    });
    has_call_activity_.notify_all();
    events_.close();
    media_thread_.reset();
    network_thread_.reset();
    core_.reset();
    transfer_storage_.reset();
    disk_thread_.reset();
    discovery_.reset();
    for (const LinkId id : links_.get_link_ids()) links_.remove_link(id);
    receivers_.clear();
    directory_lock_ = {};
  });
}

void EndpointDriver::write_log(LogLevel level, std::string_view message) {
  if (!application_log_) return;
  disk_loop_.post([this, level, text = std::string(message)] { application_log_(level, text); });
}

void EndpointDriver::advance_core(TimePoint now) {
  core_->advance(now);
  const TimePoint retry_time = links_.flush(now);
  while (std::optional<Event> event = core_->poll_event()) {
    if (std::holds_alternative<FrameReadyEvent>(*event) ||
        std::holds_alternative<CallClosedEvent>(*event)) {
      has_call_activity_.notify_all();
    }
    events_.push_event(std::move(*event));
  }
  timer_.set_deadline(std::min(retry_time, core_->get_next_timeout()));
}

void EndpointDriver::handle_timeout() {
  const std::scoped_lock lock(mutex_);
  if (!is_closed_) advance_core(read_clock());
}

std::optional<Frame> EndpointDriver::receive_frame(CallId call, Duration timeout) {
  std::optional<Frame> frame;
  std::unique_lock lock(mutex_);
  wait_with_timeout(has_call_activity_, lock, timeout, [&] {
    if (is_closed_) return true;
    if (const std::optional<ReceivedFrame> received = core_->receive_frame(call, read_clock())) {
      frame = {received->sequence, received->age,
               Bytes(received->payload.begin(), received->payload.end())};
      return true;
    }
    return !core_->get_call_stats(call).has_value();
  });
  return frame;
}

Result<LinkId> EndpointDriver::add_application_link(OpenLink link) {
  return update_core(
      [&](EndpointCore& /*core*/, TimePoint now) { return set_link(std::move(link), now); });
}

Result<void> EndpointDriver::remove_application_link(LinkId id) {
  return update_core([&](EndpointCore& /*core*/, TimePoint now) -> Result<void> {
    const OpenLink* const link = links_.find_link(id);
    if (link == nullptr || link->interface_index != 0) {
      return make_error(
          ErrorCode::kNotFound,
          fmt::format("link id {} is not one that add_link returned", to_underlying(id)));
    }
    remove_link(id, now);
    return {};
  });
}

void EndpointDriver::handle_discovered_links(std::vector<OpenLink> links) {
  update_core([&](EndpointCore& /*core*/, TimePoint now) -> Result<void> {
    for (const LinkId id : links_.get_link_ids()) {
      const OpenLink& current = *links_.find_link(id);
      if (current.interface_index == 0) continue;
      const auto update = std::ranges::find_if(links, [&](const OpenLink& link) {
        return link.interface_index == current.interface_index &&
               link.config.name == current.config.name;
      });
      if (update == links.end()) {
        remove_link(id, now);
      } else if (*update == current) {
        links.erase(update);
      }
    }
    for (OpenLink& link : links) {
      const Result<LinkId> id = set_link(std::move(link), now);
      if (!id) log_(LogLevel::kWarning, id.error().message);
    }
    return {};
  });
}

Result<LinkId> EndpointDriver::set_link(OpenLink link, TimePoint now) {
  const LinkConfig config = link.config;
  Result<LinkId> id = links_.set_link(std::move(link));
  if (!id) return id;
  media_loop_.post([this] { update_receivers(); });
  if (const Result<void> result = core_->add_link(*id, config, now); !result) {
    remove_link(*id, now);
    return tl::unexpected(result.error());
  }
  log_(LogLevel::kInfo, fmt::format("link {:?} ({}) is up", config.name, to_string(config.kind)));
  return id;
}

void EndpointDriver::remove_link(LinkId id, TimePoint now) {
  log_(LogLevel::kInfo, fmt::format("link {:?} is down", links_.find_link(id)->config.name));
  links_.remove_link(id);
  core_->remove_link(id, now);
  media_loop_.post([this] { update_receivers(); });
}

void EndpointDriver::update_receivers() {
  const std::scoped_lock lock(mutex_);
  auto unused_receivers = std::exchange(receivers_, {});
  for (const LinkId id : links_.get_link_ids()) {
    for (const LinkSockets& sockets : links_.find_link(id)->sockets) {
      for (const std::shared_ptr<UdpSocket>& socket : {sockets.unicast, sockets.multicast}) {
        if (!socket) continue;
        receivers_.insert(unused_receivers.extract(socket.get()));
        Receiver& receiver = receivers_[socket.get()];
        receiver.socket = socket;
        receiver.link = id;
        if (receiver.watcher) continue;
        receiver.watcher = std::make_unique<DescriptorWatcher>(
            media_loop_, socket->get_descriptor(), [this, &receiver] { read_socket(receiver); });
      }
    }
  }
  for (auto& [key, receiver] : unused_receivers) {
    receiver.watcher.reset();
    network_loop_.post([socket = std::move(receiver.socket)] {});  // Closing may block.
  }
}

void EndpointDriver::read_socket(const Receiver& receiver) {
  const auto datagrams = receiver.socket->receive_batch(receive_batch_);
  update_core([&](EndpointCore& core, TimePoint now) -> Result<void> {
    if (links_.find_link(receiver.link) == nullptr) return {};
    for (const ReceivedDatagram& datagram : datagrams) {
      core.handle_datagram({receiver.link, datagram.remote}, datagram.payload, now);
    }
    return {};
  });
}

}  // namespace roamlink
