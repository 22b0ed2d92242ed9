#include "support/application.h"

#include "base/overloaded.h"
#include "roamlink/transfer_manager.h"
#include "support/fuzz_input.h"

namespace roamlink::fuzz {
namespace {

constexpr std::size_t kStreamSize = 5000;
constexpr std::size_t kStreamChunkSize = 2000;
/// Each round of `advance` may make one more step due at once, such as the close of a call.
constexpr int kMaxAdvanceCount = 100;

void handle_transfer_event(TransferManager& transfers, const TransferEvent& event, TimePoint now) {
  const TransferId id = std::visit([](const auto& specific) { return specific.transfer; }, event);
  const auto read_stream = [&](std::uint64_t offset) {
    return transfers.read_stream(id, offset, kStreamChunkSize, now);
  };
  const Overloaded handle_event{
      [&](const StreamWritableEvent& stream) {
        if (stream.stored_bytes >= kStreamSize) return transfers.finish_stream(id, now);
        return transfers.write_stream(id, stream.stored_bytes, Bytes(kStreamSize), now)
            .and_then([&](std::size_t /*size*/) { return transfers.finish_stream(id, now); });
      },
      [&](const IncomingStreamEvent& /*stream*/) { return read_stream(0); },
      [&](const StreamDataEvent& chunk) {
        return chunk.is_end ? transfers.confirm_transfer(id, now)
                            : read_stream(chunk.offset_bytes + chunk.data.size());
      },
      [&](const TransferCompletedEvent& /*file*/) { return transfers.confirm_transfer(id, now); },
      [&](const FileReceivedEvent& /*file*/) { return transfers.confirm_transfer(id, now); },
      [](const auto& /*other*/) { return Result<void>(); }};
  std::ignore = std::visit(handle_event, event);
}

}  // namespace

void Application::advance(EndpointCore& core, bool is_talking, TimePoint now) {
  for (const auto& [call, next_sequence] : next_sequences_) {
    if (is_talking) std::ignore = core.send_frame(call, Bytes(8), {}, now);
  }
  int advance_count = 0;
  do {
    check_invariant(++advance_count <= kMaxAdvanceCount, "the next timeout is in the future");
    core.advance(now);
  } while (core.get_next_timeout() <= now);
  while (const std::optional<Event> event = core.poll_event()) handle_event(core, *event, now);
}

void Application::open_call(EndpointCore& core, std::string_view peer, TimePoint now) {
  if (const auto call = core.open_call(peer, {}, now)) next_sequences_[*call] = 0;
}

std::vector<CallId> Application::list_calls() const {
  std::vector<CallId> calls;
  for (const auto& [call, next_sequence] : next_sequences_) calls.push_back(call);
  return calls;
}

void Application::handle_event(EndpointCore& core, const Event& event, TimePoint now) {
  const Overloaded handle_specific_event{
      [&](const IncomingCallEvent& incoming) { next_sequences_[incoming.call] = 0; },
      [&](const CallClosedEvent& closed) {
        check_invariant(next_sequences_.erase(closed.call) == 1, "only an open call closes");
      },
      [&](const FrameReadyEvent& ready) {
        while (const auto frame = core.receive_frame(ready.call, now)) {
          std::uint64_t& next_sequence = next_sequences_.at(ready.call);
          check_invariant(frame->sequence >= next_sequence, "frames arrive once and in order");
          check_invariant(frame->payload.size() <= kMaxFrameSize, "a frame is within its limit");
          next_sequence = frame->sequence + 1;
        }
      },
      [&](const TransferEvent& change) {
        handle_transfer_event(core.get_transfers(), change, now);
      },
      [](const auto& /*other*/) {}};
  std::visit(handle_specific_event, event);
}

}  // namespace roamlink::fuzz
