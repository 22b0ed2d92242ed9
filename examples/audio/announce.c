/* Plays up to a minute of raw 16 kHz samples to a device, as the device in $ROAMLINK_STATE_DIR:
 *   sox message.wav -t s16 -r 16000 -c 1 - | announce bob */
#include <roamlink/roamlink_audio.h>
#include <stdio.h>

#define SAMPLE_RATE 16000
#define MAX_SAMPLE_COUNT (60 * SAMPLE_RATE)
#define DECLINE_TIMEOUT_US 1000000

/* Returns false if the call closes before it connects, or before `timeout_us` pass without an
 * event. */
static bool watch_call(roamlink_endpoint* endpoint, int64_t timeout_us) {
  const roamlink_event* event = NULL;
  roamlink_status status = ROAMLINK_OK;
  while ((status = roamlink_wait_event(endpoint, timeout_us, &event)) == ROAMLINK_OK) {
    const roamlink_event_type type = event->type;
    if (type == ROAMLINK_EVENT_CALL_CLOSED) roamlink_set_last_error(event->reason);
    roamlink_free_event(event);
    if (type == ROAMLINK_EVENT_CALL_CONNECTED) return true;
    if (type == ROAMLINK_EVENT_CALL_CLOSED) return false;
  }
  return status == ROAMLINK_TIMEOUT;
}

int main(int argc, char** argv) {
  static int16_t samples[MAX_SAMPLE_COUNT];
  const roamlink_endpoint_options endpoint_options = {.struct_size = sizeof(endpoint_options)};
  const roamlink_audio_options audio_options = {sizeof(audio_options), SAMPLE_RATE};
  const roamlink_call_options call_options = {.struct_size = sizeof(call_options),
                                              .label = ROAMLINK_AUDIO_LABEL,
                                              .min_bitrate = ROAMLINK_AUDIO_MIN_BITRATE,
                                              .max_bitrate = ROAMLINK_AUDIO_MAX_BITRATE};
  roamlink_endpoint* endpoint = NULL;
  roamlink_audio_session* session = NULL;
  uint64_t call = 0;
  if (argc != 2) {
    fprintf(stderr, "usage: announce DEVICE < SAMPLES\n");
    return 2;
  }
  const size_t sample_count = fread(samples, sizeof(*samples), MAX_SAMPLE_COUNT, stdin);
  const bool has_failed =
      roamlink_open_endpoint(&endpoint_options, &endpoint) ||
      roamlink_create_audio_session(endpoint, &audio_options, &session) ||
      roamlink_open_call_with_options(endpoint, argv[1], &call_options, &call) ||
      roamlink_add_audio_call(session, call, false) || !watch_call(endpoint, ROAMLINK_NO_TIMEOUT) ||
      roamlink_write_samples(session, samples, sample_count) || roamlink_end_talkspurt(session) ||
      !watch_call(endpoint, DECLINE_TIMEOUT_US); /* A decline follows the connection. */
  if (has_failed) fprintf(stderr, "%s\n", roamlink_get_last_error());
  roamlink_free_audio_session(session);
  roamlink_free_endpoint(endpoint);
  return has_failed;
}
