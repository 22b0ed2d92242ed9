// An LD_PRELOAD library that adds $CLOCK_SHIFT_S to the wall clock and to the kernel's receive
// timestamps. A time namespace shifts only the monotonic clocks.

#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)

#include <stdlib.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static time_t read_shift_s(void) {
  const char* shift_s = getenv("CLOCK_SHIFT_S");
  return shift_s != NULL ? strtol(shift_s, NULL, 10) : 0;
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = (int)syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += read_shift_s();
  return result;
}

int recvmmsg(int descriptor, struct mmsghdr* messages, unsigned capacity, int flags,
             struct timespec* timeout) {
  const int count = (int)syscall(SYS_recvmmsg, descriptor, messages, capacity, flags, timeout);
  for (int index = 0; index < count; ++index) {
    struct msghdr* header = &messages[index].msg_hdr;
    for (struct cmsghdr* control = CMSG_FIRSTHDR(header); control != NULL;
         control = CMSG_NXTHDR(header, control)) {
      if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SCM_TIMESTAMP)
        ((struct timeval*)CMSG_DATA(control))->tv_sec += read_shift_s();
    }
  }
  return count;
}
