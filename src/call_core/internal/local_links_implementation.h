#pragma once

#include "call_core/internal/link_table.h"
#include "call_core/internal/local_candidates.h"

namespace roamlink {

/// Composes what all connections of one device share.
class LocalLinks::Implementation : public call_core::LinkTable {
 public:
  /// A valid trailer whose packet has yet to be opened.
  struct PendingTrailer {
    LinkId link{};
    ServerId relay{};
    HopTrailer trailer;
  };

  Implementation(const CoreContext& core, const Sinks& device_sinks)
      : LinkTable(core, device_sinks.routed), context(core), sinks(device_sinks) {}

  const CoreContext& context;
  Sinks sinks;
  call_core::LocalCandidates candidates;
  std::optional<PendingTrailer> pending_trailer;
};

}  // namespace roamlink
