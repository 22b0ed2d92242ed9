#include "roamlink/transfer.h"

#include "platform/driver/endpoint_driver.h"
#include "roamlink/transfer_manager.h"

namespace roamlink {
namespace {

template <typename Method, typename... Arguments>
auto call_manager(EndpointDriver& driver, Method method, Arguments... arguments) {
  return driver.get_core().update_core([&](EndpointCore& core, TimePoint now) {
    return (core.get_transfers().*method)(arguments..., now);
  });
}

}  // namespace

Result<TransferStatus> Transfer::get_status() const {
  return call_manager(*driver_, &TransferManager::get_transfer_status, id_);
}

Result<void> Transfer::cancel() const {
  return call_manager(*driver_, &TransferManager::cancel_transfer, id_);
}

Result<void> Transfer::confirm() const {
  return call_manager(*driver_, &TransferManager::confirm_transfer, id_);
}

Result<std::size_t> Transfer::write_stream(std::uint64_t offset, ByteView data) const {
  return call_manager(*driver_, &TransferManager::write_stream, id_, offset, data);
}

Result<void> Transfer::finish_stream() const {
  return call_manager(*driver_, &TransferManager::finish_stream, id_);
}

Result<void> Transfer::read_stream(std::uint64_t offset, std::size_t max_size) const {
  return call_manager(*driver_, &TransferManager::read_stream, id_, offset, max_size);
}

}  // namespace roamlink
