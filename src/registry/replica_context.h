#pragma once

#include <cstdint>

#include "registry/peer_transport.h"
#include "registry/record_table.h"
#include "registry/registry_status.h"
#include "registry/version_census.h"
#include "registry/write_log.h"

namespace roamlink {

/// The state that the parts of one RegistryServer share.
struct ReplicaContext {
  const PoolView& pool;
  RecordTable& table;
  const WriteLog& log;
  PeerTransport& transport;
  RandomSource& random;
  RegistryCounters& counters;
  VersionCensus& versions;
  /// Random at each start. Sequence numbers of the table are meaningful only with it.
  const std::uint64_t start_id;
  /// Random at each start, so that no reply meant for another start or server matches a request.
  std::uint64_t next_request_id;
  /// See RegistryOptions.
  const bool votes_before_fsync = false;
  const bool skips_recovery = false;

  std::uint64_t generate_request_id() { return next_request_id++; }
};

}  // namespace roamlink
