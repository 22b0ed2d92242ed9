#include "callbacks.h"
#include "methods.h"
#include "native_method.h"

namespace roamlink::jni {
namespace {

roamlink_endpoint* open_endpoint(const char* state_directory, const char* receive_directory,
                                 std::uint64_t max_transfer_size, bool accepts_streams,
                                 const TextList& allowed_senders, const TextList& refused_senders,
                                 std::uint32_t max_transfers_per_sender,
                                 std::uint64_t max_bytes_per_sender, bool discovers_links,
                                 std::uint16_t port, const TextList& metered_links,
                                 const TextList& excluded_links, bool uses_tcp_fallback,
                                 bool uses_port_mapping, bool forwards_for_neighbors,
                                 bool forwards_files_over_cellular,
                                 std::uint32_t gateway_rate_bits_per_s, void* binder_key) {
  initialize_callbacks();
  const roamlink_endpoint_options options{
      .struct_size = sizeof(options),
      .state_directory = state_directory,
      .receive_directory = receive_directory,
      .max_transfer_size = max_transfer_size,
      .log = write_log,
      .port = port,
      .accepts_streams = accepts_streams,
      .disables_link_discovery = !discovers_links,
      .disables_tcp_fallback = !uses_tcp_fallback,
      .disables_port_mapping = !uses_port_mapping,
      .disables_gateway = !forwards_for_neighbors,
      .gateway_rate_bits_per_s = gateway_rate_bits_per_s,
      .metered_links = metered_links.data(),
      .metered_link_count = metered_links.size(),
      .excluded_links = excluded_links.data(),
      .excluded_link_count = excluded_links.size(),
      .allowed_senders = allowed_senders.data(),
      .allowed_sender_count = allowed_senders.size(),
      .refused_senders = refused_senders.data(),
      .refused_sender_count = refused_senders.size(),
      .max_transfers_per_sender = max_transfers_per_sender,
      .max_bytes_per_sender = max_bytes_per_sender,
      .forwards_files_over_cellular = forwards_files_over_cellular,
      .bind_socket = binder_key != nullptr ? bind_socket : nullptr,
      .bind_socket_context = binder_key};
  roamlink_endpoint* endpoint = nullptr;
  check_status(roamlink_open_endpoint(&options, &endpoint));
  return endpoint;
}

const char* get_device_name(roamlink_endpoint* endpoint) {
  const char* name = nullptr;
  check_status(roamlink_get_device_name(endpoint, &name));
  return name;
}

std::uint8_t add_link(roamlink_endpoint* endpoint, const char* name, const char* kind,
                      const TextList& addresses, std::span<const int> sockets, std::uint16_t mtu,
                      bool is_metered) {
  const roamlink_link_options options{.struct_size = sizeof(options),
                                      .name = name,
                                      .kind = kind,
                                      .addresses = addresses.data(),
                                      .address_count = addresses.size(),
                                      .sockets = sockets.data(),
                                      .socket_count = sockets.size(),
                                      .mtu = mtu,
                                      .is_metered = is_metered};
  std::uint8_t link = 0;
  check_status(roamlink_add_link(endpoint, &options, &link));
  return link;
}

std::uint64_t start_lookup(roamlink_endpoint* endpoint, const char* peer) {
  std::uint64_t lookup = 0;
  check_status(roamlink_start_lookup(endpoint, peer, &lookup));
  return lookup;
}

jobject convert_path(const roamlink_path& path) {
  return create_object<"roamlink/PathStatus">(path.link, path.remote, path.kind, path.role,
                                              path.rtt_us, path.loss_ratio, path.has_lease);
}

List list_paths(roamlink_endpoint* endpoint, const char* peer) {
  return ListBuilder<roamlink_path, convert_path>::collect_elements(roamlink_list_paths, endpoint,
                                                                    peer);
}

}  // namespace

void register_endpoint_methods(jclass owner) {
  register_method<roamlink_get_version>(owner, "getVersion");
  register_method<open_endpoint>(owner, "openEndpoint");
  register_method<roamlink_close_endpoint>(owner, "closeEndpoint");
  register_method<roamlink_free_endpoint>(owner, "freeEndpoint");
  register_method<get_device_name>(owner, "getDeviceName");
  register_method<add_link>(owner, "addLink");
  register_method<roamlink_remove_link>(owner, "removeLink");
  register_method<roamlink_add_peer_candidate>(owner, "addPeerCandidate");
  register_method<roamlink_set_time_reference>(owner, "setTimeReference");
  register_method<start_lookup>(owner, "startLookup");
  register_method<list_paths>(owner, "listPaths");
}

}  // namespace roamlink::jni

// NOLINTNEXTLINE(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
JNIEXPORT jint JNI_OnLoad(JavaVM* machine, void* /*reserved*/) {
  namespace jni = roamlink::jni;
  return jni::load_library(machine, "roamlink/Native",
                           {jni::register_endpoint_methods, jni::register_call_methods,
                            jni::register_transfer_methods, jni::register_event_methods});
}
