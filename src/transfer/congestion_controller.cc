#include "transfer/congestion_controller.h"

#include <algorithm>

#include "transfer/delay_target_controller.h"
#include "transfer/delivery_rate_controller.h"

namespace roamlink {
namespace {

/// Many paths may start together on a link that voice almost fills, so a path starts with about
/// the rate of one call. Only a path with a short round trip is faster.
constexpr double kInitialBytesPerRoundTrip = 1200;
constexpr double kMinInitialRate = 8000;

}  // namespace

std::unique_ptr<CongestionController> create_congestion_controller(FileCongestionControl algorithm,
                                                                   Duration rtt, TimePoint now) {
  const double rtt_seconds = to_seconds(std::max<Duration>(rtt, 1ms));
  const double rate = std::max(kInitialBytesPerRoundTrip / rtt_seconds, kMinInitialRate);
  if (algorithm == FileCongestionControl::kDeliveryRate) {
    return std::make_unique<DeliveryRateController>(rate, rtt_seconds, now);
  }
  return std::make_unique<DelayTargetController>(rate, rtt_seconds, now);
}

}  // namespace roamlink
