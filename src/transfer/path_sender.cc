#include "transfer/path_sender.h"

#include <algorithm>
#include <array>
#include <cassert>

#include "transfer/acknowledgement_tracker.h"

namespace roamlink {
namespace {

/// Packets become small below 200 kbit/s and full above 400 kbit/s.
constexpr double kSmallPacketRate = 25'000;
constexpr double kFullPacketRate = 50'000;
/// The pacer makes up for a timer that is late by at most this.
constexpr Duration kMaxPacingCredit = 3ms;
/// A fast path wakes this rarely, and sends a batch.
constexpr Duration kPacingQuantum = 500us;
constexpr Duration kMinTimeoutMargin = 20ms;
constexpr Duration kMaxProbeInterval = 1s;
constexpr Duration kIdleRestartTime = 3s;
/// After such a pause, the receiver acknowledges a probe at once, and apart from the next packet.
constexpr Duration kSparseInterval = 2 * kMaxAcknowledgementDelay;
constexpr unsigned kBlackHoleLossCount = 4;
/// Longer than a burst of loss. Small packets that still pass prevent a timeout.
constexpr Duration kBlackHoleTime = 500ms;

FileCongestionController::Conditions get_conditions(const FilePath& path,
                                                    std::optional<double> ceiling) {
  return {.idle_rtt = path.idle_rtt,
          .move_time = path.move_time,
          .has_own_queue = path.has_own_queue,
          .serves_calls = path.serves_calls,
          .is_link_shared = path.is_link_shared,
          .has_voice = path.has_voice,
          .limits_voice = path.limits_voice,
          .allowance = path.max_bytes_per_s,
          .ceiling = ceiling};
}

}  // namespace

PathSender::PathSender(const FilePath& path, PacketSpace space, Duration extra_queue_delay,
                       PeerChannel& channel, RateCeiling& ceiling,
                       std::vector<LostSegment>& lost_segments, TimePoint now)
    : path_(path),
      space_(space),
      channel_(channel),
      ceiling_(ceiling),
      lost_segments_(lost_segments),
      controller_(path.rtt, extra_queue_delay, get_conditions(path, ceiling.get_rate(now)), now),
      mtu_(path.max_payload_size + path.overhead_size),
      delivered_time_(now),
      pacing_time_(now) {
  estimate_.set_initial_delay(path.rtt / 2);
}

Duration PathSender::get_packet_interval(const SentPacket& packet) {
  return std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(static_cast<double>(packet.size) / packet.send_rate));
}

double PathSender::get_pacing_rate(TimePoint now) const { return controller_.get_pacing_rate(now); }

bool PathSender::is_blocked() const {
  const double window = controller_.get_window(next_packet_size_);
  return static_cast<double>(size_in_flight_) >= window || !is_usable();
}

void PathSender::update_path(const FilePath& path, TimePoint now) {
  path_.has_voice = path.has_voice;
  controller_.set_conditions(get_conditions(path, ceiling_.get_rate(now)), now);
  if (data_time_ == kDistantPast) return;
  // A packet at a low rate delays the next one for seconds, unless that follows the rate's rise.
  const SentPacket packet{.size = next_packet_size_, .send_rate = get_pacing_rate(now)};
  pacing_time_ = std::min(pacing_time_, data_time_ + get_packet_interval(packet));
}

void PathSender::handle_move(TimePoint move_time) { controller_.handle_move(move_time); }

bool PathSender::is_idle(TimePoint now) const {
  return now - std::max(data_time_, inheritance_time_) > kIdleRestartTime + 2 * get_rtt();
}

void PathSender::inherit_rate(const PathSender& predecessor, TimePoint now) {
  if (!is_idle(now)) return;
  if (data_time_ != kDistantPast) controller_.restart_rate(now);
  // After a silence, either end may be on another network.
  controller_.inherit_rate(predecessor.controller_,
                           predecessor.is_responsive() && !predecessor.is_idle(now));
  inheritance_time_ = now;
}

void PathSender::verify_path(TimePoint now) {
  is_verifying_ = send_packet({path_.local_link, kProbeHandle}, {}, now);
}

std::size_t PathSender::choose_packet_size(TimePoint now) {
  const double rate = get_pacing_rate(now);
  if (rate < kSmallPacketRate) sends_small_packets_ = true;
  if (rate > kFullPacketRate && controller_.has_sample()) sends_small_packets_ = false;
  return sends_small_packets_ ? std::min(kSmallPacketSize, mtu_.get_confirmed_size())
                              : mtu_.get_probe_size(now).value_or(mtu_.get_confirmed_size());
}

std::size_t PathSender::get_segment_size(TimePoint now) {
  if (std::max(pacing_time_, deferral_time_) > now || is_blocked()) return 0;
  next_packet_size_ = choose_packet_size(now);
  return next_packet_size_ - path_.overhead_size - kMaxSegmentHeaderSize;
}

bool PathSender::send_segment(TransferHandle handle, std::uint64_t offset, ByteView data,
                              TimePoint now) {
  assert(!data.empty());
  if (data_time_ != kDistantPast && is_idle(now)) controller_.restart_rate(now);
  if (now - send_time_ > kSparseInterval && controller_.needs_packet_pair())
    send_packet({path_.local_link, kProbeHandle}, {}, now);
  // Sizes count the largest header, so a probe also holds for later, larger offsets.
  SentPacket packet{.segment = {handle, {offset, offset + data.size()}},
                    .size = data.size() + kMaxSegmentHeaderSize + path_.overhead_size};
  packet.is_mtu_probe = packet.size > mtu_.get_confirmed_size();
  packet.has_regular_size = packet.size == next_packet_size_ && !packet.is_mtu_probe;
  if (!send_packet({path_.local_link, handle, offset, data}, packet, now)) {
    lost_segments_.push_back(packet.segment);
    return false;
  }
  if (packet.is_mtu_probe) mtu_.handle_probe_sent();
  data_time_ = now;
  pacing_time_ =
      std::max(pacing_time_, now - kMaxPacingCredit) + get_packet_interval(packets_.back());
  if (controller_.is_trickling(now)) trickle_time_ = pacing_time_;
  return true;
}

bool PathSender::send_packet(const FileSegment& segment, SentPacket packet, TimePoint now) {
  std::array<std::uint8_t, kMaxSegmentHeaderSize> header{};
  ByteWriter writer(header);
  encode_segment_header(segment, writer);
  const auto number =
      channel_.send_file_packet(path_.id, space_, writer.get_written(), segment.data, now);
  if (!number) return false;
  if (packets_.empty()) delivered_time_ = now;
  packet.number = *number;
  packet.send_time = now;
  send_time_ = now;
  packet.send_rate = get_pacing_rate(now);
  packet.target_rate = controller_.get_target_rate();
  packet.delivered_size = delivered_size_;
  packet.delivered_time = delivered_time_;
  size_in_flight_ += packet.size;
  packets_.push_back(packet);
  return true;
}

void PathSender::handle_acknowledgement(const PacketAcknowledgement& message, TimePoint now) {
  const std::uint64_t largest = message.ranges.front().end - 1;
  if (packets_.empty() || largest > packets_.back().number) return;
  const SentPacket* largest_packet = nullptr;
  for (const IntegerRange& range : message.ranges) {
    auto packet = std::ranges::lower_bound(packets_, range.begin, {}, &SentPacket::number);
    for (; packet != packets_.end() && packet->number < range.end; ++packet) {
      if (packet->is_resolved) continue;
      resolve_packet(*packet, /*is_lost=*/false, now);
      if (packet->number == largest) largest_packet = &*packet;
    }
  }
  if (largest_packet != nullptr) {
    largest_acknowledged_ = std::max(largest, largest_acknowledged_.value_or(0));
    answer_time_ = now;
    is_verifying_ = false;
    channel_.record_file_acknowledgement(path_.id, largest_packet->send_time, now);
    timeout_count_ = 0;
    if (largest_packet->size > 0)
      ceiling_.record_delivery(largest_packet->send_time, largest_packet->target_rate);
    sample_packet(*largest_packet, message, now);
  }
  detect_losses(now);
}

void PathSender::resolve_packet(SentPacket& packet, bool is_lost, TimePoint now) {
  packet.is_lost = is_lost;
  packet.is_resolved = true;
  size_in_flight_ -= packet.size;
  if (packet.segment.handle == kProbeHandle) return;
  if (is_lost) {
    if (!packet.is_released) lost_segments_.push_back(packet.segment);
  } else {
    delivered_size_ += packet.size;
    delivered_time_ = now;
  }
  if (packet.is_mtu_probe) {
    if (is_lost) return mtu_.handle_probe_lost(packet.size, now);
    return mtu_.handle_probe_acknowledged(packet.size);
  }
  if (packet.size > MtuSearch::kBaseSize) record_large_packet(packet, is_lost);
}

void PathSender::record_large_packet(const SentPacket& packet, bool is_lost) {
  if (large_loss_count_ == 0) first_large_loss_time_ = packet.send_time;
  large_loss_count_ = is_lost ? large_loss_count_ + 1 : 0;
  if (packet.send_time - first_large_loss_time_ >= kBlackHoleTime) detect_black_hole();
}

/// Returns to the base size if several larger packets were lost in a row.
void PathSender::detect_black_hole() {
  if (large_loss_count_ < kBlackHoleLossCount) return;
  large_loss_count_ = 0;
  mtu_.handle_black_hole();
}

void PathSender::sample_packet(const SentPacket& packet, const PacketAcknowledgement& message,
                               TimePoint now) {
  const Duration delay =
      std::min<Duration>(std::chrono::microseconds(message.delay_us), kMaxAcknowledgementDelay);
  const Duration rtt = std::max<Duration>(now - packet.send_time - delay, 1us);
  if (packet.segment.handle == kProbeHandle) {
    probe_send_time_ = packet.send_time;
    probe_rtt_ = rtt;
  } else if (packet.send_time == probe_send_time_) {
    controller_.handle_packet_pair(probe_rtt_, rtt, packet.size);
  }
  if (!packet.has_regular_size) return estimate_.add_rtt_sample(rtt, now);
  const Duration transit_time = transit_meter_.measure_transit(
      packet.send_time, message.arrival_time_us, packet.size, get_packet_interval(packet));
  estimate_.add_sample({packet.send_time, transit_time, rtt}, now);
  const double interval = to_seconds(std::max<Duration>(now - packet.delivered_time, 1us));
  const double delivery_rate =
      static_cast<double>(delivered_size_ - packet.delivered_size) / interval;
  controller_.handle_sample({packet.send_time, transit_time, rtt, packet.size, packet.send_rate,
                             packet.target_rate, delivery_rate},
                            now);
}

TimePoint PathSender::get_loss_time() const {
  if (packets_.empty() || packets_.front().number >= largest_acknowledged_) return kNever;
  return packets_.front().send_time + estimate_.get_reply_timeout() + estimate_.get_rtt() / 8;
}

void PathSender::detect_losses(TimePoint now) {
  drop_resolved_packets(now);
  while (now >= get_loss_time()) {
    resolve_packet(packets_.front(), /*is_lost=*/true, now);
    drop_resolved_packets(now);
  }
}

void PathSender::drop_resolved_packets(TimePoint now) {
  for (; !packets_.empty() && packets_.front().is_resolved; packets_.pop_front()) {
    const SentPacket& packet = packets_.front();
    // A large probe is lost at any rate.
    if (!packet.is_mtu_probe)
      controller_.handle_packet_result(packet.send_time, packet.is_lost, now);
  }
}

TimePoint PathSender::get_silence_time() const {
  if (packets_.empty() && is_responsive()) return kNever;
  const Duration timeout =
      estimate_.get_reply_timeout() + kMaxAcknowledgementDelay + kMinTimeoutMargin;
  if (is_responsive()) {
    // One unanswered packet may be a random loss, unless it is the only one.
    const SentPacket& packet = packets_[std::min<std::size_t>(packets_.size() - 1, 1)];
    return std::min(send_time_, std::max(packet.send_time, answer_time_)) + timeout;
  }
  const Duration backoff = timeout * (1 << std::min(timeout_count_ - 1, 4U));
  return send_time_ + std::min(backoff, std::max(kMaxProbeInterval, timeout));
}

void PathSender::handle_timeout(TimePoint now, bool is_selected) {
  detect_losses(now);
  if (now >= get_silence_time()) handle_silence(now, is_selected);
}

/// Stops sending file bytes on the path and sends probes instead. The probes stay in flight, so
/// that a path whose delay has grown still gets an RTT sample.
void PathSender::handle_silence(TimePoint now, bool is_selected) {
  constexpr std::size_t kMaxProbesInFlight = 8;
  if (timeout_count_ % kMaxProbesInFlight == kMaxProbesInFlight - 1) {
    abandon_packets(now);
  }
  detect_black_hole();
  ++timeout_count_;
  send_time_ = now;
  if (!is_selected) return;
  if (timeout_count_ == 2)
    ceiling_.record_silence(controller_.get_target_rate(), path_.has_voice, now);
  if (timeout_count_ > 1) channel_.report_path_timeout(path_.id, now);
  send_packet({path_.local_link, kProbeHandle}, {}, now);
}

void PathSender::release_segments() {
  for (SentPacket& packet : packets_) {
    if (packet.is_resolved || packet.segment.handle == kProbeHandle) continue;
    if (!std::exchange(packet.is_released, true)) lost_segments_.push_back(packet.segment);
  }
}

void PathSender::abandon_packets(TimePoint now) {
  for (SentPacket& packet : packets_) {
    if (!packet.is_resolved) resolve_packet(packet, /*is_lost=*/true, now);
  }
  drop_resolved_packets(now);
  is_verifying_ = false;
}

TimePoint PathSender::get_next_timeout() const {
  return std::min(get_loss_time(), get_silence_time());
}

TimePoint PathSender::get_send_time() const {
  const TimePoint time = std::max(pacing_time_, deferral_time_);
  if (is_blocked() || application_limited_time_ >= time) return kNever;
  return std::max(time, send_time_ + kPacingQuantum);
}

}  // namespace roamlink
