#include "wire/clock_report.h"

#include <algorithm>
#include <cassert>

namespace roamlink {
namespace {

using std::chrono::milliseconds;

constexpr std::size_t kServerTimeSize = 6;
// The year 2109. A later time could overflow the sums and differences of offsets.
constexpr std::uint64_t kServerTimeLimit = std::uint64_t{1} << 44;
constexpr std::int64_t kUnknownError = 255;
// A count takes at most four bytes. The limit is 18 hours in the smallest unit.
constexpr std::int64_t kMaxUnitCount = (1 << 28) - 1;

template <typename Unit>
void write_duration(Duration duration, ByteWriter& writer) {
  writer.write_varint(
      std::min<std::int64_t>(std::chrono::ceil<Unit>(duration).count(), kMaxUnitCount));
}

template <typename Unit>
Duration read_duration(ByteReader& reader) {
  const std::uint64_t count = reader.read_varint();
  if (count > kMaxUnitCount) reader.invalidate();
  return Unit(count & kMaxUnitCount);
}

}  // namespace

void encode_server_time(const ServerTime& time, ByteWriter& writer) {
  writer.write(static_cast<std::uint64_t>(time.since_epoch / kTimestampTick) % kServerTimeLimit,
               kServerTimeSize);
  const std::int64_t error_ticks =
      time.max_error ? std::chrono::ceil<TimestampTicks>(*time.max_error).count() : kUnknownError;
  writer.write(std::min(error_ticks, kUnknownError), 1);
}

ServerTime decode_server_time(ByteReader& reader) {
  const auto ticks = reader.read<std::uint64_t>(kServerTimeSize);
  if (ticks >= kServerTimeLimit) reader.invalidate();
  ServerTime time{TimestampTicks(ticks % kServerTimeLimit)};
  if (const auto error_ticks = reader.read<std::uint8_t>(); error_ticks != kUnknownError)
    time.max_error = TimestampTicks(error_ticks);
  return time;
}

void encode_clock_report(const ClockReport& report, ByteWriter& writer) {
  assert(report.size() <= kMaxClockReadingCount);
  writer.write(report.size(), 1);
  for (const ClockReading& reading : report) {
    writer.write_varint(to_underlying(reading.source));
    writer.write(reading.timestamp % (1 << kReadingTimestampBits), kReadingTimestampBits / 8);
    write_duration<TimestampTicks>(reading.likely_width, writer);
    write_duration<milliseconds>(reading.max_decrease, writer);
    write_duration<milliseconds>(reading.max_increase, writer);
  }
}

ClockReport decode_clock_report(ByteReader& reader) {
  const std::size_t reading_count = reader.read<std::uint8_t>();
  if (reading_count > kMaxClockReadingCount) reader.invalidate();
  ClockReport report;
  while (reader.is_valid() && report.size() < reading_count) {
    report.push_back({.source = ClockSource{reader.read_varint()},
                      .timestamp = reader.read<std::uint32_t>(kReadingTimestampBits / 8),
                      .likely_width = read_duration<TimestampTicks>(reader),
                      .max_decrease = read_duration<milliseconds>(reader),
                      .max_increase = read_duration<milliseconds>(reader)});
  }
  return report;
}

}  // namespace roamlink
