#include "crypto/route_key.h"

#include <algorithm>
#include <array>

namespace roamlink {
namespace {

std::size_t get_prefix_size(bool starts_table) {
  return 1 + (starts_table ? sizeof(RouteTableId) : 0);
}

SymmetricKey derive_sealing_key(const SymmetricKey& key) { return derive_key(key, "route update"); }

SymmetricKey derive_next_key(const SymmetricKey& key, ByteView plaintext) {
  return derive_key(key, "route key", plaintext);
}

}  // namespace

RouteSecret derive_route_secret(const SymmetricKey& receive_key) {
  const SymmetricKey secret = derive_key(receive_key, "route secret");
  return ByteReader(secret).read<RouteSecret>();
}

SymmetricKey derive_route_table_key(const SymmetricKey& binding_key, RouteTableId id) {
  std::array<std::uint8_t, sizeof(id)> encoded_id{};
  ByteWriter(encoded_id).write(id);
  return derive_key(binding_key, "route table", encoded_id);
}

std::uint64_t compute_route_proof(const SymmetricKey& key, const BindRequest& request) {
  std::array<std::uint8_t, sizeof(LinkId) + sizeof(request.sequence) + kAddressCookieSize> input{};
  ByteWriter writer(input);
  writer.write(request.link);
  writer.write(request.sequence);
  writer.write(request.cookie, kAddressCookieSize);
  constexpr std::uint64_t kMask = (std::uint64_t{1} << (8 * kRouteProofSize)) - 1;
  return std::max<std::uint64_t>(compute_short_mac(key, input) & kMask, 1);
}

SealedRouteUpdate seal_route_update(const SymmetricKey& key, std::optional<RouteTableId> new_table,
                                    const RouteUpdate& update) {
  const Bytes plaintext = encode_route_update(update);
  const std::size_t prefix_size = get_prefix_size(new_table.has_value());
  Bytes sealed(prefix_size + plaintext.size() + kAeadTagSize);
  ByteWriter writer(sealed);
  writer.write(new_table.has_value());
  if (new_table) writer.write(*new_table);
  writer.write_bytes(plaintext);
  seal_in_place(derive_sealing_key(key), {}, {}, MutableByteView(sealed).subspan(prefix_size));
  return {std::move(sealed), derive_next_key(key, plaintext)};
}

std::optional<RouteTableId> read_route_table_id(ByteView sealed) {
  ByteReader reader(sealed);
  if (reader.read<std::uint8_t>() != 1) return std::nullopt;
  const auto id = reader.read<RouteTableId>();
  return reader.is_valid() ? std::optional(id) : std::nullopt;
}

std::optional<OpenedRouteUpdate> open_route_update(const SymmetricKey& key, ByteView sealed) {
  ByteReader reader(sealed);
  reader.read_bytes(get_prefix_size(read_route_table_id(sealed).has_value()));
  const ByteView ciphertext = reader.read_remaining();
  Bytes buffer(ciphertext.begin(), ciphertext.end());
  const auto plaintext = open_in_place(derive_sealing_key(key), {}, {}, buffer);
  std::optional<RouteUpdate> update = plaintext ? decode_route_update(*plaintext) : std::nullopt;
  if (!update) return std::nullopt;
  return OpenedRouteUpdate{std::move(*update), derive_next_key(key, *plaintext)};
}

}  // namespace roamlink
