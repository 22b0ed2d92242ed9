#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "path/packet_sender.h"
#include "wire/peer_datagram.h"

namespace roamlink {

/// Tests on request whether a link carries packets of a size, by sending one to the link's own
/// relay binding. Only diagnostics use it; transfers probe each of their paths themselves.
class MtuProber {
 public:
  explicit MtuProber(const PathContext& context) : context_(context) {}

  /// See EndpointCore::send_mtu_probe.
  Result<void> send_probe(LinkId link, std::uint16_t packet_size, TimePoint now);
  /// Returns false unless `probe` has the size of the last one sent on `link`.
  [[nodiscard]] bool handle_probe(LinkId link, const MtuProbe& probe);
  /// Returns the size of the last probe on `link` if it has returned.
  [[nodiscard]] std::optional<std::uint16_t> get_returned_size(LinkId link) const;
  [[nodiscard]] std::uint64_t get_returned_count(LinkId link) const;

 private:
  struct SentProbe {
    std::uint64_t nonce = 0;
    std::uint16_t packet_size = 0;
    bool has_returned = false;
    std::uint64_t returned_count = 0;  ///< Includes the link's earlier probes.
  };

  const PathContext& context_;
  std::map<LinkId, SentProbe> probes_;
};

}  // namespace roamlink
