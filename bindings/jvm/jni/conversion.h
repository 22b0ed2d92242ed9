// Converts values and errors between C and Java. The JNI signatures derive from the C++ types, so
// the JVM rejects a mismatch with the Java declaration when it resolves the member.
#pragma once

#include <jni.h>

#include <algorithm>
#include <array>
#include <concepts>
#include <cstdint>
#include <span>
#include <string>
#include <type_traits>
#include <vector>

#include "roamlink/roamlink.h"

namespace roamlink::jni {

/// Unwinds a native method while a Java exception is pending.
struct PendingException {};

/// Must precede every other function, in JNI_OnLoad.
void initialize_conversion(JavaVM* machine);
JavaVM& get_machine();
/// Precondition: this thread is attached to the JVM.
JNIEnv& get_environment();
/// Throws PendingException if a Java exception is pending.
void check_exception();
/// Raises a RoamlinkException unless `status` is ROAMLINK_OK.
void check_status(roamlink_status status);

/// A method or a constructor. It keeps its class loaded.
struct Method {
  jclass owner;
  jmethodID id;
};
Method find_method(const char* class_name, const char* name, const std::string& signature);
Method find_static_method(const char* class_name, const char* name, const char* signature);

/// Deletes the local references that are created in its lifetime.
class LocalFrame {
 public:
  LocalFrame();
  LocalFrame(const LocalFrame&) = delete;
  LocalFrame& operator=(const LocalFrame&) = delete;
  ~LocalFrame();
  /// Ends the frame, and returns a reference to `object` in the enclosing one.
  jobject release(jobject object);

 private:
  bool is_released_ = false;
};

/// A string literal as a template argument.
template <std::size_t kSize>
struct ClassName {
  // NOLINTNEXTLINE(google-explicit-constructor)
  constexpr ClassName(const char (&literal)[kSize]) { std::ranges::copy(literal, text.begin()); }
  std::array<char, kSize> text{};
};

/// A local reference to an instance of `kName` or of a subclass, or null.
template <ClassName kName>
struct Object {
  jobject reference = nullptr;
};

/// The UTF-8 form of a Java string. JNI's own functions give modified UTF-8.
class Text {
 public:
  explicit Text(jobject string);
  operator const char*() const { return bytes_.c_str(); }  // NOLINT(google-explicit-constructor)

 private:
  std::string bytes_;
};

/// The UTF-8 form of a `String[]`.
class TextList {
 public:
  explicit TextList(jobject strings);
  TextList(const TextList&) = delete;
  TextList& operator=(const TextList&) = delete;
  ~TextList() = default;
  [[nodiscard]] const char* const* data() const { return pointers_.data(); }
  [[nodiscard]] std::size_t size() const { return pointers_.size(); }

 private:
  std::vector<Text> texts_;
  std::vector<const char*> pointers_;
};

using Bytes = std::span<const std::uint8_t>;

/// Has `JavaType`, `get_signature`, and one or both of `from_java` and `to_java`.
template <typename Type>
struct Converter;

template <typename Type, typename Java, char kSignature>
struct PrimitiveConverter {
  using JavaType = Java;
  static std::string get_signature() { return {kSignature}; }
  static Type from_java(Java value) { return static_cast<Type>(value); }
  static Java to_java(Type value) { return static_cast<Java>(value); }
};

template <std::integral Type>
struct Converter<Type>
    : std::conditional_t<sizeof(Type) == sizeof(jlong), PrimitiveConverter<Type, jlong, 'J'>,
                         PrimitiveConverter<Type, jint, 'I'>> {};
template <>
struct Converter<bool> : PrimitiveConverter<bool, jboolean, 'Z'> {};
template <>
struct Converter<double> : PrimitiveConverter<double, jdouble, 'D'> {};

template <>
struct Converter<void> {
  using JavaType = void;
  static std::string get_signature() { return "V"; }
};

/// A failure becomes an exception.
template <>
struct Converter<roamlink_status> : Converter<void> {
  static void to_java(roamlink_status status) { check_status(status); }
};

/// A handle of the C API.
template <typename Type>
struct Converter<Type*> {
  using JavaType = jlong;
  static std::string get_signature() { return "J"; }
  static Type* from_java(jlong value) {
    return reinterpret_cast<Type*>(value);  // NOLINT(performance-no-int-to-ptr)
  }
  static jlong to_java(Type* value) { return reinterpret_cast<jlong>(value); }
};

template <ClassName kSignature>
struct ReferenceConverter {
  using JavaType = jobject;
  static std::string get_signature() { return kSignature.text.data(); }
};

template <>
struct Converter<const char*> : ReferenceConverter<"Ljava/lang/String;"> {
  static Text from_java(jobject value) { return Text(value); }
  static jobject to_java(const char* value);
};

template <>
struct Converter<const TextList&> : ReferenceConverter<"[Ljava/lang/String;"> {
  static TextList from_java(jobject value) { return TextList(value); }
};

template <>
struct Converter<Bytes> : ReferenceConverter<"[B"> {
  static std::vector<std::uint8_t> from_java(jobject value);
  static jobject to_java(Bytes value);
};

template <>
struct Converter<std::span<const int>> : ReferenceConverter<"[I"> {
  static std::vector<int> from_java(jobject value);
};

template <>
struct Converter<jshortArray> : ReferenceConverter<"[S"> {
  static jshortArray from_java(jobject value) { return static_cast<jshortArray>(value); }
};

template <ClassName kName>
struct Converter<Object<kName>> {
  using JavaType = jobject;
  static std::string get_signature() { return std::string("L") + kName.text.data() + ";"; }
  static Object<kName> from_java(jobject value) { return {value}; }
  static jobject to_java(Object<kName> value) { return value.reference; }
};

template <typename Result, typename... Parameters>
std::string get_method_signature() {
  std::string signature = "(";
  ((signature += Converter<Parameters>::get_signature()), ...);
  return signature + ")" + Converter<Result>::get_signature();
}

/// Calls the constructor of `kName` whose parameters have the types of `arguments`.
template <ClassName kName, typename... Arguments>
jobject create_object(Arguments... arguments) {
  static const Method constructor =
      find_method(kName.text.data(), "<init>", get_method_signature<void, Arguments...>());
  LocalFrame frame;
  jobject object = get_environment().NewObject(constructor.owner, constructor.id,
                                               Converter<Arguments>::to_java(arguments)...);
  check_exception();
  return frame.release(object);
}

}  // namespace roamlink::jni
