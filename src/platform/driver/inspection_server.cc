#include "platform/driver/inspection_server.h"

#include <sys/socket.h>

#include "base/time_util.h"
#include "platform/control/control_socket.h"
#include "platform/driver/inspection_handler.h"
#include "platform/io/clock.h"

namespace roamlink {
namespace {

constexpr Duration kAcceptRetryInterval = 1s;

}  // namespace

InspectionServer::InspectionServer(EndpointDriver& driver, std::filesystem::path state_directory,
                                   FileDescriptor listener)
    : driver_(driver),
      state_directory_(std::move(state_directory)),
      listener_(std::move(listener)),
      watcher_(loop_, listener_.get(), [this] { accept_client(); }),
      retry_timer_(loop_,
                   [this] { watcher_.set_interest(/*is_reading=*/true, /*is_writing=*/false); }),
      thread_(std::in_place, loop_, "roamlink-status") {
  listener_.set_close_on_fork();
}

InspectionServer::~InspectionServer() {
  thread_.reset();
  remove_control_socket(state_directory_);
}

void InspectionServer::accept_client() {
  if (clients_.size() >= kMaxClientCount) {
    watcher_.set_interest(/*is_reading=*/false, /*is_writing=*/false);
    return;
  }
  FileDescriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
  if (!socket.is_valid() && (errno == EMFILE || errno == ENFILE)) {
    watcher_.set_interest(/*is_reading=*/false, /*is_writing=*/false);
    retry_timer_.set_deadline(read_clock() + kAcceptRetryInterval);
  }
  if (!socket.is_valid()) return;
  socket.set_close_on_fork();
  const int key = socket.get();
  const auto remove_client = [this, key] {
    watcher_.set_interest(/*is_reading=*/true, /*is_writing=*/false);
    clients_.erase(key);
  };
  clients_[key] =
      std::make_shared<InspectionHandler>(driver_, loop_, loop_, std::move(socket), remove_client);
}

}  // namespace roamlink
