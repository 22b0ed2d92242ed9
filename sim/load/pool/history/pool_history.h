#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "directory/directory_client.h"

namespace roamlink::load {

/// One call of `publish_record`.
struct WriteEvent {
  TimePoint start_time;
  TimePoint acknowledgement_time = kNever;  ///< `kNever` if it was replaced or is still pending.
  std::uint64_t version = 0;                ///< Known only if it was acknowledged.
};

enum class ReadOutcome : std::uint8_t { kCurrent, kStale, kNotFound, kRefused };

/// The `write_index` of the empty record that begins a generation.
inline constexpr std::int64_t kEmptyContent = -1;
/// The `write_index` of content that `make_content` did not produce for that device.
inline constexpr std::int64_t kForeignContent = -2;

struct ReadEvent {
  TimePoint start_time;
  TimePoint end_time;
  ReadOutcome outcome{};
  std::uint64_t version = 0;
  std::int64_t write_index = kEmptyContent;
  Duration age{};
};

/// What clients sent and received for one record, on one clock.
struct RecordHistory {
  std::vector<WriteEvent> writes;  ///< In order of start, across restarts of the device.
  std::vector<ReadEvent> reads;
};

/// Returns `size` bytes, at least 16, that identify one write of one device.
[[nodiscard]] Bytes make_content(DeviceId device, std::size_t write_index, std::size_t size);
[[nodiscard]] ReadEvent make_read_event(const directory_event::LookupCompleted& lookup,
                                        TimePoint start_time, TimePoint end_time);

/// Counts by invariant. Every invariant has an entry.
using Violations = std::map<std::string, std::uint64_t>;

/// Checks promise P4, and adds to these counts:
/// - `p4_lost_update`: a lookup that began after an acknowledgement missed that update and was not
///   labeled stale. The promise allows 1 s; the protocol needs none, so none is allowed.
/// - `p4_read_regression`: the same, after another lookup had returned the version as current.
/// - `p4_wrong_content`: content that was not written, or one version with two contents.
/// - `p4_understated_age`: a newer version had been acknowledged `age` before a stale answer.
/// - `p4_version_regression`: a later update was acknowledged with a version that is not higher.
void check_history(const RecordHistory& history, Violations& violations);

}  // namespace roamlink::load
