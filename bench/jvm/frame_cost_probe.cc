// The native part of FrameCostProbe.java.
#include <chrono>

#include "native_method.h"

namespace roamlink::jni {
namespace {

/// The C form of FrameCostProbe.measureBindingNs.
std::int64_t measure_c_api_ns(roamlink_endpoint* sender, std::uint64_t outgoing,
                              roamlink_endpoint* receiver, std::uint64_t incoming) {
  const std::array<std::uint8_t, 80> payload{};
  roamlink_frame frame{.struct_size = sizeof(frame)};
  const auto start_time = std::chrono::steady_clock::now();
  const roamlink_event* event = nullptr;
  const bool has_frame = roamlink_wait_event(receiver, 0, &event) == ROAMLINK_OK &&
                         roamlink_receive_frame(receiver, incoming, 0, &frame) == ROAMLINK_OK;
  roamlink_free_event(event);
  const roamlink_status status =
      roamlink_send_frame(sender, outgoing, payload.data(), payload.size(), 0, false);
  const std::chrono::nanoseconds cost = std::chrono::steady_clock::now() - start_time;
  check_status(status);
  return has_frame ? cost.count() : -1;
}

void register_probe_methods(jclass owner) {
  register_method<measure_c_api_ns>(owner, "measureCApiNs");
}

}  // namespace
}  // namespace roamlink::jni

// NOLINTNEXTLINE(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
JNIEXPORT jint JNI_OnLoad(JavaVM* machine, void* /*reserved*/) {
  return roamlink::jni::load_library(machine, "roamlink/FrameCostProbe",
                                     {roamlink::jni::register_probe_methods});
}
