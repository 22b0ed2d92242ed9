#include "callbacks.h"

#include "native_method.h"

namespace roamlink::jni {
namespace {

struct CallbackMethods {
  Method write_log = find_static_method("roamlink/Callbacks", "writeLog", "(ZLjava/lang/String;)V");
  Method bind_socket =
      find_static_method("roamlink/Callbacks", "bindSocket", "(JLjava/lang/String;I)Z");
};

const CallbackMethods& get_methods() {
  static const CallbackMethods methods;
  return methods;
}

/// The first parameter of `attach` is `void**` in the JDK and `JNIEnv**` in the NDK.
template <typename Environment>
bool attach_thread(jint (JavaVM::*attach)(Environment**, void*)) {
  Environment* environment = nullptr;
  return (get_machine().*attach)(&environment, nullptr) == JNI_OK;
}

/// Returns the result of `function`, or false after printing the Java exception that it leaves. A
/// thread of the library is attached only meanwhile, because it must not end in that state.
template <typename Function>
bool run_attached(const Function& function) {
  void* environment = nullptr;
  const bool was_attached = get_machine().GetEnv(&environment, JNI_VERSION_1_6) == JNI_OK;
  if (!was_attached && !attach_thread(&JavaVM::AttachCurrentThreadAsDaemon)) return false;
  const bool result = run_guarded([&] {
    const LocalFrame frame;
    const bool function_result = function(get_environment());
    check_exception();
    return function_result;
  });
  get_environment().ExceptionDescribe();
  if (!was_attached) get_machine().DetachCurrentThread();
  return result;
}

}  // namespace

void initialize_callbacks() { get_methods(); }

void write_log(void* /*context*/, bool is_warning, const char* message) {
  run_attached([&](JNIEnv& environment) {
    const Method& method = get_methods().write_log;
    environment.CallStaticVoidMethod(method.owner, method.id, Converter<bool>::to_java(is_warning),
                                     Converter<const char*>::to_java(message));
    return true;
  });
}

bool bind_socket(void* binder_key, const char* link_name, int socket) {
  return run_attached([&](JNIEnv& environment) {
    const Method& method = get_methods().bind_socket;
    return environment.CallStaticBooleanMethod(
               method.owner, method.id, Converter<void*>::to_java(binder_key),
               Converter<const char*>::to_java(link_name), socket) == JNI_TRUE;
  });
}

}  // namespace roamlink::jni
