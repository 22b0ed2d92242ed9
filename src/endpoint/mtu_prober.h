#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>

#include "call_core/local_links.h"
#include "wire/peer_datagram.h"

namespace roamlink {

/// Tests on request whether a link carries packets of a size, by sending one to the link's own
/// relay binding. Only diagnostics use it; transfers probe each of their paths themselves.
class MtuProber {
 public:
  explicit MtuProber(const CoreContext& context) : context_(context) {}

  /// See EndpointCore::send_mtu_probe.
  Result<void> send_probe(LinkId link, std::uint16_t packet_size, TimePoint now);
  /// Returns false unless `probe` was sent on `link` and returns for the first time.
  [[nodiscard]] bool handle_probe(LinkId link, const MtuProbe& probe);
  /// Returns the size of the last probe on `link` if it has returned.
  [[nodiscard]] std::optional<std::uint16_t> get_returned_size(LinkId link) const;
  [[nodiscard]] std::uint64_t get_returned_count(LinkId link) const;

 private:
  struct SentProbe {
    std::uint64_t nonce = 0;
    std::uint16_t packet_size = 0;
    ServerId server{};
  };

  struct LinkProbes {
    std::deque<SentProbe> pending;  ///< Sent and not yet returned, oldest first.
    ServerId server{};
    std::uint16_t packet_size = 0;  ///< Of the last probe.
    bool has_returned = false;
    std::uint64_t returned_count = 0;
    /// When the first of the smallest probes that `server` has not returned was sent.
    std::optional<TimePoint> silence_start_time;
  };

  /// Leaves a relay that returns not even the smallest probes.
  void select_relay(const LocalLink& link, LinkProbes& probes, TimePoint now);

  const CoreContext& context_;
  std::map<LinkId, LinkProbes> probes_;
};

}  // namespace roamlink
