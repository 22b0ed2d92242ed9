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
constexpr std::size_t kMinWindowPacketCount = 4;
/// The pacer makes up for a timer that is late by at most this.
constexpr Duration kMaxPacingCredit = 3ms;
/// A fast path wakes this rarely, and sends a batch.
constexpr Duration kPacingQuantum = 500us;
constexpr Duration kMinTimeoutMargin = 20ms;
constexpr Duration kMaxProbeInterval = 1s;
constexpr Duration kIdleRestartTime = 3s;
constexpr unsigned kBlackHoleLossCount = 4;
/// Longer than a burst of loss. Small packets that still pass prevent a timeout.
constexpr Duration kBlackHoleTime = 500ms;

}  // namespace

PathSender::PathSender(const FilePath& path, PacketSpace space, Duration extra_queue_delay,
                       PeerChannel& channel, std::vector<LostSegment>& lost_segments, TimePoint now)
    : path_(path),
      space_(space),
      channel_(channel),
      lost_segments_(lost_segments),
      controller_(path.rtt, extra_queue_delay),
      mtu_(path.max_payload_size + path.overhead_size),
      delivered_time_(now),
      pacing_time_(now) {
  estimate_.set_initial_delay(path.rtt / 2, false);
  // A queue from before this path is not its own.
  if (path.max_bytes_per_s || path.is_link_shared) controller_.record_sharing(now);
}

Duration PathSender::get_packet_interval(const SentPacket& packet) {
  return std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(static_cast<double>(packet.size) / packet.send_rate));
}

double PathSender::get_pacing_rate(TimePoint now) const {
  return path_.max_bytes_per_s ? controller_.get_capped_rate(*path_.max_bytes_per_s, now)
                               : controller_.get_pacing_rate(now);
}

bool PathSender::is_blocked() const {
  const bool is_window_full = static_cast<double>(size_in_flight_) >= controller_.get_window() &&
                              size_in_flight_ >= kMinWindowPacketCount * next_packet_size_;
  return is_window_full || !is_usable();
}

void PathSender::update_path(const FilePath& path, double connection_rate, TimePoint now) {
  connection_rate_ = connection_rate;
  path_.serves_calls = path.serves_calls;
  // A packet at a low cap delays the next one for seconds, unless that follows the cap's rise.
  if (std::exchange(path_.max_bytes_per_s, path.max_bytes_per_s) && data_time_ != kDistantPast) {
    const SentPacket packet{.size = next_packet_size_, .send_rate = get_pacing_rate(now)};
    pacing_time_ = std::min(pacing_time_, data_time_ + get_packet_interval(packet));
  }
  // A sender at its cap sees no queue, which is no sign that the other traffic has ended.
  if (path.is_link_shared || get_pacing_rate(now) == path.max_bytes_per_s)
    controller_.record_sharing(now);
  handle_move(path.move_time);
  if (path.limits_voice) controller_.yield_to_voice(now);
}

void PathSender::verify_path(TimePoint now) {
  is_verifying_ = send_packet({path_.local_link, kProbeHandle}, {}, now);
}

std::size_t PathSender::choose_packet_size(TimePoint now) {
  const double rate = get_pacing_rate(now);
  if (rate < kSmallPacketRate) sends_small_packets_ = true;
  if (rate > kFullPacketRate) sends_small_packets_ = false;
  return sends_small_packets_ ? std::min(kSmallPacketSize, mtu_.get_confirmed_size())
                              : mtu_.get_probe_size(now).value_or(mtu_.get_confirmed_size());
}

std::size_t PathSender::get_segment_size(TimePoint now) {
  if (pacing_time_ > now || is_blocked()) return 0;
  next_packet_size_ = choose_packet_size(now);
  return next_packet_size_ - path_.overhead_size - kMaxSegmentHeaderSize;
}

bool PathSender::send_segment(TransferHandle handle, std::uint64_t offset, ByteView data,
                              TimePoint now) {
  assert(!data.empty());
  if (data_time_ != kDistantPast && now - data_time_ > kIdleRestartTime) {
    controller_.restart();
  }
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
  packet.is_capped = packet.send_rate == path_.max_bytes_per_s;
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
    // One timeout is usually the loss of the last packets, not an outage.
    if (std::exchange(timeout_count_, 0) > 1) controller_.restart();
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
    lost_segments_.push_back(packet.segment);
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
  if (!packet.has_regular_size) return estimate_.add_rtt_sample(rtt, now);
  const Duration transit_time = transit_meter_.measure_transit(
      packet.send_time, message.arrival_time_us, packet.size, get_packet_interval(packet));
  estimate_.add_sample({packet.send_time, transit_time, rtt / 2, rtt}, now);
  const double interval = to_seconds(std::max<Duration>(now - packet.delivered_time, 1us));
  controller_.handle_sample(
      {.send_time = packet.send_time,
       .transit_time = transit_time,
       .packet_size = packet.size,
       .send_rate = packet.send_rate,
       .delivery_rate = static_cast<double>(delivered_size_ - packet.delivered_size) / interval,
       .connection_rate = connection_rate_,
       .serves_calls = path_.serves_calls,
       .is_capped = packet.is_capped},
      estimate_, now);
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
  return send_time_ + std::min(backoff, kMaxProbeInterval);
}

void PathSender::handle_timeout(TimePoint now, bool is_selected) {
  detect_losses(now);
  if (now < get_silence_time()) return;
  if (is_selected) return handle_silence(now);
  abandon_packets(now);
}

/// Stops sending file bytes on the path and sends probes instead. The probes stay in flight, so
/// that a path whose delay has grown still gets an RTT sample.
void PathSender::handle_silence(TimePoint now) {
  constexpr std::size_t kMaxProbesInFlight = 8;
  if (is_responsive() || packets_.size() >= kMaxProbesInFlight) abandon_packets(now);
  detect_black_hole();
  if (++timeout_count_ > 1) channel_.report_path_timeout(path_.id, now);
  send_packet({path_.local_link, kProbeHandle}, {}, now);
  send_time_ = now;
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
  if (is_blocked() || application_limited_time_ >= pacing_time_) return kNever;
  return std::max(pacing_time_, send_time_ + kPacingQuantum);
}

}  // namespace roamlink
