// An LD_PRELOAD library that stops all clocks during a pause, as a hypervisor does. The file
// $CLOCK_STATE_PATH holds two int64 values: the hidden time in ns, and the wall time of the resume.

#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)

#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>

enum { kNsPerS = 1000000000, kHiddenTimeIndex = 0, kResumeTimeIndex = 1 };

static const int64_t kInitialState[2];
static const volatile int64_t* state = kInitialState;

__attribute__((constructor)) static void map_state(void) {
  const int descriptor = open(getenv("CLOCK_STATE_PATH"), O_RDONLY);
  state = mmap(NULL, sizeof(kInitialState), PROT_READ, MAP_SHARED, descriptor, 0);
  close(descriptor);
}

static struct timespec add_ns(struct timespec time, int64_t ns) {
  ns += time.tv_sec * kNsPerS + time.tv_nsec;
  return (struct timespec){ns / kNsPerS, ns % kNsPerS};
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = (int)syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME || clock == CLOCK_MONOTONIC || clock == CLOCK_BOOTTIME)
    *time = add_ns(*time, -state[kHiddenTimeIndex]);
  return result;
}

int timerfd_settime(int descriptor, int flags, const struct itimerspec* setting,
                    struct itimerspec* previous) {
  struct itimerspec shifted = *setting;
  if (shifted.it_value.tv_sec != 0)
    shifted.it_value = add_ns(shifted.it_value, state[kHiddenTimeIndex]);
  return (int)syscall(SYS_timerfd_settime, descriptor, flags, &shifted, previous);
}

// A paused guest stamps the datagrams in its device's queue when it resumes.
int recvmmsg(int descriptor, struct mmsghdr* messages, unsigned capacity, int flags,
             struct timespec* timeout) {
  const int count = (int)syscall(SYS_recvmmsg, descriptor, messages, capacity, flags, timeout);
  for (int index = 0; index < count; ++index) {
    struct msghdr* header = &messages[index].msg_hdr;
    for (struct cmsghdr* control = CMSG_FIRSTHDR(header); control != NULL;
         control = CMSG_NXTHDR(header, control)) {
      if (control->cmsg_level != SOL_SOCKET || control->cmsg_type != SCM_TIMESTAMP) continue;
      struct timeval* stamp = (struct timeval*)CMSG_DATA(control);
      int64_t ns = stamp->tv_sec * kNsPerS + stamp->tv_usec * 1000;
      if (ns < state[kResumeTimeIndex]) ns = state[kResumeTimeIndex];
      ns -= state[kHiddenTimeIndex];
      *stamp = (struct timeval){ns / kNsPerS, ns % kNsPerS / 1000};
    }
  }
  return count;
}
