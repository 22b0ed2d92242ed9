// Calls bob from a global object, whose destructor sends the last frame.
// With "destroy" as argv[1], main destroys that object. Otherwise `exit` does.
#include <optional>
#include <roamlink/roamlink.hpp>
#include <string_view>
#include <thread>

namespace {

struct Telephone {
  ~Telephone() { send_frame(/*ends_talkspurt=*/true); }

  void send_frame(bool ends_talkspurt) const {
    (void)call->send_frame(roamlink::Bytes(roamlink::kMaxFrameSize), {ends_talkspurt});
  }

  roamlink::Result<roamlink::Endpoint> endpoint = roamlink::Endpoint::open({});
  roamlink::Result<roamlink::Call> call = endpoint.value().open_call("bob");
};

std::optional<Telephone> telephone;  // NOLINT(*-non-const-global-variables)

}  // namespace

int main(int argc, char** argv) {
  telephone.emplace();
  for (int index = 0; index < 50; ++index) {
    telephone->send_frame(/*ends_talkspurt=*/false);
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  if (argc == 2 && std::string_view(argv[1]) == "destroy") telephone.reset();
  return 0;
}
