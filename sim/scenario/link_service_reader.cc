#include "sim/scenario/scenario_reader.h"

namespace roamlink::sim {
namespace {

constexpr std::array<std::string_view, 2> kQueueDisciplineNames = {"fifo", "fair"};
constexpr Bounds kRateBounds{0.001, 1e6};

/// The value is the path of a file, or an array with the same content.
template <typename Trace>
void read_trace(TableReader& reader, std::string_view key, std::shared_ptr<const Trace>& trace) {
  TraceValues values;
  std::filesystem::path path;
  if (reader.has_array(key)) {
    reader.read(key, values, {0, kMaxTraceValue});
  } else {
    reader.read(key, path);
  }
  if (!reader.has_key(key)) return;
  try {
    trace = std::make_shared<Trace>(reader.has_array(key) ? values : read_trace_file(path));
  } catch (const std::invalid_argument& error) {
    reader.throw_error(key, error.what());
  }
}

}  // namespace

void read_delay_trace(TableReader& reader, std::shared_ptr<const DelayTrace>& trace) {
  read_trace(reader, "delay_trace", trace);
}

void read_link_service(TableReader& reader, LinkProfile& profile) {
  reader.read("rate_mbit_s", profile.rate_mbit_s, kRateBounds);
  reader.read("uplink_rate_mbit_s", profile.uplink_rate_mbit_s, kRateBounds);
  reader.read("queue_ms", profile.queue_limit, {1, 60'000});
  reader.read("policer_mbit_s", profile.policer_mbit_s, {0, kRateBounds.high});
  if (profile.policer_mbit_s > 0 && profile.policer_mbit_s < kRateBounds.low) {
    reader.throw_error("policer_mbit_s", "must be 0 or at least 0.001");
  }
  reader.read("policer_burst_kb", profile.policer_burst_kb, {1.5, 1e5});
  reader.read("shared_rate_mbit_s", profile.shared_rate_mbit_s, {0, kRateBounds.high});
  reader.read("shared_kbit_s_per_phone", profile.shared_kbit_s_per_phone);
  reader.read("shared_voice_load", profile.shared_voice_load, {0, 10});
  reader.read("shared_uplink_ratio", profile.shared_uplink_ratio, kRateFactorBounds);
  reader.read_choice("shared_queue", profile.shared_queue, kQueueDisciplineNames);
  read_trace(reader, "uplink_trace", profile.uplink_trace);
  read_trace(reader, "downlink_trace", profile.downlink_trace);
  read_delay_trace(reader, profile.delay_trace);
  reader.read("trace_offset_s", profile.trace_offset, {0, 86'400});
  reader.read("tail_jitter_ms", profile.tail_jitter, {0, 1000});
  reader.read("tail_jitter_shape", profile.tail_jitter_shape, {0.5, 10});
  reader.read("max_tail_jitter_ms", profile.max_tail_jitter, {0, 2000});
}

}  // namespace roamlink::sim
