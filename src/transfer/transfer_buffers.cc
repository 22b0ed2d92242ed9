#include "transfer/transfer_buffers.h"

#include <algorithm>
#include <cassert>

namespace roamlink {
namespace {

constexpr std::uint64_t kMinReadSize = 32 << 10;
constexpr std::uint64_t kMaxReadSize = 512 << 10;
constexpr std::uint64_t kMaxReadAhead = 2 << 20;
constexpr std::uint64_t kReceiveBlockSize = 64 << 10;
/// More than every second full packet of a window.
constexpr std::size_t kMaxFragmentCount = 8192;

}  // namespace

void SendBuffer::append(SharedBytes data) {
  if (data.view.empty()) return;
  read_offset_ += data.view.size();
  chunks_.emplace(read_offset_, std::move(data));
}

void SendBuffer::acknowledge(std::uint64_t offset) {
  assert(offset <= get_sent_offset());
  acknowledged_offset_ = std::max(acknowledged_offset_, offset);
  chunks_.erase(chunks_.begin(), chunks_.upper_bound(offset));
  lost_ranges_.erase_below(offset);
}

void SendBuffer::mark_lost(IntegerRange range) {
  lost_ranges_.insert({std::max(range.begin, acknowledged_offset_), range.end});
}

SendBuffer::Segment SendBuffer::take_segment(std::size_t max_size, std::uint64_t limit) {
  const bool is_retransmission = !lost_ranges_.is_empty();
  const IntegerRange range = is_retransmission
                                 ? lost_ranges_.get_first()
                                 : IntegerRange{sent_offset_, std::min(read_offset_, limit)};
  if (range.begin >= range.end) return {};
  const auto& [chunk_end, chunk] = *chunks_.upper_bound(range.begin);
  const std::uint64_t end = std::min({range.end, chunk_end, range.begin + max_size});
  if (is_retransmission) lost_ranges_.erase_below(end);
  sent_offset_ = std::max(sent_offset_, end);
  return {range.begin, chunk.view.last(chunk_end - range.begin).first(end - range.begin)};
}

std::size_t SendBuffer::get_read_size(std::uint64_t limit) const {
  const std::uint64_t read_ahead =
      std::clamp(sent_offset_ - acknowledged_offset_, kMinReadSize, kMaxReadAhead);
  const std::uint64_t end = std::min(limit, acknowledged_offset_ + kMaxTransferWindow);
  if (read_offset_ - sent_offset_ >= read_ahead || read_offset_ >= end) return 0;
  return std::min({read_ahead, kMaxReadSize, end - read_offset_});
}

bool ReceiveBuffer::insert(std::uint64_t offset, ByteView data) {
  const std::uint64_t end = offset + data.size();
  if (end <= contiguous_offset_) return true;
  if (offset > contiguous_offset_ && later_ranges_.get_ranges().size() >= kMaxFragmentCount) {
    return false;
  }
  // A storage task may be reading the bytes below `contiguous_offset_`.
  for (std::uint64_t position = std::max(offset, contiguous_offset_); position < end;) {
    SharedBuffer& block = blocks_[position / kReceiveBlockSize];
    if (!block) block = allocate_shared_bytes(kReceiveBlockSize);
    const std::uint64_t block_offset = position % kReceiveBlockSize;
    const std::uint64_t size = std::min(end - position, kReceiveBlockSize - block_offset);
    std::ranges::copy(data.subspan(position - offset, size), block.get() + block_offset);
    position += size;
  }
  if (offset > contiguous_offset_) {
    later_ranges_.insert({offset, end});
    return true;
  }
  contiguous_offset_ = end;
  while (!later_ranges_.is_empty() && later_ranges_.get_first().begin <= contiguous_offset_) {
    contiguous_offset_ = std::max(contiguous_offset_, later_ranges_.get_first().end);
    later_ranges_.erase_below(contiguous_offset_);
  }
  return true;
}

std::vector<SharedBytes> ReceiveBuffer::take_contiguous() {
  std::vector<SharedBytes> parts;
  while (taken_offset_ < contiguous_offset_) {
    const SharedBuffer& block = blocks_.begin()->second;
    const std::uint64_t block_offset = taken_offset_ % kReceiveBlockSize;
    const std::uint64_t size = std::min(get_contiguous_size(), kReceiveBlockSize - block_offset);
    parts.push_back({block, ByteView(block.get() + block_offset, size)});
    taken_offset_ += size;
    if (block_offset + size == kReceiveBlockSize) blocks_.erase(blocks_.begin());
  }
  return parts;
}

}  // namespace roamlink
