#include "transfer/spool_reader.h"

#include <fmt/format.h>

#include <algorithm>

namespace roamlink {
namespace {

/// The hashes of 16 GiB take 4 MiB.
constexpr std::uint64_t kBlockSize = 64 << 10;

tl::unexpected<Error> make_damage_error(std::uint64_t end) {
  return make_error(ErrorCode::kCorruptData,
                    fmt::format("the stored bytes below offset {} differ from their hash", end));
}

}  // namespace

Result<Bytes> SpoolReader::read(File& file, const PrefixDigest& stored, std::uint64_t offset,
                                std::size_t size) {
  if (offset + size > hasher_.get_size()) {
    if (auto hashed = hash_blocks(file, stored); !hashed) {
      *this = {};
      return tl::unexpected(hashed.error());
    }
  }
  Bytes data;
  Bytes block;
  while (data.size() < size) {
    const std::uint64_t position = offset + data.size();
    const std::uint64_t begin = position / kBlockSize * kBlockSize;
    block.resize(std::min(kBlockSize, hasher_.get_size() - begin));
    if (auto read = read_exactly(file, begin, block); !read) return tl::unexpected(read.error());
    if (compute_content_hash(block) != block_hashes_[begin / kBlockSize]) {
      return make_damage_error(begin + block.size());
    }
    const ByteView rest = ByteView(block).subspan(position - begin);
    const ByteView part = rest.first(std::min(rest.size(), size - data.size()));
    data.insert(data.end(), part.begin(), part.end());
  }
  return data;
}

Result<void> SpoolReader::hash_blocks(File& file, const PrefixDigest& stored) {
  Bytes buffer;
  while (hasher_.get_size() < stored.size) {
    const std::uint64_t offset = hasher_.get_size();
    if (offset % kBlockSize == 0) {
      last_block_hasher_ = {};
      block_hashes_.emplace_back();
    }
    buffer.resize(std::min(kBlockSize - offset % kBlockSize, stored.size - offset));
    if (auto read = read_exactly(file, offset, buffer); !read) return read;
    hasher_.append(buffer);
    last_block_hasher_.append(buffer);
    block_hashes_.back() = last_block_hasher_.get_digest().hash;
  }
  if (hasher_.get_digest() != stored) return make_damage_error(stored.size);
  return {};
}

}  // namespace roamlink
