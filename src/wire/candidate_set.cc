#include "wire/candidate_set.h"

#include <algorithm>
#include <array>

#include "wire/byte_io.h"

namespace roamlink {
namespace {

constexpr std::uint8_t kFormatVersion = 2;
// Registries store sets of format 1, which has a random id in place of each binding's delay.
constexpr std::size_t kFormat1BindingIdSize = 6;
constexpr std::size_t kMaxAddressCount = 2;
constexpr std::size_t kMaxBindingCount = 3;

// First byte of a link: the id, the kind and two flags.
constexpr unsigned kKindShift = 4;
constexpr unsigned kMeteredBit = 0x40;
constexpr unsigned kSilentBit = 0x80;
// Second byte: three 2-bit list sizes and two flags.
constexpr unsigned kSymmetricNatBit = 0x40;
constexpr unsigned kDependentBit = 0x80;
// Replaces the second byte and all that follows it.
constexpr std::uint8_t kUnchangedMarker = 0xff;
// Replaces a reflexive address that equals the host address with the index in the low bit.
constexpr std::uint8_t kHostReference = 0x80;

template <typename List>
void limit_size(List& list, std::size_t max_size) {
  list.resize(std::min(list.size(), max_size));
}

void encode_link(LinkCandidates link, ByteWriter& writer) {
  limit_size(link.host_addresses, kMaxAddressCount);
  limit_size(link.reflexive_addresses, kMaxAddressCount);
  limit_size(link.bindings, kMaxBindingCount);
  writer.write(to_underlying(link.id) | to_underlying(link.kind) << kKindShift |
                   (link.is_metered ? kMeteredBit : 0) | (link.is_silent ? kSilentBit : 0),
               1);
  if (link.is_unchanged) {
    writer.write(kUnchangedMarker);
    return;
  }
  writer.write(link.host_addresses.size() | link.reflexive_addresses.size() << 2 |
                   link.bindings.size() << 4 | (link.has_symmetric_nat ? kSymmetricNatBit : 0) |
                   (link.is_dependent ? kDependentBit : 0),
               1);
  writer.write_varint(std::chrono::ceil<std::chrono::milliseconds>(link.pool_delay).count());
  for (const SocketAddress& address : link.host_addresses) writer.write_address(address);
  for (const SocketAddress& address : link.reflexive_addresses) {
    const auto* host = std::ranges::find(link.host_addresses, address);
    if (host == link.host_addresses.end()) {
      writer.write_address(address);
    } else {
      writer.write(kHostReference | (host - link.host_addresses.begin()), 1);
    }
  }
  for (const RelayBinding& binding : link.bindings) {
    writer.write_varint(to_underlying(binding.server));
    writer.write(binding.extra_delay.count());
  }
}

SocketAddress decode_reflexive_address(const LinkCandidates& link, ByteReader& reader) {
  ByteReader reference_reader = reader;
  const std::size_t host_index = reference_reader.read<std::uint8_t>() ^ kHostReference;
  if (host_index >= link.host_addresses.size()) return reader.read_address();
  reader = reference_reader;
  return link.host_addresses[host_index];
}

LinkCandidates decode_link(std::uint8_t format, ByteReader& reader) {
  const unsigned flags = reader.read<std::uint8_t>();
  const unsigned sizes = reader.read<std::uint8_t>();
  const auto id = static_cast<LinkId>(flags % kMaxLinkCount);
  if (sizes == kUnchangedMarker)
    return {.id = id, .is_silent = (flags & kSilentBit) != 0, .is_unchanged = true};
  LinkCandidates link{
      .id = id,
      .kind = static_cast<LinkKind>(flags >> kKindShift & 3),
      .is_metered = (flags & kMeteredBit) != 0,
      .is_dependent = (sizes & kDependentBit) != 0,
      .is_silent = (flags & kSilentBit) != 0,
      .has_symmetric_nat = (sizes & kSymmetricNatBit) != 0,
      .pool_delay = std::chrono::milliseconds(static_cast<std::uint16_t>(reader.read_varint()))};
  const std::size_t host_count = sizes & 3;
  const std::size_t reflexive_count = sizes >> 2 & 3;
  const std::size_t binding_count = sizes >> 4 & 3;
  if (std::max(host_count, reflexive_count) > kMaxAddressCount) reader.invalidate();
  while (link.host_addresses.size() < host_count) {
    link.host_addresses.push_back(reader.read_address());
  }
  while (link.reflexive_addresses.size() < reflexive_count) {
    link.reflexive_addresses.push_back(decode_reflexive_address(link, reader));
  }
  while (link.bindings.size() < binding_count) {
    RelayBinding& binding = link.bindings.emplace_back();
    binding.server = static_cast<ServerId>(reader.read_varint());
    if (format == 1) {
      reader.read_bytes(kFormat1BindingIdSize);
    } else {
      binding.extra_delay = decltype(binding.extra_delay)(reader.read<std::uint8_t>());
    }
  }
  return link;
}

}  // namespace

bool has_new_mapping(const LinkCandidates& before, const LinkCandidates& after) {
  return std::ranges::any_of(before.reflexive_addresses, [&](const SocketAddress& old_address) {
    const auto* address = std::ranges::find(after.reflexive_addresses, old_address.get_family(),
                                            &SocketAddress::get_family);
    // Each server observes another port of a symmetric NAT.
    return address != after.reflexive_addresses.end() &&
           (before.has_symmetric_nat ? !address->has_same_ip(old_address)
                                     : *address != old_address);
  });
}

const LinkCandidates* CandidateSet::find_link(LinkId id) const {
  const auto link = std::ranges::find(links, id, &LinkCandidates::id);
  return link == links.end() ? nullptr : &*link;
}

Bytes encode_candidate_set(const CandidateSet& set) {
  std::array<std::uint8_t, kMaxCandidateSetSize> buffer{};
  ByteWriter writer(buffer);
  writer.write(kFormatVersion);
  writer.write_varint(set.version);
  std::size_t size = writer.get_size();
  for (const LinkCandidates& link : set.links) {
    encode_link(link, writer);
    if (writer.is_valid()) size = writer.get_size();
  }
  return {buffer.begin(), buffer.begin() + size};
}

bool is_from_wire_version_1(ByteView encoded) { return !encoded.empty() && encoded.front() == 1; }

std::optional<CandidateSet> decode_candidate_set(ByteView encoded) {
  ByteReader reader(encoded);
  const auto format = reader.read<std::uint8_t>();
  if (format == 0 || format > kFormatVersion) return std::nullopt;
  CandidateSet set{.version = static_cast<std::uint32_t>(reader.read_varint())};
  while (reader.get_remaining_size() > 0) {
    LinkCandidates link = decode_link(format, reader);
    if (set.find_link(link.id) != nullptr) return std::nullopt;
    set.links.push_back(std::move(link));
  }
  if (!reader.is_valid()) return std::nullopt;
  return set;
}

}  // namespace roamlink
