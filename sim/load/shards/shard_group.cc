#include "sim/load/shards/shard_group.h"

#include <fmt/format.h>
#include <httplib.h>

#include "base/random.h"
#include "platform/io/clock.h"
#include "sim/load/shards/archive.h"
#include "sim/load/shards/blocking_registry_client.h"

namespace roamlink::load {
namespace {

/// Above the serials of enrolled devices, and below those of the phones of a run.
constexpr std::uint32_t kFirstShardSerial = 0x3000'0000;
constexpr int kSuccessStatus = 200;
constexpr Duration kLookupInterval = 200ms;
constexpr std::chrono::seconds kConnectTimeout = 10s;
/// The shortest of this many round trips gives the clock offset.
constexpr int kClockSampleCount = 50;

std::string make_shard_name(std::size_t index) { return fmt::format("load.shard.{}", index); }

Result<SocketAddress> find_source_address(const SocketAddress& remote) {
  const FileDescriptor descriptor(
      socket(to_native_family(remote.get_family()), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const NativeAddress native = to_native_address(remote, remote.get_family());
  if (connect(descriptor.get(), &native.generic, native.get_size()) != 0) {
    return make_system_error(fmt::format("cannot reach the server at {}", remote.to_string()));
  }
  return read_local_address(descriptor.get()).map([](const SocketAddress& address) {
    return address.with_port(0);
  });
}

Result<std::string> take_body(httplib::Result response) {
  if (!response) {
    return make_error(ErrorCode::kUnavailable,
                      fmt::format("the connection to shard 0 failed ({}); see its output",
                                  httplib::to_string(response.error())));
  }
  if (response->status != kSuccessStatus)
    return make_error(ErrorCode::kUnavailable, response->body);
  return std::move(response->body);
}

}  // namespace

Result<std::unique_ptr<ShardGroup>> ShardGroup::join(const FleetAuthority& authority,
                                                     const RunOptions& options) {
  const Result<SocketAddress> host =
      find_source_address(authority.get_pool_map()->get_servers().front().addresses.front());
  if (!host) return tl::unexpected(host.error());
  auto group = std::make_unique<ShardGroup>(options, *host);
  if (options.shard_count == 1) return group;
  return UdpSocket::open({.address = *host})
      .and_then([&](UdpSocket socket) {
        SystemRandom random;
        FleetAuthority issuer = authority;
        issuer.set_next_serial(kFirstShardSerial + options.shard_index);
        BlockingRegistryClient registry(
            issuer.issue_device(make_shard_name(options.shard_index), random), std::move(socket));
        return options.shard_index == 0 ? group->start_coordinator(registry)
                                        : group->find_coordinator(registry);
      })
      .and_then([&] { return group->compare_workloads(); })
      .map([&] { return std::move(group); });
}

ShardGroup::ShardGroup(const RunOptions& options, const SocketAddress& host)
    : options_(options), host_(host) {
  SystemRandom random;
  run_id_ = generate_random<std::uint32_t>(random);
}

ShardGroup::~ShardGroup() {
  // A shard that the coordinator refused must not end the run of the others.
  if (step_count_ > 0) client_->Post(fmt::format("/{}/leave/{}", token_, options_.shard_index));
}

Result<void> ShardGroup::start_coordinator(BlockingRegistryClient& registry) {
  return Coordinator::start(host_.with_port(options_.first_port), options_.shard_count)
      .and_then([&](auto coordinator) {
        coordinator_ = std::move(coordinator);
        connect_client(coordinator_->get_address(), coordinator_->get_token());
        return registry.publish_record(
            as_byte_view(fmt::format("{} {}", coordinator_->get_address().to_string(), token_)));
      });
}

Result<void> ShardGroup::find_coordinator(BlockingRegistryClient& registry) {
  for (const TimePoint deadline = read_clock() + kStepTimeout; read_clock() < deadline;
       std::this_thread::sleep_for(kLookupInterval)) {
    const Result<Bytes> record = registry.look_up_record(make_shard_name(0));
    if (!record && record.error().code == ErrorCode::kNotFound) continue;
    if (!record) return tl::unexpected(record.error());
    const std::string_view text = as_string_view(*record);
    const std::size_t separator = text.find(' ');
    const Result<SocketAddress> address = SocketAddress::parse(text.substr(0, separator));
    if (!address) continue;  // A device's first record after a start is empty.
    connect_client(*address, std::string(text.substr(separator + 1)));
    // The record may be that of an earlier run.
    if (take_body(client_->Get(fmt::format("/{}/clock", token_)))) return {};
  }
  return make_error(ErrorCode::kUnavailable,
                    fmt::format("shard 0 was not reachable within {} s; run all shards at the same "
                                "time, on machines that reach each other over TCP and UDP",
                                kStepTimeout.count()));
}

void ShardGroup::connect_client(const SocketAddress& address, std::string token) {
  token_ = std::move(token);
  client_ = std::make_unique<httplib::Client>(format_ip_address(address), address.get_port());
  client_->set_tcp_nodelay(true);
  client_->set_connection_timeout(kConnectTimeout);
  // The coordinator's timeout comes first, because its error names the missing shard.
  client_->set_read_timeout(2 * kStepTimeout);
  client_->set_write_timeout(kStepTimeout);
}

Result<void> ShardGroup::compare_workloads() {
  const std::string description =
      fmt::format("{} in {} shards", options_.workload_description, options_.shard_count);
  const auto messages = share_message(encode_message(description, run_id_));
  if (!messages) return tl::unexpected(messages.error());
  for (std::size_t index = 0; index < messages->size(); ++index) {
    std::string other_description;
    decode_message((*messages)[index], other_description, run_id_);
    if (other_description == description) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      fmt::format("this shard runs {}, but shard {} runs {}", description, index,
                                  other_description));
  }
  return {};
}

Result<std::vector<std::string>> ShardGroup::share_message(const std::string& message) {
  return post_message("share", message);
}

Result<std::vector<std::string>> ShardGroup::collect_messages(const std::string& message) {
  return post_message("collect", message);
}

Result<std::vector<std::string>> ShardGroup::post_message(std::string_view verb,
                                                          const std::string& message) {
  if (!client_) return std::vector{message};
  const std::string path =
      fmt::format("/{}/{}/{}/{}", token_, verb, step_count_, options_.shard_index);
  return take_body(client_->Post(path, message, "application/octet-stream"))
      .map([&](std::string body) {
        ++step_count_;
        std::vector<std::string> messages;
        decode_message(std::move(body), messages);
        return messages;
      });
}

Result<ClockOffset> ShardGroup::measure_clock_offset() {
  if (options_.shard_index == 0) return ClockOffset{};
  ClockOffset best{.error = Duration::max()};
  client_->set_keep_alive(true);
  for (int sample = 0; sample < kClockSampleCount; ++sample) {
    const TimePoint send_time = read_clock();
    const Result<std::string> body = take_body(client_->Get(fmt::format("/{}/clock", token_)));
    const Duration error = (read_clock() - send_time) / 2;
    if (!body) return tl::unexpected(body.error());
    TimePoint reading;
    decode_message(*body, reading);
    if (error < best.error) best = {reading - (send_time + error), error};
  }
  client_->set_keep_alive(false);
  client_->stop();
  return best;
}

}  // namespace roamlink::load
