#pragma once

#include "call_core/local_links.h"
#include "path/packet_sender.h"

namespace roamlink {

/// Composes what all connections of one device share.
class LocalLinks::Implementation {
 public:
  Implementation(const CoreContext& core, const Sinks& sinks)
      : physical_sink(sinks.physical),
        links(core.directory, core.input_clock),
        fan_out(core.own_id, core.directory, core.random),
        context{core.own_id, core.tuning,    core.defects, sinks.routed,
                core.random, core.directory, links,        fan_out} {}

  DatagramSink& physical_sink;
  LinkSupervisor links;
  FanOutSender fan_out;
  PathContext context;
};

}  // namespace roamlink
