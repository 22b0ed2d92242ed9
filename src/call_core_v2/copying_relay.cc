#include "call_core_v2/copying_relay.h"

#include <algorithm>
#include <tuple>

#include "call_core_v2/link_table.h"
#include "crypto/hop_authentication.h"

namespace roamlink::v2 {
namespace {

/// A rejected relay is the last choice for this long.
constexpr Duration kRejectionDuration = 10s;

}  // namespace

std::optional<ServerId> CopyingRelay::select_relay(TimePoint now) {
  if (now - probe_time_ >= RelayFlow::kLifetime) close_flow();
  if (flow_) return relay_;
  std::erase_if(rejection_times_,
                [now](const auto& entry) { return now - entry.second > kRejectionDuration; });
  const auto& bindings = links_.find_link(link_)->candidates.bindings;
  if (bindings.empty()) return std::nullopt;
  relay_ =
      std::ranges::min(bindings, {}, [&](const RelayBinding& binding) {
        const auto rejection = rejection_times_.find(binding.server);
        return std::tuple(links_.has_relay_failed(binding.server, now),
                          rejection == rejection_times_.end() ? kDistantPast : rejection->second,
                          binding.extra_delay);
      }).server;
  const std::optional<HopId> hop = links_.open_hop(link_, relay_, *this);
  if (!hop) return std::nullopt;
  flow_.emplace(*hop);
  // The first probe is due, and the flow counts as in use.
  probe_time_ = now - kMaxRequestInterval;
  return relay_;
}

void CopyingRelay::reject_relay(TimePoint now) {
  if (flow_) rejection_times_[relay_] = now;
  close_flow();
}

void CopyingRelay::close_flow() {
  if (flow_) links_.close_hop(flow_->get_hop());
  flow_.reset();
}

void CopyingRelay::send_probe(bool is_primary, TimePoint now) {
  const LinkSnapshot* link = links_.find_snapshot(link_);
  if (!flow_ || link == nullptr) return;
  const bool is_frequent = is_primary && !link->uplink.is_congested && !link->downlink.is_congested;
  if (!is_request_due(is_frequent ? kPrimaryRequestInterval : kMaxRequestInterval,
                      now - probe_time_))
    return;
  DirectoryClient& directory = context_.directory;
  const std::optional<SocketAddress> address = directory.find_relay_address(link_, relay_);
  const SymmetricKey* key = directory.find_forwarding_key();
  if (!address || key == nullptr) return reject_relay(now);
  DatagramBuffer buffer;
  const ByteView probe = seal_long_flow_packet({.listener = context_.own_id,
                                                .sender_serial = directory.get_serial(),
                                                .hop = flow_->get_hop(),
                                                .fields = {.requests_report = true},
                                                .traffic_class = TrafficClass::kCheck,
                                                .sender_link = link_},
                                               *key, buffer, now);
  links_.get_egress(link_).send_datagram({{link_, *address}, TrafficClass::kCheck, probe},
                                         Priority::kVoice, now);
  flow_->record_packet({.requests_report = true}, now);
  probe_time_ = now;
}

void CopyingRelay::handle_flow_report(const FlowReport& report, TimePoint now) {
  const std::optional<RelayFlow::Answer> answer = flow_.value().handle_report(report, now);
  if (!answer) return;
  report_time_ = now;
  links_.get_monitor(link_).handle_flow_report(relay_, report, /*has_voice=*/true,
                                               answer->sent_count, answer->received_count, now);
}

void CopyingRelay::advance(TimePoint now) {
  if (!flow_ || context_.input_clock.get_time(now) < get_next_timeout()) return;
  links_.get_monitor(link_).record_timeout(flow_->get_unanswered_time());
  reject_relay(now);
}

TimePoint CopyingRelay::get_next_timeout() const {
  if (!flow_ || flow_->get_unanswered_time() == kNever) return kNever;
  // An answer to an earlier probe shows that the link is slow, and that the relay works.
  return std::max(flow_->get_unanswered_time() + links_.get_report_timeout(link_, relay_),
                  report_time_ + kPrimaryRequestInterval / 2);
}

}  // namespace roamlink::v2
