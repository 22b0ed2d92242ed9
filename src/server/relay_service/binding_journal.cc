#include "server/relay_service/binding_journal.h"

#include <pthread.h>
#include <xxhash.h>

#include <array>
#include <fstream>
#include <map>
#include <utility>

#include "platform/io/clock.h"
#include "platform/state/file_io.h"
#include "relay/binding_table.h"
#include "wire/byte_io.h"

namespace roamlink {
namespace {

/// A relay reports each binding at least once in this time.
constexpr Duration kRotationInterval = BindingTable::kLifetime;
/// After this time, most NATs have dropped the mappings and may have given them to others.
constexpr Duration kMaxFileAge = 120s;
/// Keeps the writer's wakeups rare during a storm.
constexpr Duration kWriteInterval = 50ms;
/// About 20 MB, while the disk stalls.
constexpr std::size_t kMaxPendingCount = 250'000;
constexpr std::size_t kMaxFileSize = 1 << 30;
constexpr std::size_t kMaxEntrySize = 80;
/// Followed by the version. Version 1 has no header, and starts with the two zero bytes of an id.
constexpr std::string_view kMagic = "RLBJ";
constexpr std::uint8_t kFormatVersion = 2;

std::filesystem::path get_previous_path(const std::filesystem::path& path) {
  return path.string() + ".previous";
}

void write_entry(const BoundAddress& address, std::ostream& file) {
  std::array<std::uint8_t, kMaxEntrySize> fields{};
  ByteWriter writer(fields);
  writer.write(address.device);
  writer.write(address.serial);
  writer.write(address.link);
  writer.write_address(address.flow.remote);
  writer.write_address(address.flow.local);
  writer.write(address.flow.channel);
  writer.write(XXH3_64bits(fields.data(), writer.get_size()));
  file << as_string_view(writer.get_written());
}

std::optional<BoundAddress> read_entry(ByteView& contents, bool is_version_1) {
  ByteReader reader(contents);
  if (is_version_1) reader.read<BindingId>();
  const BoundAddress address{
      .device = reader.read<DeviceId>(),
      .serial = reader.read<std::uint32_t>(),
      .link = reader.read<LinkId>(),
      .flow = {reader.read_address(), reader.read_address(), reader.read<std::uint16_t>()}};
  const std::uint64_t checksum =
      XXH3_64bits(contents.data(), contents.size() - reader.get_remaining_size());
  if (reader.read<std::uint64_t>() != checksum || !reader.is_valid()) return std::nullopt;
  contents = reader.read_remaining();
  return address;
}

Bytes read_recent_file(const std::filesystem::path& path) {
  std::error_code error;
  const auto write_time = std::filesystem::last_write_time(path, error);
  if (error || std::chrono::file_clock::now() - write_time > kMaxFileAge) return {};
  return read_file(path, kMaxFileSize).value_or(Bytes());
}

}  // namespace

std::vector<BoundAddress> BindingJournal::load_addresses(const std::filesystem::path& path) {
  std::map<std::pair<DeviceId, LinkId>, BoundAddress> addresses_by_link;
  for (const std::filesystem::path& each_path : {get_previous_path(path), path}) {
    const Bytes contents = read_recent_file(each_path);
    ByteReader header(contents);
    const bool is_version_1 = as_string_view(header.read_bytes(kMagic.size())) != kMagic;
    if (!is_version_1 && header.read<std::uint8_t>() != kFormatVersion) continue;
    ByteView remaining = is_version_1 ? contents : header.read_remaining();
    while (const auto address = read_entry(remaining, is_version_1)) {
      addresses_by_link[{address->device, address->link}] = *address;
    }
  }
  std::vector<BoundAddress> addresses;
  addresses.reserve(addresses_by_link.size());
  for (const auto& [link, address] : addresses_by_link) addresses.push_back(address);
  return addresses;
}

BindingJournal::BindingJournal(std::filesystem::path path)
    : path_(std::move(path)), thread_(std::bind_front(&BindingJournal::run_writes, this)) {}

void BindingJournal::add_address(const BoundAddress& address) {
  const std::scoped_lock lock(mutex_);
  if (pending_addresses_.empty()) has_addresses_.notify_one();
  if (pending_addresses_.size() < kMaxPendingCount) pending_addresses_.push_back(address);
}

void BindingJournal::run_writes(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "relay-journal");
  // A start rotates, because the last entry of the file may be incomplete.
  TimePoint rotation_time = kDistantPast;
  std::unique_lock lock(mutex_);
  while (has_addresses_.wait(lock, stop_token, [&] { return !pending_addresses_.empty(); })) {
    const std::vector<BoundAddress> addresses = std::exchange(pending_addresses_, {});
    lock.unlock();
    if (const TimePoint now = read_clock(); now >= rotation_time) {
      std::error_code ignored;
      std::filesystem::rename(path_, get_previous_path(path_), ignored);
      rotation_time = now + kRotationInterval;
    }
    {
      std::ofstream file(path_, std::ios::app | std::ios::ate);
      if (file.tellp() == 0) file << kMagic << kFormatVersion;
      for (const BoundAddress& address : addresses) write_entry(address, file);
    }
    std::this_thread::sleep_for(kWriteInterval);
    lock.lock();
  }
}

}  // namespace roamlink
