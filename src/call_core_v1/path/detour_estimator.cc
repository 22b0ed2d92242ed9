#include "path/detour_estimator.h"

#include <algorithm>

namespace roamlink {
namespace {

// The least of these outlasts jitter and short queues.
constexpr std::size_t kMaxSampleCount = 16;
// More than are sent until the first is overdue.
constexpr std::size_t kMaxPacketCount = 32;

}  // namespace

std::optional<Duration> DetourEstimator::get_excess_delay(ServerId relay, ServerId server) const {
  std::optional<Duration> lowest;
  for (const Sample& sample : samples_) {
    if (sample.relay == relay && sample.server == server)
      lowest = std::min(sample.delay, lowest.value_or(sample.delay));
  }
  return lowest;
}

std::optional<Duration> DetourEstimator::get_delay(ServerId relay, ServerId server) const {
  if (!probed_delay_) return std::nullopt;
  // One probe has jitter, but unlike a shared packet no time in the speaker's uplink.
  return std::min(get_excess_delay(relay, server).value_or(*probed_delay_), 2 * *probed_delay_);
}

HopState DetourEstimator::get_state(ServerId relay, const RelayRoute& route) const {
  if (!failure_ || failure_->packet.route.link != route.link || relay == failure_->working_relay) {
    return HopState::kWorking;
  }
  return failure_->is_confirmed ? HopState::kFailed : HopState::kSuspect;
}

const DetourEstimator::Packet* DetourEstimator::find_packet(const RelayRoute& route,
                                                            TimePoint send_time) const {
  const auto packet = std::ranges::find_if(packets_, [&](const Packet& each) {
    return each.send_time == send_time && each.route == route;
  });
  return packet == packets_.end() ? nullptr : &*packet;
}

void DetourEstimator::record_packet(const Packet& packet) {
  if (unshared_ == std::pair(packet.route, packet.send_time)) return;
  if (packets_.size() == kMaxPacketCount) packets_.erase(packets_.begin());
  packets_.push_back(packet);
}

void DetourEstimator::record_probed_delay(Duration delay) {
  probed_delay_ = std::max(delay, Duration{});
}

void DetourEstimator::record_answer(const Packet& packet) {
  answered_send_time_ = std::max(answered_send_time_, packet.send_time);
  if (!failure_ || packet.send_time < failure_->packet.send_time) return;
  failure_->working_relay = packet.relay;
  if (packet.relay == failure_->packet.relay) failure_.reset();
}

void DetourEstimator::record_loss(const Packet& packet) {
  if (packet.send_time <= answered_send_time_) return;
  if (get_state(packet.relay, packet.route) == HopState::kWorking) {
    failure_ = Failure{packet};
  } else {
    failure_->is_confirmed |= packet.send_time > failure_->answered_send_time;
  }
}

void DetourEstimator::add_sample(const RelayRoute& route, TimePoint send_time,
                                 Duration excess_delay) {
  const Packet* packet = find_packet(route, send_time);
  if (packet == nullptr) return;
  if (samples_.size() == kMaxSampleCount) samples_.erase(samples_.begin());
  samples_.push_back({packet->relay, route.server,
                      std::max(excess_delay - packet->uplink_queue_delay, Duration{})});
}

void DetourEstimator::record_answer(const RelayRoute& route, TimePoint send_time) {
  if (const Packet* packet = find_packet(route, send_time)) {
    record_answer(*packet);
  } else if (failure_ && send_time >= failure_->packet.send_time &&
             route.link == failure_->packet.route.link &&
             route.remote_link == failure_->packet.route.remote_link) {
    failure_->answered_send_time = std::min(failure_->answered_send_time, send_time);
  }
}

void DetourEstimator::record_loss(const RelayRoute& route, TimePoint send_time) {
  if (const Packet* packet = find_packet(route, send_time)) record_loss(*packet);
}

}  // namespace roamlink
