// The callbacks of the C API, which call roamlink.Callbacks. Any thread may run them.
#pragma once

namespace roamlink::jni {

/// Must precede the callbacks, on a Java thread: only that finds the application's classes.
void initialize_callbacks();
void write_log(void* context, bool is_warning, const char* message);
/// `binder_key` is a result of Callbacks.addBinder.
bool bind_socket(void* binder_key, const char* link_name, int socket);

}  // namespace roamlink::jni
