// A preloaded library that adds CLOCK_SHIFT_S, an environment variable, to the wall clock.

#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = (int)syscall(SYS_clock_gettime, clock, time);
  const char* shift_s = getenv("CLOCK_SHIFT_S");
  if (clock == CLOCK_REALTIME && shift_s != NULL) time->tv_sec += strtol(shift_s, NULL, 10);
  return result;
}
