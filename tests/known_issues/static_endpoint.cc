// Queues the file argv[2] for bob through a global Endpoint, and returns from main.
// With "close" as argv[1], main closes the Endpoint. Otherwise its destructor does.
#include <optional>
#include <roamlink/roamlink.hpp>
#include <string_view>

namespace {

std::optional<roamlink::Endpoint> endpoint;  // NOLINT(*-non-const-global-variables)

}  // namespace

int main(int argc, char** argv) {
  auto opened = roamlink::Endpoint::open({});
  if (argc != 3 || !opened) return 1;
  endpoint = std::move(*opened);
  if (!endpoint->send_file("bob", argv[2]) || !endpoint->sync_transfers()) return 1;
  if (std::string_view(argv[1]) == "close") endpoint->close();
  return 0;
}
