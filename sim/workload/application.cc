#include "sim/workload/application.h"

#include "base/overloaded.h"

namespace roamlink::sim {

Application::Application(const PhoneObservers& observers, const World& world, Index phone,
                         VirtualFileSystem& file_system)
    : context_{observers, world, phone}, calls_(context_), transfers_(context_, file_system) {}

EndpointSettings Application::get_endpoint_settings(const World& world) {
  EndpointSettings settings{.tuning = world.scenario.tuning,
                            .gateway = world.scenario.gateway,
                            .defects = &world.scenario.defects};
  settings.transfer.receive_directory = kReceiveDirectory;
  return settings;
}

void Application::start(EndpointCore& endpoint, RunTime now) {
  context_.endpoint = &endpoint;
  calls_.start(now);
  channel_.start(now);
  transfers_.start();
  for (const Index index : context_.get_phone().lookups) {
    const Session& lookup = context_.world.lookups[index];
    if (lookup.source == context_.phone && lookup.start >= now) {
      context_.actions.push({lookup.start, ActionKind::kStartLookup, index});
    }
  }
}

void Application::stop(RunTime now) {
  context_.endpoint = nullptr;
  context_.actions = {};
  lookups_.clear();
  transfers_.observe_disk(now, /*is_forced=*/true);
}

void Application::deliver_datagram(Datagram& datagram, const Instant& now) {
  if (datagram.origin.has_media && datagram.origin.traffic_class != TrafficClass::kFile) {
    // A wait for the phone's CPU is no delay of the network, so it excuses no loss.
    calls_.record_arrival(datagram,
                          context_.world.scenario.phone_cpu ? datagram.arrival_time : now.time);
  }
  context_.endpoint->handle_datagram(
      {datagram.target_end.link, datagram.source}, datagram.payload,
      context_.get_phone().clock.read(std::min(datagram.arrival_time, now.time)), now.local);
}

void Application::run_actions(const Instant& now) {
  while (get_next_action_time() <= now.time) {
    const Action action = context_.actions.top();
    context_.actions.pop();
    ++call_count_;
    run_action(action, now);
  }
}

void Application::advance(const Instant& now) {
  run_actions(now);
  calls_.end_arrival_batch();
  for (bool has_new_input = true; has_new_input;) {
    context_.endpoint->advance(now.local);
    transfers_.observe_disk(now.time, /*is_forced=*/false);
    has_new_input = false;
    while (const std::optional<Event> event = context_.endpoint->poll_event()) {
      ++call_count_;
      handle_event(*event, now);
      has_new_input = true;
    }
  }
}

RunTime Application::get_next_action_time() const {
  return context_.actions.empty() ? kEndOfTime : context_.actions.top().time;
}

void Application::run_action(const Action& action, const Instant& now) {
  if (action.kind == ActionKind::kSendFile) {
    transfers_.send_file(action.index, now);
  } else if (action.kind == ActionKind::kStartLookup) {
    start_lookup(action.index, now);
  } else if (!channel_.run_action(action, now)) {
    calls_.run_action(action, now);
  }
}

void Application::handle_event(const Event& event, const Instant& now) {
  if (channel_.handle_event(event, now)) return;
  std::visit(Overloaded{[&](const RegisteredEvent& registered) {
                          context_.add_trace(kNoIndex, now.time, "registered version {}",
                                             registered.version);
                          context_.record.phones[context_.phone].registrations.push_back(
                              {now.time, registered.version});
                        },
                        [&](const LookupCompletedEvent& completed) {
                          const auto entry = lookups_.find(completed.lookup);
                          if (entry == lookups_.end()) return;
                          LookupRecord& record = context_.record.lookups[entry->second];
                          record.end_time = now.time;
                          record.result = completed.record;
                          lookups_.erase(entry);
                        },
                        [&](const CallHeldEvent& held) {
                          ++context_.record.phones[context_.phone].call_hold_count;
                          calls_.trace_call_event(held.call, now.time, "call held");
                        },
                        [&](const CallResumedEvent& resumed) {
                          calls_.trace_call_event(resumed.call, now.time, "call resumed");
                        },
                        [&](const DeadlineUnreachableEvent& unreachable) {
                          calls_.trace_call_event(unreachable.call, now.time,
                                                  "deadline unreachable");
                        },
                        [&](const TransferEvent& transfer_event) {
                          transfers_.handle_event(transfer_event, now);
                        },
                        [&](const auto& call_event) {
                          if constexpr (requires { calls_.handle_event(call_event, now); }) {
                            calls_.handle_event(call_event, now);
                          }
                        }},
             event);
}

void Application::start_lookup(Index lookup, const Instant& now) {
  const Phone& peer = context_.world.phones[context_.world.lookups[lookup].target];
  context_.record.lookups[lookup].start_time = now.time;
  if (const Result<LookupId> id = context_.endpoint->start_lookup(peer.name, now.local)) {
    lookups_[*id] = lookup;
  }
}

}  // namespace roamlink::sim
