#include "sim/workload/phone_driver.h"

#include "base/random.h"
#include "base/work_counter.h"
#include "sim/world/utc_clock.h"

namespace roamlink::sim {
namespace {

/// How soon a timeout runs that was already due when `advance` returned.
constexpr Duration kOverdueTimeoutDelay = 50us;
/// This many such timeouts in a row would keep a real phone's CPU busy for 50 ms.
constexpr std::uint32_t kBusyLoopTimeoutCount = 1000;

}  // namespace

PhoneDriver::PhoneDriver(const PhoneObservers& observers, const World& world, Index phone,
                         std::shared_ptr<const DeviceIdentity> identity, SendFunction send)
    : world_(world),
      index_(phone),
      phone_(world.phones[phone]),
      violations_(observers.violations),
      trace_(observers.trace),
      send_(std::move(send)),
      flows_(world),
      identity_(std::move(identity)),
      random_(world.seed, phone),
      application_(observers, world, phone, storage_.get_file_system()) {
  if (world.scenario.phone_cpu)
    cpu_.emplace(*world.scenario.phone_cpu, phone_.links.size(),
                 observers.record.phone_cpus[phone]);
}

void PhoneDriver::set_time(RunTime now) {
  now_ = {now, phone_.clock.read(now)};
  if (!is_running_) return;
  const Duration monotonic_time = now_.local.time_since_epoch() - phone_.get_suspended_time(now);
  if (suspend_detector_.detect_resume({now_.local, monotonic_time, now_.local}) && endpoint_) {
    endpoint_->handle_clock_discontinuity(now_.local);
    reference_due_time_ = now;
  }
  update_time_reference();
}

void PhoneDriver::update_time_reference() {
  if (!endpoint_ || now_.time < reference_due_time_ || !has_time_reference(world_.scenario, index_))
    return;
  reference_due_time_ = now_.time + 1s;
  const Duration max_error = world_.scenario.time_reference_error;
  // Servers refute it after a hidden step, until they have been measured again.
  std::ignore = endpoint_->set_time_reference(read_utc_time(index_, max_error, now_.time),
                                              max_error, now_.local);
}

void PhoneDriver::apply_world(RunTime now) {
  is_running_ = phone_.is_scheduled(now);
  set_time(now);
  const bool is_off = phone_.has_outage(PhoneFaultKind::kPowerOff, now);
  if (is_off && endpoint_) power_off();
  next_timeout_ = kEndOfTime;
  if (!is_running_) return;
  if (cpu_) cpu_->begin_work(now, get_work_counts());
  if (!endpoint_) power_on();
  report_links();
  if (!cpu_) return read_queued_datagrams();
  cpu_->charge_work(get_work_counts());
  run_on_cpu();
}

// The worst order: the timer or an application's thread runs before the sockets are read.
void PhoneDriver::read_queued_datagrams() {
  advance();
  for (Datagram& datagram : std::exchange(queued_datagrams_, {})) {
    deliver_datagram(datagram, now_.time);
  }
}

void PhoneDriver::deliver_datagram(Datagram& datagram, RunTime now) {
  flows_.observe_arrival(datagram);
  if (cpu_) {
    if (is_running_ || phone_.is_running(now)) cpu_->queue_datagram(std::move(datagram), now);
    if (!is_running_) return;
    set_time(now);
    return run_on_cpu();
  }
  if (!is_running_) {
    datagram.arrival_time = std::min(datagram.arrival_time, now);
    if (phone_.is_running(now)) queued_datagrams_.push_back(std::move(datagram));
    return;
  }
  set_time(now);
  application_.deliver_datagram(datagram, now_);
  advance();
}

void PhoneDriver::handle_timeout(RunTime now) {
  if (now < next_timeout_) return;
  set_time(now);
  if (cpu_) return run_on_cpu();
  advance();
}

WorkCounts PhoneDriver::get_work_counts() const {
  return {application_.get_call_count(), connection_advance_count, random_.get_private_key_count()};
}

// Applications keep their schedule on a busy CPU, so that the frames that it delays count as lost.
void PhoneDriver::run_on_cpu() {
  const bool is_busy = now_.time < cpu_->get_idle_time();
  cpu_->begin_work(now_.time, get_work_counts());
  if (is_busy) {
    application_.run_actions(now_);
  } else {
    cpu_->read_batch([this](Datagram& datagram) { application_.deliver_datagram(datagram, now_); });
    advance();
  }
  cpu_->charge_work(get_work_counts());
  const RunTime due_time = is_busy || cpu_->has_queued_datagrams() ? now_.time : next_timeout_;
  next_timeout_ =
      std::min(std::max(due_time, cpu_->get_idle_time()), application_.get_next_action_time());
}

void PhoneDriver::send_datagram(const Route& route, TrafficClass traffic_class, ByteView payload) {
  RunTime send_time = now_.time;
  if (cpu_) {
    cpu_->charge_work(get_work_counts());
    send_time = cpu_->charge_send();
    // The socket does not outlive its address or its process.
    const Link& link = phone_.links.at(to_underlying(route.link));
    if (link.get_epoch(send_time).addresses != link.get_epoch(now_.time).addresses ||
        !phone_.is_running(send_time)) {
      return;
    }
  }
  DatagramPointer datagram =
      make_phone_datagram(world_, index_, route, traffic_class, payload, send_time);
  flows_.observe_send(*datagram);
  send_(std::move(datagram));
}

std::optional<Bytes> PhoneDriver::load_value(std::string_view key) {
  const auto entry = cache_.find(key);
  return entry == cache_.end() ? std::nullopt : std::optional(entry->second);
}

void PhoneDriver::store_value(std::string_view key, ByteView value) {
  cache_[std::string(key)].assign(value.begin(), value.end());
}

void PhoneDriver::power_on() {
  endpoint_.emplace(identity_, EndpointEnvironment{*this, random_, *this, storage_},
                    Application::get_endpoint_settings(world_), now_.local);
  reference_due_time_ = now_.time;
  update_time_reference();
  reported_links_.assign(phone_.links.size(), std::nullopt);
  application_.start(*endpoint_, now_.time);
}

void PhoneDriver::power_off() {
  endpoint_.reset();
  queued_datagrams_.clear();
  if (cpu_) cpu_->clear_sockets();
  storage_.discard_tasks();
  storage_.get_file_system().lose_power(generate_random<std::uint64_t>(random_));
  application_.stop(now_.time);
}

void PhoneDriver::report_links() {
  for (std::size_t link = 0; link < phone_.links.size(); ++link) {
    std::optional<LinkConfig> config = world_.get_link_config(phone_.links[link], now_.time);
    if (config == reported_links_[link]) continue;
    if (cpu_ && reported_links_[link] &&
        (!config || config->addresses != reported_links_[link]->addresses)) {
      cpu_->clear_socket(static_cast<LinkId>(link));
    }
    if (config) {
      // Every configuration of a World is valid, so an error is a defect.
      endpoint_->add_link(static_cast<LinkId>(link), *config, now_.local)
          .map_error([](const Error& error) { throw std::logic_error(error.message); });
    } else {
      endpoint_->remove_link(static_cast<LinkId>(link), now_.local);
    }
    reported_links_[link] = std::move(config);
  }
}

void PhoneDriver::advance() {
  application_.advance(now_);
  RunTime endpoint_timeout = phone_.clock.find_time(endpoint_->get_next_timeout(), now_.time);
  if (endpoint_timeout > now_.time) {
    overdue_timeout_count_ = 0;
  } else {
    endpoint_timeout += kOverdueTimeoutDelay;
    if (++overdue_timeout_count_ == kBusyLoopTimeoutCount) {
      violations_.add({Check::kBusyLoop, now_.time, index_, kNoIndex,
                       "get_next_timeout() stays in the past after advance()"});
    }
  }
  next_timeout_ = std::min(endpoint_timeout, application_.get_next_action_time());
  if (trace_.is_traced(index_, now_.time)) trace_paths();
}

void PhoneDriver::trace_paths() {
  const std::vector<Index>& traced_phones = trace_.get_options().phones;
  const Index peer = traced_phones.front() == index_ ? traced_phones.back() : traced_phones.front();
  const std::optional<PeerStatus> status =
      endpoint_->get_peer_status(world_.phones[peer].name, now_.local);
  if (!status) return;
  std::string state(to_string(status->state));
  std::string text = state;
  for (const PathStatus& path : status->paths) {
    if (path.role == PathRole::kOther && !path.has_lease) continue;
    const std::string description =
        fmt::format("{} {} -> {} {} {}{}", to_string(path.role), path.link_name,
                    to_string(path.remote.link_kind), to_string(path.remote.kind),
                    path.remote.address.to_string(), path.has_lease ? "" : " NO LEASE");
    state += description;
    text += fmt::format("\n{:16}{} rtt {:.0f} ms", "", description, to_milliseconds(path.rtt));
  }
  if (std::exchange(traced_paths_, state) != state) {
    trace_.add_event(index_, peer, now_.time, "PATHS " + text);
  }
}

}  // namespace roamlink::sim
