#pragma once

#include <array>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "crypto/identity.h"
#include "crypto/random_sources.h"
#include "roamlink/endpoint_core.h"
#include "support/memory_state_cache.h"
#include "virtual_storage/virtual_transfer_storage.h"

namespace roamlink {

inline constexpr std::size_t kFrameSize = 80;
inline constexpr TimePoint kStartTime{std::chrono::seconds(1000)};

using Identities = std::vector<std::shared_ptr<const DeviceIdentity>>;

/// One batch of input for a phone.
struct PhoneInput {
  enum class Kind : std::uint8_t { kTimeout, kDatagram, kOpenCall, kFrame };

  TimePoint time;
  Kind kind{};
  std::uint32_t index = 0;  ///< The peer for kOpenCall, and the phone's own call for kFrame.
  Route route;
  std::uint32_t datagram_size = 0;
  std::array<std::uint8_t, 448> datagram{};  ///< Holds a handshake message.
};

/// Returns the address of a phone on one of its two links. The port is the phone's index plus 1.
[[nodiscard]] SocketAddress get_phone_address(std::size_t phone_index, LinkId link);

/// An EndpointCore with a minimal driver. Its output depends only on its index and its inputs.
class BenchPhone final : private DatagramSink {
 public:
  using SendFunction = std::function<void(const Route& route, ByteView datagram)>;

  BenchPhone(const Identities& identities, std::size_t index, SendFunction send);

  /// Applies `input`, advances, takes all frames, and returns the next timeout.
  TimePoint handle_input(const PhoneInput& input);
  [[nodiscard]] std::int64_t get_delivered_count() const { return delivered_count_; }

 private:
  void send_datagram(const Route& route, TrafficClass traffic_class, ByteView payload) override;
  void open_call(std::size_t peer_index, TimePoint now);

  const Identities& identities_;
  SendFunction send_;
  SeededRandom random_;
  test::MemoryStateCache cache_;
  VirtualTransferStorage storage_;
  EndpointCore core_;
  std::vector<CallId> calls_;
  std::array<std::uint8_t, kMaxDatagramSize> buffer_{};
  std::int64_t delivered_count_ = 0;
};

}  // namespace roamlink
