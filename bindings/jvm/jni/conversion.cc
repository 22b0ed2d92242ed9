#include "conversion.h"

#include <cstring>

namespace roamlink::jni {
namespace {

/// Exceeds the references that the arguments of one constructor need.
constexpr jint kLocalFrameCapacity = 16;

struct Runtime {
  JavaVM* machine;
  Method encode_text;
  Method decode_text;
};

Runtime& get_runtime() {
  static Runtime runtime{};
  return runtime;
}

jclass find_class(const char* class_name) {
  const LocalFrame frame;
  jclass local_reference = get_environment().FindClass(class_name);
  check_exception();
  return static_cast<jclass>(get_environment().NewGlobalRef(local_reference));
}

jobject call_static_method(const Method& method, jobject argument) {
  jobject result = get_environment().CallStaticObjectMethod(method.owner, method.id, argument);
  check_exception();
  return result;
}

jsize get_array_length(jobject array) {
  return get_environment().GetArrayLength(static_cast<jarray>(array));
}

}  // namespace

void initialize_conversion(JavaVM* machine) {
  Runtime& runtime = get_runtime();
  runtime.machine = machine;
  runtime.encode_text =
      find_static_method("roamlink/Conversion", "encodeText", "(Ljava/lang/String;)[B");
  runtime.decode_text =
      find_static_method("roamlink/Conversion", "decodeText", "([B)Ljava/lang/String;");
}

JavaVM& get_machine() { return *get_runtime().machine; }

JNIEnv& get_environment() {
  void* environment = nullptr;
  get_machine().GetEnv(&environment, JNI_VERSION_1_6);
  return *static_cast<JNIEnv*>(environment);
}

void check_exception() {
  if (get_environment().ExceptionCheck() == JNI_TRUE) throw PendingException{};
}

void check_status(roamlink_status status) {
  check_exception();  // A visitor may have left one.
  if (status == ROAMLINK_OK) return;
  jobject exception = create_object<"roamlink/RoamlinkException">(static_cast<int>(status),
                                                                  roamlink_get_last_error());
  get_environment().Throw(static_cast<jthrowable>(exception));
  throw PendingException{};
}

Method find_method(const char* class_name, const char* name, const std::string& signature) {
  jclass owner = find_class(class_name);
  const Method method{owner, get_environment().GetMethodID(owner, name, signature.c_str())};
  check_exception();
  return method;
}

Method find_static_method(const char* class_name, const char* name, const char* signature) {
  jclass owner = find_class(class_name);
  const Method method{owner, get_environment().GetStaticMethodID(owner, name, signature)};
  check_exception();
  return method;
}

LocalFrame::LocalFrame() {
  if (get_environment().PushLocalFrame(kLocalFrameCapacity) != JNI_OK) throw PendingException{};
}

LocalFrame::~LocalFrame() {
  if (!is_released_) release(nullptr);
}

jobject LocalFrame::release(jobject object) {
  is_released_ = true;
  return get_environment().PopLocalFrame(object);
}

Text::Text(jobject string) {
  const LocalFrame frame;
  const std::vector<std::uint8_t> bytes =
      Converter<Bytes>::from_java(call_static_method(get_runtime().encode_text, string));
  bytes_.assign(bytes.begin(), bytes.end());
}

TextList::TextList(jobject strings) {
  const jsize count = get_array_length(strings);
  for (jsize index = 0; index < count; ++index) {
    const LocalFrame frame;
    texts_.emplace_back(
        get_environment().GetObjectArrayElement(static_cast<jobjectArray>(strings), index));
  }
  pointers_.assign(texts_.begin(), texts_.end());
}

jobject Converter<const char*>::to_java(const char* value) {
  if (value == nullptr) return nullptr;
  const Bytes bytes(reinterpret_cast<const std::uint8_t*>(value), std::strlen(value));
  return call_static_method(get_runtime().decode_text, Converter<Bytes>::to_java(bytes));
}

std::vector<std::uint8_t> Converter<Bytes>::from_java(jobject value) {
  if (value == nullptr) return {};
  std::vector<std::uint8_t> bytes(get_array_length(value));
  get_environment().GetByteArrayRegion(static_cast<jbyteArray>(value), 0, bytes.size(),
                                       reinterpret_cast<jbyte*>(bytes.data()));
  check_exception();
  return bytes;
}

jobject Converter<Bytes>::to_java(Bytes value) {
  jbyteArray array = get_environment().NewByteArray(value.size());
  check_exception();
  get_environment().SetByteArrayRegion(array, 0, value.size(),
                                       reinterpret_cast<const jbyte*>(value.data()));
  check_exception();
  return array;
}

std::vector<int> Converter<std::span<const int>>::from_java(jobject value) {
  std::vector<int> elements(get_array_length(value));
  get_environment().GetIntArrayRegion(static_cast<jintArray>(value), 0, elements.size(),
                                      elements.data());
  check_exception();
  return elements;
}

}  // namespace roamlink::jni
