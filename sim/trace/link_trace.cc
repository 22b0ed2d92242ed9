#include "sim/trace/link_trace.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <iomanip>
#include <stdexcept>
#include <string>

namespace roamlink::sim {
namespace {

using std::chrono::milliseconds;
using Seconds = std::chrono::duration<double>;

constexpr std::size_t kMaxLineSize = 32;

}  // namespace

TraceValues read_trace_file(const std::filesystem::path& path) {
  std::error_code error;
  std::ifstream file;
  if (std::filesystem::is_regular_file(path, error)) file.open(path);
  if (!file.is_open()) {
    throw std::invalid_argument(fmt::format("{} is not a readable file", path.string()));
  }
  TraceValues values;
  std::string line;
  while (file >> std::setw(kMaxLineSize) >> line) {
    if (values.size() == kMaxTraceValueCount) {
      throw std::invalid_argument(
          fmt::format("{} has more than {} values", path.string(), kMaxTraceValueCount));
    }
    const char* end = line.data() + line.size();
    const auto result = std::from_chars(line.data(), end, values.emplace_back());
    if (result.ec != std::errc() || result.ptr != end || values.back() > kMaxTraceValue) {
      throw std::invalid_argument(
          fmt::format("value {} of {} is not an integer from 0 to {}; expected uncompressed text",
                      values.size(), path.string(), kMaxTraceValue));
    }
  }
  return values;
}

DeliveryTrace::DeliveryTrace(TraceValues times_ms) : times_ms_(std::move(times_ms)) {
  if (times_ms_.empty() || times_ms_.back() == 0 || !std::ranges::is_sorted(times_ms_)) {
    throw std::invalid_argument("expected times that never decrease, the last above 0");
  }
}

std::uint64_t DeliveryTrace::count_bytes_before(TraceTime time) const {
  if (time <= TraceTime::zero()) return 0;
  // The last opportunities of a period coincide with the first of the next.
  const auto last_ms =
      static_cast<std::uint64_t>(std::chrono::ceil<milliseconds>(time).count() - 1);
  const auto next = std::ranges::upper_bound(times_ms_, last_ms % times_ms_.back());
  return kOpportunitySize * (last_ms / times_ms_.back() * times_ms_.size() +
                             static_cast<std::uint64_t>(next - times_ms_.begin()));
}

TraceTime DeliveryTrace::find_delivery_time(std::uint64_t position) const {
  const std::uint64_t index = position / kOpportunitySize;
  return milliseconds(index / times_ms_.size() * times_ms_.back() +
                      times_ms_[index % times_ms_.size()]);
}

double DeliveryTrace::get_mean_bytes_per_second() const {
  return static_cast<double>(kOpportunitySize * times_ms_.size()) /
         Seconds(milliseconds(times_ms_.back())).count();
}

DelayTrace::DelayTrace(TraceValues delays_ms) : delays_ms_(std::move(delays_ms)) {
  if (delays_ms_.empty() || std::ranges::max(delays_ms_) > kMaxDelayMs) {
    throw std::invalid_argument(fmt::format("expected delays of at most {} ms", kMaxDelayMs));
  }
}

TraceTime DelayTrace::get_delay(TraceTime time) const {
  return milliseconds(delays_ms_[static_cast<std::size_t>(time / kInterval) % delays_ms_.size()]);
}

std::optional<TraceTime> TraceQueue::enqueue_packet(const DeliveryTrace& trace, std::size_t size,
                                                    TraceTime queue_limit, TraceTime now) {
  const std::uint64_t position = trace.count_bytes_before(now);
  end_position_ = std::max(end_position_, position);
  if (static_cast<double>(end_position_ - position) >
      trace.get_mean_bytes_per_second() * Seconds(queue_limit).count()) {
    return std::nullopt;
  }
  end_position_ += size;
  return trace.find_delivery_time(end_position_ - 1);
}

}  // namespace roamlink::sim
