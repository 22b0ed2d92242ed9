#include "transfer/id_marker.h"

#include <fmt/format.h>

#include "transfer/content_hasher.h"
#include "transfer/record_file.h"

namespace roamlink {
namespace {

constexpr std::string_view kMarkerExtension = ".marker";

}  // namespace

std::string compute_submission_key(const TransferRecord& record) {
  const std::string text =
      fmt::format("{1}{0}{2}{0}{3}", '\0', record.peer, record.path, record.name);
  return fmt::format("{:02x}", fmt::join(compute_content_hash(as_byte_view(text)), ""));
}

std::string make_marker_name(const TransferRecord& record) {
  return fmt::format("{}-{}{}", to_string(record.id), compute_submission_key(record),
                     kMarkerExtension);
}

std::optional<IdMarkers::value_type> parse_marker_name(std::string_view name) {
  const std::size_t separator = name.find('-');
  if (!name.ends_with(kMarkerExtension) || separator == std::string_view::npos) return std::nullopt;
  name.remove_suffix(kMarkerExtension.size());
  const std::optional<TransferId> id = parse_transfer_id(name.substr(0, separator));
  if (!id) return std::nullopt;
  return IdMarkers::value_type(name.substr(separator + 1), *id);
}

std::string make_version_marker_name(std::string_view marker_name, std::uint64_t size,
                                     std::uint64_t modification_stamp) {
  return fmt::format("{}.{}-{}", marker_name, size, modification_stamp);
}

std::optional<std::string> parse_version_marker_name(std::string_view name) {
  const std::string_view marker_name = name.substr(0, name.rfind('.'));
  if (!parse_marker_name(marker_name)) return std::nullopt;
  return std::string(marker_name);
}

}  // namespace roamlink
