#include "platform/driver/event_filter.h"

#include "base/overloaded.h"

namespace roamlink {

bool EventFilter::consume_event(const Event& event) {
  const Overloaded consume_specific_event{
      [this](const IncomingCallEvent& incoming) {
        return incoming.options.label == kProbeCallLabel &&
               hidden_calls_.insert(incoming.call).second;
      },
      [this](const CallClosedEvent& closed) { return hidden_calls_.erase(closed.call) > 0; },
      [this](const LookupCompletedEvent& completed) {
        const auto entry = lookups_.extract(completed.lookup);
        if (entry) entry.mapped()(completed);
        return !entry.empty();
      },
      [this](const auto& other) {
        if constexpr (requires { other.call; }) {
          return hidden_calls_.contains(other.call);
        } else {
          return false;
        }
      }};
  return std::visit(consume_specific_event, event);
}

}  // namespace roamlink
