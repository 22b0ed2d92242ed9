// The methods of roamlink.NativeAudio, in a library of their own because the audio is optional.
#include "native_method.h"
#include "roamlink/roamlink_audio.h"

namespace roamlink::jni {
namespace {

roamlink_audio_session* create_session(roamlink_endpoint* endpoint, std::uint32_t sample_rate) {
  const roamlink_audio_options options{.struct_size = sizeof(options), .sample_rate = sample_rate};
  roamlink_audio_session* session = nullptr;
  check_status(roamlink_create_audio_session(endpoint, &options, &session));
  return session;
}

/// Copies the samples, because a pinned array would delay garbage collection while this blocks.
roamlink_status write_samples(roamlink_audio_session* session, jshortArray source, int offset,
                              int count) {
  std::vector<std::int16_t> samples(count);
  get_environment().GetShortArrayRegion(source, offset, count, samples.data());
  check_exception();
  return roamlink_write_samples(session, samples.data(), samples.size());
}

void read_samples(roamlink_audio_session* session, jshortArray destination, int offset, int count) {
  std::vector<std::int16_t> samples(count);
  check_status(roamlink_read_samples(session, samples.data(), samples.size()));
  get_environment().SetShortArrayRegion(destination, offset, count, samples.data());
}

jobject convert_speaker(const roamlink_speaker& speaker) {
  return create_object<"roamlink/Speaker">(speaker.call, speaker.name);
}

List list_speakers(roamlink_audio_session* session) {
  return ListBuilder<roamlink_speaker, convert_speaker>::collect_elements(roamlink_list_speakers,
                                                                          session);
}

void register_audio_methods(jclass owner) {
  register_method<create_session>(owner, "createSession");
  register_method<roamlink_free_audio_session>(owner, "freeSession");
  register_method<roamlink_add_audio_call>(owner, "addCall");
  register_method<roamlink_remove_audio_call>(owner, "removeCall");
  register_method<write_samples>(owner, "writeSamples");
  register_method<roamlink_end_talkspurt>(owner, "endTalkspurt");
  register_method<read_samples>(owner, "readSamples");
  register_method<list_speakers>(owner, "listSpeakers");
}

}  // namespace
}  // namespace roamlink::jni

// NOLINTNEXTLINE(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
JNIEXPORT jint JNI_OnLoad(JavaVM* machine, void* /*reserved*/) {
  return roamlink::jni::load_library(machine, "roamlink/NativeAudio",
                                     {roamlink::jni::register_audio_methods});
}
