#pragma once

#include <optional>
#include <vector>

#include "platform/network/address_prober.h"
#include "platform/network/link_selection.h"

namespace roamlink {

/// Selects the source address of one link in each family. Performs no I/O.
///
/// An address that works is kept. It is replaced at once by one that reaches the servers better,
/// and only between calls by one that merely has a better rank. See journal/source-addresses.md.
class AddressSelector {
 public:
  /// Returns whether `link` differs from the last one, so that the addresses must be probed again.
  bool set_link(const SelectedLink& link);
  /// Returns the usable addresses of each family in which there is a choice.
  [[nodiscard]] std::vector<SocketAddress> list_addresses_to_probe() const;
  void set_probe_results(ReachabilityMap results) { results_ = std::move(results); }

  struct Selection {
    std::vector<SocketAddress> addresses;
    /// A preferred address waits for the end of the calls.
    bool has_deferred_change = false;
  };
  [[nodiscard]] Selection select_addresses(bool has_call_traffic);

 private:
  [[nodiscard]] SourceReachability get_reachability(const RankedAddress& entry) const;
  [[nodiscard]] std::vector<RankedAddress> list_usable_addresses(AddressFamily family) const;
  [[nodiscard]] bool is_improvement(const RankedAddress& entry, const RankedAddress& current) const;
  void select_address(AddressFamily family, bool has_call_traffic, Selection& selection) const;

  SelectedLink link_;
  std::vector<SocketAddress> current_addresses_;
  /// Absent from a change of the link until its addresses have been probed.
  std::optional<ReachabilityMap> results_;
};

}  // namespace roamlink
