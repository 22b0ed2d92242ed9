#include "transfer/testbed/test_device.h"

#include <algorithm>

#include "crypto/certificate.h"

namespace roamlink::test {
namespace {

constexpr Duration kConnectTime = 100ms;
constexpr std::size_t kLinkMtu = 1500;

}  // namespace

class TestDevice::Channel final : public PeerChannel {
 public:
  Channel(TestDevice& device, TestDevice& peer) : device_(device), peer_(peer) {}

  [[nodiscard]] TestDevice& get_peer() const { return peer_; }
  [[nodiscard]] bool is_open() const { return connection_ != nullptr; }
  [[nodiscard]] bool is_retained() const { return is_retained_; }
  void set_retained(bool is_retained) { is_retained_ = is_retained; }

  [[nodiscard]] bool has_working_path() const {
    return std::ranges::any_of(routes_, [](const TestRoute& route) {
      return std::ranges::none_of(route, &TestLink::is_down);
    });
  }

  void add_path(const TestPath& path) {
    Duration rtt{};
    for (const TestLink* link : path.forward) rtt += link->delay;
    for (const TestLink* link : path.reverse) rtt += link->delay;
    const auto index = static_cast<LinkId>(paths_.size());
    const auto [local_link, remote_link] = path.links.value_or(std::pair(index, index));
    paths_.push_back({static_cast<PathId>(index), local_link, remote_link, /*is_relayed=*/false,
                      path.is_metered, rtt, kTestOverheadSize, kLinkMtu - kTestOverheadSize});
    paths_.back().idle_rtt = rtt;
    leased_paths_.push_back(paths_.back());
    routes_.push_back(path.forward);
  }

  void remove_path(PathId id) {
    std::erase_if(leased_paths_, [&](const FilePath& path) { return path.id == id; });
  }

  void open() {
    connection_ = std::make_shared<PacketNumbers>();
    device_.get_manager().handle_peer_connected(compute_device_id(peer_.name_), *this,
                                                device_.network_.get_time());
  }

  void close(CloseReason reason) {
    connection_.reset();
    is_retained_ = false;
    if (!device_.is_running()) return;
    device_.get_manager().handle_peer_closed(compute_device_id(peer_.name_), reason,
                                             device_.network_.get_time());
  }

  [[nodiscard]] std::string_view get_peer_name() const override { return peer_.name_; }
  std::span<const FilePath> get_file_paths(TimePoint /*now*/) override { return leased_paths_; }

  std::optional<std::uint64_t> send_file_packet(PathId path, PacketSpace space, ByteView header,
                                                ByteView data, TimePoint /*now*/) override {
    Bytes payload(header.begin(), header.end());
    payload.insert(payload.end(), data.begin(), data.end());
    routes_.at(to_underlying(path)).front()->file_byte_count += data.size();
    return send_packet(path, space, std::move(payload));
  }

  void send_transfer_control(std::optional<PathId> path, ByteView payload,
                             TimePoint /*now*/) override {
    send_packet(path.value_or(PathId{}), PacketSpace::kTransferControl,
                Bytes(payload.begin(), payload.end()));
  }

  void record_file_acknowledgement(PathId /*path*/, TimePoint /*send_time*/,
                                   TimePoint /*now*/) override {}
  void report_path_timeout(PathId /*path*/, TimePoint /*now*/) override {}

 private:
  using PacketNumbers = std::array<std::uint64_t, kPacketSpaceCount>;

  std::uint64_t send_packet(PathId path, PacketSpace space, Bytes payload) {
    const std::uint64_t number = connection_->at(to_underlying(space))++;
    const std::size_t size = payload.size() + kTestOverheadSize;
    device_.network_.send_packet(
        routes_.at(to_underlying(path)), size,
        [=, this, payload = std::move(payload), connection = std::weak_ptr(connection_)] {
          if (connection.expired()) return;
          peer_.get_manager().handle_packet(
              compute_device_id(device_.name_),
              {space, number, payload, paths_.at(to_underlying(path)).remote_link, path},
              peer_.network_.get_time());
        });
    return number;
  }

  TestDevice& device_;
  TestDevice& peer_;
  std::vector<FilePath> paths_;
  std::vector<FilePath> leased_paths_;
  std::vector<TestRoute> routes_;
  std::shared_ptr<PacketNumbers> connection_;
  bool is_retained_ = false;
};

TestDevice::TestDevice(TestNetwork& network, std::string name)
    : network_(network), name_(std::move(name)) {}

TestDevice::~TestDevice() = default;

void TestDevice::add_path(TestDevice& peer, const TestPath& path) {
  if (!channels_.contains(peer.name_)) {
    channels_[peer.name_] = std::make_unique<Channel>(*this, peer);
    peer.channels_[name_] = std::make_unique<Channel>(peer, *this);
  }
  channels_.at(peer.name_)->add_path(path);
  TestPath reverse_path = path;
  std::swap(reverse_path.forward, reverse_path.reverse);
  if (path.links) reverse_path.links.emplace(path.links->second, path.links->first);
  peer.channels_.at(name_)->add_path(reverse_path);
}

void TestDevice::remove_path(const TestDevice& peer, PathId path) {
  channels_.at(peer.name_)->remove_path(path);
}

void TestDevice::start() {
  manager_ = std::make_unique<TransferManager>(settings_, tuning_, *this, storage_,
                                               network_.get_random(), network_.get_time());
  schedule_advance(network_.get_time());
}

void TestDevice::kill() {
  manager_.reset();
  storage_.discard_tasks();
  for (const auto& [name, channel] : channels_) disconnect(channel->get_peer());
}

void TestDevice::close() {
  manager_->store_submitted_transfers(network_.get_time());
  manager_.reset();
  while (storage_.get_next_timeout() != kNever) {
    std::ignore = storage_.poll_callback(storage_.get_next_timeout());
  }
  kill();
}

void TestDevice::disconnect(TestDevice& peer, CloseReason reason) {
  Channel& channel = *channels_.at(peer.name_);
  if (!channel.is_open()) return;
  channel.close(reason);
  peer.channels_.at(name_)->close(reason);
}

void TestDevice::renew_connection(const TestDevice& peer) { channels_.at(peer.name_)->open(); }

TransferManager& TestDevice::get_manager() {
  schedule_advance(network_.get_time());
  return *manager_;
}

bool TestDevice::is_retaining_peer() const {
  return std::ranges::any_of(channels_,
                             [](const auto& entry) { return entry.second->is_retained(); });
}

Result<void> TestDevice::validate_peer_name(std::string_view name) const {
  return validate_device_name(name);
}

Result<void> TestDevice::retain_peer(std::string_view peer, bool /*is_retry*/, TimePoint now) {
  const auto found = channels_.find(peer);
  if (found != channels_.end()) found->second->set_retained(true);
  if (found == channels_.end() || !found->second->is_open()) {
    network_.schedule(now + kConnectTime, [this, name = std::string(peer)] { connect(name); });
  }
  return {};
}

void TestDevice::release_peer(DeviceId peer, TimePoint /*now*/) {
  for (const auto& [name, channel] : channels_) {
    if (compute_device_id(name) == peer) channel->set_retained(false);
  }
}

void TestDevice::connect(const std::string& peer) {
  if (!is_running()) return;
  if (!channels_.contains(peer)) {
    return get_manager().handle_peer_closed(compute_device_id(peer), CloseReason::kUnknownPeer,
                                            network_.get_time());
  }
  Channel& channel = *channels_.at(peer);
  if (channel.is_open()) return;
  if (!channel.get_peer().is_running() || !channel.has_working_path()) {
    return channel.close(CloseReason::kPeerUnreachable);
  }
  channel.open();
  channel.get_peer().channels_.at(name_)->open();
}

void TestDevice::schedule_advance(TimePoint time) {
  if (time >= advance_time_) return;
  advance_time_ = time;
  network_.schedule(time, [this, time] {
    if (time != advance_time_) return;
    advance_time_ = kNever;
    if (is_running()) advance();
  });
}

void TestDevice::advance() {
  manager_->advance(network_.get_time());
  while (const std::optional<TransferEvent> event = manager_->poll_event()) {
    events_.at(event->index()).push_back(*event);
    if (event_handler_) event_handler_(*event);
  }
  schedule_advance(manager_->get_next_timeout());
}

}  // namespace roamlink::test
