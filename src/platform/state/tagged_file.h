#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <string_view>

#include "crypto/primitives.h"
#include "roamlink/error.h"
#include "roamlink/types.h"

namespace roamlink {

/// A file format that consists of the line "roamlink NAME VERSION", a body and a checksum.
struct TaggedFormat {
  std::string_view name;
  unsigned version;
  std::size_t max_body_size;
};

[[nodiscard]] Bytes encode_tagged_file(const TaggedFormat& format, ByteView body);
/// Returns the body. Fails with `kUnsupportedVersion`, `kCorruptData` or an error of `read_file`.
[[nodiscard]] Result<Bytes> read_tagged_file(const std::filesystem::path& path,
                                             const TaggedFormat& format);
/// Reads a tagged file whose body is one 32-byte key.
[[nodiscard]] Result<SymmetricKey> read_key_file(const std::filesystem::path& path,
                                                 const TaggedFormat& format);
[[nodiscard]] tl::unexpected<Error> make_corrupt_file_error(const std::filesystem::path& path,
                                                            const TaggedFormat& format);

}  // namespace roamlink
