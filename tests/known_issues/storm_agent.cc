// A push-to-talk application that `storm_support.Agent` controls with one command per line on
// stdin. Times are in seconds on the lab's clock: the device's monotonic clock minus argv[2].
//
//   call PEER LABEL PRIORITY MIN_BITRATE MAX_BITRATE DEADLINE_MS
//                                          PEER,PEER,... opens a group call
//   talk LABEL START_TIME FRAME_COUNT      80-byte frames, or the target bitrate of an elastic call
//   close LABEL
//   send PEER PATH
//   paths                                  writes the active path of each peer
//   report                                 writes the frames and events so far
#include <condition_variable>
#include <cstring>
#include <iomanip>
#include <iostream>
#include <map>
#include <mutex>
#include <roamlink/roamlink.hpp>
#include <sstream>
#include <thread>

using namespace roamlink;  // NOLINT(google-build-using-namespace)

namespace {

constexpr double kFrameIntervalSeconds = 0.02;
constexpr std::size_t kFixedFrameSize = 80;

struct ScheduledFrame {
  std::string label;
  bool ends_talkspurt;
};

double clock_offset_s = 0;
std::mutex state_mutex;
std::condition_variable schedule_changed;
std::multimap<double, ScheduledFrame> schedule;
std::map<std::string, CallId> calls_by_label;
std::map<CallId, std::string> labels_by_call;
std::ostringstream records;

double get_time() {
  const auto time = std::chrono::steady_clock::now().time_since_epoch();
  return std::chrono::duration<double>(time).count() - clock_offset_s;
}

// The caller holds `state_mutex`.
void add_record(const char* kind, const std::string& label, double time, double value = 0) {
  records << "[\"" << kind << "\",\"" << label << "\"," << time << ',' << value << "],";
}

void write_event(const char* name, const std::string& label) {
  std::cout << "{\"event\":\"" << name << "\",\"label\":\"" << label << "\"}" << '\n' << std::flush;
}

void handle_events(Endpoint& endpoint) {
  while (const std::optional<Event> event = endpoint.wait_event(Duration::max())) {
    const std::scoped_lock lock(state_mutex);
    if (const auto* ready = std::get_if<FrameReadyEvent>(&*event)) {
      while (const std::optional<Frame> frame = endpoint.get_call(ready->call).receive_frame()) {
        double submit_time = 0;
        std::memcpy(&submit_time, frame->payload.data(), sizeof submit_time);
        add_record("received", labels_by_call[ready->call], submit_time, get_time() - submit_time);
      }
    } else if (std::holds_alternative<RegisteredEvent>(*event)) {
      add_record("registered", "", get_time());
      write_event("registered", "");
    } else if (const auto* incoming = std::get_if<IncomingCallEvent>(&*event)) {
      calls_by_label[incoming->options.label] = incoming->call;
      labels_by_call[incoming->call] = incoming->options.label;
    } else if (const auto* connected = std::get_if<CallConnectedEvent>(&*event)) {
      add_record("connected", labels_by_call[connected->call], get_time());
      write_event("connected", labels_by_call[connected->call]);
    } else if (const auto* held = std::get_if<CallHeldEvent>(&*event)) {
      add_record("held", labels_by_call[held->call], get_time());
    } else if (const auto* resumed = std::get_if<CallResumedEvent>(&*event)) {
      add_record("resumed", labels_by_call[resumed->call], get_time());
    } else if (const auto* slow = std::get_if<DeadlineUnreachableEvent>(&*event)) {
      add_record("deadline_unreachable", labels_by_call[slow->call], get_time());
    } else if (const auto* closed = std::get_if<CallClosedEvent>(&*event)) {
      add_record("closed", labels_by_call[closed->call], get_time(), int(closed->reason));
    } else if (const auto* refused = std::get_if<TalkspurtRefusedEvent>(&*event)) {
      add_record("refused", labels_by_call[refused->call], get_time());
    }
  }
}

void send_frames(Endpoint& endpoint) {
  std::unique_lock lock(state_mutex);
  while (true) {
    const double wait_s = schedule.empty() ? 1 : schedule.begin()->first - get_time();
    if (wait_s > 0) {
      schedule_changed.wait_for(lock, std::chrono::duration<double>(wait_s));
      continue;
    }
    const auto [due_time, frame] = *schedule.begin();
    schedule.erase(schedule.begin());
    if (!calls_by_label.contains(frame.label)) continue;
    const Call call = endpoint.get_call(calls_by_label[frame.label]);
    Bytes payload(kFixedFrameSize);
    if (const std::uint32_t bitrate = call.get_target_bitrate().value_or(0))
      payload.resize(bitrate / 400);
    const double submit_time = get_time();
    std::memcpy(payload.data(), &submit_time, sizeof submit_time);
    add_record("sent", frame.label, submit_time, double(payload.size()));
    if (submit_time - due_time > kFrameIntervalSeconds)
      add_record("stalled", frame.label, submit_time, submit_time - due_time);
    FrameOptions options;
    options.ends_talkspurt = frame.ends_talkspurt;
    std::ignore = call.send_frame(payload, options);
  }
}

void open_call(Endpoint& endpoint, std::istream& arguments) {
  std::string peer;
  std::string priority;
  std::uint32_t min_bitrate = 0;
  std::uint32_t max_bitrate = 0;
  int deadline_ms = 0;
  CallOptions options;
  arguments >> peer >> options.label >> priority >> min_bitrate >> max_bitrate >> deadline_ms;
  options.deadline = std::chrono::milliseconds(deadline_ms);
  options.priority = parse_call_priority(priority).value();
  options.min_bitrate = min_bitrate;
  options.max_bitrate = max_bitrate;
  CallId id{};
  if (peer.find(',') == std::string::npos) {
    id = endpoint.open_call(peer, options).value().get_id();
  } else {
    std::vector<std::string> members;
    std::istringstream names(peer);
    for (std::string name; std::getline(names, name, ',');) members.push_back(name);
    id = endpoint.open_group_call(members, options).value().get_id();
  }
  add_record("opened", options.label, get_time());
  calls_by_label[options.label] = id;
  labels_by_call[id] = options.label;
}

void write_active_paths(const Endpoint& endpoint) {
  std::cout << "{\"event\":\"paths\",\"paths\":[";
  for (const PeerStatus& peer : endpoint.get_status().peers) {
    for (const PathStatus& path : peer.paths) {
      if (path.role != PathRole::kActive) continue;
      std::cout << "[\"" << peer.name << "\",\"" << path.link_name << "\",\""
                << to_string(path.remote.kind) << "\"," << int(path.remote.link_kind) << "],";
    }
  }
  std::cout << "null]}" << '\n' << std::flush;
}

}  // namespace

int main(int /*argc*/, char** argv) {
  clock_offset_s = std::stod(argv[2]);
  records << std::fixed << std::setprecision(6);
  EndpointOptions options;
  options.state_directory = argv[1];
  options.transfer.receive_directory = argv[3];
  Endpoint endpoint = Endpoint::open(options).value();
  std::thread(handle_events, std::ref(endpoint)).detach();
  std::thread(send_frames, std::ref(endpoint)).detach();
  for (std::string line; std::getline(std::cin, line);) {
    std::istringstream arguments(line);
    std::string command;
    std::string name;
    arguments >> command;
    const std::scoped_lock lock(state_mutex);
    if (command == "call") {
      open_call(endpoint, arguments);
    } else if (command == "talk") {
      double start_time = 0;
      int frame_count = 0;
      arguments >> name >> start_time >> frame_count;
      for (int index = 0; index < frame_count; ++index) {
        schedule.emplace(start_time + index * kFrameIntervalSeconds,
                         ScheduledFrame{name, index + 1 == frame_count});
      }
      schedule_changed.notify_one();
    } else if (command == "close") {
      arguments >> name;
      endpoint.get_call(calls_by_label.at(name)).close();
    } else if (command == "send") {
      std::string path;
      arguments >> name >> path;
      std::ignore = endpoint.send_file(name, path).value();
    } else if (command == "paths") {
      write_active_paths(endpoint);
    } else if (command == "report") {
      std::cout << "{\"event\":\"report\",\"records\":[" << records.str() << "null]}" << '\n'
                << std::flush;
    }
  }
  std::_Exit(0);
}
