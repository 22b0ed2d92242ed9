#pragma once

#include "base/ids.h"
#include "base/injected_defects.h"
#include "call/input_clock.h"
#include "directory/directory_client.h"
#include "roamlink/environment.h"
#include "roamlink/tuning.h"

namespace roamlink {

class LocalLinks;

/// What all connections of one device share. Every reference outlives the LocalLinks and Channels.
struct CoreContext {
  DeviceId own_id{};
  const Tuning& tuning;
  const InjectedDefects& defects;
  RandomSource& random;
  const InputClock& input_clock;
  /// Registers routes, proves bindings, and adds the relay's header to a relayed packet.
  DirectoryClient& directory;
  LocalLinks& links;
};

}  // namespace roamlink
