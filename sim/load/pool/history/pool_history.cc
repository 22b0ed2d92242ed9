#include "sim/load/pool/history/pool_history.h"

#include <algorithm>

#include "crypto/random_sources.h"
#include "wire/byte_io.h"

namespace roamlink::load {
namespace {

/// The highest version that had been confirmed at any time.
class VersionTimeline {
 public:
  void add_version(TimePoint time, std::uint64_t version) { steps_.emplace_back(time, version); }

  void sort_steps() {
    std::ranges::sort(steps_);
    std::uint64_t highest = 0;
    for (auto& [time, version] : steps_) version = highest = std::max(highest, version);
  }

  /// Precondition: the steps are sorted.
  [[nodiscard]] std::uint64_t find_version_before(TimePoint time) const {
    const auto next = std::ranges::lower_bound(steps_, Step(time, 0));
    return next == steps_.begin() ? 0 : std::prev(next)->second;
  }

 private:
  using Step = std::pair<TimePoint, std::uint64_t>;
  std::vector<Step> steps_;
};

std::int64_t identify_content(DeviceId device, const Bytes& content) {
  if (content.empty()) return kEmptyContent;
  const auto index = ByteReader(content).read<std::uint32_t>();
  return content == make_content(device, index, content.size()) ? index : kForeignContent;
}

bool has_wrong_content(const RecordHistory& history, const ReadEvent& read,
                       std::map<std::uint64_t, std::int64_t>& content_by_version) {
  if (content_by_version.try_emplace(read.version, read.write_index).first->second !=
      read.write_index) {
    return true;
  }
  if (read.write_index == kEmptyContent) return false;
  return read.write_index < 0 || read.write_index >= std::ssize(history.writes) ||
         history.writes[read.write_index].start_time > read.end_time;
}

}  // namespace

Bytes make_content(DeviceId device, std::size_t write_index, std::size_t size) {
  Bytes content(size);
  SeededRandom(to_underlying(device) + write_index).fill_bytes(content);
  ByteWriter(content).write(write_index, sizeof(std::uint32_t));
  return content;
}

ReadEvent make_read_event(const directory_event::LookupCompleted& lookup, TimePoint start_time,
                          TimePoint end_time) {
  if (!lookup.record) {
    const bool is_not_found = lookup.record.error().code == ErrorCode::kNotFound;
    return {start_time, end_time, is_not_found ? ReadOutcome::kNotFound : ReadOutcome::kRefused};
  }
  return {start_time,
          end_time,
          lookup.record->is_stale ? ReadOutcome::kStale : ReadOutcome::kCurrent,
          lookup.record->version,
          identify_content(lookup.peer, lookup.record->content),
          lookup.record->age};
}

void check_history(const RecordHistory& history, Violations& violations) {
  std::uint64_t& lost_update_count = violations["p4_lost_update"];
  std::uint64_t& read_regression_count = violations["p4_read_regression"];
  std::uint64_t& wrong_content_count = violations["p4_wrong_content"];
  std::uint64_t& understated_age_count = violations["p4_understated_age"];
  std::uint64_t& version_regression_count = violations["p4_version_regression"];

  VersionTimeline acknowledged;
  std::map<std::uint64_t, std::int64_t> content_by_version;
  std::uint64_t previous_version = 0;
  for (std::int64_t index = 0; index < std::ssize(history.writes); ++index) {
    const WriteEvent& write = history.writes[index];
    if (write.acknowledgement_time == kNever) continue;
    if (write.version <= std::exchange(previous_version, write.version)) ++version_regression_count;
    acknowledged.add_version(write.acknowledgement_time, write.version);
    content_by_version[write.version] = index;
  }
  VersionTimeline returned;
  for (const ReadEvent& read : history.reads) {
    if (read.outcome == ReadOutcome::kCurrent) returned.add_version(read.end_time, read.version);
  }
  acknowledged.sort_steps();
  returned.sort_steps();

  for (const ReadEvent& read : history.reads) {
    if (read.outcome == ReadOutcome::kRefused) continue;
    if (has_wrong_content(history, read, content_by_version)) ++wrong_content_count;
    if (read.outcome == ReadOutcome::kStale) {
      if (read.version < acknowledged.find_version_before(read.end_time - read.age)) {
        ++understated_age_count;
      }
    } else if (read.version < acknowledged.find_version_before(read.start_time)) {
      ++lost_update_count;
    } else if (read.version < returned.find_version_before(read.start_time)) {
      ++read_regression_count;
    }
  }
}

}  // namespace roamlink::load
