#include "local_links_implementation.h"

namespace roamlink {

LocalLinks::LocalLinks(const CoreContext& context, const Sinks& sinks)
    : implementation_(std::make_unique<Implementation>(context, sinks)) {}

LocalLinks::~LocalLinks() = default;

std::uint64_t LocalLinks::get_features() { return 0; }

void LocalLinks::add_link(LinkId id, const LinkConfig& config, bool has_sessions, TimePoint now) {
  implementation_->links.add_link(id, config, now);
  // The sessions of every device that loses one network may move to the same new one.
  if (has_sessions && implementation_->context.tuning.starts_low)
    implementation_->links.find_link(id)->budget.restart(now, now);
}

void LocalLinks::update_link(LinkId id, const LinkConfig& config, TimePoint now) {
  LinkSupervisor& links = implementation_->links;
  links.update_link(id, config, now);
  links.probe_link(*links.find_link(id), now);
}

void LocalLinks::remove_link(LinkId id, TimePoint now) {
  implementation_->links.remove_link(id, now);
}

std::span<const LocalLink* const> LocalLinks::get_links() const {
  return implementation_->links.get_local_links();
}

const LocalLink* LocalLinks::find_link(LinkId id) const {
  return implementation_->links.find_link(id);
}

LinkFeedback LocalLinks::get_feedback(LinkId id) const {
  const LocalBudget& budget = implementation_->links.find_link(id)->budget;
  return {budget.get_decrease_time(), budget.get_timely_time()};
}

const CandidateSet& LocalLinks::get_candidate_set() const {
  return implementation_->links.get_candidate_set();
}

ByteView LocalLinks::get_encoded_candidate_set() const {
  return implementation_->links.get_encoded_candidate_set();
}

bool LocalLinks::has_reached_pool() const { return implementation_->links.has_reached_pool(); }

TimePoint LocalLinks::get_rebind_time() const { return implementation_->links.get_rebind_time(); }

bool LocalLinks::has_overloaded_return(TimePoint time, TimePoint now) const {
  return implementation_->links.has_overloaded_return(time, now);
}

MutableByteView LocalLinks::handle_relay_datagram(const Route& /*route*/, ServerId /*relay*/,
                                                  MutableByteView datagram, TimePoint /*now*/) {
  return datagram;
}

bool LocalLinks::accept_trailer(const PacketHeader& /*header*/, TimePoint /*now*/) { return false; }

void LocalLinks::record_reception(LinkId id, TimePoint now) {
  implementation_->links.record_reception(*implementation_->links.find_link(id), now);
}

void LocalLinks::handle_reachability_change() {
  implementation_->links.handle_reachability_change();
}

void LocalLinks::set_connection_count(std::size_t connection_count, TimePoint now) {
  implementation_->links.set_connection_count(connection_count, now);
}

DatagramSink& LocalLinks::get_sink() { return implementation_->context.sink; }

void LocalLinks::send_gateway_datagram(const Route& route, TrafficClass traffic_class,
                                       ByteView datagram) {
  implementation_->physical_sink.send_datagram(route, traffic_class, datagram);
}

void LocalLinks::flush_packets(TimePoint now) { implementation_->fan_out.flush(now); }

CandidateChange LocalLinks::advance(bool has_calls, TimePoint now) {
  LinkSupervisor& links = implementation_->links;
  const CandidateChange change = links.advance(links.get_input_clock().get_time(now));
  if (change == CandidateChange::kNone || !has_calls || !implementation_->context.tuning.starts_low)
    return change;
  // A NAT often changes the mappings of all its phones, whose recoveries then share the link.
  for (SupervisedLink* link : links.get_links()) {
    if (link->is_remapped) link->budget.restart(now, now);
  }
  return change;
}

TimePoint LocalLinks::get_next_timeout() const { return implementation_->links.get_next_timeout(); }

}  // namespace roamlink
