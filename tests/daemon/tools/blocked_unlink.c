// Preloaded into a program: if PATH.block exists, unlink(PATH) renames it to PATH.blocked, and
// waits until that is deleted.
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { kPollIntervalUs = 10000 };

int unlink(const char* name) {
  char* request_path = NULL;
  char* marker_path = NULL;
  if (asprintf(&request_path, "%s.block", name) < 0 ||
      asprintf(&marker_path, "%s.blocked", name) < 0) {
    abort();
  }
  if (rename(request_path, marker_path) == 0) {
    while (access(marker_path, F_OK) == 0) usleep(kPollIntervalUs);
  }
  free(request_path);
  free(marker_path);
  return unlinkat(AT_FDCWD, name, 0);
}
