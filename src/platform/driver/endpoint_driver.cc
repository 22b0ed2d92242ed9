#include "platform/driver/endpoint_driver.h"

#include <fmt/format.h>

#include <system_error>
#include <thread>

#include "crypto/bulk_primitives.h"
#include "platform/control/control_socket.h"
#include "platform/state/state_directory.h"
#include "roamlink/core_support.h"
#include "roamlink/transfer_manager.h"

namespace roamlink {
namespace {

// The driver whose log function runs on this thread.
// The driver on whose behalf this thread runs a function of the application.
thread_local const EndpointDriver* calling_driver =
    nullptr;  // NOLINT(*-non-const-global-variables)

// In a child of fork(), the threads are gone and the descriptors are shared with the parent.
void delete_unless_inherited(EndpointDriver* driver) {
  if (driver->get_core().is_inherited()) return;
  delete driver;
}

void make_paths_absolute(EndpointOptions& options) {
  options.state_directory = std::filesystem::absolute(options.state_directory);
  TransferSettings& transfer = options.transfer;
  transfer.record_directory = options.state_directory / transfer.record_directory;
  if (!transfer.receive_directory.empty()) {
    transfer.receive_directory = std::filesystem::absolute(transfer.receive_directory);
  }
}

}  // namespace

Result<std::shared_ptr<EndpointDriver>> EndpointDriver::open(EndpointOptions options) try {
  if (options.state_directory.empty()) {
    const Result<std::filesystem::path> directory = find_default_state_directory();
    if (!directory) return tl::unexpected(directory.error());
    options.state_directory = *directory;
  }
  reserve_standard_descriptors();
  Result<DeviceIdentity> identity = load_device_identity(options.state_directory);
  if (!identity) return tl::unexpected(identity.error());
  Result<FileDescriptor> state_lock = acquire_endpoint_lock(options.state_directory);
  if (!state_lock) return tl::unexpected(state_lock.error());
  make_paths_absolute(options);
  load_bulk_primitives();  // On the media thread, this would delay a frame.
  const std::shared_ptr<EndpointDriver> driver(
      new EndpointDriver(options, std::make_shared<DeviceIdentity>(std::move(*identity)),
                         std::move(*state_lock)),
      delete_unless_inherited);
  return driver->start(options).map([&] { return driver; });
} catch (const std::system_error& error) {
  return make_error(ErrorCode::kIo, fmt::format("cannot open the Endpoint: {}", error.what()));
}

EndpointDriver::EndpointDriver(const EndpointOptions& options,
                               std::shared_ptr<const DeviceIdentity> identity,
                               FileDescriptor state_lock)
    : state_lock_(std::move(state_lock)),
      identity_(std::move(identity)),
      name_(identity_->certificate.name),
      application_log_(options.log),
      log_(std::bind_front(&EndpointDriver::write_log, this)),
      cache_(options.state_directory, disk_loop_, log_),
      transfer_storage_(create_threaded_transfer_storage(
          [this] { media_loop_.post([this] { core_.advance(); }); })),
      core_(media_loop_, log_),
      network_(core_, media_loop_, network_loop_, cache_, *identity_, options.network, log_) {
  if (options.network.bind_socket) {
    socket_binder_ = std::make_shared<SocketBinder>(
        [this, bind_socket = options.network.bind_socket](std::string_view link_name, int socket) {
          const EndpointDriver* const outer_driver = std::exchange(calling_driver, this);
          const bool is_bound = bind_socket(link_name, socket);
          calling_driver = outer_driver;
          return is_bound;
        });
  }
  if (options.keeps_existing_record) core_.get_links().use_highest_ids();
  core_.start(identity_, {network_, get_system_random(), cache_, *transfer_storage_},
              {.transfer = options.transfer,
               .tuning = options.tuning,
               .gateway = options.gateway,
               .keeps_existing_record = options.keeps_existing_record,
               .is_allowed_member = options.is_allowed_member,
               .keeps_invitations = options.keeps_invitations,
               .start_time = std::chrono::system_clock::now()});
}

Result<void> EndpointDriver::start(const EndpointOptions& options) {
  const PoolMap pool_map = core_
                               .read_core([](EndpointCore& core, TimePoint /*now*/) {
                                 return Result<PoolMap>(core.get_pool_map());
                               })
                               .value();
  network_.handle_pool_map(pool_map);
  if (options.network.discovers_links) {
    if (Result<void> result = network_.start_discovery(); !result) return result;
  }
  disk_thread_.emplace(disk_loop_, "roamlink-disk");
  network_thread_.emplace(network_loop_, "roamlink-net");
  media_thread_.emplace(media_loop_, "roamlink-media");
  if (!options.serves_inspection) return {};
  if (Result<FileDescriptor> listener = listen_on_control_socket(options.state_directory)) {
    inspection_server_.emplace(*this, options.state_directory, std::move(*listener));
  } else {
    log_(LogLevel::kWarning, "'roamlink status' will not work: " + listener.error().message);
  }
  return {};
}

void EndpointDriver::close() {
  if (core_.is_inherited()) return;
  // A garbage collector can free the Endpoint within a function of the application, whose thread
  // must be joined.
  if (calling_driver == this) {
    if (auto driver = weak_from_this().lock()) {
      std::thread([driver = std::move(driver)] { driver->close(); }).detach();
    }
    return;
  }
  std::call_once(close_flag_, [this] {
    core_.close();
    if (socket_binder_) socket_binder_->close();
    inspection_server_.reset();
    media_thread_.reset();
    network_.close();
    network_thread_.reset();
    network_.stop_discovery();
    transfer_storage_.reset();
    disk_thread_.reset();
    cache_.flush_pool_map();
    identity_.reset();
    state_lock_.reset();
  });
}

EndpointStatus EndpointDriver::get_status() {
  return core_
      .read_core([](EndpointCore& core, TimePoint now) -> Result<EndpointStatus> {
        return core.get_status(now);
      })
      .value_or(EndpointStatus{.name = get_name()});
}

std::vector<TransferStatus> EndpointDriver::list_transfers() {
  // Frames pass between the pages.
  return collect_transfer_pages([this](TransferId first_id) {
    return core_
        .read_core([&](EndpointCore& core, TimePoint now) -> Result<TransferPage> {
          return core.get_transfers().list_transfer_page(first_id, now);
        })
        .value_or(TransferPage());
  });
}

void EndpointDriver::write_log(LogLevel level, std::string_view message) {
  if (!application_log_) return;
  disk_loop_.post([this, level, text = std::string(message)] {
    calling_driver = this;
    application_log_(level, text);
    calling_driver = nullptr;
  });
}

}  // namespace roamlink
