#pragma once

#include "registry/replica_context.h"
#include "registry/synchronizer.h"

namespace roamlink {

/// Answers an operator's `Read` or `CertificatePageRequest` from this server's copies of the
/// records, and ignores other messages.
void answer_operator_request(ReplicaContext& context, const Synchronizer& synchronizer,
                             const Route& route, const ReplicationMessage& message, TimePoint now);

}  // namespace roamlink
