#include "sim/load/endpoints/endpoint_worker.h"

#include "platform/io/clock.h"
#include "sim/engine/phone_partition.h"
#include "sim/load/endpoints/socket_network.h"

namespace roamlink::load {
namespace {

/// The resolution of every timer and modelled delay. A thread sleeps between ticks and then polls
/// its sockets, because a wake-up for each datagram costs more than the datagram on a virtual
/// machine.
constexpr Duration kTickInterval = 500us;

}  // namespace

EndpointWorker::EndpointWorker(sim::PartitionContext& context, SocketContext& socket_context)
    : context_(context),
      socket_context_(socket_context),
      sockets_(context, socket_context, record_) {}

void EndpointWorker::add_network(sim::Index region) {
  networks_.push_back(std::make_unique<SocketNetwork>(context_, region, socket_context_));
  context_.by_region[region] = networks_.back().get();
}

void EndpointWorker::add_endpoints(std::span<const sim::Index> phones) {
  phones_.push_back(std::make_unique<sim::PhonePartition>(
      context_, socket_context_.mirror.get_fleet(), phones.front(), phones.back() + 1));
  for (const sim::Index phone : phones) context_.by_phone[phone] = phones_.back().get();
}

Result<void> EndpointWorker::open_sockets(std::span<const sim::Index> phones) {
  for (const sim::Index phone : phones) {
    if (Result<void> opened = sockets_.open_sockets(phone); !opened) return opened;
  }
  return {};
}

void EndpointWorker::start(std::uint32_t thread_index) {
  sockets_.start_control_streams(thread_index);
  thread_ = std::jthread([this](const std::stop_token& stop_token) { run_ticks(stop_token); });
}

GeneratorRecord EndpointWorker::stop() {
  thread_ = {};
  for (const auto& network : networks_) network->finish();
  return std::move(record_);
}

void EndpointWorker::run_ticks(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "load-worker");
  while (!stop_token.stop_requested()) {
    const TimePoint tick_time = read_clock();
    if (tick_time >= socket_context_.start_time) run_tick();
    std::this_thread::sleep_for(tick_time + kTickInterval - read_clock());
  }
}

void EndpointWorker::run_tick() {
  // Input passes through the model before the Endpoints run, and their output leaves afterwards.
  sockets_.receive_datagrams();
  run_network();
  Duration lag{};
  for (const auto& partition : phones_) {
    lag = std::max(lag, partition->run_in_real_time(read_run_time()));
  }
  sockets_.send_control_frames(read_run_time());
  run_network();
  record_lag(lag, read_run_time());
}

void EndpointWorker::run_network() {
  sockets_.run_until(read_run_time());
  for (const auto& network : networks_) network->run_until(read_run_time());
  sockets_.run_until(read_run_time());
}

sim::RunTime EndpointWorker::read_run_time() const {
  return std::min(read_clock() - socket_context_.start_time,
                  context_.world.scenario.duration - 1ns);
}

void EndpointWorker::record_lag(Duration lag, sim::RunTime now) {
  const Duration elapsed = now - context_.world.scenario.measurement.steady_start;
  if (elapsed < Duration::zero()) return;
  std::vector<Duration>& lags = record_.lags;
  // A tick that spans several periods delayed the events of each of them.
  while (std::ssize(lags) <= elapsed / sim::kFrameInterval) {
    lags.push_back(elapsed - std::ssize(lags) * sim::kFrameInterval);
  }
  lags.back() = std::max(lags.back(), lag);
}

}  // namespace roamlink::load
