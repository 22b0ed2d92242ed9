/* Calls bob as the device in $ROAMLINK_STATE_DIR, and sends frames until one comes back. */
#include <roamlink/roamlink.h>
#include <stdio.h>

int main(void) {
  const roamlink_endpoint_options options = {.struct_size = sizeof options};
  roamlink_frame frame = {.struct_size = sizeof frame};
  roamlink_endpoint* endpoint = NULL;
  uint64_t call = 0;

  roamlink_status status = roamlink_open_endpoint(&options, &endpoint);
  if (status == ROAMLINK_OK) {
    status = roamlink_open_call(endpoint, "bob", NULL, 0, &call);
  }
  if (status == ROAMLINK_OK) {
    do {
      roamlink_send_frame(endpoint, call, "hello", 5, 0, false);
      status = roamlink_receive_frame(endpoint, call, 20000, &frame);
    } while (status == ROAMLINK_TIMEOUT);
  }
  if (status == ROAMLINK_OK) {
    printf("bob sent %zu bytes\n", frame.size);
  } else {
    (void)fprintf(stderr, "%s\n", roamlink_get_last_error());
  }
  roamlink_free_endpoint(endpoint);
  return status != ROAMLINK_OK;
}
