/* The C interface of Roamlink. See docs/bindings.md.
 *
 * Threads: every function may be called from any thread at any time, except that nothing may use an
 * endpoint during or after roamlink_free_endpoint.
 * Compatibility: within one SONAME, functions and constants are only added, and structs only grow
 * at their end. The caller sets `struct_size` of each struct that it allocates.
 * Pointers: a null pointer is ROAMLINK_INVALID_ARGUMENT unless stated otherwise. No function keeps
 * a pointer that it was given, except `log` and `log_context`.
 * Strings from the library are never null. */
#ifndef ROAMLINK_ROAMLINK_H
#define ROAMLINK_ROAMLINK_H

/* NOLINTBEGIN: C has other naming rules and lacks the suggested replacements. */

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define ROAMLINK_MAX_FRAME_SIZE 960
#define ROAMLINK_MAX_NAME_SIZE 63
/* Any negative timeout has no limit. */
#define ROAMLINK_NO_TIMEOUT (-1)

typedef enum roamlink_status {
  ROAMLINK_OK = 0,
  ROAMLINK_INVALID_ARGUMENT = 1,
  ROAMLINK_NOT_FOUND = 2,
  ROAMLINK_ALREADY_EXISTS = 3,
  ROAMLINK_LIMIT_EXCEEDED = 4,
  ROAMLINK_UNAVAILABLE = 5,
  ROAMLINK_PERMISSION_DENIED = 6,
  ROAMLINK_CORRUPT_DATA = 7,
  ROAMLINK_UNSUPPORTED_VERSION = 8,
  ROAMLINK_IO_ERROR = 9,
  ROAMLINK_CLOSED = 10,
  ROAMLINK_TIMEOUT = 11,
  ROAMLINK_INTERNAL_ERROR = 12 /* Such as a lack of memory or descriptors. */
} roamlink_status;

/* Returns the library's version, such as "0.1.0". */
const char* roamlink_get_version(void);
/* Describes the calling thread's last failure. Valid until its next one. */
const char* roamlink_get_last_error(void);
/* Replaces that description with a copy of `message`, for a library that extends this one. Null
 * clears it. */
void roamlink_set_last_error(const char* message);

/* Endpoint */

typedef struct roamlink_endpoint roamlink_endpoint;

/* Called on a background thread that carries no media. */
typedef void (*roamlink_log_function)(void* context, bool is_warning, const char* message);
/* Ties `socket`, which it must not close, to the network of a link. Returns false if it cannot. */
typedef bool (*roamlink_bind_socket_function)(void* context, const char* link_name, int socket);

/* Zero selects the default of every member but `struct_size`. */
typedef struct roamlink_endpoint_options {
  size_t struct_size;
  const char* state_directory;   /* Default: $ROAMLINK_STATE_DIR, else the XDG state directory. */
  const char* receive_directory; /* Default: files are refused. */
  uint64_t max_transfer_size;    /* In bytes. Default: 16 GiB. */
  roamlink_log_function log;
  void* log_context; /* Must stay valid until the endpoint is closed. */
  uint16_t port;     /* The UDP port of every discovered link. */
  bool accepts_streams;
  /* Uses only the links of roamlink_add_link, and neither netlink nor device binding. */
  bool disables_link_discovery;
  bool disables_tcp_fallback;
  bool disables_port_mapping;
  bool disables_gateway;            /* Never forwards for nearby phones. */
  uint32_t gateway_rate_bits_per_s; /* The limit of that forwarding. Default: 4,000,000. */
  /* Shell patterns, such as "lte*", of discovered links. File data avoids the metered ones. */
  const char* const* metered_links;
  size_t metered_link_count;
  const char* const* excluded_links;
  size_t excluded_link_count;
  /* Shell patterns of device names. Files and streams are refused from a sender that matches
   * `refused_senders`, or that does not match a non-empty `allowed_senders`. */
  const char* const* allowed_senders;
  size_t allowed_sender_count;
  const char* const* refused_senders;
  size_t refused_sender_count;
  /* Each sender's quota within 14 days. Defaults: 50,000 transfers and 64 GiB. */
  size_t max_transfers_per_sender;
  uint64_t max_bytes_per_sender;
  bool forwards_files_over_cellular; /* Default: only neighbors' calls cross a cellular link. */
  /* Receives each UDP or TCP socket that the library creates for a link of roamlink_add_link,
   * before it is bound or connected. Calls come one at a time, within roamlink_add_link or on a
   * thread that may carry media. It must not block or use the endpoint. */
  roamlink_bind_socket_function bind_socket;
  void* bind_socket_context; /* Must stay valid until the endpoint is closed. */
} roamlink_endpoint_options;

/* Loads the identity, locks the state directory and starts to register. Blocks on the disk. */
roamlink_status roamlink_open_endpoint(const roamlink_endpoint_options* options,
                                       roamlink_endpoint** endpoint);
/* Ends all calls and unlocks the state directory. Waiting threads return ROAMLINK_CLOSED. */
roamlink_status roamlink_close_endpoint(roamlink_endpoint* endpoint);
/* Closes the endpoint if it is open, and frees it. Accepts null. */
void roamlink_free_endpoint(roamlink_endpoint* endpoint);
/* The name is valid until the endpoint is freed. */
roamlink_status roamlink_get_device_name(roamlink_endpoint* endpoint, const char** name);

/* Links */

typedef struct roamlink_link_options {
  size_t struct_size;
  const char* name;
  const char* kind; /* "wifi", "cellular", "mesh" or "wired". */
  /* "IP:PORT", at most one per address family. Without `sockets`, the library binds them. */
  const char* const* addresses;
  size_t address_count;
  /* Bound, unconnected UDP sockets, at most one per address family. They are duplicated. */
  const int* sockets;
  size_t socket_count;
  uint16_t mtu; /* 0 means 1500. */
  bool is_metered;
} roamlink_link_options;

/* Adds a link, or replaces the added link of the same name. */
roamlink_status roamlink_add_link(roamlink_endpoint* endpoint, const roamlink_link_options* options,
                                  uint8_t* link);
roamlink_status roamlink_remove_link(roamlink_endpoint* endpoint, uint8_t link);
/* Adds an "IP:PORT" at which `peer` may be reachable. */
roamlink_status roamlink_add_peer_candidate(roamlink_endpoint* endpoint, const char* peer,
                                            const char* address);
/* States that UTC is now within `max_error_us` of `unix_time_us`, as from a GNSS receiver. Repeat
 * it about once per second. Between two devices with a reference, the deadline is exact on any
 * route. Fails with ROAMLINK_INVALID_ARGUMENT if the round trips to synchronized servers contradict
 * it. */
roamlink_status roamlink_set_time_reference(roamlink_endpoint* endpoint, int64_t unix_time_us,
                                            int64_t max_error_us);
/* One ROAMLINK_EVENT_LOOKUP_COMPLETED follows. */
roamlink_status roamlink_start_lookup(roamlink_endpoint* endpoint, const char* peer,
                                      uint64_t* lookup);

typedef struct roamlink_path {
  const char* link;
  const char* remote; /* "IP:PORT". */
  const char* kind;   /* "host", "reflexive" or "relay". */
  const char* role;   /* "active", "standby" or "other". */
  int64_t rtt_us;
  double loss_ratio;
  bool has_lease;
} roamlink_path;

/* Calls `visit` on this thread for each path to `peer`. Its argument is valid only during the call.
 */
roamlink_status roamlink_list_paths(roamlink_endpoint* endpoint, const char* peer,
                                    void (*visit)(void* context, const roamlink_path* path),
                                    void* context);

/* Calls */

typedef struct roamlink_frame {
  size_t struct_size;
  uint64_t sequence; /* Counts the peer's frames from 0. A skipped value is a lost frame. */
  int64_t age_us;    /* The estimated time since the peer submitted the frame. */
  size_t size;
  uint8_t payload[ROAMLINK_MAX_FRAME_SIZE];
  bool is_fallback;                         /* `payload` is the sender's `fallback_payload`. */
  char speaker[ROAMLINK_MAX_NAME_SIZE + 1]; /* The sender in a group call, else empty. */
  int64_t deadline_us; /* The call's deadline, which either end may have changed. */
  bool ends_talkspurt; /* A pause follows, which is no loss. */
  /* For a language runtime that may pause the thread before the call returns. On CLOCK_MONOTONIC:
   * when `age_us` was measured, and after when the frame may be past its deadline. */
  int64_t receive_time_us;
  int64_t expiry_time_us;
} roamlink_frame;

typedef struct roamlink_call_stats {
  size_t struct_size;
  uint64_t submitted_frame_count;
  uint64_t unsent_frame_count;
  uint64_t redundant_copy_count;
  uint64_t delivered_frame_count;
  uint64_t missed_frame_count;
  uint64_t late_copy_count;
  uint64_t refused_frame_count;
  uint64_t peer_on_time_frame_count;
} roamlink_call_stats;

/* Zero selects the default of every member but `struct_size`. */
typedef struct roamlink_call_options {
  size_t struct_size;
  const char* label;    /* Passed to the peer's application. */
  const char* priority; /* "low", "normal" (the default), "high" or "emergency". */
  int64_t deadline_us;  /* Default: 110 ms. */
  /* The range of roamlink_get_target_bitrate at both ends, from 400 to 384,000 bit/s. By default,
   * frames have a fixed size. */
  uint32_t min_bitrate;
  uint32_t max_bitrate;
} roamlink_call_options;

typedef struct roamlink_frame_options {
  size_t struct_size;
  int64_t age_us; /* The time that the frame has already waited. It counts against the deadline. */
  /* A second, smaller encoding of the frame, which copies on other paths carry. May be null if
   * `fallback_size` is 0. */
  const void* fallback_payload;
  size_t fallback_size;
  bool ends_talkspurt;
} roamlink_frame_options;

/* `label` is passed to the peer's application and may be null. A `deadline_us` of 0 means 110 ms.
 */
roamlink_status roamlink_open_call(roamlink_endpoint* endpoint, const char* peer, const char* label,
                                   int64_t deadline_us, uint64_t* call);
roamlink_status roamlink_open_call_with_options(roamlink_endpoint* endpoint, const char* peer,
                                                const roamlink_call_options* options,
                                                uint64_t* call);
/* Gives the bitrate, in bit/s, at which to encode the next frame; 0 if the call has no range. It
 * does no I/O, so call it before each frame. */
roamlink_status roamlink_get_target_bitrate(roamlink_endpoint* endpoint, uint64_t call,
                                            uint32_t* bitrate);
/* Never waits. `age_us` is the time that the frame has already waited; it counts against the
 * deadline. `payload` may be null if `size` is 0. */
roamlink_status roamlink_send_frame(roamlink_endpoint* endpoint, uint64_t call, const void* payload,
                                    size_t size, int64_t age_us, bool ends_talkspurt);
roamlink_status roamlink_send_frame_with_options(roamlink_endpoint* endpoint, uint64_t call,
                                                 const void* payload, size_t size,
                                                 const roamlink_frame_options* options);
/* Takes the next frame whose deadline has not passed. Otherwise returns ROAMLINK_TIMEOUT, or
 * ROAMLINK_CLOSED once the call has ended. */
roamlink_status roamlink_receive_frame(roamlink_endpoint* endpoint, uint64_t call,
                                       int64_t timeout_us, roamlink_frame* frame);
roamlink_status roamlink_set_call_deadline(roamlink_endpoint* endpoint, uint64_t call,
                                           int64_t deadline_us);
roamlink_status roamlink_get_call_stats(roamlink_endpoint* endpoint, uint64_t call,
                                        roamlink_call_stats* stats);
roamlink_status roamlink_close_call(roamlink_endpoint* endpoint, uint64_t call);
/* Ends an incoming call with the reason "declined" at both ends. Fails for an outgoing call. */
roamlink_status roamlink_decline_call(roamlink_endpoint* endpoint, uint64_t call);
/* Ends a call with the reason "unsupported_format" at both ends. Declines a group call. */
roamlink_status roamlink_reject_call_format(roamlink_endpoint* endpoint, uint64_t call);
/* Only for the audio library of the same release, whose internal object `playout` then takes the
 * call's frames, or ceases to. */
roamlink_status roamlink_set_call_playout(roamlink_endpoint* endpoint, uint64_t call, void* playout,
                                          bool is_attached);

/* Group calls. The functions of calls take them too. See roamlink/group_call.h. */

/* Starts a call among this device and up to 63 `members`, who are invited. */
roamlink_status roamlink_open_group_call(roamlink_endpoint* endpoint, const char* const* members,
                                         size_t member_count, const roamlink_call_options* options,
                                         uint64_t* call);
roamlink_status roamlink_add_member(roamlink_endpoint* endpoint, uint64_t call, const char* peer);
roamlink_status roamlink_remove_member(roamlink_endpoint* endpoint, uint64_t call,
                                       const char* peer);

typedef struct roamlink_member {
  const char* name;
  const char* state;  /* "connecting", "connected", "held", "disconnected" or "left". */
  const char* reason; /* For the last two states, else empty. */
  bool can_hear;
} roamlink_member;

/* Calls `visit` on this thread for each other member. Its argument is valid only during the call.
 */
roamlink_status roamlink_list_members(roamlink_endpoint* endpoint, uint64_t call,
                                      void (*visit)(void* context, const roamlink_member* member),
                                      void* context);

/* Transfers */

/* Sends a file, or resumes the stored transfer with the same peer, path and name. `name` is the
 * path below the peer's receive directory; null means the last component of `path`. */
roamlink_status roamlink_send_file(roamlink_endpoint* endpoint, const char* peer, const char* path,
                                   const char* name, uint64_t* transfer);
/* Blocks until all earlier submissions, cancellations and confirmations are durable; no other
 * function waits for that. Fails with ROAMLINK_IO_ERROR if one could not be stored. */
roamlink_status roamlink_sync_transfers(roamlink_endpoint* endpoint);
roamlink_status roamlink_cancel_transfer(roamlink_endpoint* endpoint, uint64_t transfer);
/* Records that the application has handled a completion, a received file or the end of a stream.
 * Until then, that event repeats after each restart. */
roamlink_status roamlink_confirm_transfer(roamlink_endpoint* endpoint, uint64_t transfer);

/* Opens or resumes an outgoing stream. ROAMLINK_EVENT_STREAM_WRITABLE follows. */
roamlink_status roamlink_open_stream(roamlink_endpoint* endpoint, const char* peer,
                                     const char* name, uint64_t* transfer);
/* Appends a prefix of `data` at `offset`, the count of bytes written before. `written_size` is 0
 * until the next ROAMLINK_EVENT_STREAM_WRITABLE if the buffer is full. */
roamlink_status roamlink_write_stream(roamlink_endpoint* endpoint, uint64_t transfer,
                                      uint64_t offset, const void* data, size_t size,
                                      size_t* written_size);
roamlink_status roamlink_finish_stream(roamlink_endpoint* endpoint, uint64_t transfer);
/* Requests bytes of an incoming stream. One ROAMLINK_EVENT_STREAM_DATA follows. */
roamlink_status roamlink_read_stream(roamlink_endpoint* endpoint, uint64_t transfer,
                                     uint64_t offset, size_t max_size);

typedef struct roamlink_transfer_status {
  uint64_t transfer;
  const char* direction; /* "outgoing" or "incoming". */
  const char* state;     /* "waiting", "active", "suspended" or "completed". */
  const char* peer;
  const char* name;
  uint64_t size_bytes;
  uint64_t acknowledged_bytes;
  double bytes_per_second;
} roamlink_transfer_status;

/* Calls `visit` on this thread for each unfinished or unconfirmed transfer. Its argument is valid
 * only during the call. */
roamlink_status roamlink_list_transfers(roamlink_endpoint* endpoint,
                                        void (*visit)(void* context,
                                                      const roamlink_transfer_status* status),
                                        void* context);

/* Events */

/* Each comment lists the members of roamlink_event that are set. Ignore unknown types. */
typedef enum roamlink_event_type {
  ROAMLINK_EVENT_REGISTERED = 1,            /* version */
  ROAMLINK_EVENT_INCOMING_CALL = 2,         /* call, peer, label, deadline_us, priority,
                                               min_bitrate, max_bitrate, is_group */
  ROAMLINK_EVENT_CALL_CONNECTED = 3,        /* call */
  ROAMLINK_EVENT_FRAME_READY = 4,           /* call; receive frames until none is left */
  ROAMLINK_EVENT_CALL_HELD = 5,             /* call */
  ROAMLINK_EVENT_CALL_RESUMED = 6,          /* call */
  ROAMLINK_EVENT_DEADLINE_UNREACHABLE = 7,  /* call, deadline_us that a path would meet */
  ROAMLINK_EVENT_CALL_CLOSED = 8,           /* call, reason */
  ROAMLINK_EVENT_LOOKUP_COMPLETED = 9,      /* lookup, peer, status; then message, or version,
                                               is_stale, age_us and candidates */
  ROAMLINK_EVENT_TRANSFER_STARTED = 10,     /* transfer, offset_bytes, size_bytes */
  ROAMLINK_EVENT_TRANSFER_PROGRESS = 11,    /* transfer, acknowledged_bytes, size_bytes */
  ROAMLINK_EVENT_TRANSFER_INTERRUPTED = 12, /* transfer */
  ROAMLINK_EVENT_TRANSFER_DATA_LOST = 13,   /* transfer, acknowledged_bytes, offset_bytes */
  ROAMLINK_EVENT_TRANSFER_COMPLETED = 14,   /* transfer, size_bytes */
  ROAMLINK_EVENT_TRANSFER_FAILED = 15,      /* transfer, reason, message */
  ROAMLINK_EVENT_FILE_RECEIVED = 16,        /* transfer, peer, path, size_bytes, is_directory */
  ROAMLINK_EVENT_STREAM_WRITABLE = 17,      /* transfer, offset_bytes that are stored */
  ROAMLINK_EVENT_INCOMING_STREAM = 18,      /* transfer, peer, name */
  ROAMLINK_EVENT_STREAM_DATA = 19,          /* transfer, offset_bytes, data, data_size, is_end */
  ROAMLINK_EVENT_TARGET_BITRATE = 20,       /* call, bitrate */
  ROAMLINK_EVENT_TALKSPURT_REFUSED = 21,    /* call */
  ROAMLINK_EVENT_RECEPTION_REPORT = 22,     /* call, on_time_ratio */
  ROAMLINK_EVENT_GROUP_MEMBER = 23          /* call, peer, state, reason, can_hear */
} roamlink_event_type;

/* An array element, so it never grows. */
typedef struct roamlink_candidate {
  const char* kind;
  const char* address;
} roamlink_candidate;

/* roamlink/events.h and roamlink/transfer_types.h describe each event. */
typedef struct roamlink_event {
  roamlink_event_type type;
  roamlink_status status;
  uint64_t call;
  uint64_t transfer;
  uint64_t lookup;
  uint64_t version;
  uint64_t offset_bytes;
  uint64_t acknowledged_bytes;
  uint64_t size_bytes;
  int64_t deadline_us;
  int64_t age_us;
  const char* peer;
  const char* label;
  const char* name;
  const char* path;
  const char* reason; /* A snake_case name, such as "hold_expired". */
  const char* message;
  const uint8_t* data;
  size_t data_size;
  const roamlink_candidate* candidates;
  size_t candidate_count;
  bool is_stale;
  bool is_directory;
  bool is_end;
  const char* priority;
  double on_time_ratio;
  uint32_t bitrate; /* In bit/s, as are the next two. */
  uint32_t min_bitrate;
  uint32_t max_bitrate;
  bool is_group;
  bool can_hear;
  const char* state; /* As in roamlink_member. */
} roamlink_event;

/* Takes the oldest event, which the caller must free. Otherwise returns ROAMLINK_TIMEOUT, or
 * ROAMLINK_CLOSED once the endpoint is closed. A `timeout_us` of 0 polls. */
roamlink_status roamlink_wait_event(roamlink_endpoint* endpoint, int64_t timeout_us,
                                    const roamlink_event** event);
/* Accepts null. */
void roamlink_free_event(const roamlink_event* event);
/* Gives a descriptor that is readable while an event is queued. Do not read or close it. */
roamlink_status roamlink_get_event_descriptor(roamlink_endpoint* endpoint, int* descriptor);

#ifdef __cplusplus
}
#endif

/* NOLINTEND */

#endif
