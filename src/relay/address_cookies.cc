#include "relay/address_cookies.h"

#include "base/random.h"

namespace roamlink {
namespace {

// A cookie is the low bits of its issue time in milliseconds, followed by a MAC.
constexpr unsigned kMacBitCount = 38;
constexpr unsigned kTimeBitCount = 8 * kAddressCookieSize - kMacBitCount;
static_assert(std::chrono::milliseconds(1 << (kTimeBitCount - 1)) > AddressCookies::kLifetime);

std::int64_t to_clock_milliseconds(TimePoint time) {
  return std::chrono::floor<std::chrono::milliseconds>(time.time_since_epoch()).count();
}

}  // namespace

AddressCookies::AddressCookies(RandomSource& random)
    : key_(generate_random<SymmetricKey>(random)) {}

AddressCookie AddressCookies::issue_cookie(std::uint32_t serial, const UdpFlow& flow,
                                           TimePoint now) const {
  const auto issue_time = static_cast<std::uint64_t>(to_clock_milliseconds(now));
  std::array<std::uint8_t, 40> input{};
  ByteWriter writer(input);
  writer.write(issue_time);
  writer.write(serial);
  writer.write_address(flow.remote);
  writer.write(flow.channel);
  const std::uint64_t mac = compute_short_mac(key_, writer.get_written()) >> (64 - kMacBitCount);
  return AddressCookie{(issue_time % (1U << kTimeBitCount)) << kMacBitCount | mac};
}

std::optional<TimePoint> AddressCookies::verify_cookie(AddressCookie cookie, std::uint32_t serial,
                                                       const UdpFlow& flow, TimePoint now) const {
  const TimePoint issue_time{std::chrono::milliseconds(expand_truncated(
      to_underlying(cookie) >> kMacBitCount, kTimeBitCount, to_clock_milliseconds(now)))};
  if (now - issue_time > kLifetime || cookie != issue_cookie(serial, flow, issue_time)) {
    return std::nullopt;
  }
  return issue_time;
}

}  // namespace roamlink
