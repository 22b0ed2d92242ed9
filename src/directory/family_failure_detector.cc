#include "directory/family_failure_detector.h"

#include <algorithm>

namespace roamlink {
namespace {

// One probe may be lost. If both are, the link has probably failed, which its proofs find out.
constexpr std::uint8_t kMaxProbeCount = 2;

}  // namespace

void FamilyFailureDetector::set_state(State state, TimePoint timeout_time) {
  state_ = state;
  timeout_time_ = timeout_time;
}

void FamilyFailureDetector::expect_answer(TimePoint send_time, TimePoint probe_time) {
  if (state_ != State::kWorking || answered_send_time_ > send_time) return;
  probe_count_ = 0;
  set_state(State::kUnanswered, probe_time);
}

void FamilyFailureDetector::record_answer(TimePoint send_time) {
  answered_send_time_ = std::max(answered_send_time_, send_time);
  set_state(State::kWorking, kNever);
}

void FamilyFailureDetector::record_probe(TimePoint timeout_time) {
  ++probe_count_;
  set_state(State::kProbing, timeout_time);
}

void FamilyFailureDetector::record_probe_answer(TimePoint timeout_time) {
  if (state_ == State::kProbing) set_state(State::kOtherFamilyAnswered, timeout_time);
}

FamilyFailureDetector::Action FamilyFailureDetector::poll_action(TimePoint now) {
  if (now < timeout_time_) return Action::kNone;
  const bool has_failed = state_ == State::kOtherFamilyAnswered;
  set_state(State::kWorking, kNever);
  if (has_failed) return Action::kChangeFamily;
  return probe_count_ < kMaxProbeCount ? Action::kProbe : Action::kNone;
}

}  // namespace roamlink
