#include "daemon/frame_copy_filter.h"

#include <algorithm>
#include <string_view>

#include "wire/byte_io.h"

namespace roamlink {
namespace {

/// The estimated submit times of two copies differ by at most this much.
constexpr std::chrono::milliseconds kMaxCopyOffset{200};
/// Estimated submit times that differ by at least this much give the order of two frames.
constexpr std::chrono::milliseconds kMinOrderOffset{5};

}  // namespace

bool FrameCopyFilter::admit_frame(CallId call, const Frame& frame, TimePoint now) {
  Speaker& speaker = speakers_[frame.speaker];
  std::deque<Record>& records = speaker.records;
  while (!records.empty() &&
         now - records.front().submit_time > kMaxFrameDeadline + kMaxCopyOffset) {
    records.pop_front();
  }
  const std::size_t payload_hash = std::hash<std::string_view>()(as_string_view(frame.payload));
  const Record added{.index = record_count_ + 1,
                     .payload_hash = payload_hash,
                     .submit_time = now - frame.age,
                     .is_ambiguous = frame.is_fallback ||
                                     std::ranges::find(records, payload_hash,
                                                       &Record::payload_hash) != records.end(),
                     .calls = {call}};
  Record* original = speaker.find_original(call, added);
  if (original == nullptr && speaker.is_overtaken(call, added.submit_time)) {
    return false;
  }
  const auto [entry, is_first_frame] = speaker.runs.try_emplace(call);
  Run& run = entry->second;
  if (original != nullptr) {
    speaker.add_copy(call, *original);
    run.last_record_index = original->index;
  } else {
    records.push_back(added);
    run.last_record_index = ++record_count_;
  }
  if (is_first_frame || frame.sequence != run.next_sequence) {
    run.follows_loss = frame.sequence != run.next_sequence;
    run.first_record_index = run.last_record_index;
    run.first_submit_time = added.submit_time;
  }
  run.last_submit_time = added.submit_time;
  run.next_sequence = frame.sequence + 1;
  speaker.detect_divergences();
  return original == nullptr;
}

void FrameCopyFilter::remove_speaker(CallId call, const std::string& speaker) {
  if (const auto entry = speakers_.find(speaker); entry != speakers_.end()) {
    entry->second.remove_call(call);
  }
}

void FrameCopyFilter::remove_call(CallId call) {
  for (auto& [name, speaker] : speakers_) {
    speaker.remove_call(call);
  }
  std::erase_if(speakers_, [](const auto& entry) { return entry.second.runs.empty(); });
}

FrameCopyFilter::Record* FrameCopyFilter::Speaker::find_original(CallId call, const Record& frame) {
  Record* original = nullptr;
  Duration min_offset = kMaxCopyOffset;
  // A source may repeat a payload, so each record matches one frame of each call.
  for (Record& record : records) {
    const Duration offset = std::chrono::abs(record.submit_time - frame.submit_time);
    if (record.payload_hash == frame.payload_hash && offset < min_offset &&
        std::ranges::count(record.calls, call) == 0) {
      original = &record;
      min_offset = offset;
    }
  }
  return original;
}

bool FrameCopyFilter::Speaker::is_overtaken(CallId call, TimePoint submit_time) const {
  const auto own_run = runs.find(call);
  const std::uint64_t last_record_index =
      own_run != runs.end() ? own_run->second.last_record_index : 0;
  return std::ranges::any_of(runs, [&](const auto& entry) {
    const auto& [other_call, run] = entry;
    const auto divergence = divergences.find(std::minmax(call, other_call));
    const bool is_same_stream = divergence == divergences.end() || divergence->second.has_ended;
    // The frames of a burst have the same submit time, so a lost one may precede `run` by nothing.
    const Duration min_offset = run.follows_loss ? -kMinOrderOffset : kMinOrderOffset;
    return is_same_stream && last_record_index < run.first_record_index &&
           run.first_submit_time - submit_time >= min_offset;
  });
}

void FrameCopyFilter::Speaker::add_copy(CallId call, Record& original) {
  for (const CallId other_call : original.calls) {
    if (const auto entry = divergences.find(std::minmax(call, other_call));
        entry != divergences.end()) {
      Divergence& divergence = entry->second;
      divergence.has_ended |=
          divergence.common_payload_hash.value_or(original.payload_hash) != original.payload_hash;
      divergence.common_payload_hash = original.payload_hash;
    }
  }
  original.calls.push_back(call);
}

void FrameCopyFilter::Speaker::detect_divergences() {
  if (runs.size() < 2) {
    return;
  }
  for (const Record& record : records) {
    const CallId first_call = record.calls.front();
    for (const auto& [call, run] : runs) {
      if (record.is_ambiguous || record.submit_time - run.first_submit_time < kMinOrderOffset ||
          run.last_submit_time - record.submit_time < kMinOrderOffset ||
          std::ranges::count(record.calls, call) > 0 || !runs.contains(first_call)) {
        continue;
      }
      const auto [entry, is_new] = divergences.try_emplace(std::minmax(call, first_call));
      if (is_new || entry->second.submit_time < record.submit_time) {
        entry->second = {.submit_time = record.submit_time};
      }
    }
  }
}

void FrameCopyFilter::Speaker::remove_call(CallId call) {
  runs.erase(call);
  std::erase_if(divergences, [call](const auto& entry) {
    return entry.first.first == call || entry.first.second == call;
  });
}

}  // namespace roamlink
