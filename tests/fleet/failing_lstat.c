// A preloaded library that makes every lstat call fail with EIO.

#include <errno.h>

int lstat(const char* path, void* status) {
  (void)path;
  (void)status;
  errno = EIO;
  return -1;
}
