#include "sim/load/pool/load_device.h"

#include "directory/pool_handshake.h"

namespace roamlink::load {

std::string make_device_name(const sim::Phone& phone) { return "load." + phone.name; }

LoadDevice::LoadDevice(DeviceContext& context, sim::Index phone, DeviceIdentity identity,
                       const std::optional<PoolKeys>& cached_keys)
    : context_(context),
      phone_(phone),
      identity_(std::make_shared<const DeviceIdentity>(std::move(identity))) {
  if (cached_keys) store_pool_keys(*this, identity_->certificate, *cached_keys);
}

void LoadDevice::apply_changes(sim::RunTime time) {
  if (is_retired_ || !context_.world.phones[phone_].is_running(time)) return power_off();
  const bool is_start = !client_;
  if (is_start) power_on();
  if (update_links(time, is_start)) start_update(time);
}

void LoadDevice::power_on() {
  DatagramSink& sink = *this;
  StateCache& cache = *this;
  client_ = std::make_unique<RegistryClient>(identity_, sink, context_.random, cache,
                                             context_.world.scenario.defects,
                                             context_.drop_counters, get_now());
  is_starting_ = true;
}

void LoadDevice::power_off() {
  client_.reset();
  change_times_.clear();
  lookups_.clear();
}

bool LoadDevice::update_links(sim::RunTime time, bool is_start) {
  const std::vector<sim::Link>& links = context_.world.phones[phone_].links;
  bool has_change = false;
  bool has_link = false;
  for (std::size_t index = 0; index < links.size(); ++index) {
    const sim::LinkEpoch& epoch = links[index].get_epoch(time);
    const sim::LinkEpoch& previous = links[index].get_epoch(time - 1ns);
    has_link |= epoch.is_reported_up;
    if (!is_start && epoch.is_reported_up == previous.is_reported_up &&
        epoch.addresses == previous.addresses) {
      continue;
    }
    has_change = true;
    const auto link = static_cast<LinkId>(index);
    if (const auto config = context_.world.get_link_config(links[index], time)) {
      client_->add_link(link, *config, get_now());
    } else {
      client_->remove_link(link);
    }
  }
  return has_change && has_link;
}

void LoadDevice::start_update(sim::RunTime time) {
  if (!client_) return;
  change_times_.push_back(time);
  const Bytes content = make_content(identity_->device_id, writes_.size(),
                                     context_.world.scenario.registry_load.record_size);
  writes_.push_back({get_now()});
  client_->publish_record(content, /*has_path=*/true, get_now());
}

void LoadDevice::start_lookup(sim::Index target, sim::RunTime time) {
  if (!client_) return;
  begin_lookup(target, LookupPurpose::kScenario, time);
  poll_events();
}

void LoadDevice::start_audit(const std::shared_ptr<const PoolMap>& pool_map) {
  for (const sim::RunTime time : change_times_) {
    context_.observations.registration_latencies.push_back(
        {to_milliseconds(context_.now - time), phone_, sim::kNoIndex, time, true});
  }
  power_off();
  is_audited_ = std::ranges::all_of(writes_, [](const auto& write) { return write.version == 0; });
  if (is_audited_) return;
  auto identity = std::make_shared<DeviceIdentity>(*identity_);
  identity->pool_map = pool_map;
  identity_ = std::move(identity);
  power_on();
  const ServerInfo& server = identity_->pool_map->get_servers().front();
  client_->add_link(LinkId{0}, {.addresses = {server.addresses.front()}}, get_now());
  begin_lookup(phone_, LookupPurpose::kAudit, context_.now);
}

void LoadDevice::begin_lookup(sim::Index target, LookupPurpose purpose, sim::RunTime time) {
  const DeviceId peer = compute_device_id(make_device_name(context_.world.phones[target]));
  lookups_.push_back({target, peer, purpose, time, context_.now});
  client_->start_lookup(peer, get_now());
}

void LoadDevice::handle_reply(const Route& route, MutableByteView datagram) {
  if (!client_) return;
  client_->handle_datagram(route, datagram, get_now());
  poll_events();
}

void LoadDevice::advance() {
  if (!client_) return;
  client_->advance(get_now());
  poll_events();
}

sim::RunTime LoadDevice::get_next_timeout() const {
  if (!client_) return sim::kEndOfTime;
  return std::min(client_->get_next_timeout().time_since_epoch(), sim::kEndOfTime);
}

void LoadDevice::poll_events() {
  while (const std::optional<RegistryEvent> event =
             client_ ? client_->poll_event() : std::nullopt) {
    if (const auto* acknowledged = std::get_if<directory_event::RecordAcknowledged>(&*event)) {
      record_acknowledgement(acknowledged->version);
    } else if (const auto* completed = std::get_if<directory_event::LookupCompleted>(&*event)) {
      record_lookup(*completed);
    }
  }
}

void LoadDevice::record_acknowledgement(std::uint64_t version) {
  writes_.back().acknowledgement_time = get_now();
  writes_.back().version = version;
  PoolObservations& observations = context_.observations;
  const bool was_starting = is_starting_;
  for (const sim::RunTime time : std::exchange(change_times_, {})) {
    auto& samples = std::exchange(is_starting_, false) ? observations.start_latencies
                                                       : observations.registration_latencies;
    samples.push_back({to_milliseconds(context_.now - time), phone_, sim::kNoIndex, time});
  }
  if (was_starting) return;
  const sim::RegistryLoadSettings& settings = context_.world.scenario.registry_load;
  if (context_.sampler.draw_bool(settings.power_off_share)) {
    is_retired_ = true;
    power_off();
  } else if (context_.sampler.draw_bool(settings.probe_share)) {
    begin_lookup(phone_, LookupPurpose::kVisibility, context_.now);
  }
}

void LoadDevice::record_lookup(const directory_event::LookupCompleted& completed) {
  const auto pending = std::ranges::find(lookups_, completed.peer, &PendingLookup::peer);
  const PendingLookup lookup = *pending;
  lookups_.erase(pending);
  const ReadEvent read = make_read_event(completed, TimePoint(lookup.start_time), get_now());
  PoolObservations& observations = context_.observations;
  observations.reads.emplace_back(lookup.target, read);
  const bool is_from_quorum =
      read.outcome == ReadOutcome::kCurrent || read.outcome == ReadOutcome::kNotFound;
  const sim::Sample sample{to_milliseconds(context_.now - lookup.scheduled_time), phone_,
                           lookup.target, lookup.scheduled_time, !is_from_quorum};
  switch (lookup.purpose) {
    case LookupPurpose::kScenario:
      return observations.lookup_latencies.push_back(sample);
    case LookupPurpose::kVisibility:
      return observations.visibility_latencies.push_back(sample);
    case LookupPurpose::kAudit:
      is_audited_ = is_from_quorum;
  }
}

void LoadDevice::send_datagram(const Route& route, TrafficClass /*traffic_class*/,
                               ByteView payload) {
  context_.network.send_request(phone_, route, payload, context_.now);
}

std::optional<Bytes> LoadDevice::load_value(std::string_view key) {
  const auto entry = cache_.find(key);
  if (entry == cache_.end()) return std::nullopt;
  return entry->second;
}

void LoadDevice::store_value(std::string_view key, ByteView value) {
  cache_[std::string(key)].assign(value.begin(), value.end());
}

}  // namespace roamlink::load
