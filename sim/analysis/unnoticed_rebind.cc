#include "sim/analysis/analysis_steps.h"

namespace roamlink::sim {
namespace {

/// A silent device learns of a change that the system does not report from its next binding proof.
constexpr Duration kProofInterval = 5s;
/// A phone that had a frame this long before the change may still expect the next.
constexpr Duration kTalkTail = 200ms;

/// Frames that are sent to the phone after the rebind do not reach it, so they tell it nothing.
bool is_silent(const AnalysisContext& context, Index phone, RunTime rebind_time, RunTime time) {
  return std::ranges::none_of(context.world.phones[phone].calls, [&](Index call) {
    const Index sent_stream = 2 * call + (context.world.calls[call].source == phone ? 0 : 1);
    return context.record.call_ends[sent_stream].has_frame({rebind_time - kTalkTail, time}) ||
           context.record.call_ends[sent_stream ^ 1U].has_frame(
               {rebind_time - kTalkTail, rebind_time});
  });
}

}  // namespace

bool has_unnoticed_rebind(const AnalysisContext& context, const StreamHistory& history,
                          RunTime time) {
  const Phone& receiver = context.world.phones[history.get_receiver()];
  for (const Link& link : receiver.links) {
    for (std::size_t index = 1; index < link.epochs.size(); ++index) {
      const LinkEpoch& before = link.epochs[index - 1];
      const LinkEpoch& after = link.epochs[index];
      const Index gateway = after.get_gateway(AddressFamily::kIpv4);
      if (!Interval{after.start, after.start + kProofInterval}.contains(time) ||
          gateway == before.get_gateway(AddressFamily::kIpv4) ||
          context.world.get_link_config(link, before.start) !=
              context.world.get_link_config(link, after.start)) {
        continue;
      }
      const auto has_only_new_mapping = [&](RunTime moment) {
        return std::ranges::all_of(history.get_period(moment).paths, [&](const TruePath& path) {
          return path.kind != PathKind::kLocal && path.receiver.network == gateway;
        });
      };
      if (has_only_new_mapping(after.start) && has_only_new_mapping(time) &&
          is_silent(context, history.get_receiver(), after.start, time)) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace roamlink::sim
