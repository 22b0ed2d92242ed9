#include "sim/workload/transfer_workload.h"

#include <absl/strings/numbers.h>

#include <bit>
#include <span>

#include "base/overloaded.h"
#include "roamlink/transfer_manager.h"

namespace roamlink::sim {
namespace {

constexpr Duration kResubmitDelay = 1s;
/// The content seed of a transfer is this plus its index.
constexpr std::uint64_t kFirstContentSeed = 0x5eed'0000'0000;

std::string get_source_path(Index transfer) { return fmt::format("/out/{}", transfer); }
std::string get_final_path(Index transfer) {
  return fmt::format("{}/{}", kReceiveDirectory, transfer);
}

}  // namespace

TransferWorkload::TransferWorkload(ApplicationContext& context, VirtualFileSystem& file_system)
    : context_(context), file_system_(file_system) {
  for (const Index index : context.get_phone().transfers) {
    const Transfer& transfer = context.world.transfers[index];
    if (transfer.source == context.phone) {
      file_system_.put_file(get_source_path(index),
                            {kFirstContentSeed + index, transfer.size_bytes});
    } else {
      incoming_.push_back(index);
    }
  }
}

void TransferWorkload::start() {
  received_since_start_.clear();
  for (const Index index : context_.get_phone().transfers) {
    const Transfer& transfer = context_.world.transfers[index];
    if (transfer.source == context_.phone) {
      context_.actions.push({transfer.start, ActionKind::kSendFile, index});
    }
  }
}

void TransferWorkload::send_file(Index transfer, const Instant& now) {
  if (context_.record.transfers[transfer].completion_time != kEndOfTime) return;
  const Index peer = context_.world.transfers[transfer].target;
  const Result<TransferId> id = context_.endpoint->get_transfers().send_file(
      context_.world.phones[peer].name, get_source_path(transfer), {}, now.local);
  context_.add_trace(peer, now.time, "send_file {} {}", transfer, id ? "" : id.error().message);
  if (id) {
    outgoing_[*id] = transfer;
  } else {
    context_.actions.push({now.time + kResubmitDelay, ActionKind::kSendFile, transfer});
  }
}

void TransferWorkload::handle_event(const TransferEvent& event, const Instant& now) {
  TransferManager& transfers = context_.endpoint->get_transfers();
  std::visit(
      Overloaded{
          [&](const TransferStartedEvent& started) { record_start(started, now.time); },
          [&](const TransferProgressEvent& progress) {
            record_acknowledgement(progress.transfer, progress.acknowledged_bytes, now.time);
          },
          [&](const TransferCompletedEvent& completed) {
            record_acknowledgement(completed.transfer, completed.size_bytes, now.time);
            if (const std::optional<Index> index = find_outgoing(completed.transfer)) {
              RunTime& completion_time = context_.record.transfers[*index].completion_time;
              completion_time = std::min(completion_time, now.time);
            }
            std::ignore = transfers.confirm_transfer(completed.transfer, now.local);
          },
          [&](const TransferFailedEvent& failed) {
            context_.add_trace(kNoIndex, now.time, "transfer failed: {}", failed.message);
            if (const std::optional<Index> index = find_outgoing(failed.transfer)) {
              ++context_.record.transfers[*index].failure_count;
              context_.actions.push({now.time + kResubmitDelay, ActionKind::kSendFile, *index});
            }
          },
          [&](const FileReceivedEvent& received) {
            check_received_file(received, now.time);
            std::ignore = transfers.confirm_transfer(received.transfer, now.local);
          },
          [](const auto& /*other*/) {}},
      event);
}

void TransferWorkload::observe_disk(RunTime now, bool is_forced) {
  if (incoming_.empty() || (!is_forced && file_system_.get_sync_count() == observed_sync_count_)) {
    return;
  }
  observed_sync_count_ = file_system_.get_sync_count();
  std::map<Index, std::uint64_t> durable_sizes;
  const std::string directory(kReceiveDirectory);
  for (const std::string& name :
       file_system_.list_directory(directory).value_or(std::vector<std::string>{})) {
    const std::string path = fmt::format("{}/{}", directory, name);
    if (const std::optional<Index> index = identify_file(path)) {
      durable_sizes[*index] =
          std::max(durable_sizes[*index],
                   file_system_.get_durable_matching_size(path, kFirstContentSeed + *index));
    }
  }
  for (const Index index : incoming_) {
    std::vector<ByteCountSample>& samples = context_.record.transfers[index].durable;
    const std::uint64_t size = durable_sizes[index];
    if (size != (samples.empty() ? 0 : samples.back().byte_count)) samples.push_back({now, size});
  }
}

std::optional<Index> TransferWorkload::find_outgoing(TransferId id) const {
  const auto entry = outgoing_.find(id);
  return entry == outgoing_.end() ? std::nullopt : std::optional(entry->second);
}

std::optional<Index> TransferWorkload::identify_file(const std::string& path) const {
  Index index = 0;
  if (absl::SimpleAtoi(path.substr(kReceiveDirectory.size() + 1), &index)) {
    return std::ranges::binary_search(incoming_, index) ? std::optional(index) : std::nullopt;
  }
  // Content starts with its seed. A file shorter than the seed holds a prefix of it.
  const VirtualFileSystem::Node* node = file_system_.find_node(path);
  using SeedBytes = std::array<std::uint8_t, sizeof(std::uint64_t)>;
  SeedBytes prefix{};
  const std::size_t prefix_size = node == nullptr ? 0 : node->content.read(0, prefix);
  if (prefix_size == 0) return std::nullopt;
  const auto match = std::ranges::find_if(incoming_, [&](Index candidate) {
    const auto seed = std::bit_cast<SeedBytes>(kFirstContentSeed + candidate);
    return std::ranges::equal(std::span(seed).first(prefix_size),
                              std::span(prefix).first(prefix_size));
  });
  return match == incoming_.end() ? std::nullopt : std::optional(*match);
}

void TransferWorkload::record_start(const TransferStartedEvent& event, RunTime now) {
  const std::optional<Index> index = find_outgoing(event.transfer);
  if (!index) return;
  const Index peer = context_.world.transfers[*index].target;
  context_.add_trace(peer, now, "transfer {} started at offset {}", *index, event.offset_bytes);
  const std::vector<ByteCountSample>& samples = context_.record.transfers[*index].acknowledged;
  if (!samples.empty() && event.offset_bytes < samples.back().byte_count) {
    context_.add_violation(Check::kTransferRestarted, now, peer,
                           fmt::format("transfer {} started at offset {} after {} was acknowledged",
                                       *index, event.offset_bytes, samples.back().byte_count));
  }
  record_acknowledgement(event.transfer, event.offset_bytes, now);
}

void TransferWorkload::record_acknowledgement(TransferId id, std::uint64_t byte_count,
                                              RunTime now) {
  if (const std::optional<Index> index = find_outgoing(id)) {
    context_.record.transfers[*index].acknowledged.push_back({now, byte_count});
  }
}

void TransferWorkload::check_received_file(const FileReceivedEvent& event, RunTime now) {
  const std::optional<Index> index = identify_file(event.path);
  if (!index) {
    context_.add_violation(Check::kWrongFile, now, kNoIndex,
                           fmt::format("nobody sent {} to this phone", event.path));
    return;
  }
  const Transfer& transfer = context_.world.transfers[*index];
  const VirtualFileSystem::Node* node = file_system_.find_node(event.path);
  const std::uint64_t matching_size =
      file_system_.get_durable_matching_size(event.path, kFirstContentSeed + *index);
  if (node == nullptr || node->content.get_size() != transfer.size_bytes ||
      matching_size != transfer.size_bytes) {
    context_.add_violation(Check::kWrongFile, now, transfer.source,
                           fmt::format("{} has {} correct, durable bytes; expected {}", event.path,
                                       matching_size, transfer.size_bytes));
  }
  // After a restart the event may repeat, for the same file.
  if (event.path != get_final_path(*index) || !received_since_start_.insert(*index).second) {
    context_.add_violation(
        Check::kDuplicateFile, now, transfer.source,
        fmt::format("transfer {} was delivered again as {}", *index, event.path));
  }
  context_.add_trace(transfer.source, now, "file {} received", *index);
  RunTime& receive_time = context_.record.transfers[*index].receive_time;
  receive_time = std::min(receive_time, now);
}

}  // namespace roamlink::sim
