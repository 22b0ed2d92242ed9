#include "roamlink/endpoint.h"

#include <fmt/format.h>
#include <sys/auxv.h>

#include <cstdlib>
#include <future>

#include "platform/driver/endpoint_driver.h"
#include "platform/transfer_storage/posix_file_system.h"
#include "roamlink/transfer_manager.h"

namespace roamlink {
namespace {

/// Returns the transfer of this submission if its completion event is queued again after a
/// withdrawal, and the source still has the delivered bytes. Blocks only if that event is queued.
std::optional<TransferId> find_current_completion(GuardedCore& guarded_core, std::string_view peer,
                                                  const std::string& path,
                                                  const SendOptions& options) {
  const auto find_file = [&] {
    return guarded_core
        .read_core(
            [&](EndpointCore& core, TimePoint /*now*/) -> Result<std::optional<DeliveredFile>> {
              auto file = core.get_transfers().find_delivered_file(peer, path, options);
              if (file && !guarded_core.get_events().has_repeated_completion(file->id))
                file.reset();
              return file;
            })
        .value_or(std::nullopt);
  };
  const std::optional<DeliveredFile> file = find_file();
  PosixFileSystem file_system;
  // Another thread may take the event while the source is read.
  if (!file || !file->verify_source(file_system) || !find_file()) return std::nullopt;
  return file->id;
}

}  // namespace

Result<std::filesystem::path> find_default_state_directory() {
  const auto read_variable = [](const char* name) {
    // As secure_getenv, which bionic lacks.
    const char* const value =
        getauxval(AT_SECURE) != 0 ? nullptr : std::getenv(name);  // NOLINT(*-mt-unsafe)
    return std::filesystem::path(value == nullptr ? "" : value);
  };
  if (auto path = read_variable("ROAMLINK_STATE_DIR"); !path.empty()) return path;
  if (auto path = read_variable("XDG_STATE_HOME"); path.is_absolute()) return path / "roamlink";
  if (auto path = read_variable("HOME"); !path.empty()) return path / ".local/state/roamlink";
  return make_error(ErrorCode::kInvalidArgument,
                    "no state directory was given, and none of ROAMLINK_STATE_DIR, XDG_STATE_HOME "
                    "and HOME is set");
}

Result<Endpoint> Endpoint::open(const EndpointOptions& options) {
  return EndpointDriver::open(options).map([](std::shared_ptr<EndpointDriver> driver) {
    driver->get_core().update_core(
        [](EndpointCore& core, TimePoint now) { core.get_transfers().reserve_record_space(now); });
    return Endpoint(std::move(driver));
  });
}

Endpoint& Endpoint::operator=(Endpoint&& other) noexcept {
  if (this != &other) {
    close();
    driver_ = std::move(other.driver_);
  }
  return *this;
}

Endpoint::~Endpoint() { close(); }

void Endpoint::close() {
  if (driver_) driver_->close();
}

Result<Call> Endpoint::open_call(std::string_view peer, const CallOptions& options) {
  return driver_->get_core()
      .update_core(
          [&](EndpointCore& core, TimePoint now) { return core.open_call(peer, options, now); })
      .map([this](CallId id) { return get_call(id); });
}

Result<GroupCall> Endpoint::open_group_call(std::span<const std::string> members,
                                            const CallOptions& options) {
  return driver_->get_core()
      .update_core([&](EndpointCore& core, TimePoint now) {
        return core.open_group_call(members, options, now);
      })
      .map([this](CallId id) { return get_group_call(id); });
}

Result<Transfer> Endpoint::send_file(std::string_view peer, const std::filesystem::path& path,
                                     const SendOptions& options) {
  std::error_code error;
  const std::string absolute_path = std::filesystem::absolute(path, error);
  if (error) {
    return make_error(ErrorCode::kInvalidArgument,
                      fmt::format("invalid path {:?}: {}", path.string(), error.message()));
  }
  // Withdrawing every completion would starve an application that submits before each poll.
  if (const auto id = find_current_completion(driver_->get_core(), peer, absolute_path, options)) {
    return get_transfer(*id);
  }
  return driver_->get_core()
      .update_core([&](EndpointCore& core, TimePoint now) {
        Result<TransferId> id = core.get_transfers().send_file(peer, absolute_path, options, now);
        if (id) driver_->get_core().get_events().withdraw_completion(*id);
        return id;
      })
      .map([this](TransferId id) { return get_transfer(id); });
}

Result<Transfer> Endpoint::open_stream(std::string_view peer, std::string_view name) {
  return driver_->get_core()
      .update_core([&](EndpointCore& core, TimePoint now) {
        return core.get_transfers().open_stream(peer, name, now);
      })
      .map([this](TransferId id) { return get_transfer(id); });
}

void Endpoint::confirm_transfers(std::span<const TransferId> ids) {
  driver_->get_core().update_core(
      [&](EndpointCore& core, TimePoint now) { core.get_transfers().confirm_transfers(ids, now); });
}

Result<void> Endpoint::sync_transfers() {
  auto promise = std::make_shared<std::promise<Result<void>>>();
  std::future<Result<void>> future = promise->get_future();
  GuardedCore& guarded_core = driver_->get_core();
  Result<void> result = guarded_core.update_core([&](EndpointCore& core, TimePoint /*now*/) {
    core.get_transfers().request_sync(
        [promise](Result<void> outcome) { promise->set_value(std::move(outcome)); });
  });
  if (!result) return result;
  promise.reset();
  try {
    result = future.get();
  } catch (const std::future_error&) {
    return make_error(ErrorCode::kClosed, "the Endpoint is closed");
  }
  guarded_core.advance();  // Waits until the events of the callback's `advance` are queued.
  return result;
}

std::vector<TransferStatus> Endpoint::list_transfers() const { return driver_->list_transfers(); }

Result<LookupId> Endpoint::start_lookup(std::string_view peer) {
  return driver_->get_core().update_core(
      [&](EndpointCore& core, TimePoint now) { return core.start_lookup(peer, now); });
}

Result<void> Endpoint::send_mtu_probe(LinkId link, std::uint16_t packet_size) {
  return driver_->get_core().update_core([&](EndpointCore& core, TimePoint now) {
    return core.send_mtu_probe(link, packet_size, now);
  });
}

std::optional<Event> Endpoint::poll_event() { return wait_event({}); }

std::optional<Event> Endpoint::wait_event(Duration timeout) {
  if (driver_->get_core().is_inherited()) return std::nullopt;
  return driver_->get_core().take_event(timeout);
}

int Endpoint::get_event_descriptor() const {
  return driver_->get_core().get_events().get_descriptor();
}

Result<LinkId> Endpoint::add_link(const LinkConfig& config, std::span<const int> sockets) {
  LinkManager& links = driver_->get_link_manager();
  const std::scoped_lock lock(links.get_addition_mutex());
  const auto open_link = [&] {
    return open_application_link(config, sockets, driver_->get_log(),
                                 links.find_application_link(config.name),
                                 driver_->get_socket_binder());
  };
  Result<OpenLink> link = open_link();
  if (!link && link.error().code == ErrorCode::kAlreadyExists) {
    links.wait_for_closed_sockets();
    link = open_link();
  }
  if (!link) {
    // The SocketBinder of a closed Endpoint refuses every socket.
    const Result<void> state = driver_->get_core().read_core(
        [](EndpointCore& /*core*/, TimePoint /*now*/) { return Result<void>(); });
    return tl::unexpected(state ? link.error() : state.error());
  }
  return links.set_link(std::move(*link));
}

Result<void> Endpoint::remove_link(LinkId id) {
  return driver_->get_link_manager().remove_link(id, [](const OpenLink& link) {
    return link.interface_index == 0 && !link.config.is_relay_only;
  });
}

Result<void> Endpoint::add_peer_candidate(std::string_view peer, const SocketAddress& address) {
  return driver_->get_core().update_core([&](EndpointCore& core, TimePoint now) {
    return core.add_peer_candidate(peer, address, now);
  });
}

Result<void> Endpoint::set_time_reference(UtcTime time, Duration max_error) {
  const TimePoint call_time = read_clock();
  return driver_->get_core().update_core([&](EndpointCore& core, TimePoint now) {
    // The wait for the mutex must not count as an error. The limit avoids an overflow.
    const Duration wait_time = now - call_time;
    return core.set_time_reference(std::min(time, UtcTime::max() - wait_time) + wait_time,
                                   max_error, now);
  });
}

const std::string& Endpoint::get_name() const { return driver_->get_name(); }

EndpointStatus Endpoint::get_status() const { return driver_->get_status(); }

std::optional<PeerStatus> Endpoint::get_peer_status(std::string_view peer) const {
  return driver_->get_core()
      .read_core([&](EndpointCore& core, TimePoint now) -> Result<std::optional<PeerStatus>> {
        return core.get_peer_status(peer, now);
      })
      .value_or(std::nullopt);
}

}  // namespace roamlink
