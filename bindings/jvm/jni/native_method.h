// Turns C and C++ functions into static native methods.
#pragma once

#include <exception>
#include <initializer_list>

#include "conversion.h"

namespace roamlink::jni {

/// Returns the result of `function`. If it throws, returns zero with a Java exception pending.
template <typename Function>
auto run_guarded(const Function& function) noexcept {
  try {
    return function();
  } catch (const PendingException&) {  // NOLINT(bugprone-empty-catch)
  } catch (const std::exception& error) {
    JNIEnv& environment = get_environment();
    if (jclass error_class = environment.FindClass("java/lang/InternalError")) {
      environment.ThrowNew(error_class, error.what());
    }
  }
  return std::invoke_result_t<Function>();
}

template <auto kFunction>
struct NativeMethod;

template <typename Result, typename... Parameters, Result (*kFunction)(Parameters...)>
struct NativeMethod<kFunction> {
  static std::string get_signature() { return get_method_signature<Result, Parameters...>(); }

  static typename Converter<Result>::JavaType JNICALL
  invoke(JNIEnv* /*environment*/, jclass /*owner*/,
         typename Converter<Parameters>::JavaType... arguments) {
    return run_guarded([&] {
      const auto call = [&] { return kFunction(Converter<Parameters>::from_java(arguments)...); };
      if constexpr (std::is_void_v<Result>) {
        call();
      } else {
        return Converter<Result>::to_java(call());
      }
    });
  }
};

/// Implements the static native method `name` of `owner` with `kFunction`.
template <auto kFunction>
void register_method(jclass owner, const char* name) {
  std::string signature = NativeMethod<kFunction>::get_signature();
  const JNINativeMethod method{const_cast<char*>(name), signature.data(),
                               reinterpret_cast<void*>(&NativeMethod<kFunction>::invoke)};
  get_environment().RegisterNatives(owner, &method, 1);
  check_exception();
}

/// The body of JNI_OnLoad: calls each of `registrations` with the class `class_name`.
inline jint load_library(JavaVM* machine, const char* class_name,
                         std::initializer_list<void (*)(jclass)> registrations) {
  run_guarded([&] {
    initialize_conversion(machine);
    jclass owner = get_environment().FindClass(class_name);
    check_exception();
    for (const auto register_methods : registrations) register_methods(owner);
  });
  return JNI_VERSION_1_6;  // System.loadLibrary throws a pending exception.
}

using List = Object<"java/util/ArrayList">;

/// Builds a Java list of what `kConvert` returns for each `Element`.
template <typename Element, jobject (*kConvert)(const Element&)>
class ListBuilder {
 public:
  /// A visitor of the C API, whose `context` is a ListBuilder.
  static void add_element(void* context, const Element* element) {
    run_guarded([&] {
      check_exception();
      static const Method add = find_method("java/util/ArrayList", "add", "(Ljava/lang/Object;)Z");
      const LocalFrame frame;
      get_environment().CallBooleanMethod(static_cast<ListBuilder*>(context)->list_.reference,
                                          add.id, kConvert(*element));
      check_exception();
    });
  }

  /// Calls the C function `list` with `arguments`, a visitor and its context.
  template <typename Function, typename... Arguments>
  static List collect_elements(Function list, Arguments... arguments) {
    ListBuilder builder;
    check_status(list(arguments..., add_element, &builder));
    return builder.list_;
  }

 private:
  List list_{create_object<"java/util/ArrayList">()};
};

}  // namespace roamlink::jni
