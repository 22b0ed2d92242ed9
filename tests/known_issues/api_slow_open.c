/* LD_PRELOAD disk fault: each open of a .wav file for writing takes $OPEN_DELAY_MS. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = va_arg(arguments, mode_t);
  va_end(arguments);
  if ((flags & O_ACCMODE) != O_RDONLY && strstr(path, ".wav"))
    usleep(1000 * atoi(getenv("OPEN_DELAY_MS")));
  return ((int (*)(const char*, int, ...))dlsym(RTLD_NEXT, "open"))(path, flags, mode);
}

int open64(const char* path, int flags, ...) __attribute__((alias("open")));
