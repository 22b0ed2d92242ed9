#include "call_core/internal/relay_failures.h"

#include <gtest/gtest.h>

namespace roamlink::call_core {
namespace {

constexpr TimePoint kStartTime{100s};

TEST(RelayFailuresTest, ForgetsFailureAfterLifetime) {
  RelayFailures failures;
  failures.record_failure(ServerId{1}, kStartTime);
  failures.record_failure(ServerId{1}, kStartTime + 1s);

  EXPECT_FALSE(failures.has_failed(ServerId{2}, kStartTime + 1s));
  EXPECT_TRUE(failures.has_failed(ServerId{1}, kStartTime + RelayFailures::kLifetime));
  EXPECT_FALSE(failures.has_failed(ServerId{1}, kStartTime + 1s + RelayFailures::kLifetime));
}

TEST(RelayFailuresTest, ForgetsFailureOfRelayThatAnswers) {
  RelayFailures failures;
  failures.record_failure(ServerId{1}, kStartTime);
  failures.record_failure(ServerId{2}, kStartTime);
  failures.record_answer(ServerId{1});

  EXPECT_FALSE(failures.has_failed(ServerId{1}, kStartTime));
  EXPECT_TRUE(failures.has_failed(ServerId{2}, kStartTime));
}

}  // namespace
}  // namespace roamlink::call_core
