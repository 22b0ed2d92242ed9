#include "sim/load/endpoints/endpoint_worker.h"

#include "platform/io/clock.h"
#include "sim/engine/network_partition.h"
#include "sim/engine/phone_partition.h"

namespace roamlink::load {
namespace {

/// The resolution of every timer and modelled delay.
constexpr Duration kTickInterval = 250us;

}  // namespace

EndpointWorker::EndpointWorker(sim::PartitionContext& shared_context, PoolMirror& mirror)
    : shared_context_(shared_context),
      context_(shared_context),
      sockets_(context_, mirror, loop_, start_time_),
      timer_(loop_, [this] { run_partitions(); }) {
  context_.by_server.assign(context_.world.servers.size(), &sockets_);
}

void EndpointWorker::add_network(sim::Index region) {
  networks_.push_back(std::make_unique<sim::NetworkPartition>(context_, region));
  shared_context_.by_region[region] = networks_.back().get();
}

void EndpointWorker::add_phones(sim::Index first, sim::Index end, const sim::Fleet& fleet) {
  phones_.push_back(std::make_unique<sim::PhonePartition>(shared_context_, fleet, first, end));
  std::fill_n(shared_context_.by_phone.begin() + first, end - first, phones_.back().get());
}

void EndpointWorker::start(TimePoint start_time) {
  context_.by_region = shared_context_.by_region;
  context_.by_phone = shared_context_.by_phone;
  start_time_ = start_time;
  timer_.set_deadline(start_time);
  thread_.emplace(loop_, "load-phones");
}

void EndpointWorker::stop() {
  thread_.reset();
  for (const auto& network : networks_) network->finish();
}

void EndpointWorker::run_partitions() {
  const TimePoint tick_time = read_clock();
  const sim::RunTime end = context_.world.scenario.duration - 1ns;
  const auto read_run_time = [&] { return std::min(read_clock() - start_time_, end); };
  Duration lag = sockets_.run_in_real_time(read_run_time());
  for (const auto& network : networks_) network->run_until(read_run_time());
  for (const auto& partition : phones_) {
    lag = std::max(lag, partition->run_in_real_time(read_run_time()));
  }
  for (const auto& network : networks_) network->run_until(read_run_time());
  const sim::RunTime now = read_run_time();
  // A tick that spans several periods delayed the events of each of them.
  while (std::ssize(lags_) <= now / sim::kFrameInterval) {
    lags_.push_back(now - std::ssize(lags_) * sim::kFrameInterval);
  }
  lags_.back() = std::max(lags_.back(), lag);
  if (now < end) timer_.set_deadline(tick_time + kTickInterval);
}

}  // namespace roamlink::load
