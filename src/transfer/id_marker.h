#pragma once

#include <map>
#include <optional>
#include <string>

#include "roamlink/transfer_types.h"

// An id marker is an empty file that stands in for a sender's record on a full disk. Its name holds
// the transfer's id, so that the same submission resumes the transfer after a restart. Beside a
// record, it stands in for an update that sets TransferRecord::may_be_delivered.
//
// A version marker is an empty file beside the id marker of a delivered file that confirms itself.
// Its name holds the delivered version, so that another version gets a new id.

namespace roamlink {

struct TransferRecord;

/// Transfer ids by the result of `compute_submission_key`.
using IdMarkers = std::map<std::string, TransferId>;

/// Returns a hash of the peer, the name and the source path of `record`.
[[nodiscard]] std::string compute_submission_key(const TransferRecord& record);
[[nodiscard]] std::string make_marker_name(const TransferRecord& record);
/// Returns `std::nullopt` unless `name` is a result of `make_marker_name`.
[[nodiscard]] std::optional<IdMarkers::value_type> parse_marker_name(std::string_view name);

/// Returns the name of a version marker: `marker_name`, extended by `size` and
/// `modification_stamp`.
[[nodiscard]] std::string make_version_marker_name(std::string_view marker_name, std::uint64_t size,
                                                   std::uint64_t modification_stamp);
/// Returns the name of the id marker, or `std::nullopt` unless `name` is that of a version marker.
[[nodiscard]] std::optional<std::string> parse_version_marker_name(std::string_view name);

}  // namespace roamlink
