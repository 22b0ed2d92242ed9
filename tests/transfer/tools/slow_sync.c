// Preloaded into a program, makes each fsync and fdatasync take 20 ms more, as on an SD card.
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <sys/syscall.h>
#include <unistd.h>

enum { kSyncDelayUs = 20000 };

int fsync(int descriptor) {
  usleep(kSyncDelayUs);
  return (int)syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
  usleep(kSyncDelayUs);
  return (int)syscall(SYS_fdatasync, descriptor);
}
