#include "daemon/frame_copy_filter.h"

#include <algorithm>
#include <string_view>

#include "wire/byte_io.h"

namespace roamlink {
namespace {

/// The estimated submit times of two copies differ by at most this much.
constexpr std::chrono::milliseconds kMaxCopyOffset{200};
/// A frame is out of order if an admitted one was submitted at least this much later.
constexpr std::chrono::milliseconds kMinOrderOffset{5};

}  // namespace

bool FrameCopyFilter::admit_frame(CallId call, const Frame& frame, TimePoint now) {
  std::deque<Record>& records = records_[frame.speaker];
  while (!records.empty() &&
         now - records.front().submit_time > kMaxFrameDeadline + kMaxCopyOffset) {
    records.pop_front();
  }
  Record added{
      std::hash<std::string_view>()(as_string_view(frame.payload)), now - frame.age, {call}};
  const auto get_offset = [&](const Record& record) {
    return std::chrono::abs(record.submit_time - added.submit_time);
  };
  const auto has_call = [](const Record& record, CallId id) {
    return std::ranges::count(record.calls, id) > 0;
  };
  // A source may repeat a payload, so each record matches one frame of each call.
  Record* original = nullptr;
  const Record* common = nullptr;
  for (Record& record : records) {
    if (has_call(record, call)) {
      common = record.calls.size() > 1 ? &record : common;
    } else if (record.payload_hash == added.payload_hash &&
               get_offset(record) <
                   (original != nullptr ? get_offset(*original) : kMaxCopyOffset)) {
      original = &record;
    }
  }
  if (original != nullptr) {
    original->calls.push_back(call);
    return false;
  }
  const bool is_overtaken =
      common != nullptr && std::ranges::any_of(records, [&](const Record& record) {
        return !has_call(record, call) && has_call(*common, record.calls.front()) &&
               record.submit_time - added.submit_time >= kMinOrderOffset;
      });
  records.push_back(std::move(added));
  return !is_overtaken;
}

}  // namespace roamlink
