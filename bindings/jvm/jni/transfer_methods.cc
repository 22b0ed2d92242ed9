#include "methods.h"
#include "native_method.h"

namespace roamlink::jni {
namespace {

std::uint64_t send_file(roamlink_endpoint* endpoint, const char* peer, const char* path,
                        const char* name) {
  std::uint64_t transfer = 0;
  check_status(roamlink_send_file(endpoint, peer, path, name, &transfer));
  return transfer;
}

std::uint64_t open_stream(roamlink_endpoint* endpoint, const char* peer, const char* name) {
  std::uint64_t transfer = 0;
  check_status(roamlink_open_stream(endpoint, peer, name, &transfer));
  return transfer;
}

int write_stream(roamlink_endpoint* endpoint, std::uint64_t transfer, std::uint64_t offset,
                 Bytes data) {
  std::size_t written_size = 0;
  check_status(
      roamlink_write_stream(endpoint, transfer, offset, data.data(), data.size(), &written_size));
  return static_cast<int>(written_size);
}

/// Gives `max_size` a width that does not depend on the platform.
roamlink_status read_stream(roamlink_endpoint* endpoint, std::uint64_t transfer,
                            std::uint64_t offset, std::uint32_t max_size) {
  return roamlink_read_stream(endpoint, transfer, offset, max_size);
}

jobject convert_status(const roamlink_transfer_status& status) {
  return create_object<"roamlink/TransferStatus">(
      status.transfer, status.direction, status.state, status.peer, status.name, status.size_bytes,
      status.acknowledged_bytes, status.bytes_per_second);
}

List list_transfers(roamlink_endpoint* endpoint) {
  return ListBuilder<roamlink_transfer_status, convert_status>::collect_elements(
      roamlink_list_transfers, endpoint);
}

}  // namespace

void register_transfer_methods(jclass owner) {
  register_method<send_file>(owner, "sendFile");
  register_method<roamlink_sync_transfers>(owner, "syncTransfers");
  register_method<roamlink_cancel_transfer>(owner, "cancelTransfer");
  register_method<roamlink_confirm_transfer>(owner, "confirmTransfer");
  register_method<open_stream>(owner, "openStream");
  register_method<write_stream>(owner, "writeStream");
  register_method<roamlink_finish_stream>(owner, "finishStream");
  register_method<read_stream>(owner, "readStream");
  register_method<list_transfers>(owner, "listTransfers");
}

}  // namespace roamlink::jni
