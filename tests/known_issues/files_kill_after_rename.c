/* Kills the process as soon as it has renamed a file to "report". */
#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int renameat2(int source_directory, const char* source, int target_directory, const char* target,
              unsigned flags) {
  const long status =
      syscall(SYS_renameat2, source_directory, source, target_directory, target, flags);
  if (status == 0 && strcmp(basename(target), "report") == 0) raise(SIGKILL);
  return (int)status;
}
