/* Blocks every write that ends beyond kMaxTransferWindow. A sender sends those bytes only after an
 * acknowledgement, so a larger file makes progress but never completes. */
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  const size_t max_window_size = 10U << 20U;
  if ((size_t)offset + size <= max_window_size) {
    return syscall(SYS_pwrite64, descriptor, data, size, offset);
  }
  for (;;) pause();
}
