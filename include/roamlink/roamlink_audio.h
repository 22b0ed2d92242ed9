/* The C interface of Roamlink's optional audio library. See docs/audio.md.
 *
 * The rules of roamlink.h apply, and roamlink_get_last_error describes each failure.
 * Samples are mono, of 16 bits, in the host's byte order, at the session's sample rate. */
#ifndef ROAMLINK_ROAMLINK_AUDIO_H
#define ROAMLINK_ROAMLINK_AUDIO_H

/* NOLINTBEGIN: C has other naming rules and lacks the suggested replacements. */

#include "roamlink/roamlink.h"

#ifdef __cplusplus
extern "C" {
#endif

/* The roamlink_call_options with which `roamlink call` opens a call for audio. */
#define ROAMLINK_AUDIO_LABEL "opus"
#define ROAMLINK_AUDIO_MIN_BITRATE 8000
#define ROAMLINK_AUDIO_MAX_BITRATE 32000

/* One microphone and one loudspeaker for any number of calls of one endpoint. */
typedef struct roamlink_audio_session roamlink_audio_session;

/* Zero selects the default of every member but `struct_size`. */
typedef struct roamlink_audio_options {
  size_t struct_size;
  uint32_t sample_rate; /* From 8,000 to 192,000 Hz. Default: 48,000. */
} roamlink_audio_options;

/* Keeps `endpoint`, which may be closed at any time but must be freed after the session. */
roamlink_status roamlink_create_audio_session(roamlink_endpoint* endpoint,
                                              const roamlink_audio_options* options,
                                              roamlink_audio_session** session);
/* Closes no call. Blocks for up to 100 ms. Nothing may use the session during or after it. Accepts
 * null. */
void roamlink_free_audio_session(roamlink_audio_session* session);

/* Makes the session play a call or a group call until it ends, and send to it unless
 * `is_listen_only`. The session takes all of the call's frames, so ignore its
 * ROAMLINK_EVENT_FRAME_READY. Adding a call again only changes `is_listen_only`. A call that has
 * already ended is ignored. */
roamlink_status roamlink_add_audio_call(roamlink_audio_session* session, uint64_t call,
                                        bool is_listen_only);
/* Leaves the call open. Blocks for up to 100 ms. Does nothing if the session lacks the call. */
roamlink_status roamlink_remove_audio_call(roamlink_audio_session* session, uint64_t call);

/* Encodes samples that were just captured, and sends them to the calls. Without a call, they are
 * discarded. Up to 100 ms of samples never wait; 10 or 20 ms give the least delay. More than 100 ms
 * are a recording, which is sent in real time while the function blocks. `samples` may be null if
 * `sample_count` is 0. */
roamlink_status roamlink_write_samples(roamlink_audio_session* session, const int16_t* samples,
                                       size_t sample_count);
/* Sends the remaining samples and marks the end of the talkspurt. Blocks for up to 40 ms. */
roamlink_status roamlink_end_talkspurt(roamlink_audio_session* session);
/* Fills `samples` with the mix of all speakers, or with silence. Never waits: call it at the pace
 * of the sound device. `samples` may be null if `sample_count` is 0. */
roamlink_status roamlink_read_samples(roamlink_audio_session* session, int16_t* samples,
                                      size_t sample_count);

typedef struct roamlink_speaker {
  uint64_t call;
  const char* name; /* The member of a group call, else empty. */
} roamlink_speaker;

/* Calls `visit` on this thread for each speaker whose audio waits for roamlink_read_samples. Its
 * argument is valid only during the call. */
roamlink_status roamlink_list_speakers(roamlink_audio_session* session,
                                       void (*visit)(void* context,
                                                     const roamlink_speaker* speaker),
                                       void* context);

#ifdef __cplusplus
}
#endif

/* NOLINTEND */

#endif
