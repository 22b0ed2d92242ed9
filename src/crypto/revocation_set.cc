#include "crypto/revocation_set.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <utility>

namespace roamlink {

bool RevocationSet::is_valid() const {
  const auto has_valid_time = [](const NameRevocation& name) {
    return name.time_ms > 0 && name.time_ms >> (8 * kRevocationTimeSize) == 0;
  };
  return std::ranges::adjacent_find(serials, std::greater_equal()) == serials.end() &&
         std::ranges::adjacent_find(names, std::greater_equal(), &NameRevocation::device) ==
             names.end() &&
         std::ranges::all_of(names, has_valid_time);
}

bool RevocationSet::has_serial(std::uint32_t serial) const {
  return std::ranges::binary_search(serials, serial);
}

std::uint64_t RevocationSet::get_revocation_time_ms(DeviceId device) const {
  const auto name = std::ranges::lower_bound(names, device, {}, &NameRevocation::device);
  return name != names.end() && name->device == device ? name->time_ms : 0;
}

bool RevocationSet::has_name_of(const Certificate& certificate) const {
  return !names.empty() && certificate.role == CertificateRole::kDevice &&
         certificate.last_revocation_time_ms <
             get_revocation_time_ms(compute_device_id(certificate.name));
}

bool RevocationSet::includes(const RevocationSet& other) const {
  return std::ranges::includes(serials, other.serials) &&
         std::ranges::all_of(other.names, [&](const NameRevocation& name) {
           return name.time_ms <= get_revocation_time_ms(name.device);
         });
}

void RevocationSet::merge(const RevocationSet& other) {
  RevocationSet merged;
  std::ranges::merge(serials, other.serials, std::back_inserter(merged.serials));
  merged.serials.erase(std::ranges::unique(merged.serials).begin(), merged.serials.end());
  std::ranges::merge(names, other.names, std::back_inserter(merged.names));
  // From the end, so that the latest entry of each device remains.
  const auto duplicates =
      std::ranges::unique(merged.names.rbegin(), merged.names.rend(), {}, &NameRevocation::device);
  merged.names.erase(merged.names.begin(), duplicates.begin().base());
  *this = std::move(merged);
}

std::size_t get_max_encoded_size(const RevocationSet& revocations) {
  return (2 + revocations.serials.size()) * sizeof(std::uint32_t) +
         revocations.names.size() * kEncodedNameRevocationSize;
}

void encode_revocation_set(const RevocationSet& revocations, bool has_names, ByteWriter& writer) {
  writer.write(revocations.serials.size(), sizeof(std::uint32_t));
  for (const std::uint32_t serial : revocations.serials) writer.write(serial);
  if (!has_names) return;
  writer.write(revocations.names.size(), sizeof(std::uint32_t));
  for (const NameRevocation& name : revocations.names) {
    writer.write(name.device);
    writer.write(name.time_ms, kRevocationTimeSize);
  }
}

RevocationSet decode_revocation_set(bool has_names, ByteReader& reader) {
  RevocationSet revocations;
  for (auto count = reader.read<std::uint32_t>(); count > 0 && reader.is_valid(); --count) {
    revocations.serials.push_back(reader.read<std::uint32_t>());
  }
  if (!has_names) return revocations;
  for (auto count = reader.read<std::uint32_t>(); count > 0 && reader.is_valid(); --count) {
    revocations.names.push_back(
        {reader.read<DeviceId>(), reader.read<std::uint64_t>(kRevocationTimeSize)});
  }
  return revocations;
}

}  // namespace roamlink
