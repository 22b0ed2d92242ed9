// Runs a deployment under a program of faults, application requests and forged datagrams. Every
// datagram counts as authenticated, so forged plaintext reaches the state machines behind it.

#include <map>
#include <tuple>

#include "roamlink/transfer_manager.h"
#include "support/deployment.h"
#include "support/fuzz_input.h"
#include "wire/packet_header.h"

namespace roamlink::fuzz {
namespace {

/// Bounds the time of one run.
constexpr int kMaxStepCount = 120;
constexpr std::array<std::string_view, 4> kPeerNames{"alice", "bob", "carol", "nobody"};
/// On either side of the timers for failover, leases, holds and key updates.
constexpr std::array<Duration, 8> kPauses{30ms, 100ms, 400ms, 1s, 6s, 25s, 40s, 200s};

/// The first byte, and what tells the message types behind that byte apart.
using DatagramKind = std::pair<std::uint8_t, std::size_t>;

DatagramKind get_kind(ByteView payload) {
  const std::optional<PacketHeader> header = decode_packet_header(payload);
  if (!header) return {payload.front(), payload.size() / 16};
  if (header->space >= PacketSpace::kFirstFile) return {payload.front(), 0};
  // A transfer message starts with its type, and a realtime payload has its field mask here.
  const std::size_t offset =
      get_packet_header_size(header->space) + (header->space == PacketSpace::kRealtime ? 3 : 0);
  return {payload.front(), payload[std::min(offset, payload.size() - 1)]};
}

class Program {
 public:
  explicit Program(ByteView input) : input_(input) {
    deployment_.on_datagram = [this](const Datagram& datagram) { record_datagram(datagram); };
  }

  void run() {
    deployment_.run_for(150ms);
    deployment_.start_workload();
    deployment_.run_for(read_index(4) * 40ms, /*is_talking=*/true);
    while (input_.get_remaining_size() > 0 && step_count_ < kMaxStepCount) run_operation();
    for (const Duration pause : {0s, 10s, 200s}) {
      deployment_.now += pause;
      deployment_.run_for(20ms, /*is_talking=*/true);
    }
    for (Phone& phone : deployment_.phones) {
      std::ignore = phone.core->get_status(deployment_.now);
      check_written_paths(phone);
    }
  }

 private:
  std::size_t read_index(std::size_t count) { return input_.read<std::uint8_t>() % count; }
  auto& read_element(auto& range) { return *std::next(range.begin(), read_index(range.size())); }

  void run_operation() {
    // Most operations forge a datagram, and a fault is rare enough for sessions to recover.
    const auto code = input_.read<std::uint8_t>();
    if (code < 190) return forge_datagram();
    if (code < 246) {
      ++step_count_;
      return deployment_.run_for(10ms, /*is_talking=*/code < 240);
    }
    if (code < 252) return make_request(read_element(deployment_.phones));
    inject_fault();
  }

  void record_datagram(const Datagram& datagram) {
    templates_[get_kind(datagram.payload)] = datagram;
    if (const auto header = decode_packet_header(datagram.payload)) {
      std::uint32_t& number = packet_numbers_[{header->connection_id, header->space}];
      number = std::max(number, header->truncated_packet_number);
    }
  }

  /// Gives a packet a number that its receiver has not seen, so that it is no replay.
  void renumber_packet(Bytes& payload) {
    std::optional<PacketHeader> header = decode_packet_header(payload);
    if (!header) return;
    header->truncated_packet_number = ++packet_numbers_[{header->connection_id, header->space}];
    ByteWriter writer(payload);
    encode_packet_header(*header, writer);
  }

  /// Delivers an edited copy of the latest datagram of one kind.
  void forge_datagram() {
    Datagram datagram = read_element(templates_).second;
    const auto flags = input_.read<std::uint8_t>();
    renumber_packet(datagram.payload);
    apply_edit(input_, datagram.payload);
    if (flags % 4 == 0) apply_edit(input_, datagram.payload);
    if (flags >= 0xf0) datagram.source = read_element(templates_).second.source;
    deployment_.deliver_datagram(datagram);
  }

  void make_request(Phone& phone) {
    EndpointCore& core = *phone.core;
    const TimePoint now = deployment_.now;
    const std::string_view peer = read_element(kPeerNames);
    std::vector<CallId> calls = phone.application.list_calls();
    const CallId call = calls.empty() ? CallId{} : read_element(calls);
    std::vector<TransferStatus> transfers = core.get_transfers().list_transfers(now);
    const TransferId transfer = transfers.empty() ? TransferId{} : read_element(transfers).id;
    const std::array<std::function<void()>, 8> requests{
        [&] { phone.application.open_call(core, peer, now); },
        [&] { core.close_call(call, now); },
        [&] { std::ignore = core.set_call_deadline(call, read_index(256) * 10ms, now); },
        [&] { std::ignore = core.start_lookup(peer, now); },
        [&] { std::ignore = core.send_mtu_probe(kUplinkId, read_index(256) * 8, now); },
        [&] { deployment_.start_transfers(phone, peer); },
        [&] { std::ignore = core.get_transfers().cancel_transfer(transfer, now); },
        [&] { core.close_connections(now); }};
    read_element(requests)();
  }

  void inject_fault() {
    Phone& phone = read_element(deployment_.phones);
    const std::size_t link_index = read_index(phone.addresses.size());
    const std::array<std::function<void()>, 6> faults{
        [&] { deployment_.now += read_element(kPauses); },
        [&] { deployment_.now += read_element(kPauses); },
        [&] { phone.failed_links.flip(link_index); },
        [&] { deployment_.move_link(phone, link_index); },
        [&] { deployment_.start_phone(phone); },
        [&] { deployment_.start_server(read_element(deployment_.servers)); }};
    read_element(faults)();
  }

  static void check_written_paths(Phone& phone) {
    for (const std::string& path : phone.storage.get_file_system().list_paths()) {
      const bool is_inside = path.starts_with(kReceiveDirectory) || path.starts_with("/source") ||
                             path.starts_with(TransferSettings().record_directory);
      check_invariant(is_inside && (path + "/").find("/../") == std::string::npos,
                      "a peer writes only below the receive directory");
    }
  }

  ByteReader input_;
  Deployment deployment_;
  std::map<DatagramKind, Datagram> templates_;
  std::map<std::pair<ConnectionId, PacketSpace>, std::uint32_t> packet_numbers_;
  int step_count_ = 0;
};

}  // namespace
}  // namespace roamlink::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  roamlink::fuzz::Program({data, size}).run();
  return 0;
}
