// Sends edited requests to a running daemon through its control socket.
//
// The daemon has no links, so it sends no datagram. Requests name files and audio devices, so those
// strings come from a fixed list inside a temporary directory, never from the input.

#include <sys/socket.h>

#include <fstream>
#include <limits>

#include "crypto/random_sources.h"
#include "daemon/bridge_socket.h"
#include "daemon/daemon.h"
#include "platform/control/control_socket.h"
#include "platform/control/protocol.h"
#include "platform/state/state_directory.h"
#include "support/fuzz_input.h"
#include "support/temporary_directory.h"
#include "support/test_fleet.h"

namespace roamlink::fuzz {
namespace {

constexpr int kMaxRequestCount = 16;

class DaemonClient {
 public:
  DaemonClient() {
    SeededRandom random(1);
    const DeviceIdentity identity = test::create_test_fleet(random).issue_device("alice", random);
    check_success(create_state_directory(state_directory_, identity));
    std::ofstream(get_path("source")) << "content";
    const DaemonOptions options{
        .role = DaemonRole::kShared,
        .endpoint = {.state_directory = state_directory_, .network = {.discovers_links = false}}};
    daemon_ = Daemon::start(options, lock_state_directory(state_directory_).value()).value();
  }

  void send_requests(ByteReader input) {
    const FileDescriptor socket = connect_to_control_socket(state_directory_).value();
    Bytes stream;
    for (int count = 0; count < kMaxRequestCount && input.get_remaining_size() > 0; ++count) {
      append_control_message(read_request(input), stream);
    }
    // Otherwise each run would be slower than the one before it.
    for (const Json& id : std::exchange(transfer_ids_, {})) {
      append_control_message(
          {{"version", kControlProtocolVersion}, {"command", "cancel_transfer"}, {"id", id}},
          stream);
    }
    check_invariant(send(socket.get(), stream.data(), stream.size(), 0) == std::ssize(stream),
                    "the daemon accepts the requests");
    // The daemon closes the connection once it has run every request.
    shutdown(socket.get(), SHUT_WR);
    MessageReader reader;
    while (reader.read_descriptor(socket.get())) {
      Result<std::optional<Json>> event;
      while ((event = reader.poll_message()) && event->has_value()) record_event(**event);
      check_invariant(event.has_value(), "the daemon sends valid messages");
    }
  }

 private:
  [[nodiscard]] std::string get_path(std::string_view name) const {
    return directory_.get_path() / name;
  }

  void record_event(const Json& event) {
    check_invariant(event.at("event").is_string(), "an event has a name");
    if (const Json value = event.value("value", Json()); value.is_string()) {
      transfer_ids_.push_back(value);
    }
  }

  [[nodiscard]] Json make_requests() const {
    const Json transfer_id = transfer_ids_.empty() ? Json("") : transfer_ids_.back();
    return {{{"command", "call"},
             {"peers", {"bob", "carol"}},
             {"media", to_json(MediaOptions{})},
             {"deadline_ms", 110},
             {"duration_ms", 0}},
            {{"command", "hang_up"}},
            {{"command", "probe"}, {"peer", "bob"}},
            {{"command", "send_probe_frame"}},
            {{"command", "send_mtu_probe"}, {"link", 0}, {"packet_size", 1400}},
            {{"command", "lookup"}, {"peer", "bob"}},
            {{"command", "send_file"},
             {"peer", "bob"},
             {"path", get_path("source")},
             {"name", ""},
             {"size_bytes", 0U},
             {"modification_time_ns", 0U}},
            {{"command", "sync_transfers"}},
            {{"command", "confirm_sent_files"}},
            {{"command", "confirm_transfer"}, {"id", transfer_id}},
            {{"command", "cancel_transfer"}, {"id", transfer_id}},
            {{"command", "status"}, {"is_watching", false}},
            {{"command", "ping"}}};
  }

  Json read_request(ByteReader& input) const {
    const Json requests = make_requests();
    Json request = requests[input.read<std::uint8_t>() % requests.size()];
    request["version"] = kControlProtocolVersion;
    for (int count = input.read<std::uint8_t>() % 3; count > 0; --count) {
      edit_member(input, request);
    }
    return request;
  }

  /// Removes or replaces a member of `request`, or of its "media".
  void edit_member(ByteReader& input, Json& request) const {
    const auto selector = input.read<std::uint8_t>();
    const bool edits_media = selector >= 0x80 && request.value("media", Json()).is_object();
    Json& object = edits_media ? request["media"] : request;
    if (object.empty()) return;
    const std::string key = std::next(object.begin(), selector % object.size()).key();
    const bool names_resource = edits_media || key == "path";
    const Json values{nullptr,
                      true,
                      Json::array(),
                      Json::object(),
                      std::numeric_limits<double>::infinity(),
                      input.read<std::int64_t>(input.read<std::uint8_t>() % 9),
                      names_resource ? read_resource(input, key) : read_text(input),
                      Json::array({read_text(input), "bob"})};
    if (const std::size_t index = input.read<std::uint8_t>() % 10; index < values.size()) {
      object[key] = values[index];
    } else {
      object.erase(key);
    }
  }

  static std::string read_text(ByteReader& input) {
    std::string text(as_string_view(read_chunk(input)));
    std::ignore = parse_bridge_addresses(kUdpBridgeOption, text);
    return text;
  }

  std::string read_resource(ByteReader& input, std::string_view key) const {
    if (key == "microphone" || key == "speaker") return "null";  // ALSA's device without hardware.
    const std::array paths{get_path(""), get_path("source"), get_path("output.wav"),
                           get_path("missing/output.ogg")};
    return paths.at(input.read<std::uint8_t>() % paths.size());
  }

  test::TemporaryDirectory directory_;
  std::filesystem::path state_directory_ = get_path("state");
  std::unique_ptr<Daemon> daemon_;
  std::vector<Json> transfer_ids_;  ///< Of the previous run.
};

}  // namespace
}  // namespace roamlink::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static roamlink::fuzz::DaemonClient client;
  client.send_requests(roamlink::ByteReader({data, size}));
  return 0;
}
