#include "platform/control/control_socket.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>

namespace roamlink {
namespace {

constexpr std::string_view kSocketName = "control.sock";

/// Calls `operation` (bind or connect) with the socket's address. Returns false and sets errno on
/// failure.
bool apply_address(int (*operation)(int, const sockaddr*, socklen_t), int descriptor,
                   const std::filesystem::path& state_directory) {
  sockaddr_un address{.sun_family = AF_UNIX};
  std::string path = state_directory / kSocketName;
  FileDescriptor directory;
  if (path.size() >= sizeof(address.sun_path)) {
    directory = FileDescriptor(open(state_directory.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
    if (directory.get() < 0) {
      return false;
    }
    path = fmt::format("/proc/self/fd/{}/{}", directory.get(), kSocketName);
  }
  path.copy(std::data(address.sun_path), path.size());
  // NOLINTNEXTLINE(*-reinterpret-cast): the socket API requires it.
  return operation(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

FileDescriptor create_socket() {
  return require_descriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket");
}

}  // namespace

Result<FileDescriptor> listen_on_control_socket(const std::filesystem::path& state_directory) {
  remove_control_socket(state_directory);
  FileDescriptor descriptor = create_socket();
  // On Linux, bind gives the file the mode of the descriptor.
  if (fchmod(descriptor.get(), S_IRUSR | S_IWUSR) != 0 ||
      !apply_address(bind, descriptor.get(), state_directory) ||
      listen(descriptor.get(), SOMAXCONN) != 0) {
    const int error_number = errno;
    return make_system_error(
        fmt::format("cannot listen on '{}'", (state_directory / kSocketName).string()),
        error_number);
  }
  return descriptor;
}

Result<FileDescriptor> connect_to_control_socket(const std::filesystem::path& state_directory) {
  FileDescriptor descriptor = create_socket();
  if (apply_address(connect, descriptor.get(), state_directory)) {
    return descriptor;
  }
  const int error_number = errno;
  const bool has_no_listener =
      error_number == ENOENT || error_number == ECONNREFUSED || error_number == ENOTDIR;
  return make_error(
      has_no_listener ? ErrorCode::kUnavailable : ErrorCode::kIo,
      fmt::format("cannot connect to '{}': {}", (state_directory / kSocketName).string(),
                  std::generic_category().message(error_number)));
}

void remove_control_socket(const std::filesystem::path& state_directory) {
  unlink((state_directory / kSocketName).c_str());
}

std::pair<FileDescriptor, FileDescriptor> create_socket_pair() {
  std::array<int, 2> sockets{};
  const int result = socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data());
  return {require_descriptor(result == 0 ? sockets[0] : -1, "socketpair"),
          FileDescriptor(sockets[1])};
}

bool wait_for_descriptor(int descriptor, std::chrono::milliseconds timeout) {
  pollfd request{.fd = descriptor, .events = POLLIN};
  return poll(&request, 1, static_cast<int>(timeout.count())) > 0;
}

}  // namespace roamlink
