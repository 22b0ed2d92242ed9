#include "base/ids.h"
#include "c_api/boundary.h"

using namespace roamlink;         // NOLINT(google-build-using-namespace): C functions are global.
using namespace roamlink::c_api;  // NOLINT(google-build-using-namespace)

namespace {

template <typename Function>
roamlink_status use_transfer(roamlink_endpoint* endpoint, uint64_t transfer,
                             const Function& function) {
  return use_endpoint(
      endpoint, [&](Endpoint& self) { return function(self.get_transfer(TransferId{transfer})); });
}

/// Stores the id of the Transfer that `start` returns.
template <typename Function>
roamlink_status start_transfer(roamlink_endpoint* endpoint, uint64_t* transfer,
                               const Function& start) {
  return use_endpoint(endpoint, [&](Endpoint& self) {
    require_pointer(transfer, "transfer");
    return start(self).map(
        [&](const Transfer& started) { *transfer = to_underlying(started.get_id()); });
  });
}

}  // namespace

roamlink_status roamlink_send_file(roamlink_endpoint* endpoint, const char* peer, const char* path,
                                   const char* name, uint64_t* transfer) {
  return start_transfer(endpoint, transfer, [&](Endpoint& self) {
    return self.send_file(require_pointer(peer, "peer"), require_pointer(path, "path"),
                          {.name = to_string_or_empty(name)});
  });
}

roamlink_status roamlink_sync_transfers(roamlink_endpoint* endpoint) {
  return use_endpoint(endpoint, std::mem_fn(&Endpoint::sync_transfers));
}

roamlink_status roamlink_cancel_transfer(roamlink_endpoint* endpoint, uint64_t transfer) {
  return use_transfer(endpoint, transfer, std::mem_fn(&Transfer::cancel));
}

roamlink_status roamlink_confirm_transfer(roamlink_endpoint* endpoint, uint64_t transfer) {
  return use_transfer(endpoint, transfer, std::mem_fn(&Transfer::confirm));
}

roamlink_status roamlink_open_stream(roamlink_endpoint* endpoint, const char* peer,
                                     const char* name, uint64_t* transfer) {
  return start_transfer(endpoint, transfer, [&](Endpoint& self) {
    return self.open_stream(require_pointer(peer, "peer"), require_pointer(name, "name"));
  });
}

roamlink_status roamlink_write_stream(roamlink_endpoint* endpoint, uint64_t transfer,
                                      uint64_t offset, const void* data, size_t size,
                                      size_t* written_size) {
  return use_transfer(endpoint, transfer, [&](const Transfer& self) {
    require_pointer(written_size, "written_size");
    return self.write_stream(offset, require_array<std::uint8_t>(data, size, "data"))
        .map([&](std::size_t count) { *written_size = count; });
  });
}

roamlink_status roamlink_finish_stream(roamlink_endpoint* endpoint, uint64_t transfer) {
  return use_transfer(endpoint, transfer, std::mem_fn(&Transfer::finish_stream));
}

roamlink_status roamlink_read_stream(roamlink_endpoint* endpoint, uint64_t transfer,
                                     uint64_t offset, size_t max_size) {
  return use_transfer(endpoint, transfer,
                      [&](const Transfer& self) { return self.read_stream(offset, max_size); });
}

roamlink_status roamlink_list_transfers(roamlink_endpoint* endpoint,
                                        void (*visit)(void* context,
                                                      const roamlink_transfer_status* status),
                                        void* context) {
  return use_endpoint(endpoint, [&](Endpoint& self) {
    require_pointer(visit, "visit");
    for (const TransferStatus& status : self.list_transfers()) {
      const std::string direction(to_string(status.direction));
      const std::string state(to_string(status.state));
      const roamlink_transfer_status converted{.transfer = to_underlying(status.id),
                                               .direction = direction.c_str(),
                                               .state = state.c_str(),
                                               .peer = status.peer.c_str(),
                                               .name = status.name.c_str(),
                                               .size_bytes = status.size_bytes,
                                               .acknowledged_bytes = status.acknowledged_bytes,
                                               .bytes_per_second = status.bytes_per_second};
      visit(context, &converted);
    }
    return check_is_open(*endpoint);
  });
}
