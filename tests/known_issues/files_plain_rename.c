/* Acts as a file system without RENAME_NOREPLACE and hard links, on which another program creates
 * the file "report" just before the rename. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int linkat(int source_directory, const char* source, int target_directory, const char* target,
           int flags) {
  errno = EPERM;
  return -1;
}

int renameat2(int source_directory, const char* source, int target_directory, const char* target,
              unsigned flags) {
  if (flags != 0) {
    errno = EINVAL;
    return -1;
  }
  if (strcmp(basename(target), "report") == 0)
    close(openat(target_directory, target, O_CREAT | O_EXCL, 0600));
  return renameat(source_directory, source, target_directory, target);
}
