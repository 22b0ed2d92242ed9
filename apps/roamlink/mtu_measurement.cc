#include "mtu_measurement.h"

#include <algorithm>
#include <cmath>

namespace roamlink {
namespace {

using std::chrono::milliseconds;
using std::chrono::steady_clock;

/// The accepted probability that random loss takes every probe of a size that passes.
constexpr double kMaxErrorProbability = 1e-4;
constexpr double kMinAttemptCount = 4;
constexpr double kMaxAttemptCount = 12;
constexpr milliseconds kPollInterval{10};
/// Added to two round trips, for the time that a full packet takes on a slow link.
constexpr milliseconds kReplyMargin{60};
/// For the last attempt: a full packet in both directions of a link of 32 kbit/s.
constexpr milliseconds kFinalReplyMargin{750};

Result<bool> wait_for_probe(DeviceSession& session, const Json& link, int packet_size,
                            Duration margin) {
  const TimePoint deadline = steady_clock::now() + margin +
                             2 * convert_seconds(link.at("server_rtt_ms").get<double>() / 1000);
  const auto has_returned = [&](const Json& entry) {
    return entry.at("id") == link.at("id") && entry.at("returned_probe_size") == packet_size;
  };
  while (true) {
    std::this_thread::sleep_for(kPollInterval);
    const bool is_last_poll = steady_clock::now() > deadline;
    Result<bool> result =
        session.execute_request({{"command", "status"}}).map([&](const Json& status) {
          return std::any_of(status.at("links").begin(), status.at("links").end(), has_returned);
        });
    if (!result || *result || is_last_poll) {
      return result;
    }
  }
}

Result<bool> try_packet_size(DeviceSession& session, const Json& link, int packet_size) {
  Result<bool> has_passed = false;
  const double attempt_count =
      std::clamp(std::log(kMaxErrorProbability) / std::log(link.at("loss_ratio").get<double>()),
                 kMinAttemptCount, kMaxAttemptCount);
  for (int attempt = 0; attempt < attempt_count && has_passed && !*has_passed; ++attempt) {
    const Duration margin = attempt + 1 < attempt_count ? kReplyMargin : kFinalReplyMargin;
    has_passed = session
                     .execute_request({{"command", "send_mtu_probe"},
                                       {"link", link.at("id")},
                                       {"packet_size", packet_size}})
                     .and_then([&](const Json& is_sent) {
                       return is_sent ? wait_for_probe(session, link, packet_size, margin) : false;
                     });
  }
  return has_passed;
}

}  // namespace

Result<Json> measure_path_mtu(DeviceSession& session, const Json& link) {
  if (link.at("loss_ratio").is_null() || link.at("loss_ratio") == 1) {
    return Json();
  }
  int passed_size = kMinMtuProbeSize;  // The probes that measured the loss had this size.
  int failed_size = std::min(link.at("mtu").get<std::uint16_t>(), kMaxMtuProbeSize) + 1;
  // The largest size usually passes. Bisection follows.
  for (int size = failed_size - 1; passed_size + 1 < failed_size;
       size = (passed_size + failed_size) / 2) {
    const Result<bool> has_passed = try_packet_size(session, link, size);
    if (!has_passed) {
      return tl::unexpected(has_passed.error());
    }
    (*has_passed ? passed_size : failed_size) = size;
  }
  return Json(passed_size);
}

}  // namespace roamlink
