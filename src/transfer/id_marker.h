#pragma once

#include <map>
#include <optional>
#include <string>

#include "roamlink/transfer_types.h"

// An id marker is an empty file that stands in for a sender's record on a full disk. Its name holds
// the transfer's id, so that the same submission resumes the transfer after a restart. Beside a
// record, it stands in for an update that sets TransferRecord::may_be_delivered.

namespace roamlink {

struct TransferRecord;

/// Transfer ids by the result of `compute_submission_key`.
using IdMarkers = std::map<std::string, TransferId>;

/// Returns a hash of the peer, the name and the source path of `record`.
[[nodiscard]] std::string compute_submission_key(const TransferRecord& record);
[[nodiscard]] std::string make_marker_name(const TransferRecord& record);
/// Returns `std::nullopt` unless `name` is a result of `make_marker_name`.
[[nodiscard]] std::optional<IdMarkers::value_type> parse_marker_name(std::string_view name);

}  // namespace roamlink
