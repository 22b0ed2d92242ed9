#include "platform/state/tagged_file.h"

#include <fmt/format.h>

#include <algorithm>

#include "platform/state/file_io.h"
#include "wire/byte_io.h"

namespace roamlink {
namespace {

constexpr std::size_t kMaxEnvelopeSize = 128;

std::string format_tag_prefix(const TaggedFormat& format) {
  return fmt::format("roamlink {} ", format.name);
}

std::string format_tag(const TaggedFormat& format) {
  return fmt::format("{}{}\n", format_tag_prefix(format), format.version);
}

}  // namespace

Bytes encode_tagged_file(const TaggedFormat& format, ByteView body) {
  const std::string tag = format_tag(format);
  Bytes encoded(tag.size() + body.size() + sizeof(Digest));
  ByteWriter writer(encoded);
  writer.write_bytes(as_byte_view(tag));
  writer.write_bytes(body);
  writer.write_bytes(compute_hash({writer.get_written()}));
  return encoded;
}

Result<Bytes> read_tagged_file(const std::filesystem::path& path, const TaggedFormat& format) {
  Result<Bytes> file = read_file(path, format.max_body_size + kMaxEnvelopeSize);
  if (!file) return file;
  ByteReader reader(*file);
  const ByteView contents = reader.read_bytes(file->size() - sizeof(Digest));
  if (!std::ranges::equal(reader.read_remaining(), compute_hash({contents})) ||
      !as_string_view(contents).starts_with(format_tag_prefix(format))) {
    return make_corrupt_file_error(path, format);
  }
  const std::string tag = format_tag(format);
  if (!as_string_view(contents).starts_with(tag)) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      fmt::format("'{}' has a format version other than {}; upgrade Roamlink",
                                  path.string(), format.version));
  }
  const ByteView body = contents.subspan(tag.size());
  return Bytes(body.begin(), body.end());
}

Result<SymmetricKey> read_key_file(const std::filesystem::path& path, const TaggedFormat& format) {
  return read_tagged_file(path, format).and_then([&](const Bytes& body) -> Result<SymmetricKey> {
    if (body.size() != sizeof(SymmetricKey)) return make_corrupt_file_error(path, format);
    return ByteReader(body).read_array<sizeof(SymmetricKey)>();
  });
}

tl::unexpected<Error> make_corrupt_file_error(const std::filesystem::path& path,
                                              const TaggedFormat& format) {
  return make_error(ErrorCode::kCorruptData,
                    fmt::format("'{}' is corrupt or is not a Roamlink {} file; restore it from a "
                                "copy",
                                path.string(), format.name));
}

}  // namespace roamlink
