#include "fleet/fleet_files.h"

#include <fmt/format.h>

#include "fleet/enrollment.h"
#include "fleet/fleet_directory.h"
#include "platform/state/file_io.h"
#include "platform/state/state_directory.h"
#include "platform/state/tagged_file.h"

namespace roamlink {
namespace {

constexpr TaggedFormat kAuthorityFormat{"authority", 1, sizeof(SymmetricKey)};
constexpr TaggedFormat kCertificatesFormat{
    "certificates", 1, (kMaxDeviceCount + 2 * kMaxRevokedSerialCount) * kMaxCertificateSize};
constexpr std::size_t kMaxRevocationEntrySize = sizeof(std::uint32_t) + 1 + kMaxNameSize;
constexpr TaggedFormat kUnverifiedRevocationsFormat{
    kUnverifiedRevocationsFileName, 1, kMaxRevokedSerialCount* kMaxRevocationEntrySize};
constexpr TaggedFormat kRevocationCountFormat{"revocation-count", 2, 2 * sizeof(std::uint32_t)};

Bytes encode_revocation_count(const IssuedCertificates& certificates, const PoolMap& pool_map) {
  Bytes body(2 * sizeof(std::uint32_t));
  ByteWriter writer(body);
  writer.write(pool_map.get_revocations().serials.size(), sizeof(std::uint32_t));
  // The replacement of a revoked device adds no revocation.
  writer.write(certificates.earlier.size(), sizeof(std::uint32_t));
  return body;
}

}  // namespace

UnverifiedRevocations list_revocations(const IssuedCertificates& certificates,
                                       const PoolMap& pool_map) {
  UnverifiedRevocations revocations;
  for (const auto& [name, certificate] : certificates.newest) {
    if (pool_map.is_revoked(certificate)) revocations.emplace(name, 0);
  }
  for (const Certificate& certificate : certificates.earlier) {
    if (pool_map.is_revoked(certificate)) {
      revocations.emplace(certificate.name, certificates.newest.at(certificate.name).serial);
    }
  }
  return revocations;
}

Result<SymmetricKey> load_root_secret(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kAuthorityFileName;
  Result<SymmetricKey> secret = read_key_file(path, kAuthorityFormat);
  if (secret || secret.error().code != ErrorCode::kNotFound) return secret;
  return make_error(ErrorCode::kNotFound,
                    fmt::format("'{}' is not a fleet directory (it has no '{}' file); create a "
                                "fleet with 'roamlink fleet init'",
                                directory.string(), kAuthorityFileName));
}

Result<void> store_root_secret(const std::filesystem::path& directory,
                               const SymmetricKey& root_secret) {
  return write_file_atomically(directory / kAuthorityFileName,
                               encode_tagged_file(kAuthorityFormat, root_secret));
}

Result<IssuedCertificates> load_certificates(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kCertificatesFileName;
  const Result<Bytes> body = read_tagged_file(path, kCertificatesFormat);
  if (!body) return tl::unexpected(body.error());
  IssuedCertificates certificates;
  for (ByteReader reader(*body); !reader.is_complete();) {
    const std::optional<Certificate> certificate = decode_certificate(reader);
    if (!certificate) return make_corrupt_file_error(path, kCertificatesFormat);
    const std::size_t name_count = certificates.newest.size();
    certificates.newest.emplace_hint(certificates.newest.end(), certificate->name, *certificate);
    if (certificates.newest.size() == name_count) certificates.earlier.push_back(*certificate);
  }
  return certificates;
}

Result<void> store_certificates(const std::filesystem::path& directory,
                                const IssuedCertificates& certificates) {
  Bytes body((certificates.newest.size() + certificates.earlier.size()) * kMaxCertificateSize);
  ByteWriter writer(body);
  for (const auto& [name, certificate] : certificates.newest)
    encode_certificate(certificate, writer);
  for (const Certificate& certificate : certificates.earlier)
    encode_certificate(certificate, writer);
  return write_file_atomically(directory / kCertificatesFileName,
                               encode_tagged_file(kCertificatesFormat, writer.get_written()));
}

Result<UnverifiedRevocations> load_unverified_revocations(const std::filesystem::path& directory,
                                                          const IssuedCertificates& certificates,
                                                          const PoolMap& pool_map) {
  const std::filesystem::path path = directory / kUnverifiedRevocationsFileName;
  const Result<Bytes> body = read_tagged_file(path, kUnverifiedRevocationsFormat);
  if (!body && body.error().code == ErrorCode::kNotFound)
    return list_revocations(certificates, pool_map);
  if (!body) return tl::unexpected(body.error());
  UnverifiedRevocations revocations;
  for (ByteReader reader(*body); !reader.is_complete();) {
    const auto serial = reader.read<std::uint32_t>();
    const ByteView name = reader.read_sized_bytes(kMaxNameSize);
    if (!reader.is_valid()) return make_corrupt_file_error(path, kUnverifiedRevocationsFormat);
    revocations.emplace(as_string_view(name), serial);
  }
  // After a rollback, an earlier release revokes and replaces without updating either file.
  const Result<Bytes> count =
      read_tagged_file(directory / kRevocationCountFormat.name, kRevocationCountFormat);
  if (count == encode_revocation_count(certificates, pool_map)) return revocations;
  for (const auto& [name, serial] : list_revocations(certificates, pool_map)) {
    std::uint32_t& stored_serial = revocations.emplace(name, serial).first->second;
    if (stored_serial == serial) continue;
    // A replacement has a device directory. A phone that the revocation missed has none.
    const Result<Certificate> issued = load_certificate(get_device_directory(directory, name));
    if (issued && issued->serial == serial) stored_serial = serial;
  }
  return revocations;
}

Result<void> store_revocation_count(const std::filesystem::path& directory,
                                    const IssuedCertificates& certificates,
                                    const PoolMap& pool_map) {
  return write_file_atomically(
      directory / kRevocationCountFormat.name,
      encode_tagged_file(kRevocationCountFormat, encode_revocation_count(certificates, pool_map)));
}

Result<void> store_unverified_revocations(const std::filesystem::path& directory,
                                          const UnverifiedRevocations& revocations) {
  Bytes body(revocations.size() * kMaxRevocationEntrySize);
  ByteWriter writer(body);
  for (const auto& [name, serial] : revocations) {
    writer.write(serial);
    writer.write_sized_bytes(as_byte_view(name));
  }
  return write_file_atomically(
      directory / kUnverifiedRevocationsFileName,
      encode_tagged_file(kUnverifiedRevocationsFormat, writer.get_written()));
}

}  // namespace roamlink
