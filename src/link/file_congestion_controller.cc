#include "link/file_congestion_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace roamlink {
namespace {

/// 8 kbit/s: a few small packets per second, which show when the queue has drained.
constexpr double kMinRate = 1000;
/// The rate while voice lacks capacity, 2 kbit/s. The thinnest links carry one call and no more.
constexpr double kTrickleRate = 250;
/// 64 kbit/s, the rate of about one call.
constexpr double kCallRate = 8000;
/// Below 150 kbit/s, even a small packet delays a frame by more than its interval.
constexpr double kThinTransmissionDelay = 0.022;
/// No call fits a longer round trip.
constexpr double kMaxVoiceRtt = 0.220;
/// What acknowledgements add to the round trip, and the filter of the queue to that.
constexpr double kAcknowledgementDelay = 0.005;
constexpr double kFilterDelay = 0.020;
/// Delayed acknowledgements need a window of a few packets, but not those of sparse packets.
constexpr double kMinWindowPacketCount = 4;
constexpr double kRatePerWindowPacket = 4000;
/// The part of a slow link that a file takes at first, and the most beside a silent call.
constexpr double kSlowLinkShare = 0.3;
/// The most that an allowance takes from a sender, 2 Mbit/s: the rate of about thirty calls.
constexpr double kMaxAllowanceDecrease = 250'000;
/// A slower sender, below 2 Mbit/s, may be one of many on its link, and grows more slowly.
constexpr double kSharedRate = 250'000;
/// A path with less than this part of the round trip, as within a LAN, has another bottleneck.
constexpr double kMinRouteRatio = 0.67;

// The startup.

/// Ten small packets, spread over at least `kMinInitialTime`.
constexpr double kInitialWindow = 10.0 * kSmallPacketSize;
constexpr double kMinInitialTime = 0.07;
/// Ten full packets, on a path that no call fits.
constexpr double kDistantInitialWindow = 15'000;
/// Beside calls and after a move: about the rate of one call.
constexpr double kCautiousInitialWindow = 950;
constexpr double kMinCautiousTime = 0.025;
/// The queue that a round trip of the startup may build: without calls, and on a shared link.
constexpr double kStartupDelay = 0.070;
constexpr double kSharedStartupDelay = 0.012;
/// Beside the device's own calls, this part of what the round trip leaves of `kSlackRtt`, or else
/// `kMinCallStartupDelay`. With that round trip, a pair of frames has no slack.
constexpr double kSlackRatio = 0.7;
constexpr double kSlackRtt = 0.110;
constexpr double kMinCallStartupDelay = 0.009;
/// The least while those calls are silent.
constexpr double kSilentCallStartupDelay = 0.030;
/// A mean queue of `kBusyDelay` may be other traffic. The growth then takes `kRampRoundCount` round
/// trips of `kRampRoundTime`, in which senders that start together notice each other.
constexpr double kBusyDelay = 0.0007;
constexpr double kRampRoundCount = 18;
constexpr double kRampRoundTime = 0.125;
/// A queue early in that ramp shows a full link, and takes this much of the rate.
constexpr double kEarlyQueueDecrease = 0.75;

// Growth.

/// The queue that a round trip of growth may build. It rises in each quiet round after the first
/// few, and with stalls, because a radio's capacity changes quickly.
constexpr double kMinGrowthDelay = 0.00015;
constexpr double kMaxGrowthDelay = 0.010;
constexpr double kMaxCallGrowthDelay = 0.005;
constexpr double kQuietRoundCount = 3;
constexpr double kGrowthDelayStep = 0.00025;
constexpr double kMinStallGrowthRatio = 0.025;
constexpr double kMaxStallGrowthRatio = 0.125;
constexpr double kStallGrowthStepRatio = 0.02;
/// Each round trip also adds these bytes, up to a part of the rate, so that shares converge.
constexpr double kFairGrowthSize = 50;
constexpr double kMaxFairGrowth = 0.03;
/// The most rounds of growth for one sample of a slow sender.
constexpr double kMaxRoundCount = 3;
constexpr double kMaxGrowth = 1.5;
/// The rate grows up to this multiple of the delivery rate, and twice that in the startup.
constexpr double kMaxDeliveryGain = 2;
/// While packets meet a queue, it is at most this multiple.
constexpr double kMaxQueuedGain = 1.4;
/// A pause of the acknowledgements counts as at most this many half-lives of the delivery rate.
constexpr double kMaxPauseDecay = 0.1;

// Stalls.

/// How many stall delays a queue may last. One that is the device's own bridges a radio's pauses.
constexpr double kOwnQueueStallCount = 16;
constexpr double kStallCount = 3;
constexpr double kCallStallCount = 0.75;
/// The part of a stall that justifies growth beside calls, and in a queue that others may share.
constexpr double kCallStallRatio = 0.15;
constexpr double kSharedStallRatio = 0.3;
/// With such stalls, a sender behaves half as much like one of many.
constexpr double kTypicalStallDelay = 0.020;
/// A slower sender tolerates a queue as long as the path's noise. It adds little to that, and would
/// otherwise starve wherever a radio or a busy processor delays most packets.
constexpr double kMaxTolerantRate = 150'000;
/// Beside calls at least this much, since each false queue would also cost headroom.
constexpr double kMinCallNoiseDelay = 0.007;
/// For this long after a stall, a queue is more likely the radio's than other traffic's.
constexpr Duration kStallMemory = 10s;

// Decreases.

constexpr double kMinDecrease = 0.02;
/// One of many senders, below `kCrowdRate`, gives up this much more per second of queue.
constexpr double kCrowdRate = 125'000;
constexpr double kCrowdDecreaseSlope = 20;
constexpr double kMaxCrowdDecrease = 0.25;
/// The part of that which remains if the queue returns at the same rate.
constexpr double kStableCrowdWeight = 0.4;
constexpr double kMaxRateChange = 0.1;
/// How fast pacing drains a queue: per feedback delay, and per second for one of many senders.
constexpr double kDrainGain = 3;
constexpr double kCrowdDrainSlope = 400;
/// A queue that falls to this ratio within a round needs no further decrease.
constexpr double kDrainingRatio = 0.8;
/// A queue below this many thresholds that ends before a decrease reaches it is jitter.
constexpr double kMaxJitterRatio = 1.3;
/// A real queue does not stay within `kLevelRatio` thresholds for this many samples and feedback
/// delays, plus `kLevelDelayCount` times its own length, while the rate falls.
constexpr double kLevelRatio = 0.7;
constexpr unsigned kLevelSampleCount = 8;
constexpr double kLevelRoundCount = 3;
constexpr double kLevelDelayCount = 10;
/// Loss in a longer queue is its overflow, and no policer or route.
constexpr double kLongQueueDelay = 0.030;
/// Random loss rarely takes this many sparse packets in a row.
constexpr unsigned kMinSparseLossCount = 3;
/// After a policer, the growth is this much slower for this many rounds, or longer beside calls.
constexpr double kPolicedGrowthRatio = 0.125;
constexpr double kPolicedRoundCount = 30;
/// The startup has grown by about this factor until the loss shows.
constexpr double kStartupOvershoot = 1.5;

// Headroom for the calls of other phones.

/// The part of the rate that a sender gives up, and the most.
constexpr double kHeadroomRatio = 0.6;
constexpr double kMaxHeadroom = 175'000;
/// A slower sender would starve for the gain of a few calls.
constexpr double kMinHeadroomRate = 60'000;
/// Voice needs this long to return to its full bitrate and its copies after a queue.
constexpr double kHeadroomDuration = 20;
/// Meanwhile the rate grows by this part per second, plus this slope from `kCallRate` on.
constexpr double kHeadroomGrowth = 0.02;
constexpr double kHeadroomSlope = 500;
/// The devices of a failed tower move within this time.
constexpr double kMoveDuration = 4;
/// Their calls need this many round trips to arrive, and their queue to show.
constexpr double kYieldRoundCount = 8;
/// What stays free for them meanwhile: 1 Mbit/s, the rate of about fifteen calls.
constexpr double kMoveReserve = 125'000;
/// A queue this soon after a move is that of calls, and no competitor's.
constexpr Duration kCrowdDuration = 10s;
/// A sender has yielded once it is below this part of its rate.
constexpr double kYieldedRatio = 0.125;

Duration to_duration(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

double square(double value) { return value * value; }

/// Returns the part of the full growth that a sender of `rate` takes.
double get_growth_scale(double rate) { return std::sqrt(std::min(rate / kSharedRate, 1.0)); }

}  // namespace

FileCongestionController::FileCongestionController(Duration rtt, Duration extra_queue_delay,
                                                   const Conditions& conditions, TimePoint now)
    : extra_queue_delay_(to_seconds(extra_queue_delay)),
      conditions_(conditions),
      meter_(rtt, conditions.idle_rtt),
      move_time_(conditions.move_time),
      setting_{.rate = get_initial_rate(now),
               .headroom_end_time = move_time_ + to_duration(get_move_headroom_duration())} {}

void FileCongestionController::set_conditions(const Conditions& conditions, TimePoint now) {
  conditions_ = conditions;
  handle_move(conditions.move_time);
  if (conditions.limits_voice)
    trickle_end_time_ = now + to_duration(kYieldRoundCount * get_round_time());
}

void FileCongestionController::inherit_rate(const FileCongestionController& predecessor,
                                            bool is_current) {
  const Setting& other = predecessor.setting_;
  const bool has_same_route = predecessor.get_round_time() > kMinRouteRatio * get_round_time();
  if ((is_current && has_same_route) || other.rate < setting_.rate) {
    setting_.rate = other.rate;
    setting_.is_starting = other.is_starting;
    max_delivery_rate_ = predecessor.max_delivery_rate_;
  }
  setting_.headroom_end_time = std::max(setting_.headroom_end_time, other.headroom_end_time);
}

void FileCongestionController::restart_rate(TimePoint now) {
  if (setting_.rate < get_initial_rate(now)) return;
  setting_ = {.rate = std::max(get_initial_rate(now), setting_.rate / 4),
              .headroom_end_time = setting_.headroom_end_time};
  queue_.reset();
  competition_ = {};
}

void FileCongestionController::handle_move(TimePoint move_time) {
  if (move_time <= move_time_) return;
  // The paths of one link fail one after the other.
  if (to_seconds(move_time - std::exchange(move_time_, move_time)) > kMoveDuration)
    leave_headroom(get_move_headroom_duration(), move_time);
  competition_ = {};
}

void FileCongestionController::handle_packet_pair(Duration probe_rtt, Duration rtt,
                                                  std::size_t packet_size) {
  meter_.add_packet_pair(probe_rtt, rtt, kSmallPacketSize / static_cast<double>(packet_size));
  if (!is_link_slow() || !setting_.is_starting) return;
  // The startup would overshoot a slow link by far more than a frame can wait.
  setting_.rate = std::clamp(kSlowLinkShare * kSmallPacketSize / meter_.get_transmission_delay(),
                             kMinRate, std::max(setting_.rate, kMinRate));
}

void FileCongestionController::handle_sample(const Sample& sample, TimePoint now) {
  packet_size_ = static_cast<double>(sample.packet_size);
  const double packet_interval = packet_size_ / sample.send_rate;
  meter_.add_sample({sample.send_time, sample.transit_time, sample.rtt, packet_interval},
                    get_stall_count(), now);
  const double interval = to_seconds(now - std::exchange(sample_time_, now));
  const double half_life = 1 + 10 * get_round_time();
  max_delivery_rate_ =
      std::max(max_delivery_rate_ * std::exp2(-std::min(interval / half_life, kMaxPauseDecay)),
               sample.delivery_rate);
  // A pause of the acknowledgements proves nothing.
  const double elapsed_time = std::min(interval, std::max(get_round_time() / 2, packet_interval));
  if (update_competition(sample, elapsed_time, now)) return;

  if (meter_.get_standing_delay() > get_threshold()) {
    if (!queue_) start_queue_period(sample, now);
    return continue_queue_period(sample, queue_.value(), now);
  }
  if (queue_ && is_false_queue(sample, *queue_)) setting_ = queue_->previous_setting;
  queue_.reset();
  if (!needs_headroom(now)) setting_.headroom_end_time = kDistantPast;
  if (!setting_.is_starting && meter_.get_latest_delay() > get_threshold())
    setting_.rate =
        std::min(setting_.rate, std::max(kMaxQueuedGain * max_delivery_rate_, kMinRate));
  // The rate grows only while it is used.
  const double max_rate = max_delivery_rate_ * kMaxDeliveryGain * (setting_.is_starting ? 2 : 1);
  if (meter_.get_latest_delay() <= get_threshold() && setting_.rate < max_rate &&
      sample.send_rate >= setting_.rate / 3 &&
      get_pacing_rate(now) >= setting_.rate * (1 - kMaxRateChange)) {
    increase_rate(elapsed_time, now);
  }
}

bool FileCongestionController::update_competition(const Sample& sample, double elapsed_time,
                                                  TimePoint now) {
  const std::optional<double> previous_rate = competition_.get_rate();
  // The queue of calls that lack capacity does not drain either.
  if (conditions_.is_link_shared || is_link_thin() || now < trickle_end_time_ ||
      now - move_time_ < kCrowdDuration) {
    competition_ = {};
  } else {
    const double rtt = to_seconds(sample.rtt);
    const double delay = meter_.get_standing_delay();
    competition_.handle_sample(
        {.rtt = rtt,
         .frame_delay = rtt - std::min(to_seconds(conditions_.idle_rtt), meter_.get_base_rtt()) / 2,
         .queue_delay = delay > get_threshold() ? delay : 0,
         .has_yielded = queue_ && sample.send_rate <
                                      kYieldedRatio * queue_->previous_setting.rate + 2 * kMinRate,
         .elapsed_time = sample.delivery_rate >= sample.send_rate / 3 ? elapsed_time : 0},
        now);
  }
  if (competition_.get_rate()) return true;
  if (previous_rate) {
    setting_.rate = *previous_rate;
    queue_.reset();
  }
  return false;
}

void FileCongestionController::start_queue_period(const Sample& sample, TimePoint now) {
  queue_ = {
      .start_time = now,
      .previous_setting = setting_,
      .startup_ramp = setting_.is_starting && !conditions_.serves_calls ? get_startup_ramp() : 1,
      .round_time = now};
  // A queue that returns at the same rate is the sender's own. The startup overshoots that rate.
  const double rate = setting_.is_starting ? 0 : sample.target_rate;
  const bool is_known = rate != 0 && setting_.queue_rate != 0;
  setting_.is_rate_stable =
      is_known && std::abs(rate - setting_.queue_rate) < kMaxRateChange * setting_.queue_rate;
  if (!setting_.is_rate_stable) setting_.queue_rate = rate;
  const bool shows_traffic =
      is_known && !setting_.is_rate_stable && (setting_.rate > kMinHeadroomRate || is_link_slow());
  if (conditions_.is_link_shared || shows_traffic) leave_headroom(kHeadroomDuration, now);
  setting_.is_starting = false;
  setting_.quiet_round_count = std::min(setting_.quiet_round_count, 0.0);
}

void FileCongestionController::continue_queue_period(const Sample& sample, QueuePeriod& queue,
                                                     TimePoint now) {
  const double delay = meter_.get_standing_delay();
  queue.max_delay = std::max(queue.max_delay, delay);
  if (delay > kLongQueueDelay) loss_time_ = now;
  // Only the startup overshoots its own link by that much.
  if (delay > get_threshold() + kMaxGrowthDelay && !queue.previous_setting.is_starting &&
      std::exchange(setting_.is_rate_stable, false)) {
    leave_headroom(kHeadroomDuration, now);
  }
  if (detect_longer_route(sample, queue.level)) {
    meter_.adopt_longer_route();
    setting_.rate = std::max(setting_.rate, queue.level.rate);
    setting_.is_starting =
        queue.previous_setting.is_starting && queue.max_delay < delay + get_threshold();
    return queue_.reset();
  }
  // Each packet from before the first decrease shows what its rate did. Later ones count once in
  // a round, and only if the queue is not draining.
  const double feedback_delay = get_feedback_delay();
  double rate = sample.target_rate;
  if (sample.send_time >= queue.start_time) {
    const double age = to_seconds(sample.send_time - queue.round_time);
    if (age < feedback_delay / 2 + meter_.get_stall_delay()) return;
    queue.round_time = now;
    if (delay < kDrainingRatio * std::exchange(queue.round_delay, delay)) return;
    rate = std::min(rate, setting_.rate);
  }
  queue.round_delay = delay;
  // A stall lowers the delivery rate by more than the queue explains.
  rate = std::clamp(sample.delivery_rate, rate * feedback_delay / (feedback_delay + delay), rate);
  const double weight = get_crowd_weight();
  rate *= 1 - kMinDecrease -
          std::min(kCrowdDecreaseSlope * (delay - get_threshold()) * weight, kMaxCrowdDecrease);
  rate *= 1 - kEarlyQueueDecrease * weight * (1 - queue.startup_ramp);
  setting_.rate = std::max(std::min(rate, setting_.rate), kMinRate);
}

bool FileCongestionController::detect_longer_route(const Sample& sample, LevelPeriod& level) const {
  const double delay = meter_.get_standing_delay();
  if (level.sample_count == 0 ||
      std::abs(delay - level.delay) > kLevelRatio * meter_.get_threshold()) {
    level = {sample.send_time, delay, setting_.rate};
  }
  return ++level.sample_count >= kLevelSampleCount &&
         to_seconds(sample.send_time - level.send_time) >
             kLevelRoundCount * get_feedback_delay() + kLevelDelayCount * delay;
}

bool FileCongestionController::is_false_queue(const Sample& sample,
                                              const QueuePeriod& queue) const {
  if (conditions_.is_link_shared) return false;
  const double age = to_seconds(sample.send_time - queue.start_time);
  if (age < 0 && queue.max_delay < kMaxJitterRatio * get_threshold()) return true;
  // Only the startup takes a stall for a queue at all.
  return queue.previous_setting.is_starting && !is_link_slow() && age < get_feedback_delay() &&
         queue.max_delay < kMaxJitterRatio * (get_threshold() + meter_.get_stall_delay()) &&
         meter_.get_stall_delay() > FileQueueMeter::kMinRadioStallDelay;
}

void FileCongestionController::increase_rate(double elapsed_time, TimePoint now) {
  const double delay = get_feedback_delay();
  const double round_count =
      std::min(elapsed_time / delay, setting_.is_starting ? 1 : kMaxRoundCount);
  double growth = 0;
  if (now < setting_.headroom_end_time && !setting_.is_starting) {
    growth = (kHeadroomGrowth + kHeadroomSlope / std::max(setting_.rate, kCallRate)) * delay;
  } else {
    const double growth_delay =
        setting_.is_starting ? get_startup_growth_delay(now) : get_probing_growth_delay();
    growth = std::min(growth_delay / delay, kMaxGrowth) +
             std::min(kFairGrowthSize / (setting_.rate * delay), kMaxFairGrowth);
    setting_.quiet_round_count += round_count;
    if (setting_.quiet_round_count < 0) growth *= kPolicedGrowthRatio;
  }
  setting_.rate *= std::pow(1 + growth, round_count);
}

void FileCongestionController::leave_headroom(double duration, TimePoint now) {
  if (!needs_headroom(now)) return;
  double& rate = setting_.rate;
  rate = std::max(rate - std::min(rate * kHeadroomRatio, kMaxHeadroom), kMinRate);
  setting_.headroom_end_time = std::max(
      setting_.headroom_end_time, now + to_duration(duration * std::min(kSharedRate / rate, 1.0)));
}

void FileCongestionController::handle_packet_result(TimePoint send_time, bool is_lost,
                                                    TimePoint now) {
  if (competition_.get_rate()) {
    if (is_lost) competition_.handle_loss(send_time, now);
    return;
  }
  // A slow sender has too few packets for PolicerDetector, and no samples while it loses all.
  loss_count_ = is_lost ? loss_count_ + 1 : 0;
  if (setting_.rate < 2 * kCallRate && loss_count_ >= kMinSparseLossCount) {
    setting_.rate = std::max(setting_.rate / 2, kMinRate);
    setting_.is_starting = false;
    loss_count_ = 0;
  }
  // A full queue is level too.
  if (is_lost && queue_ && meter_.get_standing_delay() > 2 * kLongQueueDelay) queue_->level = {};
  if (send_time < loss_time_) return;
  const std::optional<double> loss_ratio = policer_.add_packet(is_lost);
  if (!loss_ratio) return;
  const double overshoot = std::exchange(setting_.is_starting, false) ? kStartupOvershoot : 1;
  const double factor = std::max(1 - *loss_ratio, 0.5) * (1 - kMinDecrease) / overshoot;
  // A policer shows no queue before it drops frames, so a talkspurt needs its room in advance.
  const double reserve = conditions_.serves_calls ? kCallRate : 0;
  setting_.rate = std::max(setting_.rate * factor - reserve, kMinRate);
  setting_.quiet_round_count =
      conditions_.serves_calls ? -kHeadroomDuration / get_feedback_delay() : -kPolicedRoundCount;
  loss_time_ = now;
}

bool FileCongestionController::is_trickling(TimePoint now) const {
  return now < trickle_end_time_ || (conditions_.has_voice && is_link_thin());
}

double FileCongestionController::get_target_rate() const {
  double rate = competition_.get_rate().value_or(setting_.rate);
  rate = std::min(rate, conditions_.ceiling.value_or(rate));
  // A frame waits behind a whole packet, so the slower the link, the more of it must stay idle.
  if (conditions_.serves_calls && is_link_slow()) {
    const double delay = meter_.get_transmission_delay();
    const double share =
        std::max(1 - delay / kThinTransmissionDelay, conditions_.has_voice ? 0 : kSlowLinkShare);
    rate = std::min(rate, std::max(share * kSmallPacketSize / delay, kTrickleRate));
  }
  // An allowance falls with any delayed packets, and a lower rate does not prevent noise.
  const bool is_noisy = is_path_noisy(sample_time_) && sample_time_ - move_time_ > kCrowdDuration;
  const double allowance =
      std::max(conditions_.allowance.value_or(rate), is_noisy ? kMaxTolerantRate : 0);
  return std::clamp(allowance, rate - kMaxAllowanceDecrease, rate);
}

double FileCongestionController::get_pacing_rate(TimePoint now) const {
  if (is_trickling(now)) return kTrickleRate;
  const double target_rate = get_target_rate();
  if (competition_.get_rate()) return target_rate;
  double rate = target_rate;
  // While a queue stands, the sender drains it without giving up its estimate of the capacity.
  if (const double excess = meter_.get_standing_delay() - get_threshold(); excess > 0) {
    const double delay = get_feedback_delay();
    const double slope = kDrainGain / delay + kCrowdDrainSlope * get_crowd_weight();
    // A long round trip shows the empty queue so late that the link would idle.
    rate *= std::max(1 / (1 + excess * slope), 1 - kMaxVoiceRtt / delay);
  }
  if (to_seconds(now - move_time_) < kYieldRoundCount * get_round_time()) rate -= kMoveReserve;
  return std::max(rate, std::min(kMinRate, target_rate));
}

double FileCongestionController::get_window(std::size_t packet_size) const {
  // One packet must show first that the link is not slow.
  if (!meter_.has_sample()) return 1;
  const double time = competition_.get_rate() ? 2 * competition_.get_rtt()
                                              : get_round_time() + kAcknowledgementDelay +
                                                    get_threshold() + meter_.get_return_delay();
  const double rate = competition_.get_rate().value_or(setting_.rate);
  const double packet_count =
      is_link_thin() ? 1 : std::clamp(rate / kRatePerWindowPacket, 1.0, kMinWindowPacketCount);
  return std::max(rate * time, static_cast<double>(packet_size) * packet_count);
}

double FileCongestionController::get_startup_growth_delay(TimePoint now) const {
  if (is_link_slow()) return kMinGrowthDelay;
  double delay = kStartupDelay;
  if (conditions_.serves_calls) {
    // Beyond `kSlackRtt`, frames are not paired, and the growth per second stays the same.
    const double scale = square(std::max(get_round_time() / kSlackRtt, 1.0));
    const double min_delay = conditions_.has_voice
                                 ? kMinCallStartupDelay * scale * get_growth_scale(setting_.rate)
                                 : kSilentCallStartupDelay;
    delay = std::max(kSlackRatio * (kSlackRtt - get_round_time()), min_delay);
  }
  if (conditions_.is_link_shared || now < setting_.headroom_end_time) delay = kSharedStartupDelay;
  return delay * get_startup_ramp() + 2 * get_spare_delay() +
         kMinStallGrowthRatio * get_tolerated_stall_delay();
}

double FileCongestionController::get_probing_growth_delay() const {
  // The spare delay counts like a stall, but may all be used.
  const double stall_delay = get_tolerated_stall_delay();
  const double max_delay = conditions_.serves_calls ? kMaxCallGrowthDelay : kMaxGrowthDelay;
  const double free_delay = stall_delay + 2 * get_spare_delay();
  const double round_count = std::max(
      setting_.quiet_round_count - kQuietRoundCount / (1 + stall_delay / kTypicalStallDelay), 0.0);
  return std::min(kMinGrowthDelay + kMinStallGrowthRatio * (stall_delay + get_spare_delay()) +
                      round_count * (kGrowthDelayStep + kStallGrowthStepRatio * free_delay),
                  max_delay + kMaxStallGrowthRatio * stall_delay + get_spare_delay());
}

double FileCongestionController::get_startup_ramp() const {
  const double round_count = kRampRoundCount * std::min(get_round_time() / kRampRoundTime, 1.0) *
                             std::min(square(meter_.get_mean_delay() / kBusyDelay), 1.0);
  return setting_.quiet_round_count >= round_count
             ? 1
             : square(std::max(setting_.quiet_round_count, 0.0) / round_count);
}

double FileCongestionController::get_crowd_weight() const {
  return std::min(kCrowdRate / std::max(setting_.rate, max_delivery_rate_ / 2), 1.0) *
         std::min(kMaxVoiceRtt / get_round_time(), 1.0) *
         (setting_.is_rate_stable ? kStableCrowdWeight : 1) /
         (1 + get_tolerated_stall_delay() / kTypicalStallDelay);
}

double FileCongestionController::get_tolerated_stall_delay() const {
  const double delay = meter_.get_stall_delay();
  if (is_link_slow()) return 0;
  if (conditions_.serves_calls)
    return kCallStallRatio * std::max(delay - FileQueueMeter::kMinRadioStallDelay, 0.0);
  return conditions_.has_own_queue ? delay : kSharedStallRatio * delay;
}

double FileCongestionController::get_stall_count() const {
  if (setting_.is_starting || is_link_slow()) return 0;
  if (conditions_.serves_calls) return kCallStallCount;
  return conditions_.has_own_queue ? kOwnQueueStallCount : kStallCount;
}

bool FileCongestionController::needs_headroom(TimePoint now) const {
  // Without an allowance, the queues are beyond the device's own link. A sender that leaves no
  // headroom there would take all that this one gives up.
  if (conditions_.is_link_shared && !conditions_.allowance && !setting_.is_starting &&
      setting_.rate < kMinHeadroomRate)
    return false;
  return (conditions_.serves_calls || conditions_.is_link_shared) && !is_path_noisy(now);
}

bool FileCongestionController::is_path_noisy(TimePoint now) const {
  // A full link is noisy too, and a fast sender may be what fills it.
  return (setting_.rate < kMaxTolerantRate &&
          meter_.get_noise_delay() > meter_.get_threshold() / 2) ||
         now - meter_.get_stall_time() <= kStallMemory;
}

double FileCongestionController::get_move_headroom_duration() const {
  if (conditions_.is_link_shared) return kHeadroomDuration;
  return conditions_.serves_calls ? kMoveDuration : 0;
}

bool FileCongestionController::is_link_slow() const {
  return meter_.get_transmission_delay() > FileQueueMeter::kMinTransmissionDelay;
}

bool FileCongestionController::is_link_thin() const {
  return meter_.get_transmission_delay() > kThinTransmissionDelay;
}

double FileCongestionController::get_threshold() const {
  double noise_ratio = std::max(1 - setting_.rate / kMaxTolerantRate, 0.0);
  // Without voice of its own, a device would not notice that calls lack capacity.
  if (!conditions_.serves_calls && !conditions_.has_own_queue) noise_ratio *= kSharedStallRatio;
  // On a slow link, the noise is the transmission of other packets.
  if (is_link_slow()) noise_ratio = 0;
  const double noise_delay =
      std::max(meter_.get_noise_delay(),
               conditions_.serves_calls && !conditions_.is_link_shared ? kMinCallNoiseDelay : 0);
  return meter_.get_threshold() + extra_queue_delay_ + noise_ratio * noise_delay;
}

double FileCongestionController::get_round_time() const {
  return meter_.get_base_rtt() + kAcknowledgementDelay;
}

double FileCongestionController::get_feedback_delay() const {
  return get_round_time() + kFilterDelay + std::min(packet_size_ / setting_.rate, kFilterDelay) / 2;
}

double FileCongestionController::get_spare_delay() const {
  return std::max(get_round_time() - kMaxVoiceRtt, 0.0);
}

double FileCongestionController::get_initial_rate(TimePoint now) const {
  const double time = get_round_time();
  if (conditions_.serves_calls || to_seconds(now - move_time_) < kMoveDuration)
    return kCautiousInitialWindow / std::max(time, kMinCautiousTime);
  return (time > kMaxVoiceRtt ? kDistantInitialWindow : kInitialWindow) /
         std::max(time, kMinInitialTime);
}

}  // namespace roamlink
