// Limits pread to 10 MB/s, like a slow memory card.
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>

enum { kBytesPerMicrosecond = 10 };

ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  const ssize_t count = syscall(SYS_pread64, descriptor, buffer, size, offset);
  if (count > 0) usleep((useconds_t)(count / kBytesPerMicrosecond));
  return count;
}
