/* Acts as FUSE does: syncfs succeeds without an effect. Appends the path of each fsync to the file
 * $SYNC_LOG_PATH. */
#define _GNU_SOURCE
#include <limits.h>
#include <linux/magic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <unistd.h>

int statfs(const char* path, struct statfs* status) {
  const long result = syscall(SYS_statfs, path, status);
  status->f_type = FUSE_SUPER_MAGIC;
  return (int)result;
}

int syncfs(int descriptor) { return 0; }

int fsync(int descriptor) {
  char link[PATH_MAX];
  char path[PATH_MAX];
  snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
  FILE* log = fopen(getenv("SYNC_LOG_PATH"), "a");
  fprintf(log, "%s\n", realpath(link, path));
  fclose(log);
  return (int)syscall(SYS_fsync, descriptor);
}
