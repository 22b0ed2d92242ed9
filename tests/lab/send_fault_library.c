// An LD_PRELOAD library that makes sendmmsg fail as some kernels and drivers do.
//
// While the file $SEND_FAULT_PATH exists, it holds "ERRNO INTERFACE MODE". Sends on that interface
// fail with that errno: all of them in mode "all", those to IPv4 addresses in mode "ipv4", and
// those with UDP_SEGMENT or IP_TOS in mode "options". Each failure appends a byte to
// $SEND_FAULT_LOG_PATH.

#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)

#include <errno.h>
#include <net/if.h>
#include <netinet/in.h>
#include <netinet/udp.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static bool has_send_option(struct msghdr* header) {
  for (struct cmsghdr* control = CMSG_FIRSTHDR(header); control != NULL;
       control = CMSG_NXTHDR(header, control)) {
    if ((control->cmsg_level == SOL_UDP && control->cmsg_type == UDP_SEGMENT) ||
        (control->cmsg_level == IPPROTO_IP && control->cmsg_type == IP_TOS)) {
      return true;
    }
  }
  return false;
}

/// Returns the errno with which the message must fail, or 0.
static int find_fault(int descriptor, struct msghdr* header) {
  FILE* file = fopen(getenv("SEND_FAULT_PATH"), "re");
  if (file == NULL) return 0;
  int error_number = 0;
  char interface[IF_NAMESIZE] = "";
  char mode[8] = "";
  const bool is_complete = fscanf(file, "%d %15s %7s", &error_number, interface, mode) == 3;
  fclose(file);
  char device[IF_NAMESIZE] = "";
  socklen_t size = sizeof(device);
  getsockopt(descriptor, SOL_SOCKET, SO_BINDTODEVICE, device, &size);
  const bool is_ipv4 = ((const struct sockaddr*)header->msg_name)->sa_family == AF_INET;
  const bool matches_mode = strcmp(mode, "all") == 0 || (strcmp(mode, "ipv4") == 0 && is_ipv4) ||
                            (strcmp(mode, "options") == 0 && has_send_option(header));
  const bool is_affected = is_complete && strcmp(device, interface) == 0 && matches_mode;
  return is_affected ? error_number : 0;
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
int sendmmsg(int descriptor, struct mmsghdr* messages, unsigned message_count, int flags) {
  const int error_number = message_count == 0 ? 0 : find_fault(descriptor, &messages->msg_hdr);
  if (error_number == 0) {
    return (int)syscall(SYS_sendmmsg, descriptor, messages, message_count == 0 ? 0 : 1, flags);
  }
  FILE* log = fopen(getenv("SEND_FAULT_LOG_PATH"), "ae");
  fputc('x', log);
  fclose(log);
  errno = error_number;
  return -1;
}
