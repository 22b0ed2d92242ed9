/* Kills the process when it is about to delete an undo log. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <string.h>
#include <unistd.h>

int unlink(const char* path) {
  if (strstr(basename(path), ".undo") != NULL) raise(SIGKILL);
  return unlinkat(AT_FDCWD, path, 0);
}
