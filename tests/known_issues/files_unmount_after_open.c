/* Lazily unmounts a directory that has the file "unmount" as soon as it is opened. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdarg.h>
#include <sys/mount.h>
#include <sys/syscall.h>
#include <unistd.h>

int openat(int directory, const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = (flags & O_CREAT) != 0 ? va_arg(arguments, mode_t) : 0;
  va_end(arguments);
  const int descriptor = (int)syscall(SYS_openat, directory, path, flags, mode);
  if (descriptor >= 0 && (flags & (O_DIRECTORY | O_PATH)) == O_DIRECTORY &&
      unlinkat(descriptor, "unmount", 0) == 0) {
    umount2(path, MNT_DETACH);
  }
  return descriptor;
}
