#include "platform/driver/event_queue.h"

#include <gmock/gmock.h>

#include <future>

#include "platform/socket_helpers.h"

namespace roamlink::test {
namespace {

Event make_progress(std::uint64_t acknowledged_bytes) {
  return TransferEvent(TransferProgressEvent{TransferId{1}, acknowledged_bytes});
}

std::uint64_t pop_progress(BlockingEventQueue& queue) {
  return std::get<TransferProgressEvent>(std::get<TransferEvent>(queue.pop_event({}).value()))
      .acknowledged_bytes;
}

TEST(EventQueueTest, DescriptorIsReadableExactlyWhileEventsAreQueued) {
  BlockingEventQueue queue;
  queue.push_event(CallHeldEvent{});
  for (int round = 0; round < 2; ++round) {
    EXPECT_TRUE(is_readable(queue.get_descriptor()));
    queue.push_event(CallResumedEvent{});
    EXPECT_TRUE(std::holds_alternative<CallHeldEvent>(queue.pop_event({}).value()));
    EXPECT_TRUE(is_readable(queue.get_descriptor()));
    EXPECT_TRUE(std::holds_alternative<CallResumedEvent>(queue.pop_event({}).value()));
    EXPECT_FALSE(is_readable(queue.get_descriptor()));
    queue.push_event(CallHeldEvent{});
  }
}

TEST(EventQueueTest, CompletionAfterAWithdrawalCountsAsRepeated) {
  constexpr TransferId kId{1};
  const TransferEvent completion = TransferCompletedEvent{kId};
  BlockingEventQueue queue;
  for (int round_index = 0; round_index < 2; ++round_index) {
    queue.push_event(completion);
    EXPECT_FALSE(queue.has_repeated_completion(kId));
    queue.withdraw_completion(kId);
    EXPECT_FALSE(queue.has_repeated_completion(kId));
    queue.push_event(completion);
    EXPECT_TRUE(queue.has_repeated_completion(kId));
    EXPECT_TRUE(queue.pop_event({}));
  }
}

TEST(EventQueueTest, WithdrawnCompletionIsNeitherReturnedNorSignalled) {
  BlockingEventQueue queue;
  const int descriptor = queue.get_descriptor();
  for (const int id : {1, 2, 3}) {
    queue.push_event(TransferEvent(TransferCompletedEvent{TransferId(id)}));
  }
  queue.withdraw_completion(TransferId{3});
  queue.withdraw_completion(TransferId{1});
  EXPECT_TRUE(is_readable(descriptor));
  const auto event = std::get<TransferEvent>(queue.pop_event({}).value());
  EXPECT_EQ(std::get<TransferCompletedEvent>(event).transfer, TransferId{2});
  EXPECT_FALSE(is_readable(descriptor));
  EXPECT_FALSE(queue.pop_event({}));
}

TEST(EventQueueTest, DropsTheOldestEventBeyondTheLimit) {
  BlockingEventQueue queue;
  for (std::uint64_t index = 0; index <= 1 << 20; ++index) {
    queue.push_event(FrameReadyEvent{CallId{index}});
  }
  EXPECT_EQ(std::get<FrameReadyEvent>(queue.pop_event({}).value()).call, CallId{1});
}

TEST(EventQueueTest, HoldsOneFrameEventPerCall) {
  BlockingEventQueue queue;
  for (int round = 0; round < 2; ++round) {
    for (const int call : {1, 2, 1, 2}) queue.push_event(FrameReadyEvent{CallId(call)});
    EXPECT_EQ(std::get<FrameReadyEvent>(queue.pop_event({}).value()).call, CallId{1});
    EXPECT_EQ(std::get<FrameReadyEvent>(queue.pop_event({}).value()).call, CallId{2});
    EXPECT_FALSE(queue.pop_event({}));
  }
}

TEST(EventQueueTest, CoalescesProgressButNotAcrossOtherEventsOfTheTransfer) {
  BlockingEventQueue queue;
  queue.push_event(make_progress(100));
  queue.push_event(make_progress(200));
  queue.push_event(TransferEvent(TransferDataLostEvent{TransferId{1}}));
  queue.push_event(make_progress(10));
  EXPECT_EQ(pop_progress(queue), 200U);
  queue.push_event(make_progress(20));
  EXPECT_TRUE(queue.pop_event({}));
  EXPECT_EQ(pop_progress(queue), 20U);
  queue.push_event(make_progress(30));
  EXPECT_EQ(pop_progress(queue), 30U);
}

TEST(EventQueueTest, UnlimitedWaitEndsWithEventOrClose) {
  BlockingEventQueue queue;
  const auto wait_for_event = [&] { return queue.pop_event(Duration::max()).has_value(); };
  std::future<bool> has_event = std::async(std::launch::async, wait_for_event);
  EXPECT_EQ(has_event.wait_for(std::chrono::milliseconds(10)), std::future_status::timeout);
  queue.push_event(CallHeldEvent{});
  EXPECT_TRUE(has_event.get());
  has_event = std::async(std::launch::async, wait_for_event);
  queue.close();
  EXPECT_FALSE(has_event.get());
}

}  // namespace
}  // namespace roamlink::test
