#include "endpoint/departure_log.h"

#include <algorithm>

#include "base/time_util.h"
#include "wire/byte_io.h"

namespace roamlink {
namespace {

constexpr std::uint8_t kFormatVersion = 1;
constexpr std::size_t kMaxDepartureCount = 1024;
constexpr std::size_t kEntrySize = sizeof(GroupId) + sizeof(std::uint32_t) + 1 + kSessionAgeSize;

}  // namespace

DepartureLog::DepartureLog(StateCache& cache) : cache_(cache) {
  const Bytes encoded = cache.load_value(kCacheKey).value_or(Bytes{});
  ByteReader reader(encoded);
  if (reader.read<std::uint8_t>() != kFormatVersion) return;
  while (reader.get_remaining_size() >= kEntrySize && departures_.size() < kMaxDepartureCount) {
    departures_.push_back(
        {.group = reader.read<GroupId>(),
         .invitation_number = reader.read<std::uint32_t>(),
         .is_declined = reader.read<std::uint8_t>() != 0,
         .owner_age = std::chrono::milliseconds(reader.read<std::uint64_t>(kSessionAgeSize))});
  }
}

void DepartureLog::add_departure(const Departure& departure) {
  if (departures_.size() == kMaxDepartureCount) departures_.pop_front();
  departures_.push_back(departure);
  if (departure.is_temporary) return;
  Bytes buffer(1 + departures_.size() * kEntrySize);
  ByteWriter writer(buffer);
  writer.write(kFormatVersion);
  for (const Departure& each : departures_) {
    if (each.is_temporary) continue;
    writer.write(each.group);
    writer.write(each.invitation_number);
    writer.write(static_cast<std::uint8_t>(each.is_declined));
    writer.write(static_cast<std::uint64_t>(each.owner_age.count()), kSessionAgeSize);
  }
  cache_.store_value(kCacheKey, writer.get_written());
}

void DepartureLog::erase_expired_departures(TimePoint now) {
  std::erase_if(departures_,
                [now](const Departure& each) { return each.expiry_time.value_or(kNever) <= now; });
}

const Departure* DepartureLog::find_departure(const GroupFields& invitation) const {
  const auto departure = std::ranges::find_if(departures_, [&](const Departure& each) {
    const bool follows_addition =
        invitation.addition_age > 0ms && each.owner_age > invitation.addition_age;
    return each.group == invitation.id &&
           (each.invitation_number == invitation.invitation_number || follows_addition);
  });
  return departure == departures_.end() ? nullptr : &*departure;
}

}  // namespace roamlink
