// The callers of dispatcher_load_bench.py: many EndpointCores on one thread. Each has a UDP socket,
// a one-way delay, and the filter of a port-restricted NAT.

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <deque>

#include "base/timer_heap.h"
#include "call_statistics.h"
#include "common/program.h"
#include "platform/io/clock.h"
#include "platform/io/loop_thread.h"
#include "platform/io/udp_socket.h"
#include "roamlink/core_support.h"
#include "support/memory_state_cache.h"
#include "virtual_storage/virtual_transfer_storage.h"

namespace roamlink {
namespace {

constexpr Duration kLinkDelay = 25ms;
constexpr Duration kTickInterval = 1ms;
// Phone N starts and calls N times this after the process.
constexpr Duration kStartSpacing = 3ms;
constexpr LinkId kLink{0};

struct PhoneOptions {
  std::string fleet_directory;
  std::uint32_t first_index = 0;
  std::uint32_t count = 1;
  bool is_talking = false;
};

struct DelayedDatagram {
  TimePoint due_time;
  std::uint32_t phone_index = 0;
  bool is_outgoing = false;
  SocketAddress remote;
  Bytes payload;
};

struct Phone final : DatagramSink {
  Phone(std::uint32_t phone_index, UdpSocket udp_socket, std::deque<DelayedDatagram>& queue)
      : index(phone_index), socket(std::move(udp_socket)), delay_queue(queue) {}

  void send_datagram(const Route& route, TrafficClass /*traffic_class*/,
                     ByteView payload) override {
    permitted_sources.insert(route.remote);
    delay_datagram(/*is_outgoing=*/true, route.remote, payload);
  }

  void delay_datagram(bool is_outgoing, const SocketAddress& remote, ByteView payload) {
    delay_queue.push_back(
        {read_clock() + kLinkDelay, index, is_outgoing, remote, {payload.begin(), payload.end()}});
  }

  std::uint32_t index;  ///< In this process.
  UdpSocket socket;
  std::deque<DelayedDatagram>& delay_queue;
  std::optional<DescriptorWatcher> watcher;
  absl::flat_hash_set<SocketAddress> permitted_sources;
  test::MemoryStateCache cache;
  VirtualTransferStorage storage;
  std::optional<EndpointCore> core;
  std::optional<CallId> call;
  TimePoint frame_time = kNever;
};

class PhoneGroup {
 public:
  explicit PhoneGroup(PhoneOptions options) : options_(std::move(options)) {}

  /// Prints a report for each line of stdin, until it ends.
  Result<void> run_phones() {
    start_time_ = read_clock() + options_.first_index * kStartSpacing;
    while (phones_.size() < options_.count) {
      if (Result<void> result = add_phone(); !result) return result;
    }
    tick_time_ = read_clock();
    timer_.set_deadline(tick_time_);
    const LoopThread thread(loop_, "phones");
    for (std::string line; std::getline(std::cin, line);)
      loop_.post([this] { statistics_.print_report(read_clock()); });
    return {};
  }

 private:
  Result<void> add_phone() {
    const auto index = static_cast<std::uint32_t>(phones_.size());
    const std::uint32_t number = options_.first_index + index;
    const auto identity =
        open_device_identity(fmt::format("{}/devices/phone{}", options_.fleet_directory, number));
    if (!identity) return tl::unexpected(identity.error());
    const Bytes ip{127, 1, static_cast<std::uint8_t>(number >> 8),
                   static_cast<std::uint8_t>(number)};
    return UdpSocket::open({.address = {ip, 0}}).map([&](UdpSocket socket) {
      Phone& phone = phones_.emplace_back(index, std::move(socket), delay_queue_);
      phone.core.emplace(
          *identity, EndpointEnvironment{phone, get_system_random(), phone.cache, phone.storage},
          EndpointSettings{}, read_clock());
      phone.watcher.emplace(loop_, phone.socket.get_descriptor(), [this, &phone] {
        for (const ReceivedDatagram& datagram : phone.socket.receive_batch(batch_)) {
          if (phone.permitted_sources.contains(datagram.remote))
            phone.delay_datagram(/*is_outgoing=*/false, datagram.remote, datagram.payload);
        }
      });
    });
  }

  void run_tick() {
    const TimePoint now = read_clock();
    statistics_.record_lag(now - std::exchange(tick_time_, now + kTickInterval));
    timer_.set_deadline(tick_time_);
    if (started_count_ < phones_.size() && now >= start_time_ + started_count_ * kStartSpacing) {
      Phone& phone = phones_[started_count_++];
      const LinkConfig config{"lte", LinkKind::kCellular, {phone.socket.get_local_address()}};
      std::ignore = phone.core->add_link(kLink, config, now);  // `config` is valid.
      timeouts_.set_timeout(phone.index, now);
    }
    for (; !delay_queue_.empty() && delay_queue_.front().due_time <= now;
         delay_queue_.pop_front()) {
      DelayedDatagram& datagram = delay_queue_.front();
      Phone& phone = phones_[datagram.phone_index];
      if (datagram.is_outgoing) {
        phone.socket.send_datagram(datagram.remote, datagram.payload);
        continue;
      }
      phone.core->handle_datagram({kLink, datagram.remote}, datagram.payload, datagram.due_time,
                                  read_clock());
      timeouts_.set_timeout(phone.index, now);
    }
    while (const std::optional<std::uint32_t> index = timeouts_.pop_due_timer(now))
      advance_phone(phones_[*index], read_clock());
  }

  void advance_phone(Phone& phone, TimePoint now) {
    EndpointCore& core = *phone.core;
    if (now >= phone.frame_time) {
      // A call that has closed is counted by its event.
      std::ignore = core.send_frame(*phone.call, kBenchFrame, {}, now);
      phone.frame_time = std::max(phone.frame_time + kBenchFrameInterval, now);
    }
    core.advance(now);
    bool has_new_call = false;
    while (const std::optional<Event> event = core.poll_event()) {
      statistics_.record_event(*event);
      if (std::holds_alternative<FrameReadyEvent>(*event)) {
        while (core.receive_frame(*phone.call, now)) statistics_.record_frame(phone.index, now);
      } else if (std::holds_alternative<CallConnectedEvent>(*event) && options_.is_talking) {
        phone.frame_time = now;
      } else if (std::holds_alternative<RegisteredEvent>(*event) && !phone.call) {
        const std::string label(options_.is_talking ? kTalkingLabel : "");
        phone.call = core.open_call("dispatcher", {.label = label}, now).value();
        has_new_call = true;
      }
    }
    timeouts_.set_timeout(phone.index,
                          has_new_call ? now : std::min(core.get_next_timeout(), phone.frame_time));
  }

  PhoneOptions options_;
  EventLoop loop_;
  Timer timer_{loop_, [this] { run_tick(); }};
  ReceiveBatch batch_;
  std::deque<DelayedDatagram> delay_queue_;
  std::deque<Phone> phones_;
  TimerHeap timeouts_;
  CallStatistics statistics_;
  TimePoint start_time_;
  TimePoint tick_time_;
  std::uint32_t started_count_ = 0;
};

}  // namespace
}  // namespace roamlink

int main(int argument_count, char** arguments) {
  roamlink::PhoneOptions options;
  return roamlink::run_program(
      {"dispatcher_phones", "Calls the dispatcher, and prints a report for each line of stdin.",
       "dispatcher_phones --fleet-dir fleet --first-index 10 --count 1000"},
      argument_count, arguments, [&](CLI::App& app) {
        app.add_option("--fleet-dir", options.fleet_directory, "Has devices phone0, ...")
            ->required();
        app.add_option("--first-index", options.first_index, "The number of the first phone");
        app.add_option("--count", options.count, "How many phones to run");
        app.add_flag("--talk", options.is_talking, "Both ends of each call talk");
        roamlink::set_action(app, [&] { return roamlink::PhoneGroup(options).run_phones(); });
      });
}
