// Each function registers a part of the methods of roamlink.Native.
#pragma once

#include <jni.h>

namespace roamlink::jni {

void register_endpoint_methods(jclass owner);
void register_call_methods(jclass owner);
void register_transfer_methods(jclass owner);
void register_event_methods(jclass owner);

}  // namespace roamlink::jni
