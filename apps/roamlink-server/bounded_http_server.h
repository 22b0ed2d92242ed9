#pragma once

#include <httplib.h>

namespace roamlink {

/// Answers one request per connection, and limits its size and its total duration. The library
/// limits only each read.
class BoundedHttpServer final : public httplib::Server {
 public:
  BoundedHttpServer();

 private:
  bool process_and_close_socket(socket_t socket) override;
};

}  // namespace roamlink
